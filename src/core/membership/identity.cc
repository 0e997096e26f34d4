#include "membership/identity.h"

#include <utility>

#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kCredentialLabel = "vantage credential";

// The name is signed too, so that the signature is useless with another member's certificate.
Bytes EncodeBinding(const Certificate& certificate, const HandshakeKeys& keys) {
  Bytes binding = PrependLabel(certificate.name, keys.initiator.bytes);
  ByteWriter(binding).WriteBytes(keys.responder.bytes);
  return binding;
}

}  // namespace

Result<> Identity::Validate() const {
  if (signing_key.GetVerifyingKey() != certificate.key) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the private key does not match the certificate of {}", certificate.name);
  }
  VerificationCache cache;
  if (issuer && !(issuer->intermediate && issuer->intermediate->IsSignedBy(ca_key, cache) &&
                  issuer->intermediate->name == certificate.name &&
                  issuer->intermediate->key == issuer->key.GetVerifyingKey())) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the intermediate of {} does not match its name, private key or CA",
                     certificate.name);
  }
  return certificate.VerifyChain(ca_key, cache);
}

Result<Identity> GenerateIdentity(const Issuer& issuer, const VerifyingKey& ca_key,
                                  CertificateClaims claims, RandomSource& random) {
  const SigningKey signing_key = SigningKey::Generate(random);
  claims.key = signing_key.GetVerifyingKey();
  return IssueCertificate(issuer, std::move(claims)).map([&](Certificate certificate) {
    return Identity{
        .signing_key = signing_key, .certificate = std::move(certificate), .ca_key = ca_key};
  });
}

Credential Credential::Create(const Identity& identity, const HandshakeKeys& keys) {
  return {.certificate = identity.certificate,
          .signature = identity.signing_key.SignMessage(kCredentialLabel,
                                                        EncodeBinding(identity.certificate, keys))};
}

Result<Credential> Credential::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  Credential credential{.certificate = Certificate::Read(reader),
                        .signature = reader.ReadArray<kSignatureSize>()};
  if (!reader.IsComplete()) {
    return MakeDecodeError("credential", encoded);
  }
  return credential;
}

Bytes Credential::Encode() const {
  Bytes encoded = certificate.Encode();
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

Result<> Credential::VerifySignatures(const VerifyingKey& ca_key, const HandshakeKeys& keys,
                                      VerificationCache& cache) const {
  if (Result<> chain = certificate.VerifyChain(ca_key, cache); !chain) {
    return chain;
  }
  if (!cache.VerifySignature(certificate.key, kCredentialLabel, EncodeBinding(certificate, keys),
                             signature)) {
    return MakeError(ErrorCode::kDenied, "the credential of {} is not signed for setup_key={}",
                     certificate.name, EncodeHex(keys.initiator.bytes));
  }
  return {};
}

}  // namespace vantage
