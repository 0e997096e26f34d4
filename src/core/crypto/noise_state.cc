#include "crypto/noise_state.h"

#include <algorithm>

#include "crypto/aes_gcm.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kProtocolName = "Noise_IK_25519_AESGCM_SHA256";

}  // namespace

NoiseSymmetricState::NoiseSymmetricState(ByteView prologue) {
  std::ranges::copy(kProtocolName, hash_.begin());
  chaining_key_ = hash_;
  MixHash(prologue);
}

void NoiseSymmetricState::MixHash(ByteView data) { hash_ = ComputeSha256({hash_, data}); }

bool NoiseSymmetricState::MixSharedSecret(const DhKeyPair& local_key,
                                          const DhPublicKey& remote_key) {
  const std::optional<Secret> shared = local_key.ComputeSharedSecret(remote_key);
  if (shared) {
    MixKey(*shared);
  }
  return shared.has_value();
}

void NoiseSymmetricState::MixKey(const Secret& secret) {
  // HKDF with two outputs (section 4.3).
  const Secret extracted = ComputeHmac(chaining_key_, {secret});
  chaining_key_ = ComputeHmac(extracted, {AsBytes("\x01")});
  cipher_key_ = ComputeHmac(extracted, {chaining_key_, AsBytes("\x02")});
  nonce_ = 0;
}

void NoiseSymmetricState::EncryptAndHash(ByteView plaintext, Bytes& message) {
  const MutableByteView ciphertext = ByteWriter(message).Reserve(plaintext.size() + kTagSize);
  AesGcm(cipher_key_, kTagSize).Seal({.counter = nonce_++}, hash_, plaintext, ciphertext);
  MixHash(ciphertext);
}

std::optional<Bytes> NoiseSymmetricState::DecryptAndHash(ByteView ciphertext) {
  if (ciphertext.size() < kTagSize) {
    return std::nullopt;
  }
  Bytes plaintext(ciphertext.size() - kTagSize);
  if (!AesGcm(cipher_key_, kTagSize).Open({.counter = nonce_++}, hash_, ciphertext, plaintext)) {
    return std::nullopt;
  }
  MixHash(ciphertext);
  return plaintext;
}

Secret NoiseSymmetricState::ExportSecret(std::string_view label) const {
  return DeriveSecret(chaining_key_, label, hash_);
}

}  // namespace vantage
