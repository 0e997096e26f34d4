#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/node_id.h"
#include "wire/byte_io.h"
#include "wire/priority.h"
#include "wire/route.h"

// The part of a circuit packet that relays read. docs/internals/protocol.md has the layouts.

namespace vantage {

// Chosen at random by the session's opener, and the same on every hop and in both directions.
using CircuitId = uint32_t;
// Names an established session. It is derived from the final handshake secret, so nobody can
// present it before the responder has the session.
using SessionToken = std::array<uint8_t, 12>;

constexpr int GetPacketNumberBits(Priority priority) {
  if (IsPaced(priority)) {
    return 21;
  }
  return priority == Priority::kInteractive ? 18 : 24;
}

// Everything that a relay or the responder needs to create a circuit.
struct CircuitSetup {
  NodeId opener{};
  Route relays;
  NodeId responder{};
  uint32_t circuit_number = 0;
  // Noise message 1 and the responder key that it is for, until the session is established. The
  // packet is then protected with the early key.
  uint64_t key_hint = 0;
  ByteView initiation;
  // Used if `initiation` is empty.
  SessionToken token{};

  bool IsEarly() const { return !initiation.empty(); }
};

struct CircuitHeader {
  // No header without optional parts is longer.
  static constexpr size_t kMaxMinimalSize = 9;
  static constexpr size_t kHopMetricsSize = 14;

  CircuitId circuit_id = 0;
  Priority priority = Priority::kUrgent;
  // Truncated to GetPacketNumberBits().
  uint32_t packet_number = 0;
  // Encoded as in log_scale.h: the circuit's scheduling weight, at paced priorities, and the
  // queueing delay that the packet has accumulated, at all but the urgent priority. An interactive
  // packet omits the two low bits. A paced packet omits both if both are zero, as on a direct
  // route.
  uint8_t weight = 0;
  uint8_t queue_delay = 0;
  // The body is a signed SessionRejection instead of encrypted frames.
  bool is_rejection = false;
  // From the opener only.
  std::optional<CircuitSetup> setup;
  // From the responder only: Noise message 2, until the opener has shown that it has it.
  ByteView handshake_response;
  // On a probe: one entry from each node that has sent the packet.
  std::optional<RouteMetrics> hops;
  // Concatenated Extensions, which relays forward unchanged. None is defined yet.
  ByteView extensions;

  bool HasOptionalParts() const {
    return setup || hops || !handshake_response.empty() || !extensions.empty();
  }
};

void WriteCircuitHeader(const CircuitHeader& header, ByteWriter& writer);
// The header's views point into the reader's input.
CircuitHeader ReadCircuitHeader(ByteReader& reader);
// True if `packet` is of interactive priority, and its header has no optional part.
bool HasMinimalInteractiveHeader(ByteView packet);
// Rewrites `queue_delay` in an encoded packet that is not urgent, if the packet has that field.
void SetQueueDelay(MutableByteView packet, uint8_t queue_delay);

void WriteRouteMetrics(const RouteMetrics& hops, ByteWriter& writer);
RouteMetrics ReadRouteMetrics(ByteReader& reader);

// A node's message to its neighbour about a circuit. Relays pass it on to the endpoint, which
// ignores an unknown `reason`.
struct CircuitNotice {
  enum class Reason : uint8_t {
    // The node has no state for the circuit. The opener repeats the setup.
    kUnknown = 0,
    // The node does not relay, or is out of capacity or quota.
    kRefused = 1,
    // The relay still forwards but is about to exit.
    kDraining = 2,
    // A packet exceeded the MTU of the relay's next link. Goes to the endpoint that sent it.
    kTooLarge = 3,
  };
  static constexpr size_t kSize = 5;

  CircuitId circuit_id = 0;
  Reason reason = Reason::kUnknown;
};

void WriteCircuitNotice(const CircuitNotice& notice, ByteWriter& writer);
std::optional<CircuitNotice> ParseCircuitNotice(ByteView payload);

// The responder's statement that it will not accept packets of a session. A signature by its
// identity key follows, over these bytes and the setup's key hint and initiation, or its token.
struct SessionRejection {
  ErrorCode code = ErrorCode::kPeerRestarted;
  // For at least this long, no packet of the session can have been accepted.
  Duration unusable_duration{};
  std::array<uint8_t, 32> setup_key{};
  std::string_view message;
  // With kOverloaded, when the responder expects to have time for a new setup. Zero refuses the
  // streams instead. Whole milliseconds, below 65,536.
  Duration retry_delay{};

  // The responder lacks the setup key or the session, and `code` says why. Otherwise it refuses.
  bool IsSessionLost() const {
    return code == ErrorCode::kPeerRestarted || code == ErrorCode::kTimeout ||
           code == ErrorCode::kReset;
  }
};

void WriteSessionRejection(const SessionRejection& rejection, ByteWriter& writer);
SessionRejection ReadSessionRejection(ByteReader& reader);

}  // namespace vantage
