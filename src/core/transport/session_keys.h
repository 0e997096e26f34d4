#pragma once

#include <optional>

#include "crypto/noise.h"
#include "crypto/packet_protector.h"
#include "wire/circuit_frames.h"
#include "wire/circuit_packet.h"

namespace vantage {

// The handshake state of a session, shared by its circuits.
struct SessionKeys {
  NodeId opener{};
  NodeId responder{};
  uint64_t key_hint = 0;
  // The opener's Noise message 1, or the responder's message 2. Every packet carries it until the
  // peer has shown that it has the final secret; then it is empty.
  Bytes handshake_message;
  Secret early_secret{};
  std::optional<Secret> final_secret;
  SessionToken token{};

  void SetFinalSecret(const Secret& secret);
};

Bytes BuildSessionPrologue(NodeId opener, NodeId responder);

// What a circuit's keys are bound to. Packet numbers restart on each circuit, so a session never
// uses one circuit number twice; a packet replayed over another route does not decrypt.
struct CircuitIdentity {
  CircuitId id = 0;
  CircuitNumber number = 0;
  Route route;
};

PacketProtector DeriveProtector(const Secret& session_secret, const CircuitIdentity& circuit,
                                bool is_opener_sending);

// Returns the bytes that a rejection's signature covers. They name the rejected session by what
// `setup` presented, so the signature is valid for no other.
Bytes BuildRejectionTranscript(ByteView encoded_rejection, const CircuitSetup& setup);
inline constexpr std::string_view kRejectionLabel = "session rejection";

}  // namespace vantage
