#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"

struct gcry_md_handle;  // NOLINT(readability-identifier-naming)

namespace vantage {

using Sha256Digest = std::array<uint8_t, 32>;
// Uniformly random key material.
using Secret = std::array<uint8_t, 32>;

// Incremental SHA-256. Distinct instances may be used on distinct threads.
class Sha256Hasher {
 public:
  Sha256Hasher();

  void Update(ByteView bytes);
  // Returns the digest and restarts with empty input.
  Sha256Digest Finish();

 private:
  std::unique_ptr<gcry_md_handle, void (*)(gcry_md_handle*)> context_;
};

Sha256Digest ComputeSha256(ByteView bytes);
// Hashes the concatenation of `parts`.
Sha256Digest ComputeSha256(std::initializer_list<ByteView> parts);
// Authenticates the concatenation of `parts`.
Sha256Digest ComputeHmac(const Secret& key, std::initializer_list<ByteView> parts);

// Returns the first 8 bytes of the SHA-256 digest, big-endian.
uint64_t ComputeFingerprint(ByteView bytes);

// Returns an injective encoding of (`label`, `message`), for domain separation.
Bytes PrependLabel(std::string_view label, ByteView message);

// Derives an independent secret for each (`label`, `context`).
Secret DeriveSecret(const Secret& secret, std::string_view label, ByteView context = {});
// As above, with `context` encoded as 8 big-endian bytes.
Secret DeriveSecret(const Secret& secret, std::string_view label, uint64_t context);

// The running time depends only on the sizes.
bool IsEqualConstantTime(ByteView left, ByteView right);
// Overwrites `bytes` with zeros in a way that the compiler cannot elide.
void EraseSecret(MutableByteView bytes);

// Returns lower-case hexadecimal.
std::string EncodeHex(ByteView bytes);

}  // namespace vantage
