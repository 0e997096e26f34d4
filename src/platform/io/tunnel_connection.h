#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/tunnel_sockets.h"
#include "congestion/tcp_rate_limiter.h"
#include "io/event_loop.h"

namespace vantage {

// One TCP connection that carries the frames of wire/tunnel_framing.h.
class TunnelConnection {
 public:
  // Runs when the socket is readable, and may destroy the connection.
  using InputCallback = std::function<void()>;

  // `socket` may still be connecting.
  TunnelConnection(EventLoop& loop, Descriptor socket, InputCallback input_callback);

  // Returns the unparsed input and what the socket has, in `buffer`, or std::nullopt after the end
  // of the connection. Pass the incomplete rest to KeepInput().
  std::optional<MutableByteView> ReadInput(MutableByteView buffer);
  void KeepInput(ByteView rest) { partial_input_.assign(rest.begin(), rest.end()); }

  // Drops `payload` if `max_backlog` bytes are waiting. Returns true if Flush() must follow.
  bool SendFrame(ByteView payload, size_t max_backlog);
  void Flush();
  // Starts to adapt the kernel's congestion control to that lane.
  void SetLane(Lane lane) { lane_ = lane; }
  // Since when the kernel has taken no output, if it has refused some.
  std::optional<Instant> GetBlockTime() const { return block_time_; }

 private:
  bool HasLastingBacklog() const;
  void PreventRttProbe();

  Runtime& runtime_;
  InputCallback input_callback_;
  WatchedDescriptor socket_;
  Bytes partial_input_;
  Bytes output_;
  std::optional<Instant> block_time_;
  std::optional<Lane> lane_;
  TcpRateLimiter rate_limiter_;
  // Since when `output_` has not been empty after a flush.
  Instant backlog_start_time_ = kDistantFuture;
  // Of the congestion control.
  Instant restart_time_ = runtime_.GetNow();
};

}  // namespace vantage
