#include "crypto/aes_gcm.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/error.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kNonceSize = 12;
constexpr size_t kMaxTagSize = 16;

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
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), tag_size_(tag_size) {
  static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  CheckInvariant(tag_size <= kMaxTagSize, "tag_size is at most 16");
  CheckInvariant(context_ != nullptr && EVP_EncryptInit_ex2(context_.get(), kAlgorithm, key.data(),
                                                            nullptr, nullptr) == 1,
                 "OpenSSL provides AES-256-GCM");
}

void AesGcm::Seal(Nonce nonce, ByteView associated_data, ByteView plaintext,
                  MutableByteView sealed) {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed has space for the tag");
  ApplyCipher(/*encrypt=*/true, nonce, associated_data, plaintext, sealed);
  auto parameters = MakeTagParameters(sealed.last(tag_size_));
  CheckInvariant(FinishCipher(context_.get()) &&
                     EVP_CIPHER_CTX_get_params(context_.get(), parameters.data()) == 1,
                 "AES-GCM produces a tag");
}

bool AesGcm::Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                  MutableByteView plaintext) {
  CheckInvariant(sealed.size() == plaintext.size() + tag_size_, "sealed includes the tag");
  ApplyCipher(/*encrypt=*/false, nonce, associated_data, sealed.first(plaintext.size()), plaintext);
  std::array<uint8_t, kMaxTagSize> tag{};
  std::ranges::copy(sealed.last(tag_size_), tag.begin());
  const auto parameters = MakeTagParameters(MutableByteView(tag).first(tag_size_));
  return EVP_CIPHER_CTX_set_params(context_.get(), parameters.data()) == 1 &&
         FinishCipher(context_.get());
}

void AesGcm::ApplyCipher(bool encrypt, Nonce nonce, ByteView associated_data, ByteView input,
                         MutableByteView output) {
  std::array<uint8_t, kNonceSize> iv{};
  ByteWriter writer(iv);
  writer.WriteU32(nonce.prefix);
  writer.WriteU64(nonce.counter);

  // A null `destination` selects associated data.
  const auto update = [this](uint8_t* destination, ByteView source) {
    int output_size = 0;
    return source.empty() || EVP_CipherUpdate(context_.get(), destination, &output_size,
                                              source.data(), static_cast<int>(source.size())) == 1;
  };
  CheckInvariant(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, iv.data(), encrypt ? 1 : 0,
                                    nullptr) == 1 &&
                     update(nullptr, associated_data) && update(output.data(), input),
                 "AES-GCM accepts the input");
}

}  // namespace vantage
