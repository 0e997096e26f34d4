#include "crypto/aes_gcm.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>

#include "base/error.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kNonceSize = 12;
constexpr size_t kMaxTagSize = 16;
// Covers both directions of the circuits that carry a home's traffic, and stays in the CPU's cache.
constexpr size_t kCachedKeyCount = 8;

struct ExpandedKey {
  ExpandedKey() {
    static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
    CheckInvariant(context != nullptr && EVP_EncryptInit_ex2(context.get(), kAlgorithm, nullptr,
                                                             nullptr, nullptr) == 1,
                   "OpenSSL provides AES-256-GCM");
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context{EVP_CIPHER_CTX_new(),
                                                                     EVP_CIPHER_CTX_free};
  uint64_t key_id = 0;
};

uint64_t AllocateKeyId() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

EVP_CIPHER_CTX* StartCipher(bool encrypt, const Secret& key, uint64_t key_id, AesGcm::Nonce nonce) {
  thread_local std::array<ExpandedKey, kCachedKeyCount> cache;
  std::array<uint8_t, kNonceSize> iv{};
  ByteWriter writer(iv);
  writer.WriteU32(nonce.prefix);
  writer.WriteU64(nonce.counter);
  ExpandedKey& entry = cache[key_id % cache.size()];
  const bool is_cached = std::exchange(entry.key_id, key_id) == key_id;
  CheckInvariant(EVP_CipherInit_ex2(entry.context.get(), nullptr, is_cached ? nullptr : key.data(),
                                    iv.data(), encrypt ? 1 : 0, nullptr) == 1,
                 "AES-GCM accepts the key and the nonce");
  return entry.context.get();
}

void ApplyCipher(EVP_CIPHER_CTX* context, ByteView associated_data, ByteView input,
                 MutableByteView output) {
  // A null `destination` selects associated data.
  const auto update = [context](uint8_t* destination, ByteView source) {
    int output_size = 0;
    return source.empty() || EVP_CipherUpdate(context, destination, &output_size, source.data(),
                                              static_cast<int>(source.size())) == 1;
  };
  CheckInvariant(update(nullptr, associated_data) && update(output.data(), input),
                 "AES-GCM accepts the input");
}

// Passing the tag as a parameter is faster than EVP_CIPHER_CTX_ctrl(), which translates to this.
std::array<OSSL_PARAM, 2> MakeTagParameters(MutableByteView tag) {
  return {OSSL_PARAM_construct_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()),
          OSSL_PARAM_construct_end()};
}

bool FinishCipher(EVP_CIPHER_CTX* context) {
  int output_size = 0;
  return EVP_CipherFinal_ex(context, nullptr, &output_size) == 1;
}

}  // namespace

AesGcm::AesGcm(const Secret& key, size_t tag_size)
    : key_(key), key_id_(AllocateKeyId()), tag_size_(tag_size) {
  CheckInvariant(tag_size <= kMaxTagSize, "tag_size is at most 16");
}

void AesGcm::Seal(Nonce nonce, ByteView associated_data, ByteView plaintext,
                  MutableByteView sealed) {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed has space for the tag");
  EVP_CIPHER_CTX* context = StartCipher(/*encrypt=*/true, key_, key_id_, nonce);
  ApplyCipher(context, associated_data, plaintext, sealed);
  auto parameters = MakeTagParameters(sealed.last(tag_size_));
  CheckInvariant(
      FinishCipher(context) && EVP_CIPHER_CTX_get_params(context, parameters.data()) == 1,
      "AES-GCM produces a tag");
}

bool AesGcm::Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                  MutableByteView plaintext) {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed includes the tag");
  EVP_CIPHER_CTX* context = StartCipher(/*encrypt=*/false, key_, key_id_, nonce);
  ApplyCipher(context, associated_data, sealed.first(plaintext.size()), plaintext);
  std::array<uint8_t, kMaxTagSize> tag{};
  std::ranges::copy(sealed.last(tag_size_), tag.begin());
  const auto parameters = MakeTagParameters(MutableByteView(tag).first(tag_size_));
  return EVP_CIPHER_CTX_set_params(context, parameters.data()) == 1 && FinishCipher(context);
}

}  // namespace vantage
