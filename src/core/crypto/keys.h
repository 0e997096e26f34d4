#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/random.h"
#include "crypto/hash.h"

namespace vantage {

inline constexpr size_t kPublicKeySize = 32;
inline constexpr size_t kSignatureSize = 64;

using Signature = std::array<uint8_t, kSignatureSize>;

// An Ed25519 public key.
struct VerifyingKey {
  std::array<uint8_t, kPublicKeySize> bytes{};

  bool VerifySignature(std::string_view label, ByteView message, const Signature& signature) const;

  auto operator<=>(const VerifyingKey&) const = default;
};

// An Ed25519 private key.
class SigningKey {
 public:
  explicit SigningKey(const Secret& seed);
  static SigningKey Generate(RandomSource& random) { return SigningKey(random.DrawBytes<32>()); }

  // `label` names the message type, so that a signature is valid for no other type.
  Signature SignMessage(std::string_view label, ByteView message) const;

  const VerifyingKey& GetVerifyingKey() const { return verifying_key_; }
  // For storage, and as the input of DeriveSecret() for secrets that must survive a restart.
  const Secret& GetSeed() const { return seed_; }

 private:
  Secret seed_;
  VerifyingKey verifying_key_;
};

// An X25519 public key.
struct DhPublicKey {
  std::array<uint8_t, kPublicKeySize> bytes{};

  auto operator<=>(const DhPublicKey&) const = default;
};

// An X25519 key pair. The private key is erased on destruction.
class DhKeyPair {
 public:
  explicit DhKeyPair(const Secret& private_key);
  static DhKeyPair Generate(RandomSource& random) { return DhKeyPair(random.DrawBytes<32>()); }
  DhKeyPair(const DhKeyPair&) = default;
  DhKeyPair& operator=(const DhKeyPair&) = default;
  ~DhKeyPair() { EraseSecret(private_key_); }

  const DhPublicKey& GetPublicKey() const { return public_key_; }
  // Returns std::nullopt if `peer_key` has low order.
  std::optional<Secret> ComputeSharedSecret(const DhPublicKey& peer_key) const;

 private:
  Secret private_key_;
  DhPublicKey public_key_;
};

}  // namespace vantage
