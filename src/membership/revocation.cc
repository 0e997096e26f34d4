#include "membership/revocation.h"

#include <algorithm>
#include <utility>

#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kRevocationLabel = "vantage revocation";

Bytes EncodeSignedFields(const Revocation& revocation) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU8(kMembershipFormatVersion);
  writer.WriteText(revocation.name);
  WriteWallTime(writer, revocation.issued_until);
  WriteOptionalIntermediate(writer, revocation.intermediate);
  return encoded;
}

}  // namespace

Result<Revocation> Revocation::Sign(const Issuer& issuer, std::string_view name,
                                    WallTime issued_until) {
  return NormalizeName(name).map([&](std::string normalized) {
    Revocation revocation{.name = std::move(normalized),
                          .issued_until = ClampWallTime(issued_until),
                          .intermediate = issuer.intermediate};
    revocation.signature = issuer.key.SignMessage(kRevocationLabel, EncodeSignedFields(revocation));
    return revocation;
  });
}

Result<Revocation> Revocation::Verify(ByteView encoded, const VerifyingKey& ca_key,
                                      VerificationCache& cache) {
  ByteReader reader(encoded);
  ReadFormatVersion(reader);
  Revocation revocation{.name = ReadName(reader),
                        .issued_until = ReadWallTime(reader),
                        .intermediate = ReadOptionalIntermediate(reader),
                        .signature = reader.ReadArray<kSignatureSize>()};
  if (!reader.IsComplete()) {
    return MakeDecodeError("revocation", encoded);
  }
  const VerifyingKey* issuer_key = FindIssuerKey(revocation.intermediate, ca_key, cache);
  if (issuer_key == nullptr ||
      !cache.VerifySignature(*issuer_key, kRevocationLabel, EncodeSignedFields(revocation),
                             revocation.signature)) {
    return MakeError(ErrorCode::kDenied,
                     "the revocation of {} was not signed by this mesh's CA: ca_key={}",
                     revocation.name, EncodeHex(ca_key.bytes));
  }
  return revocation;
}

Bytes Revocation::Encode() const {
  Bytes encoded = EncodeSignedFields(*this);
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

uint64_t Revocation::GetFingerprint() const { return ComputeFingerprint(Encode()); }

Result<bool> RevocationSet::Insert(Revocation revocation) {
  const uint64_t fingerprint = revocation.GetFingerprint();
  if (entries_.contains(fingerprint)) {
    return false;
  }
  if (IsRevoked(revocation.intermediate)) {
    return MakeError(ErrorCode::kDenied,
                     "the revocation of {} was signed by a revoked intermediate", revocation.name);
  }
  const bool is_delegated = revocation.intermediate.has_value();
  if ((is_delegated ? delegated_count_ : entries_.size() - delegated_count_) >= kMaxSize) {
    return MakeError(ErrorCode::kOverloaded, "revocation of {} refused: max_revocation_count={}",
                     revocation.name, kMaxSize);
  }
  const bool may_revoke_signer = !is_delegated && signers_.contains(revocation.name);
  IndexEntry(fingerprint, revocation);
  entries_.emplace(fingerprint, std::move(revocation));
  if (may_revoke_signer) {
    RemoveEntriesOfRevokedSigners();
  }
  return true;
}

bool RevocationSet::IsRevoked(const Certificate& certificate) const {
  const auto found = cutoffs_.find(certificate.name);
  return (found != cutoffs_.end() && certificate.issued_at <= found->second.by_any_issuer) ||
         IsRevoked(certificate.intermediate);
}

bool RevocationSet::IsRevoked(const std::optional<IntermediateCertificate>& intermediate) const {
  if (!intermediate) {
    return false;
  }
  const auto found = cutoffs_.find(intermediate->name);
  return found != cutoffs_.end() && intermediate->issued_at <= found->second.by_root;
}

void RevocationSet::IndexEntry(uint64_t fingerprint, const Revocation& revocation) {
  digest_ ^= fingerprint;
  Cutoffs& cutoffs = cutoffs_[revocation.name];
  cutoffs.by_any_issuer = std::max(cutoffs.by_any_issuer, revocation.issued_until);
  if (revocation.intermediate) {
    signers_.insert(revocation.intermediate->name);
    ++delegated_count_;
  } else {
    cutoffs.by_root = std::max(cutoffs.by_root, revocation.issued_until);
  }
}

void RevocationSet::RemoveEntriesOfRevokedSigners() {
  RevocationSet remaining;
  for (const auto& [fingerprint, revocation] : entries_) {
    if (!IsRevoked(revocation.intermediate)) {
      remaining.IndexEntry(fingerprint, revocation);
      remaining.entries_.emplace(fingerprint, revocation);
    }
  }
  *this = std::move(remaining);
}

}  // namespace vantage
