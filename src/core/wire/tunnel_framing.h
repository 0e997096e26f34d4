#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/tunnel_sockets.h"

// The bytes of one TCP connection of a tunnel. Each direction is a series of frames: a size of two
// bytes and a payload. The first payload is the greeting, and each other one is a datagram.

namespace vantage {

// Random. The connections that greet with one key form a tunnel.
using TunnelKey = std::array<uint8_t, 16>;

struct TunnelGreeting {
  // Keeps a server that echoes its input from passing for an office.
  bool is_reply = false;
  Lane lane = Lane::kInteractive;
  TunnelKey key{};

  bool operator==(const TunnelGreeting&) const = default;
};

Bytes EncodeTunnelGreeting(const TunnelGreeting& greeting);
std::optional<TunnelGreeting> ParseTunnelGreeting(ByteView payload);

// `payload` has 1 to kMaxDatagramSize bytes.
void AppendTunnelFrame(ByteView payload, Bytes& output);
// Removes the first frame from `input` and returns its payload, which is empty if the frame is
// incomplete. Fails for a size of 0 or above kMaxDatagramSize.
Result<MutableByteView> TakeTunnelFrame(MutableByteView& input);

}  // namespace vantage
