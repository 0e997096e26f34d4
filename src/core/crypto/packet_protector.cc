#include "crypto/packet_protector.h"

#include "base/error.h"

namespace vantage {
namespace {

// Each priority can be in a different epoch, and reordering spans an epoch boundary.
constexpr size_t kMaxCipherCount = kPriorityCount + 1;

AesGcm::Nonce MakeNonce(Priority priority, uint64_t packet_number) {
  return {.prefix = static_cast<uint32_t>(priority), .counter = packet_number};
}

}  // namespace

void PacketProtector::Seal(Priority priority, uint64_t packet_number, ByteView associated_data,
                           MutableByteView packet) {
  CheckInvariant(packet.size() >= kPacketTagSize, "packet has space for the tag");
  const auto [cipher, nonce] = PrepareSeal(priority, packet_number);
  cipher.Seal(nonce, associated_data, packet.first(packet.size() - kPacketTagSize), packet);
}

std::pair<AesGcm&, AesGcm::Nonce> PacketProtector::PrepareSeal(Priority priority,
                                                               uint64_t packet_number) {
  const uint64_t epoch = packet_number / kPacketsPerEpoch;
  AesGcm* cipher = FindCipher(epoch);
  if (cipher == nullptr) {
    cipher = &CacheCipher(epoch, CreateCipher(epoch));
  }
  return {*cipher, MakeNonce(priority, packet_number)};
}

std::optional<MutableByteView> PacketProtector::Open(Priority priority, uint64_t packet_number,
                                                     ByteView associated_data, ByteView packet,
                                                     MutableByteView output) {
  if (packet.size() < kPacketTagSize || output.size() < packet.size() - kPacketTagSize) {
    return std::nullopt;
  }
  const MutableByteView plaintext = output.first(packet.size() - kPacketTagSize);
  const uint64_t epoch = packet_number / kPacketsPerEpoch;
  AesGcm* cipher = FindCipher(epoch);
  // Cached only after authentication, so that a forged number cannot evict a cipher.
  std::optional<AesGcm> new_cipher;
  if (cipher == nullptr) {
    cipher = &new_cipher.emplace(CreateCipher(epoch));
  }
  if (!cipher->Open(MakeNonce(priority, packet_number), associated_data, packet, plaintext)) {
    return std::nullopt;
  }
  if (new_cipher) {
    CacheCipher(epoch, *new_cipher);
  }
  return plaintext;
}

AesGcm* PacketProtector::FindCipher(uint64_t epoch) {
  for (EpochCipher& entry : ciphers_) {
    if (entry.epoch == epoch) {
      return &entry.cipher;
    }
  }
  return nullptr;
}

AesGcm PacketProtector::CreateCipher(uint64_t epoch) const {
  return {DeriveSecret(secret_, "vantage packet key", epoch), kPacketTagSize};
}

AesGcm& PacketProtector::CacheCipher(uint64_t epoch, const AesGcm& cipher) {
  if (ciphers_.size() == kMaxCipherCount) {
    ciphers_.erase(ciphers_.begin());
  }
  ciphers_.push_back({.epoch = epoch, .cipher = cipher});
  return ciphers_.back().cipher;
}

}  // namespace vantage
