#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "crypto/aes_gcm.h"
#include "crypto/hash.h"
#include "wire/priority.h"

namespace vantage {

inline constexpr size_t kPacketTagSize = 12;

// Encrypts and authenticates the packets of one direction of one circuit. The sender must never
// seal two packets with the same secret, priority and packet number. The key changes every
// kPacketsPerEpoch packet numbers without signalling. Construction allocates nothing.
class PacketProtector {
 public:
  static constexpr uint64_t kPacketsPerEpoch = uint64_t{1} << 23;

  explicit PacketProtector(const Secret& secret) : secret_(secret) {}

  // In place: `packet` is the plaintext followed by kPacketTagSize bytes that receive the tag.
  void Seal(Priority priority, uint64_t packet_number, ByteView associated_data,
            MutableByteView packet);
  // Returns what Seal() would use. Later numbers of the same epoch add to the nonce's counter.
  std::pair<AesGcm&, AesGcm::Nonce> PrepareSeal(Priority priority, uint64_t packet_number);

  // In place: returns the plaintext, which is a prefix of `packet`. On failure `packet` is
  // overwritten and the protector is unchanged.
  std::optional<MutableByteView> Open(Priority priority, uint64_t packet_number,
                                      ByteView associated_data, MutableByteView packet) {
    return Open(priority, packet_number, associated_data, packet, packet);
  }
  // Leaves `packet` intact and returns a prefix of `output`. Fails if `output` is too small.
  std::optional<MutableByteView> Open(Priority priority, uint64_t packet_number,
                                      ByteView associated_data, ByteView packet,
                                      MutableByteView output);

 private:
  struct EpochCipher {
    uint64_t epoch = 0;
    AesGcm cipher;
  };

  AesGcm* FindCipher(uint64_t epoch);
  AesGcm CreateCipher(uint64_t epoch) const;
  AesGcm& CacheCipher(uint64_t epoch, const AesGcm& cipher);

  Secret secret_;
  // In order of insertion.
  boost::container::small_vector<EpochCipher, 1> ciphers_;
};

}  // namespace vantage
