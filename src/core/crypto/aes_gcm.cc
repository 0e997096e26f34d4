#include "crypto/aes_gcm.h"

#include <gcrypt.h>
#include <sodium.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "crypto/gcrypt_setup.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kNonceSize = 12;
constexpr size_t kMaxTagSize = 16;
// Covers both directions of the circuits that carry a home's traffic, and stays in the CPU's cache.
constexpr size_t kCachedKeyCount = 8;

struct ExpandedKey {
  ExpandedKey() {
    InitializeGcrypt();
    CheckInvariant(gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM, 0) == 0,
                   "libgcrypt provides AES-256-GCM");
  }
  ExpandedKey(const ExpandedKey&) = delete;
  ExpandedKey& operator=(const ExpandedKey&) = delete;
  ~ExpandedKey() { gcry_cipher_close(cipher); }

  gcry_cipher_hd_t cipher = nullptr;
  uint64_t key_id = 0;
};

uint64_t AllocateKeyId() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

std::array<uint8_t, kNonceSize> EncodeNonce(AesGcm::Nonce nonce) {
  std::array<uint8_t, kNonceSize> iv{};
  ByteWriter writer(iv);
  writer.WriteU32(nonce.prefix);
  writer.WriteU64(nonce.counter);
  return iv;
}

// In FIPS mode, libgcrypt decrypts with the caller's nonces but does not encrypt with them.
void SealWithSodium(const Secret& key, AesGcm::Nonce nonce, ByteView associated_data,
                    ByteView plaintext, MutableByteView sealed) {
  static const bool kIsSupported = AesGcm::CheckSupport().has_value();
  std::array<uint8_t, kMaxTagSize> tag{};
  CheckInvariant(
      kIsSupported && crypto_aead_aes256gcm_encrypt_detached(
                          sealed.data(), tag.data(), nullptr, plaintext.data(), plaintext.size(),
                          associated_data.data(), associated_data.size(), nullptr,
                          EncodeNonce(nonce).data(), key.data()) == 0,
      "libsodium provides AES-256-GCM");
  const MutableByteView sealed_tag = sealed.subspan(plaintext.size());
  std::copy_n(tag.begin(), sealed_tag.size(), sealed_tag.begin());
}

gcry_cipher_hd_t StartCipher(const Secret& key, uint64_t key_id, AesGcm::Nonce nonce,
                             ByteView associated_data) {
  thread_local std::array<ExpandedKey, kCachedKeyCount> cache;
  const std::array<uint8_t, kNonceSize> iv = EncodeNonce(nonce);
  ExpandedKey& entry = cache[key_id % cache.size()];
  const bool is_cached = std::exchange(entry.key_id, key_id) == key_id;
  CheckInvariant(
      (is_cached || gcry_cipher_setkey(entry.cipher, key.data(), key.size()) == 0) &&
          gcry_cipher_setiv(entry.cipher, iv.data(), iv.size()) == 0 &&
          (associated_data.empty() || gcry_cipher_authenticate(entry.cipher, associated_data.data(),
                                                               associated_data.size()) == 0),
      "AES-GCM accepts key, nonce and associated_data");
  return entry.cipher;
}

}  // namespace

Result<> AesGcm::CheckSupport() {
  if (IsFipsModeActive() && (sodium_init() < 0 || crypto_aead_aes256gcm_is_available() == 0)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot encrypt with AES-256-GCM: libgcrypt is in FIPS mode, and libsodium "
                     "does not support this CPU");
  }
  return {};
}

AesGcm::AesGcm(const Secret& key, size_t tag_size)
    : key_(key), key_id_(AllocateKeyId()), tag_size_(tag_size) {
  CheckInvariant(tag_size <= kMaxTagSize, "tag_size is at most 16");
}

void AesGcm::Seal(Nonce nonce, ByteView associated_data, ByteView plaintext,
                  MutableByteView sealed) const {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed has space for the tag");
  static const bool kUsesSodium = IsFipsModeActive();
  if (kUsesSodium) [[unlikely]] {
    SealWithSodium(key_, nonce, associated_data, plaintext, sealed);
    return;
  }
  gcry_cipher_hd_t cipher = StartCipher(key_, key_id_, nonce, associated_data);
  CheckInvariant(gcry_cipher_encrypt(cipher, sealed.data(), plaintext.size(), plaintext.data(),
                                     plaintext.size()) == 0 &&
                     gcry_cipher_gettag(cipher, sealed.last(tag_size_).data(), tag_size_) == 0,
                 "AES-GCM produces a tag");
}

bool AesGcm::Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                  MutableByteView plaintext) {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed includes the tag");
  gcry_cipher_hd_t cipher = StartCipher(key_, key_id_, nonce, associated_data);
  return gcry_cipher_decrypt(cipher, plaintext.data(), plaintext.size(), sealed.data(),
                             plaintext.size()) == 0 &&
         gcry_cipher_checktag(cipher, sealed.last(tag_size_).data(), tag_size_) == 0;
}

}  // namespace vantage
