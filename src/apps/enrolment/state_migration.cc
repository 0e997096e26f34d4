#include "enrolment/state_migration.h"

#include "directory/ledger_replica.h"
#include "directory/office_state.h"
#include "membership/stored_items.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kUnsignedFormatVersion = 1;
// Release 0.1.0 saved at most this many records, and no other list of the members.
constexpr size_t kMaxSavedRecordCount = 128;

// Returns std::nullopt if the saved records are absent or unreadable.
std::optional<size_t> CountSavedRecords(StateStore& state_store) {
  std::optional<size_t> count;
  state_store.Load(kRecordsStateName, [&](ByteView saved) {
    return StoredItems::Decode(saved).map(
        [&](const StoredItems& items) { count = items.records.size(); });
  });
  return count;
}

bool HasAllMembers(StateStore& state_store) {
  return CountSavedRecords(state_store).value_or(0) < kMaxSavedRecordCount;
}

// Each certificate is signed again with the use of the token that it stands for.
void ConvertInvitation(const Issuer& issuer, ByteReader& reader, EnrolmentLedger& ledger) {
  const auto secret = reader.ReadArray<sizeof(Secret)>();
  const Invitation invitation =
      Invitation::Sign(issuer, {.id = GetInvitationId(secret),
                                .key = GetInvitationKey(secret).GetVerifyingKey(),
                                .terms = InvitationTerms::Read(reader),
                                .office = issuer.intermediate.value().name});
  const uint32_t use_count = reader.ReadU32();
  bool is_valid = Invitation::Decode(invitation.Encode()) && ledger.Insert(invitation, WallTime());
  for (uint32_t index = 0; index < use_count && is_valid; ++index) {
    Certificate certificate = Certificate::Read(reader);
    certificate.invitation_use = {invitation.id, static_cast<uint16_t>(index)};
    const Result<Certificate> use = IssueCertificate(issuer, certificate);
    is_valid = use && ledger.Insert(*use, WallTime());
  }
  if (!is_valid) {
    reader.Invalidate();
  }
}

}  // namespace

Result<> MigrateInvitations(const Identity& identity, StateStore& state_store) {
  std::optional<EnrolmentLedger> ledger;
  const LoadOutcome outcome = state_store.Load(kLedgerStateName, [&](ByteView saved) {
    if (!identity.issuer || !CheckStoredVersion(saved, kUnsignedFormatVersion)) {
      return Result<>();
    }
    return DecodeStoredValue(saved, kUnsignedFormatVersion, [&](ByteReader& reader) {
      ledger.emplace();
      while (!reader.IsEmpty()) {
        ConvertInvitation(identity.issuer.value(), reader, *ledger);
      }
    });
  });
  return outcome == LoadOutcome::kLoaded && ledger
             ? state_store.Save(
                   kLedgerStateName,
                   EncodeStoredLedger(*ledger, HasAllMembers(state_store) &&
                                                   !state_store.IsCopy(kLedgerStateName)))
             : Result<>();
}

// The saved records name the other offices. An office without them may not be the first.
Result<> CompleteOfficeState(StateStore& state_store) {
  const Result<> saved =
      !HasAllMembers(state_store) && state_store.IsAbsent(kLedgerStateName)
          ? state_store.Save(kLedgerStateName, EncodeStoredLedger(EnrolmentLedger(), false))
          : Result<>();
  return saved.and_then([&] {
    return InitializeOfficeState(state_store,
                                 {.is_first_office = CountSavedRecords(state_store).has_value()});
  });
}

}  // namespace vantage
