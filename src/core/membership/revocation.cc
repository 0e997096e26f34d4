#include "membership/revocation.h"

#include <algorithm>
#include <utility>

#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kRevocationLabel = "vantage revocation";
// The tags of a revocation's extensions.
constexpr uint8_t kRetirementTag = 1;
constexpr uint8_t kKeepsChangesTag = 2;
constexpr uint8_t kEndsAdoptionsTag = 3;
constexpr uint8_t kDeclaresTheftTag = 4;

// Takes the position of a SignedFormat, so no earlier release mistakes it for a revocation.
constexpr uint8_t kGroupChangeFormat = 3;
// As that, followed by the former signer.
constexpr uint8_t kAdoptedChangeFormat = 4;

std::string_view GetLabel(const Revocation& revocation) {
  return revocation.group_change ? "vantage group change" : kRevocationLabel;
}

bool IsGroupRemoval(const Revocation& revocation) {
  return revocation.group_change && !revocation.group_change->is_addition;
}

Bytes EncodeSignedFields(const Revocation& revocation) {
  Bytes encoded;
  ByteWriter writer(encoded);
  Extensions extensions = revocation.unknown_extensions;
  if (revocation.is_retirement) {
    extensions[kRetirementTag] = {};
  }
  if (revocation.keeps_changes) {
    extensions[kKeepsChangesTag] = {};
  }
  if (revocation.declares_theft) {
    extensions[kDeclaresTheftTag] = {};
  }
  if (revocation.ends_adoptions_since) {
    ByteWriter value(extensions[kEndsAdoptionsTag]);
    WriteWallTime(value, *revocation.ends_adoptions_since);
  }
  if (revocation.group_change) {
    writer.WriteU8(revocation.former_signer ? kAdoptedChangeFormat : kGroupChangeFormat);
  } else {
    WriteSignedFormat(writer, extensions);
  }
  writer.WriteText(revocation.name);
  WriteWallTime(writer, revocation.issued_until);
  WriteOptionalIntermediate(writer, revocation.intermediate);
  if (const std::optional<GroupChange>& change = revocation.group_change) {
    writer.WriteText(change->group);
    writer.WriteU32(change->version);
    writer.WriteU8(change->is_addition ? 1 : 0);
    if (revocation.former_signer) {
      revocation.former_signer->Write(writer);
    }
  } else {
    WriteExtensions(writer, extensions);
  }
  return encoded;
}

// Of the changes of one name and group, the one with the highest rank applies.
std::pair<uint32_t, bool> GetGroupRank(const Revocation& entry) {
  return {entry.group_change->version, IsGroupRemoval(entry)};
}

}  // namespace

Result<Revocation> Revocation::Sign(const Issuer& issuer, Revocation revocation) {
  return NormalizeName(revocation.name).map([&](std::string normalized) {
    revocation.name = std::move(normalized);
    revocation.issued_until = ClampWallTime(revocation.issued_until);
    revocation.intermediate = issuer.intermediate;
    revocation.signature =
        issuer.key.SignMessage(GetLabel(revocation), EncodeSignedFields(revocation));
    return revocation;
  });
}

Result<Revocation> Revocation::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  const bool is_adopted = !encoded.empty() && encoded[0] == kAdoptedChangeFormat;
  const bool is_group_change = is_adopted || (!encoded.empty() && encoded[0] == kGroupChangeFormat);
  SignedFormat format = SignedFormat::kPlain;
  if (is_group_change) {
    reader.ReadU8();
  } else {
    format = ReadSignedFormat(reader);
  }
  Revocation revocation{.name = ReadName(reader),
                        .issued_until = ReadWallTime(reader),
                        .intermediate = ReadOptionalIntermediate(reader)};
  revocation.unknown_extensions = ReadExtensions(reader, format);
  TakeExtension(reader, revocation.unknown_extensions, kRetirementTag,
                [&](ByteReader&) { revocation.is_retirement = true; });
  TakeExtension(reader, revocation.unknown_extensions, kKeepsChangesTag,
                [&](ByteReader&) { revocation.keeps_changes = true; });
  TakeExtension(reader, revocation.unknown_extensions, kEndsAdoptionsTag,
                [&](ByteReader& value) { revocation.ends_adoptions_since = ReadWallTime(value); });
  TakeExtension(reader, revocation.unknown_extensions, kDeclaresTheftTag,
                [&](ByteReader&) { revocation.declares_theft = true; });
  if (is_group_change) {
    revocation.group_change = {ReadName(reader), reader.ReadU32(), reader.ReadBoundedU8(1) != 0};
  }
  if (is_adopted) {
    revocation.former_signer = FormerSigner::Read(reader);
    // No revocation may end a removal.
    if (IsGroupRemoval(revocation)) {
      reader.Invalidate();
    }
  }
  revocation.signature = reader.ReadArray<kSignatureSize>();
  if (!reader.IsComplete()) {
    return MakeDecodeError("revocation", encoded);
  }
  return revocation;
}

