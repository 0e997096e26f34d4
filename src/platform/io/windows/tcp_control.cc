#include "io/tcp_control.h"

#include "io/socket.h"
#include "io/windows/win32.h"

namespace vantage {
namespace {

// Unsent bytes wait in the node instead, where the scheduler orders them. Windows has no limit on
// those alone, so this also bounds the bytes in flight.
constexpr int kSendBufferSize = 256 << 10;

}  // namespace

bool SetTunnelOptions(int socket) {
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, kSendBufferSize);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kTunnelKeepaliveIdleTime / 1s);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kTunnelKeepaliveInterval / 1s);
  SetSocketOption(socket, IPPROTO_TCP, TCP_MAXRT, kTunnelTimeout / 1s);
  return true;
}

// Only the system chooses the congestion control.
bool RestartCongestionControl(int /*socket*/) { return true; }

void UpdatePacingRate(int /*socket*/, TcpRateLimiter& /*limiter*/, Instant /*now*/) {}

}  // namespace vantage
