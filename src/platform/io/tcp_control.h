#pragma once

#include "base/units.h"
#include "congestion/tcp_rate_limiter.h"

// Control over the kernel's TCP, for tunnels. What a platform lacks has no effect.

namespace vantage {

// An idle lane must keep its NAT mapping, and a dead one must not hold bulk for long.
inline constexpr Duration kTunnelKeepaliveIdleTime = 25s;
inline constexpr Duration kTunnelKeepaliveInterval = 2s;
inline constexpr Duration kTunnelTimeout = 30s;

// Prepares a socket from ListenWideAreaTcp() or ConnectWideAreaTcp() for a tunnel: short queues in
// the kernel, failure within seconds, and BBR, which random loss does not slow. Returns false if
// the kernel has BBR but refuses it.
bool SetTunnelOptions(int socket);

// Starts BBR anew, unless it has to measure the minimum round trip again. Returns false, and does
// nothing, during loss recovery, whose small window it would keep.
bool RestartCongestionControl(int socket);
// Gives `limiter` a sample of the connection, and paces the socket at the resulting cap.
void UpdatePacingRate(int socket, TcpRateLimiter& limiter, Instant now);

}  // namespace vantage
