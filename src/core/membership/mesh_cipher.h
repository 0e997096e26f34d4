#pragma once

#include <optional>

#include "base/bytes.h"
#include "crypto/aes_gcm.h"
#include "crypto/keys.h"
#include "wire/link_packet.h"

namespace vantage {

// Encrypts the bodies of datagrams that travel outside any link, so that a party that never had a
// certificate or a token can neither read nor elicit them. The key is derived from the CA's public
// key, which is therefore never sent. It does not identify the sender.
class MeshCipher {
 public:
  static constexpr size_t kOverhead = 20;

  explicit MeshCipher(const VerifyingKey& ca_key);

  // Deterministic: the nonce is a hash of `plaintext`.
  Bytes Seal(SetupType type, ByteView plaintext);
  std::optional<Bytes> Open(SetupType type, ByteView sealed);

 private:
  Secret key_;
  AesGcm cipher_;
};

}  // namespace vantage
