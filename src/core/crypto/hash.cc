#include "crypto/hash.h"

#include <fmt/format.h>
#include <gcrypt.h>
#include <sodium.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/error.h"
#include "crypto/gcrypt_setup.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

gcry_md_hd_t OpenSha256() {
  InitializeGcrypt();
  gcry_md_hd_t context = nullptr;
  CheckInvariant(gcry_md_open(&context, GCRY_MD_SHA256, 0) == 0, "libgcrypt provides SHA-256");
  return context;
}

// Computes an HMAC unless `key` is empty.
Sha256Digest HashParts(ByteView key, std::initializer_list<ByteView> parts) {
  InitializeGcrypt();
  boost::container::small_vector<gcry_buffer_t, 4> buffers;
  const auto add_buffer = [&](ByteView bytes) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): libgcrypt only reads it.
    buffers.push_back({.len = bytes.size(), .data = const_cast<uint8_t*>(bytes.data())});
  };
  if (!key.empty()) {
    add_buffer(key);
  }
  std::ranges::for_each(parts, add_buffer);
  Sha256Digest digest{};
  CheckInvariant(
      gcry_md_hash_buffers(GCRY_MD_SHA256, key.empty() ? 0 : GCRY_MD_FLAG_HMAC, digest.data(),
                           buffers.data(), static_cast<int>(buffers.size())) == 0,
      "libgcrypt provides SHA-256");
  return digest;
}

}  // namespace

Sha256Hasher::Sha256Hasher() : context_(OpenSha256(), gcry_md_close) {}

void Sha256Hasher::Update(ByteView bytes) {
  gcry_md_write(context_.get(), bytes.data(), bytes.size());
}

Sha256Digest Sha256Hasher::Finish() {
  Sha256Digest digest{};
  std::copy_n(gcry_md_read(context_.get(), GCRY_MD_SHA256), digest.size(), digest.begin());
  gcry_md_reset(context_.get());
  return digest;
}

Sha256Digest ComputeSha256(ByteView bytes) {
  return ComputeSha256(std::initializer_list<ByteView>{bytes});
}

Sha256Digest ComputeSha256(std::initializer_list<ByteView> parts) { return HashParts({}, parts); }

Sha256Digest ComputeHmac(const Secret& key, std::initializer_list<ByteView> parts) {
  return HashParts(key, parts);
}

Bytes PrependLabel(std::string_view label, ByteView message) {
  Bytes labelled;
  labelled.reserve(GetVarintSize(label.size()) + label.size() + message.size());
  ByteWriter writer(labelled);
  writer.WriteText(label);
  writer.WriteBytes(message);
  return labelled;
}

Secret DeriveSecret(const Secret& secret, std::string_view label, ByteView context) {
  return ComputeHmac(secret, {PrependLabel(label, context)});
}

Secret DeriveSecret(const Secret& secret, std::string_view label, uint64_t context) {
  std::array<uint8_t, sizeof(context)> encoded{};
  ByteWriter(encoded).WriteU64(context);
  return DeriveSecret(secret, label, encoded);
}

uint64_t ComputeFingerprint(ByteView bytes) { return ByteReader(ComputeSha256(bytes)).ReadU64(); }

bool IsEqualConstantTime(ByteView left, ByteView right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

void EraseSecret(MutableByteView bytes) { sodium_memzero(bytes.data(), bytes.size()); }

std::string EncodeHex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

}  // namespace vantage
