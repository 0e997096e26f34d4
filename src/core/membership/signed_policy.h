#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "membership/certificate.h"

namespace vantage {

// Of two policies, every node keeps the one with the greater rank.
struct PolicyRank {
  // 0 stands for no policy.
  uint64_t version = 0;
  // Decides between two documents of one version, which only a forked log produces.
  uint64_t fingerprint = 0;

  auto operator<=>(const PolicyRank&) const = default;
};

// One version of the mesh's policy. The core does not interpret `document`.
struct SignedPolicy {
  static constexpr size_t kMaxDocumentSize = 65'536;

  uint64_t version = 0;
  WallTime signed_at;
  std::string document;
  IntermediateCertificate signer;
  // Set if `signer` has adopted the document from a retired office.
  std::optional<FormerSigner> former_signer;
  Signature signature{};

  // Fails if `document` is too large, or `version` exceeds what the intermediate may sign.
  static Result<SignedPolicy> Sign(const Issuer& issuer, uint64_t version, WallTime now,
                                   std::string document,
                                   std::optional<FormerSigner> former_signer = {});
  // Verifies no signature.
  static Result<SignedPolicy> Decode(ByteView encoded);
  // Fails with kDenied unless the signatures lead to `ca_key`. Ignores revocation and expiry.
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const;
  Bytes Encode() const;
  PolicyRank GetRank() const;

  bool operator==(const SignedPolicy&) const = default;
};

}  // namespace vantage
