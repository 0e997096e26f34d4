// Replaces AesGcm, LinkMac and the keys of `crypto` at link time with CRC-64 checksums of the
// same sizes. A wrong key, a wrong nonce and a flipped bit still fail verification, but nothing is
// secret or unforgeable. The linker then never takes these classes from the crypto library.

#include <isa-l/crc64.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <initializer_list>

#include "crypto/aes_gcm.h"
#include "crypto/keys.h"
#include "crypto/link_mac.h"
#include "simulator/cpu_model.h"

namespace vantage {
namespace {

using Word = std::array<uint8_t, sizeof(uint64_t)>;

// The multiplication keeps differences in two parts from cancelling, as they could in one CRC.
uint64_t ComputeChecksum(uint64_t seed, std::initializer_list<ByteView> parts) {
  for (const ByteView part : parts) {
    seed = crc64_ecma_refl(seed * 0x9e3779b97f4a7c15, part.data(), part.size());
  }
  return seed;
}

template <size_t kSize>
std::array<uint8_t, kSize> ExpandChecksum(uint64_t checksum) {
  std::array<uint64_t, kSize / sizeof(uint64_t)> words{};
  words.fill(checksum);
  return std::bit_cast<std::array<uint8_t, kSize>>(words);
}

uint64_t ComputePacketKey(uint64_t key_checksum, AesGcm::Nonce nonce) {
  return key_checksum + (uint64_t{nonce.prefix} << 56) + nonce.counter;
}

// Masks the first eight bytes, by which PacketTracer identifies a packet.
void ApplyKeyStream(uint64_t packet_key, ByteView input, MutableByteView output) {
  if (input.data() != output.data()) {
    std::ranges::copy(input, output.begin());
  }
  const auto mask = std::bit_cast<Word>(packet_key * 0xbf58476d1ce4e5b9);
  for (size_t index = 0; index < std::min(mask.size(), input.size()); ++index) {
    output[index] ^= mask.at(index);
  }
}

Signature ComputeSignature(const VerifyingKey& key, std::string_view label, ByteView message) {
  return ExpandChecksum<kSignatureSize>(ComputeChecksum(0, {key.bytes, AsBytes(label), message}));
}

}  // namespace

AesGcm::AesGcm(const Secret& key, size_t tag_size)
    : key_(key), key_id_(ComputeChecksum(0, {key})), tag_size_(tag_size) {}

void AesGcm::Seal(Nonce nonce, ByteView associated_data, ByteView plaintext,
                  MutableByteView sealed) const {
  const uint64_t packet_key = ComputePacketKey(key_id_, nonce);
  const auto tag = ExpandChecksum<16>(ComputeChecksum(packet_key, {associated_data, plaintext}));
  ApplyKeyStream(packet_key, plaintext, sealed);
  std::copy_n(tag.begin(), tag_size_, sealed.last(tag_size_).begin());
}

bool AesGcm::Open(Nonce nonce, ByteView associated_data, ByteView sealed,
                  MutableByteView plaintext) {
  const uint64_t packet_key = ComputePacketKey(key_id_, nonce);
  ApplyKeyStream(packet_key, sealed.first(plaintext.size()), plaintext);
  const auto tag = ExpandChecksum<16>(ComputeChecksum(packet_key, {associated_data, plaintext}));
  return std::ranges::equal(ByteView(tag).first(tag_size_), sealed.last(tag_size_));
}

LinkMac::LinkMac(const Secret& secret) { std::copy_n(secret.begin(), key_.size(), key_.begin()); }

LinkTag LinkMac::ComputeTag(uint64_t sequence_number, ByteView first, ByteView second) const {
  uint64_t key = 0;
  std::memcpy(&key, key_.data(), sizeof(key));
  return std::bit_cast<LinkTag>(ComputeChecksum(key + sequence_number, {first, second}));
}

bool VerifyingKey::VerifySignature(std::string_view label, ByteView message,
                                   const Signature& signature) const {
  return signature == ComputeSignature(*this, label, message);
}

SigningKey::SigningKey(const Secret& seed) : seed_(seed), verifying_key_{seed} {}

Signature SigningKey::SignMessage(std::string_view label, ByteView message) const {
  return ComputeSignature(verifying_key_, label, message);
}

DhKeyPair::DhKeyPair(const Secret& private_key)
    : private_key_(private_key), public_key_{private_key} {
  ++testbed::GetKeyOperationCount();
}

std::optional<Secret> DhKeyPair::ComputeSharedSecret(const DhPublicKey& peer_key) const {
  ++testbed::GetKeyOperationCount();
  Secret shared{};
  std::ranges::transform(private_key_, peer_key.bytes, shared.begin(), std::bit_xor());
  return shared;
}

}  // namespace vantage
