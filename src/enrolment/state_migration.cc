#include "enrolment/state_migration.h"

#include "directory/ledger_replica.h"
#include "directory/office_state.h"
#include "membership/stored_items.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr uint8_t kUnsignedFormatVersion = 1;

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
             ? state_store.Save(kLedgerStateName, EncodeStoredLedger(*ledger, true))
             : Result<>();
}

// The saved records name the other offices. An office without them has never run, and is the first
// if it holds an intermediate.
Result<> CompleteOfficeState(const Identity& identity, StateStore& state_store) {
  const LoadOutcome records = state_store.Load(kRecordsStateName, [](ByteView saved) {
    return StoredItems::Decode(saved).map([](const StoredItems&) {});
  });
  return InitializeOfficeState(
      state_store,
      records == LoadOutcome::kLoaded || (records == LoadOutcome::kAbsent && identity.issuer));
}

}  // namespace vantage
