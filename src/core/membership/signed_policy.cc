#include "membership/signed_policy.h"

#include <utility>

#include "crypto/hash.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kPolicyLabel = "vantage policy";
constexpr uint8_t kPolicyFormat = 1;
// As that, followed by the former signer.
constexpr uint8_t kAdoptedPolicyFormat = 2;
constexpr uint64_t kVersionsPerSecond = 1024;

// A stolen intermediate cannot use up the versions: one that is issued later may sign further ones.
uint64_t GetMaxVersion(const IntermediateCertificate& signer) {
  return (static_cast<uint64_t>(signer.issued_at.time_since_epoch() / 1s) + 1) * kVersionsPerSecond;
}

Bytes EncodeSignedFields(const SignedPolicy& policy) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU8(policy.former_signer ? kAdoptedPolicyFormat : kPolicyFormat);
  writer.WriteU64(policy.version);
  WriteWallTime(writer, policy.signed_at);
  writer.WriteText(policy.document);
  policy.signer.Write(writer);
  if (policy.former_signer) {
    policy.former_signer->Write(writer);
  }
  return encoded;
}

}  // namespace

Result<SignedPolicy> SignedPolicy::Sign(const Issuer& issuer, uint64_t version, WallTime now,
                                        std::string document,
                                        std::optional<FormerSigner> former_signer) {
  if (document.size() > kMaxDocumentSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the policy is too large: size={}, max_size={}",
                     document.size(), kMaxDocumentSize);
  }
  SignedPolicy policy{version, ClampWallTime(now), std::move(document), issuer.intermediate.value(),
                      former_signer};
  if (version > GetMaxVersion(policy.signer)) {
    return MakeError(ErrorCode::kDenied,
                     "office {} cannot sign the policy: version={}, max_version={}; use an office "
                     "that was issued later",
                     policy.signer.name, version, GetMaxVersion(policy.signer));
  }
  policy.signature = issuer.key.SignMessage(kPolicyLabel, EncodeSignedFields(policy));
  return policy;
}

Result<SignedPolicy> SignedPolicy::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  const uint8_t format = reader.ReadU8();
  SignedPolicy policy{.version = reader.ReadU64(),
                      .signed_at = ReadWallTime(reader),
                      .document = std::string(reader.ReadText()),
                      .signer = IntermediateCertificate::Read(reader)};
  if (format == kAdoptedPolicyFormat) {
    policy.former_signer = FormerSigner::Read(reader);
  }
  policy.signature = reader.ReadArray<kSignatureSize>();
  if (!reader.IsComplete() || (format != kPolicyFormat && !policy.former_signer) ||
      policy.version == 0 || policy.version > GetMaxVersion(policy.signer) ||
      policy.document.size() > kMaxDocumentSize) {
    return MakeDecodeError("policy", encoded);
  }
  return policy;
}

Result<> SignedPolicy::VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const {
  if (!VerifyIssuerSignature(signer, ca_key, kPolicyLabel, EncodeSignedFields(*this), signature,
                             cache)) {
    return MakeError(ErrorCode::kDenied, "policy {} was not signed by this mesh's CA", version);
  }
  return {};
}

Bytes SignedPolicy::Encode() const {
  Bytes encoded = EncodeSignedFields(*this);
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

PolicyRank SignedPolicy::GetRank() const {
  // The signature depends on every other field.
  return {version, ComputeFingerprint(signature)};
}

}  // namespace vantage
