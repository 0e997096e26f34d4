#pragma once

#include <optional>

#include "transport/session_keys.h"

namespace vantage {

// The packet keys of one circuit, each derived at its first use. The opener sends under the early
// key until it has the final secret; the responder always sends under the final one.
class CircuitProtection {
 public:
  // `keys` and `identity` must outlive this object.
  CircuitProtection(const SessionKeys& keys, const CircuitIdentity& identity, bool is_opener)
      : keys_(keys), identity_(identity), is_opener_(is_opener) {}

  PacketProtector& GetSealingProtector();
  // Decrypts in place. Returns the plaintext, or std::nullopt if `body` is not authentic.
  std::optional<ByteView> Open(const CircuitHeader& header, uint64_t packet_number,
                               MutableByteView body);

 private:
  PacketProtector& GetEarlyProtector();
  // Returns null if the secret is not known yet.
  PacketProtector* GetOpeningProtector(const CircuitHeader& header);

  const SessionKeys& keys_;
  const CircuitIdentity& identity_;
  bool is_opener_;
  std::optional<PacketProtector> early_protector_;
  std::optional<PacketProtector> send_protector_;
  std::optional<PacketProtector> receive_protector_;
};

}  // namespace vantage
