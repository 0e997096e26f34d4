#include "crypto/hash.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <sodium.h>

#include "base/error.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

void RestartDigest(EVP_MD_CTX* context) {
  // EVP_sha256() would repeat the provider lookup in every call.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  CheckInvariant(context != nullptr && EVP_DigestInit_ex2(context, kAlgorithm, nullptr) == 1,
                 "OpenSSL provides SHA-256");
}

}  // namespace

Sha256Hasher::Sha256Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  RestartDigest(context_.get());
}

void Sha256Hasher::Update(ByteView bytes) {
  CheckInvariant(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1,
                 "EVP_DigestUpdate succeeds");
}

Sha256Digest Sha256Hasher::Finish() {
  Sha256Digest digest{};
  CheckInvariant(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1,
                 "EVP_DigestFinal_ex succeeds");
  RestartDigest(context_.get());
  return digest;
}

Sha256Digest ComputeSha256(ByteView bytes) {
  return ComputeSha256(std::initializer_list<ByteView>{bytes});
}

Sha256Digest ComputeSha256(std::initializer_list<ByteView> parts) {
  Sha256Hasher hasher;
  for (const ByteView part : parts) {
    hasher.Update(part);
  }
  return hasher.Finish();
}

Sha256Digest ComputeHmac(const Secret& key, std::initializer_list<ByteView> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  for (const ByteView part : parts) {
    crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  }
  Sha256Digest digest{};
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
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
