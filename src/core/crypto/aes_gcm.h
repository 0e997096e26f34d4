#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/error.h"
#include "crypto/hash.h"

namespace vantage {

// AES-256-GCM. Input and output are either the same memory or disjoint.
//
// Each thread keeps the expansions of its few most recent keys. An expansion takes 1 KB, so at a
// node with thousands of peers it is faster to repeat it than to load it from memory.
class AesGcm {
 public:
  // The 96-bit nonce: `prefix` then `counter`, both big-endian.
  struct Nonce {
    uint32_t prefix = 0;
    uint64_t counter = 0;
  };

  // Fails if Seal() cannot work on this host.
  static Result<> CheckSupport();

  // `tag_size` is 12 to 16 bytes.
  AesGcm(const Secret& key, size_t tag_size);

  // `sealed` is `tag_size` bytes longer than `plaintext`.
  void Seal(Nonce nonce, ByteView associated_data, ByteView plaintext,
            MutableByteView sealed) const;
  // `plaintext` is `tag_size` bytes shorter than `sealed`. Its content is unspecified on failure.
  [[nodiscard]] bool Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                          MutableByteView plaintext);

 private:
  Secret key_;
  // Identifies `key_` in the cache of expansions. Never zero.
  uint64_t key_id_ = 1;
  size_t tag_size_;
};

}  // namespace vantage
