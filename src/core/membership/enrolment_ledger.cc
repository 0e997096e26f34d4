#include "membership/enrolment_ledger.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "membership/common_fields.h"

namespace vantage {
namespace {

// Of two versions of an entry, the one with the higher rank, and then fingerprint, is kept.
int64_t GetRank(const LedgerEntry& entry) {
  if (const auto* invitation = std::get_if<Invitation>(&entry)) {
    return invitation->is_cancelled ? 1 : 0;
  }
  if (std::holds_alternative<NameReservation>(entry)) {
    return INT64_MIN;
  }
  const auto* certificate = std::get_if<Certificate>(&entry);
  return certificate != nullptr ? certificate->expires_at.time_since_epoch().count()
                                : INT64_MIN + 1;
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

// Several offices may answer one request and a reply may be lost, so only a home's record shows
// which certificate it holds. A saved record may predate `certificate`, if that renews the
// record's.
bool MayBeInUse(const Certificate& certificate, const MemberStore& members) {
  // The expiries of the answers to one request differ by less, and those of a renewal by more.
  constexpr std::chrono::days kMaxAnswerSpread{1};
  const MemberRecordPtr record = members.FindRecord(certificate.name);
  if (!record || record->GetCertificate().key != certificate.key) {
    return true;
  }
  const RevocationSet& revocations = members.GetRevocations();
  const Certificate& held = record->GetCertificate();
  const bool is_shortened = held.intermediate && held.expires_at == held.intermediate->expires_at;
  const bool has_moved =
      held.intermediate && revocations.HasRetiredSigner(certificate) &&
      !revocations.HasRetiredSigner(held) &&
      (is_shortened || certificate.expires_at < held.expires_at + kMaxAnswerSpread);
  return held.IsSameEnrolment(certificate) && !has_moved &&
         (held.intermediate == certificate.intermediate ||
          held.expires_at < certificate.expires_at);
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
  if (type == 2) {
    return Withdrawal::Decode(reader.ReadRemaining());
  }
  if (type == 3) {
    return Certificate::Decode(reader.ReadRemaining()).map([](Certificate certificate) {
      return LedgerEntry(NameReservation{std::move(certificate)});
    });
  }
  return MakeError(ErrorCode::kInvalidArgument, "unsupported ledger entry: type={}", type);
}

bool IsKnownToRelease020(ByteView encoded_entry) { return ByteReader(encoded_entry).ReadU8() <= 1; }

const Certificate& GetCertificate(const LedgerEntry& entry) {
  if (const auto* reservation = std::get_if<NameReservation>(&entry)) {
    return reservation->certificate;
  }
  const auto* withdrawal = std::get_if<Withdrawal>(&entry);
  return withdrawal != nullptr ? withdrawal->certificate : std::get<Certificate>(entry);
}

Result<bool> EnrolmentLedger::Insert(const LedgerEntry& entry, WallTime now) {
  Bytes encoded = EncodeLedgerEntry(entry);
  const uint64_t fingerprint = ComputeFingerprint(encoded);
  const auto* invitation = std::get_if<Invitation>(&entry);
  if (entries_.contains(fingerprint) || (invitation != nullptr && IsRemovable(*invitation, now))) {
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
  if (entries_.size() >= max_size_) {
    return MakeError(ErrorCode::kOverloaded, "too many members and invitations: max_count={}",
                     max_size_);
  }
  IndexEntry(fingerprint, entry, true);
  entries_.emplace(fingerprint, std::move(encoded));
  return true;
}

void EnrolmentLedger::RemoveExpiredInvitations(WallTime now) {
  for (const uint64_t fingerprint : ListFingerprints<uint64_t>(invitations_, 0, UINT64_MAX)) {
    if (IsRemovable(std::get<Invitation>(GetEntry(fingerprint)), now)) {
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

std::vector<Certificate> EnrolmentLedger::ListCertificates() const {
  return GetCertificates(ListFingerprints(names_, NodeId{0}, NodeId{UINT64_MAX}));
}

std::vector<Certificate> EnrolmentLedger::ListCertificates(NodeId member) const {
  return GetCertificates(ListNameFingerprints(member));
}

std::vector<Certificate> EnrolmentLedger::ListUses(uint64_t invitation_id) const {
  return GetCertificates(ListUseFingerprints(invitation_id));
}

bool EnrolmentLedger::IsClaim(const Certificate& certificate) const {
  return claims_.contains(ComputeFingerprint(EncodeLedgerEntry(NameReservation{certificate})));
}

bool EnrolmentLedger::IsUnused(const Certificate& certificate) const {
  return unused_certificates_.contains(
      ComputeFingerprint(EncodeLedgerEntry(NameReservation{certificate})));
}

std::vector<uint64_t> EnrolmentLedger::ListNameFingerprints(NodeId member) const {
  return ListFingerprints(names_, member, member);
}

std::vector<uint64_t> EnrolmentLedger::ListUseFingerprints(uint64_t invitation_id,
                                                           uint16_t min_index) const {
  return ListFingerprints<InvitationUse>(uses_, {invitation_id, min_index},
                                         {invitation_id, UINT16_MAX});
}

uint64_t EnrolmentLedger::GetUseDigest(uint64_t invitation_id, uint16_t end_index) const {
  uint64_t digest = 0;
  const auto end = uses_.lower_bound({{invitation_id, end_index}, 0});
  for (auto use = uses_.lower_bound({{invitation_id, 0}, 0}); use != end; ++use) {
    digest ^= use->second;
  }
  return digest;
}

uint32_t EnrolmentLedger::GetNextUseIndex(uint64_t invitation_id) const {
  const auto end = uses_.upper_bound({{invitation_id, UINT16_MAX}, UINT64_MAX});
  const bool is_used = end != uses_.begin() && std::prev(end)->first.invitation_id == invitation_id;
  return is_used ? std::prev(end)->first.index + 1 : 0;
}

uint32_t EnrolmentLedger::GetUseCount(uint64_t invitation_id, bool includes_claims) const {
  boost::unordered_flat_set<Sha256Digest> machines;
  uint32_t missing_count = 0;
  uint32_t next_index = 0;
  uint32_t gap_size = 0;
  for (auto use = uses_.lower_bound({{invitation_id, 0}, 0});
       use != uses_.end() && use->first.invitation_id == invitation_id; ++use) {
    if (use->first.index >= next_index) {
      gap_size = use->first.index - next_index;
      next_index = use->first.index + 1;
    }
    const bool is_claim = claims_.contains(use->second);
    if (const auto machine = machines_.find(use->second);
        machine != machines_.end() && (includes_claims || !is_claim)) {
      machines.insert(machine->second.digest);
      // A signer that crashes can lose the claims that precede a stored one.
      missing_count += is_claim ? 0 : std::exchange(gap_size, 0);
    }
  }
  return static_cast<uint32_t>(machines.size()) + missing_count;
}

bool EnrolmentLedger::HasRevokedUser(uint64_t invitation_id,
                                     const RevocationSet& revocations) const {
  return std::ranges::any_of(ListUseFingerprints(invitation_id), [&](uint64_t fingerprint) {
    const auto machine = machines_.find(fingerprint);
    if (machine == machines_.end()) {
      return false;
    }
    const Certificate& use = *machine->second.certificate;
    return revocations.IsRevoked(use) &&
           std::ranges::none_of(ListNameFingerprints(use.GetId()), [&](uint64_t other) {
             const auto alternative = machines_.find(other);
             return alternative != machines_.end() &&
                    alternative->second.certificate->IsSameEnrolment(use) &&
                    !revocations.IsRevoked(*alternative->second.certificate);
           });
  });
}

size_t EnrolmentLedger::CountDependentHomes(std::string_view office, const MemberStore& members,
                                            WallTime now, bool has_older_office) const {
  // A renewal replaces a record's certificate in the ledger, even if the home never stores it.
  std::vector<Certificate> certificates = ListCertificates();
  for (const auto& [id, record] : members.GetRecords()) {
    certificates.push_back(record->GetCertificate());
  }
  const auto is_admitted = [&](Certificate certificate) {
    if (has_older_office) {
      certificate.former_signers.clear();
    }
    return !members.GetRevocations().IsRevoked(certificate);
  };
  std::set<std::string> homes;
  for (const Certificate& certificate : certificates) {
    if (certificate.role == Role::kHome && certificate.DependsOnOffice(office) &&
        now - kRenewalGracePeriod < certificate.expires_at && is_admitted(certificate) &&
        MayBeInUse(certificate, members)) {
      homes.insert(certificate.name);
    }
  }
  return homes.size();
}

std::optional<uint64_t> EnrolmentLedger::FindVersion(const Certificate& certificate) const {
  for (const uint64_t fingerprint : ListNameFingerprints(certificate.GetId())) {
    const LedgerEntry entry = GetEntry(fingerprint);
    if (const Certificate& other = GetCertificate(entry);
        other.IsSameEnrolment(certificate) && other.intermediate == certificate.intermediate) {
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

std::vector<Certificate> EnrolmentLedger::GetCertificates(
    const std::vector<uint64_t>& fingerprints) const {
  std::vector<Certificate> certificates;
  for (const uint64_t fingerprint : fingerprints) {
    if (const LedgerEntry entry = GetEntry(fingerprint);
        !std::holds_alternative<Withdrawal>(entry)) {
      certificates.push_back(GetCertificate(entry));
    }
  }
  return certificates;
}

bool EnrolmentLedger::IsRemovable(const Invitation& invitation, WallTime now) const {
  return 2 * entries_.size() >= max_size_ && invitation.terms.expires_at + kRetentionPeriod < now;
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
  const Certificate& certificate = GetCertificate(entry);
  update_index(names_, certificate.GetId());
  if (certificate.invitation_use) {
    update_index(uses_, *certificate.invitation_use);
  }
  machines_.erase(fingerprint);
  claims_.erase(fingerprint);
  unused_certificates_.erase(fingerprint);
  const bool is_reservation = std::holds_alternative<NameReservation>(entry);
  OfficeIndex& offices = is_reservation ? reserved_offices_ : office_certificates_;
  offices.erase({certificate.GetId(), fingerprint});
  if (!is_present || std::holds_alternative<Withdrawal>(entry)) {
    return;
  }
  if (certificate.invitation_use) {
    machines_[fingerprint] = {ComputeSha256({certificate.key.bytes, AsBytes(certificate.name)}),
                              std::make_shared<Certificate>(certificate)};
    if (is_reservation) {
      claims_[fingerprint] = certificate;
    }
  } else if (is_reservation) {
    unused_certificates_[fingerprint] = certificate;
  }
  if (certificate.role == Role::kOffice) {
    offices[{certificate.GetId(), fingerprint}] = certificate;
  }
}

}  // namespace vantage
