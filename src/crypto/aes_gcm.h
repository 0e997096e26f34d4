#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "crypto/hash.h"

struct evp_cipher_ctx_st;  // NOLINT(readability-identifier-naming): OpenSSL's name.

namespace vantage {

// AES-256-GCM with an expanded key. Input and output are either the same memory or disjoint.
class AesGcm {
 public:
  // The 96-bit nonce: `prefix` then `counter`, both big-endian.
  struct Nonce {
    uint32_t prefix = 0;
    uint64_t counter = 0;
  };

  // `tag_size` is 12 to 16 bytes.
  AesGcm(const Secret& key, size_t tag_size);

  // `sealed` is `tag_size` bytes longer than `plaintext`.
  void Seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView sealed);
  // `plaintext` is `tag_size` bytes shorter than `sealed`. Its content is unspecified on failure.
  [[nodiscard]] bool Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                          MutableByteView plaintext);

 private:
  void ApplyCipher(bool encrypt, Nonce nonce, ByteView associated_data, ByteView input,
                   MutableByteView output);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  size_t tag_size_;
};

}  // namespace vantage
