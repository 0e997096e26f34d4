#include "member_log/released_ledger.h"

#include <map>
#include <utility>

#include "member_log/log_format.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

// The first byte of an entry.
enum class EntryType : uint8_t { kCertificate, kInvitation, kWithdrawal, kReservation };

// Keyed by the index of a token's use: true if a machine got that certificate.
using UseIndexes = std::map<uint16_t, bool>;

// The indexes without an entry that directly precede a certificate are uses that the ledger lost.
uint32_t CountLostUses(const UseIndexes& indexes) {
  uint32_t count = 0;
  uint32_t next_index = 0;
  for (const auto& [index, is_issued] : indexes) {
    count += is_issued ? index - next_index : 0;
    next_index = index + 1;
  }
  return count;
}

bool ReadEntry(ByteView encoded, Registry& registry, std::map<uint64_t, UseIndexes>& uses) {
  ByteReader reader(encoded);
  const auto type = EntryType{reader.ReadBoundedU8(static_cast<uint8_t>(EntryType::kReservation))};
  if (type == EntryType::kInvitation) {
    const Result<Invitation> invitation = Invitation::Decode(reader.ReadRemaining());
    return invitation && registry.Insert(InvitationFact{*invitation});
  }
  const Certificate certificate = Certificate::Read(reader);
  if (type == EntryType::kWithdrawal) {
    reader.ReadArray<kSignatureSize>();
  }
  const bool is_issued = type == EntryType::kCertificate;
  if (const std::optional<InvitationUse>& use = certificate.invitation_use) {
    uses[use->invitation_id][use->index] |= is_issued;
  }
  const bool is_unused = type == EntryType::kReservation && !certificate.invitation_use;
  return reader.IsComplete() &&
         (!(is_issued || is_unused) || registry.Insert(CertificateFact{certificate, is_unused}));
}

}  // namespace

Result<ReleasedLedger> ReleasedLedger::Decode(ByteView stored) {
  ReleasedLedger ledger;
  Registry registry;
  std::map<uint64_t, UseIndexes> uses;
  const auto parse = [&](ByteReader& reader) {
    ledger.origin =
        LedgerOrigin{reader.ReadBoundedU8(static_cast<uint8_t>(LedgerOrigin::kUnshared))};
    while (!reader.IsEmpty()) {
      if (!ReadEntry(reader.ReadBlob(), registry, uses)) {
        reader.Invalidate();
      }
    }
  };
  return DecodeStoredValue(stored, kLastLedgerVersion, parse).map([&] {
    ledger.facts = registry.ListFacts();
    for (Fact& fact : ledger.facts) {
      if (auto* invited = std::get_if<InvitationFact>(&fact)) {
        const uint64_t id = invited->invitation.id;
        invited->min_use_count = registry.GetUseCount(id) + CountLostUses(uses[id]);
      }
    }
    return std::move(ledger);
  });
}

}  // namespace vantage
