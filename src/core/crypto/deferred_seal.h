#pragma once

#include <cstdint>

#include "base/shared_bytes.h"
#include "crypto/aes_gcm.h"
#include "crypto/link_mac.h"
#include "crypto/packet_protector.h"

namespace vantage {

// The encryption of one circuit packet, which the core has numbered and recorded as sent. The key
// and the nonce are fixed by then, so the thread that performs it cannot repeat a nonce.
struct DeferredSeal {
  // The bytes at the end of the packet that have no content yet.
  size_t GetUnwrittenSize() const { return plaintext_suffix.bytes.size() + kPacketTagSize; }

  AesGcm cipher;
  AesGcm::Nonce nonce;
  // Of the plaintext and its tag, which end the packet.
  size_t body_size = 0;
  // Stream data that has not been copied into the packet.
  SharedBytes plaintext_suffix;
};

// A datagram that lacks its encryption and its link tag. All views point into that datagram.
struct UnsealedDatagram {
  // Any thread may call this, once.
  void Seal();

  DeferredSeal seal;
  MutableByteView circuit_packet;
  // The arguments of LinkMac::ComputeTag(), and the room for a prefix of its result.
  LinkMac mac;
  uint64_t sequence_number = 0;
  ByteView first_covered;
  ByteView second_covered;
  MutableByteView tag;
};

}  // namespace vantage
