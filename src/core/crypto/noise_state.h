#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "crypto/hash.h"
#include "crypto/keys.h"

namespace vantage {

// The SymmetricState of the Noise specification, section 5.2, for AESGCM and SHA256.
class NoiseSymmetricState {
 public:
  static constexpr size_t kTagSize = 16;

  explicit NoiseSymmetricState(ByteView prologue);

  void MixHash(ByteView data);
  void MixKey(const Secret& secret);
  // MixKey(DH(`local_key`, `remote_key`)). Returns false if `remote_key` has low order.
  [[nodiscard]] bool MixSharedSecret(const DhKeyPair& local_key, const DhPublicKey& remote_key);

  // Both require a preceding MixSharedSecret(). Appends the ciphertext to `message`.
  void EncryptAndHash(ByteView plaintext, Bytes& message);
  std::optional<Bytes> DecryptAndHash(ByteView ciphertext);

  const Sha256Digest& GetHash() const { return hash_; }
  // Returns DeriveSecret(chaining key, `label`, handshake hash).
  Secret ExportSecret(std::string_view label) const;

 private:
  Secret chaining_key_{};
  Sha256Digest hash_{};
  Secret cipher_key_{};
  uint64_t nonce_ = 0;
};

}  // namespace vantage
