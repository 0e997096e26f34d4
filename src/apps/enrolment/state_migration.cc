#include "enrolment/state_migration.h"

#include "directory/office_state.h"
#include "member_log/log_format.h"
#include "member_log/released_ledger.h"
#include "membership/stored_items.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kUnsignedFormatVersion = 1;
constexpr uint8_t kCertificateType = 0;
constexpr uint8_t kInvitationType = 1;
// Release 0.1.0 saved at most this many records, and no other list of the members.
constexpr size_t kMaxSavedRecordCount = 128;

// Returns std::nullopt if the saved records are absent or unreadable.
std::optional<std::vector<Bytes>> LoadSavedRecords(StateStore& state_store) {
  std::optional<std::vector<Bytes>> records;
  state_store.Load(kRecordsStateName, [&](ByteView saved) {
    return StoredItems::Decode(saved).map(
        [&](StoredItems items) { records = std::move(items.records); });
  });
  return records;
}

bool HasAllMembers(StateStore& state_store) {
  return LoadSavedRecords(state_store).value_or(std::vector<Bytes>()).size() < kMaxSavedRecordCount;
}

// An entry of a ledger is a type and an encoding.
void WriteLedgerEntry(Bytes& entries, uint8_t type, ByteView encoded) {
  Bytes entry = {type};
  ByteWriter(entry).WriteBytes(encoded);
  ByteWriter(entries).WriteBlob(entry);
}

Result<> SaveLedger(StateStore& state_store, ByteView entries) {
  const bool is_intact = HasAllMembers(state_store) && !state_store.IsCopy(kLogStateName);
  Bytes body = {static_cast<uint8_t>(is_intact ? LedgerOrigin::kUnshared : LedgerOrigin::kLost)};
  ByteWriter(body).WriteBytes(entries);
  return state_store.Save(kLogStateName, EncodeStoredValue(kLastLedgerVersion, body));
}

// Each certificate is signed again with the use of the token that it stands for.
void ConvertInvitation(const Issuer& issuer, ByteReader& reader, Bytes& entries) {
  const auto secret = reader.ReadArray<sizeof(Secret)>();
  const Invitation invitation =
      Invitation::Sign(issuer, {.id = GetInvitationId(secret),
                                .key = GetInvitationKey(secret).GetVerifyingKey(),
                                .terms = InvitationTerms::Read(reader),
                                .office = issuer.intermediate.value().name});
  const uint32_t use_count = reader.ReadU32();
  bool is_valid = Invitation::Decode(invitation.Encode()).has_value();
  WriteLedgerEntry(entries, kInvitationType, invitation.Encode());
  for (uint32_t index = 0; index < use_count && is_valid; ++index) {
    Certificate certificate = Certificate::Read(reader);
    certificate.invitation_use = {invitation.id, static_cast<uint16_t>(index)};
    is_valid = IssueCertificate(issuer, certificate)
                   .map([&](const Certificate& use) {
                     WriteLedgerEntry(entries, kCertificateType, use.Encode());
                   })
                   .has_value();
  }
  if (!is_valid) {
    reader.Invalidate();
  }
}

}  // namespace

Result<> MigrateInvitations(const Identity& identity, StateStore& state_store) {
  std::optional<Bytes> entries;
  const LoadOutcome outcome = state_store.Load(kLogStateName, [&](ByteView saved) {
    if (!identity.issuer || !CheckStoredVersion(saved, kUnsignedFormatVersion)) {
      return Result<>();
    }
    return DecodeStoredValue(saved, kUnsignedFormatVersion, [&](ByteReader& reader) {
      entries.emplace();
      while (!reader.IsEmpty()) {
        ConvertInvitation(identity.issuer.value(), reader, *entries);
      }
    });
  });
  return outcome == LoadOutcome::kLoaded && entries ? SaveLedger(state_store, *entries)
                                                    : Result<>();
}

// The saved records name the other offices. An office without them may not be the first.
Result<> CompleteOfficeState(const Identity& identity, StateStore& state_store) {
  Result<> result;
  if (const std::optional<std::vector<Bytes>> records = LoadSavedRecords(state_store)) {
    OfficeState state{.stage = OfficeState::Stage::kEstablished,
                      .offices = {identity.certificate.GetId()}};
    VerificationCache cache;
    for (const Bytes& encoded : *records) {
      if (const Result<MemberRecordPtr> record =
              MemberRecord::Verify(encoded, identity.ca_key, cache);
          record && (*record)->IsOffice()) {
        state.offices.insert((*record)->GetId());
      }
    }
    result =
        (state_store.IsAbsent(kLogStateName) ? SaveLedger(state_store, {}) : Result<>())
            .and_then([&] { return state_store.Save(OfficeState::kStateName, state.Encode()); });
  }
  return result.and_then([&] { return InitializeOfficeState(state_store, {}); });
}

}  // namespace vantage
