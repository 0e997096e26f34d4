#pragma once

#include "membership/certificate.h"

namespace vantage {

// A signing office's statement that it has not handed out `certificate`. Its claim then reserves
// neither the name nor a use of the token.
struct Withdrawal {
  Certificate certificate;
  // By the certificate's issuer.
  Signature signature{};

  static Withdrawal Sign(const Issuer& issuer, const Certificate& certificate);
  // Verifies no signature.
  static Result<Withdrawal> Decode(ByteView encoded);
  Bytes Encode() const;
  // Fails with kDenied unless the signature leads to `ca_key`.
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const;

  bool operator==(const Withdrawal&) const = default;
};

}  // namespace vantage
