#include "membership/withdrawal.h"

#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kWithdrawalLabel = "vantage withdrawal";

}  // namespace

Withdrawal Withdrawal::Sign(const Issuer& issuer, const Certificate& certificate) {
  return {certificate, issuer.key.SignMessage(kWithdrawalLabel, certificate.Encode())};
}

Result<Withdrawal> Withdrawal::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  Withdrawal withdrawal{Certificate::Read(reader), reader.ReadArray<kSignatureSize>()};
  if (!reader.IsComplete()) {
    return MakeDecodeError("withdrawal", encoded);
  }
  return withdrawal;
}

Bytes Withdrawal::Encode() const {
  Bytes encoded = certificate.Encode();
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

Result<> Withdrawal::VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const {
  if (!VerifyIssuerSignature(certificate.intermediate, ca_key, kWithdrawalLabel,
                             certificate.Encode(), signature, cache)) {
    return MakeError(ErrorCode::kDenied,
                     "the withdrawal of the certificate of {} was not signed by its issuer",
                     certificate.name);
  }
  return {};
}

}  // namespace vantage