Result<Revocation> Revocation::Verify(ByteView encoded, const VerifyingKey& ca_key,
                                      VerificationCache& cache) {
  Result<Revocation> revocation = Decode(encoded);
  if (revocation &&
      !VerifyIssuerSignature(revocation->intermediate, ca_key, GetLabel(*revocation),
                             EncodeSignedFields(*revocation), revocation->signature, cache)) {
    return MakeError(ErrorCode::kDenied, "the revocation of {} was not signed by this mesh's CA",
                     revocation->name);
  }
  return revocation;
}

Bytes Revocation::Encode() const {
  Bytes encoded = EncodeSignedFields(*this);
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

uint64_t Revocation::GetFingerprint() const { return ComputeFingerprint(Encode()); }

Result<bool> RevocationSet::Insert(Revocation revocation, Source source) {
  const uint64_t fingerprint = revocation.GetFingerprint();
  if (entries_.contains(fingerprint)) {
    return false;
  }
  if (IsRevoked(revocation.intermediate) &&
      (!IsGroupRemoval(revocation) || source != Source::kOfficeOrDisk)) {
    return MakeError(ErrorCode::kDenied,
                     "the revocation of {} was signed by a revoked intermediate", revocation.name);
  }
  if (IsAdoptionEnded(revocation.former_signer)) {
    return MakeError(ErrorCode::kDenied,
                     "the addition of {} was adopted from a revoked intermediate", revocation.name);
  }
  const bool is_delegated = revocation.intermediate.has_value();
  const size_t root_count = entries_.size() - delegated_count_ - group_changes_.size();
  if (revocation.group_change && group_changes_.size() >= kMaxGroupChangeCount) {
    return MakeError(ErrorCode::kOverloaded, "too many changes of groups: max_count={}",
                     kMaxGroupChangeCount);
  }
  if (!revocation.group_change && (is_delegated ? delegated_count_ : root_count) >= kMaxSize) {
    return MakeError(ErrorCode::kOverloaded, "revocation of {} refused: max_revocation_count={}",
                     revocation.name, kMaxSize);
  }
  const bool may_revoke_signer =
      !is_delegated && (signers_.contains(revocation.name) || revocation.ends_adoptions_since);
  IndexEntry(fingerprint, revocation);
  entries_.emplace(fingerprint, std::move(revocation));
  if (may_revoke_signer) {
    RemoveEntriesOfRevokedSigners();
  }
  return true;
}

std::map<std::string, const Revocation*> RevocationSet::FindGroupChanges(const std::string& name,
                                                                         WallTime issued_at) const {
  std::map<std::string, const Revocation*> changes;
  for (auto [index, end] = group_changes_.equal_range(name); index != end; ++index) {
    if (const Revocation& entry = entries_.at(index->second); issued_at <= entry.issued_until) {
      const Revocation*& latest = changes[entry.group_change->group];
      latest = latest == nullptr || GetGroupRank(entry) > GetGroupRank(*latest) ? &entry : latest;
    }
  }
  return changes;
}

std::vector<const Revocation*> RevocationSet::ListEquivalentChanges(
    const Revocation& change) const {
  std::vector<const Revocation*> changes;
  std::pair<uint32_t, bool> contrary_rank;
  for (auto [index, end] = group_changes_.equal_range(change.name); index != end; ++index) {
    const Revocation& entry = entries_.at(index->second);
    if (entry.group_change->group != change.group_change->group) {
      continue;
    }
    if (IsGroupRemoval(entry) != IsGroupRemoval(change)) {
      contrary_rank = std::max(contrary_rank, GetGroupRank(entry));
    } else if (entry.issued_until >= change.issued_until) {
      changes.push_back(&entry);
    }
  }
  std::erase_if(changes,
                [&](const Revocation* entry) { return GetGroupRank(*entry) < contrary_rank; });
  return changes;
}

std::vector<std::string> RevocationSet::GetGroups(const CertificateClaims& certificate) const {
  std::vector<std::string> groups = certificate.groups;
  for (const auto& [group, entry] : FindGroupChanges(certificate.name, certificate.issued_at)) {
    std::erase(groups, group);
    if (entry->group_change->is_addition) {
      groups.insert(std::ranges::lower_bound(groups, group), group);
    }
  }
  return groups;
}

const Revocation* RevocationSet::FindRevocation(const Certificate& certificate) const {
  const Revocation* revocation =
      FindRevocation(certificate.name, certificate.issued_at, &LatestEntries::by_any_issuer);
  for (const FormerSigner& signer : certificate.former_signers) {
    if (revocation == nullptr) {
      revocation = FindRevocation(signer, &LatestEntries::by_root);
    }
  }
  return revocation != nullptr ? revocation
                               : FindRevocation(certificate.intermediate, &LatestEntries::by_root);
}

bool RevocationSet::IsAdoptionEnded(const std::optional<FormerSigner>& former_signer) const {
  if (!former_signer) {
    return false;
  }
  const auto [begin, end] = adoption_endings_.equal_range(former_signer->office);
  return std::any_of(begin, end, [&](const auto& item) {
    const Revocation& entry = entries_.at(item.second);
    return entry.ends_adoptions_since <= former_signer->issued_at &&
           former_signer->issued_at <= entry.issued_until;
  });
}

bool RevocationSet::HasRetiredSigner(const Certificate& certificate) const {
  return IsRetired(certificate.intermediate) ||
         std::ranges::any_of(certificate.former_signers,
                             [this](const FormerSigner& signer) { return IsRetired(signer); });
}

bool RevocationSet::HasStolenSigner(const Certificate& certificate) const {
  const auto is_stolen = [this](const FormerSigner& signer) {
    // The first retirement that covers it. A later one may be that of a successor.
    const auto retirement = retirements_.lower_bound({signer.office, signer.issued_at});
    const Revocation* discarding = FindRevocation(signer, &LatestEntries::discarding_changes);
    return IsRevoked(signer) &&
           (!IsRetired(signer) || FindRevocation(signer, &LatestEntries::declaring_theft) ||
            (discarding != nullptr && discarding->issued_until < retirement->second));
  };
  return (certificate.intermediate &&
          is_stolen(FormerSigner::FromIntermediate(*certificate.intermediate))) ||
         std::ranges::any_of(certificate.former_signers, is_stolen);
}

WallTime RevocationSet::GetNextIssueTime(const std::string& name, WallTime now) const {
  const Revocation* revocation = FindRevocation(name, now, &LatestEntries::by_any_issuer);
  return revocation != nullptr ? revocation->issued_until + 1s : now;
}

const Revocation* RevocationSet::FindRevocation(const std::string& name, WallTime issued_at,
                                                EntryKind kind) const {
  const auto latest = latest_entries_.find(name);
  if (latest == latest_entries_.end()) {
    return nullptr;
  }
  const auto entry = entries_.find(latest->second.*kind);
  return entry != entries_.end() && issued_at <= entry->second.issued_until ? &entry->second
                                                                            : nullptr;
}

const Revocation* RevocationSet::FindRevocation(
    const std::optional<IntermediateCertificate>& intermediate, EntryKind kind) const {
  return intermediate ? FindRevocation(intermediate->name, intermediate->issued_at, kind) : nullptr;
}

const Revocation* RevocationSet::FindRevocation(const FormerSigner& signer, EntryKind kind) const {
  const auto name = names_.find(signer.office);
  return name != names_.end() ? FindRevocation(name->second, signer.issued_at, kind) : nullptr;
}

void RevocationSet::IndexEntry(uint64_t fingerprint, const Revocation& revocation) {
  digest_ ^= fingerprint;
  if (revocation.intermediate) {
    signers_.insert(revocation.intermediate->name);
  }
  if (revocation.group_change) {
    group_changes_.emplace(revocation.name, fingerprint);
    return;
  }
  const auto update_latest = [&](EntryKind kind) {
    if (FindRevocation(revocation.name, revocation.issued_until, kind) == nullptr) {
      latest_entries_[revocation.name].*kind = fingerprint;
      names_.try_emplace(GetNodeId(revocation.name), revocation.name);
    }
  };
  if (!revocation.is_retirement) {
    update_latest(&LatestEntries::by_any_issuer);
  }
  if (revocation.intermediate) {
    ++delegated_count_;
  } else {
    update_latest(revocation.is_retirement ? &LatestEntries::retirement : &LatestEntries::by_root);
    if (!revocation.is_retirement && !revocation.keeps_changes) {
      update_latest(&LatestEntries::discarding_changes);
    }
    if (revocation.is_retirement) {
      retirements_.emplace(GetNodeId(revocation.name), revocation.issued_until);
    }
    if (revocation.declares_theft) {
      update_latest(&LatestEntries::declaring_theft);
    }
    if (revocation.ends_adoptions_since) {
      adoption_endings_.emplace(GetNodeId(revocation.name), fingerprint);
    }
  }
}

void RevocationSet::RemoveEntriesOfRevokedSigners() {
  RevocationSet remaining;
  for (const auto& [fingerprint, revocation] : entries_) {
    if (IsGroupRemoval(revocation) ||
        (!IsRevoked(revocation.intermediate) && !IsAdoptionEnded(revocation.former_signer))) {
      remaining.IndexEntry(fingerprint, revocation);
      remaining.entries_.emplace(fingerprint, revocation);
    }
  }
  *this = std::move(remaining);
}

}  // namespace vantage
