#include "membership/enrolment_ledger.h"

#include <algorithm>
#include <tuple>

#include "membership/common_fields.h"

namespace vantage {
namespace {

bool IsPastRetention(const Invitation& invitation, WallTime now) {
  return invitation.terms.expires_at + EnrolmentLedger::kRetentionPeriod < now;
}

// Of two versions of an entry, the one with the higher rank, and then fingerprint, is kept.
int64_t GetRank(const LedgerEntry& entry) {
  if (const auto* invitation = std::get_if<Invitation>(&entry)) {
    return invitation->is_cancelled ? 1 : 0;
  }
  return std::get<Certificate>(entry).expires_at.time_since_epoch().count();
}

// Lists the fingerprints in `index` whose key is in [`first`, `last`].
template <typename Key>
std::vector<uint64_t> ListFingerprints(const std::set<std::pair<Key, uint64_t>>& index, Key first,
                                       Key last) {
  std::vector<uint64_t> fingerprints;
  for (auto entry = index.lower_bound({first, 0}); entry != index.end() && entry->first <= last;
       ++entry) {
    fingerprints.push_back(entry->second);
  }
  return fingerprints;
}

}  // namespace

Bytes EncodeLedgerEntry(const LedgerEntry& entry) {
  Bytes encoded = {static_cast<uint8_t>(entry.index())};
  ByteWriter(encoded).WriteBytes(
      std::visit([](const auto& value) { return value.Encode(); }, entry));
  return encoded;
}

Result<LedgerEntry> DecodeLedgerEntry(ByteView encoded) {
  ByteReader reader(encoded);
  const uint8_t type = reader.ReadU8();
  if (type == 0) {
    return Certificate::Decode(reader.ReadRemaining());
  }
  if (type == 1) {
    return Invitation::Decode(reader.ReadRemaining());
  }
  return MakeError(ErrorCode::kInvalidArgument, "unsupported ledger entry: type={}", type);
}

Result<bool> EnrolmentLedger::Insert(const LedgerEntry& entry, WallTime now) {
  Bytes encoded = EncodeLedgerEntry(entry);
  const uint64_t fingerprint = ComputeFingerprint(encoded);
  const auto* invitation = std::get_if<Invitation>(&entry);
  if (entries_.contains(fingerprint) ||
      (invitation != nullptr && IsPastRetention(*invitation, now))) {
    return false;
  }
  if (const auto previous =
          std::visit([this](const auto& value) { return FindVersion(value); }, entry)) {
    if (std::pair(GetRank(entry), fingerprint) <
        std::pair(GetRank(GetEntry(*previous)), *previous)) {
      return false;
    }
    RemoveEntry(*previous);
  }
  if (entries_.size() >= kMaxSize) {
    return MakeError(ErrorCode::kOverloaded, "too many members and invitations: max_count={}",
                     kMaxSize);
  }
  IndexEntry(fingerprint, entry, true);
  entries_.emplace(fingerprint, std::move(encoded));
  return true;
}

void EnrolmentLedger::RemoveExpiredInvitations(WallTime now) {
  for (const uint64_t fingerprint : ListFingerprints<uint64_t>(invitations_, 0, UINT64_MAX)) {
    if (IsPastRetention(std::get<Invitation>(GetEntry(fingerprint)), now)) {
      RemoveEntry(fingerprint);
    }
  }
}

std::optional<Invitation> EnrolmentLedger::FindInvitation(uint64_t id) const {
  const std::optional<uint64_t> fingerprint = FindVersion(Invitation{.id = id});
  return fingerprint ? std::optional(std::get<Invitation>(GetEntry(*fingerprint))) : std::nullopt;
}

std::vector<Invitation> EnrolmentLedger::ListInvitations() const {
  std::vector<Invitation> invitations;
  invitations.reserve(invitations_.size());
  for (const auto& [id, fingerprint] : invitations_) {
    invitations.push_back(std::get<Invitation>(GetEntry(fingerprint)));
  }
  return invitations;
}

std::vector<Certificate> EnrolmentLedger::ListCertificates(std::string_view name) const {
  const NodeId id = GetNodeId(name);
  std::vector<Certificate> certificates;
  for (const uint64_t fingerprint : ListFingerprints(names_, id, id)) {
    certificates.push_back(std::get<Certificate>(GetEntry(fingerprint)));
  }
  return certificates;
}

std::vector<Certificate> EnrolmentLedger::ListUses(uint64_t invitation_id,
                                                   uint16_t min_index) const {
  std::vector<Certificate> certificates;
  for (const uint64_t fingerprint : ListFingerprints<InvitationUse>(
           uses_, {invitation_id, min_index}, {invitation_id, UINT16_MAX})) {
    certificates.push_back(std::get<Certificate>(GetEntry(fingerprint)));
  }
  return certificates;
}

uint32_t EnrolmentLedger::GetUseCount(uint64_t invitation_id) const {
  const auto end = uses_.upper_bound({{invitation_id, UINT16_MAX}, UINT64_MAX});
  const bool is_used = end != uses_.begin() && std::prev(end)->first.invitation_id == invitation_id;
  return is_used ? std::prev(end)->first.index + 1 : 0;
}

size_t EnrolmentLedger::CountDependentHomes(std::string_view office,
                                            const RevocationSet& revocations) const {
  std::map<NodeId, std::tuple<WallTime, WallTime, bool>> latest;
  for (const auto& [id, fingerprint] : names_) {
    const auto certificate = std::get<Certificate>(GetEntry(fingerprint));
    const bool is_dependent = certificate.role == Role::kHome && certificate.intermediate &&
                              certificate.intermediate->name == office &&
                              !revocations.IsRevoked(certificate);
    latest[id] = std::max(latest[id],
                          std::tuple(certificate.issued_at, certificate.expires_at, is_dependent));
  }
  return std::ranges::count_if(latest,
                               [](const auto& entry) { return std::get<bool>(entry.second); });
}

std::optional<uint64_t> EnrolmentLedger::FindVersion(const Certificate& certificate) const {
  const NodeId id = certificate.GetId();
  for (const uint64_t fingerprint : ListFingerprints(names_, id, id)) {
    const auto other = std::get<Certificate>(GetEntry(fingerprint));
    if (other.key == certificate.key && other.issued_at == certificate.issued_at &&
        other.invitation_use == certificate.invitation_use) {
      return fingerprint;
    }
  }
  return std::nullopt;
}

std::optional<uint64_t> EnrolmentLedger::FindVersion(const Invitation& invitation) const {
  const std::vector<uint64_t> fingerprints =
      ListFingerprints(invitations_, invitation.id, invitation.id);
  return fingerprints.empty() ? std::nullopt : std::optional(fingerprints.front());
}

LedgerEntry EnrolmentLedger::GetEntry(uint64_t fingerprint) const {
  return DecodeLedgerEntry(entries_.at(fingerprint)).value();
}

void EnrolmentLedger::RemoveEntry(uint64_t fingerprint) {
  IndexEntry(fingerprint, GetEntry(fingerprint), false);
  entries_.erase(fingerprint);
}

void EnrolmentLedger::IndexEntry(uint64_t fingerprint, const LedgerEntry& entry, bool is_present) {
  const auto update_index = [&](auto& index, auto key) {
    if (is_present) {
      index.emplace(key, fingerprint);
    } else {
      index.erase({key, fingerprint});
    }
  };
  digest_ ^= fingerprint;
  if (const auto* invitation = std::get_if<Invitation>(&entry)) {
    update_index(invitations_, invitation->id);
    return;
  }
  const auto& certificate = std::get<Certificate>(entry);
  update_index(names_, certificate.GetId());
  if (certificate.invitation_use) {
    update_index(uses_, *certificate.invitation_use);
  }
}

}  // namespace vantage
