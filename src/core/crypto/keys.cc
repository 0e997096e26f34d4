#include "crypto/keys.h"

#include <sodium.h>

#include <algorithm>

#include "base/error.h"

namespace vantage {
namespace {

using SodiumSigningKey = std::array<uint8_t, crypto_sign_SECRETKEYBYTES>;

}  // namespace

bool VerifyingKey::VerifySignature(std::string_view label, ByteView message,
                                   const Signature& signature) const {
  const Bytes labelled = PrependLabel(label, message);
  return crypto_sign_verify_detached(signature.data(), labelled.data(), labelled.size(),
                                     bytes.data()) == 0;
}

SigningKey::SigningKey(const Secret& seed) : seed_(seed) {
  SodiumSigningKey key{};
  crypto_sign_seed_keypair(verifying_key_.bytes.data(), key.data(), seed_.data());
  EraseSecret(key);
}

Signature SigningKey::SignMessage(std::string_view label, ByteView message) const {
  // libsodium's private key format is the seed followed by the public key.
  SodiumSigningKey key{};
  std::ranges::copy(verifying_key_.bytes, std::ranges::copy(seed_, key.begin()).out);
  const Bytes labelled = PrependLabel(label, message);
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, labelled.data(), labelled.size(), key.data());
  EraseSecret(key);
  return signature;
}

DhKeyPair::DhKeyPair(const Secret& private_key) : private_key_(private_key) {
  // Selects the X25519 implementation for this CPU. Repeated calls return immediately.
  CheckInvariant(sodium_init() >= 0, "libsodium initializes");
  crypto_scalarmult_base(public_key_.bytes.data(), private_key_.data());
}

std::optional<Secret> DhKeyPair::ComputeSharedSecret(const DhPublicKey& peer_key) const {
  Secret shared{};
  if (crypto_scalarmult(shared.data(), private_key_.data(), peer_key.bytes.data()) != 0) {
    return std::nullopt;
  }
  return shared;
}

}  // namespace vantage
