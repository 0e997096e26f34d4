#include "io/tcp_control.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <climits>
#include <string_view>

#include "io/socket.h"

namespace vantage {
namespace {

// Unsent bytes wait in the node instead, where the scheduler orders them.
constexpr int kMaxUnsentSize = 32 << 10;
// Fits the smallest supported MTU, 1,100 bytes. TCP hangs on a path that drops larger segments
// without an ICMP error.
constexpr int kMaxSegmentSize = 1040;
// BBR's window is this multiple of the bytes that its minimum round trip needs.
constexpr uint32_t kBbrWindowGain = 2;
// TCP_RTO_MAX_MS of Linux 6.15, and its lowest value. After an outage, the backoff of an earlier
// kernel can keep one lane idle for as long again.
constexpr int kMaxRtoOption = 44;
constexpr Duration kMaxRto = 1s;

tcp_info ReadTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool SetCongestionControl(int socket, std::string_view name) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

bool SetTunnelOptions(int socket) {
  SetSocketOption(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize);
  SetSocketOption(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_MAXSEG, kMaxSegmentSize);
  SetSocketOption(socket, IPPROTO_TCP, kMaxRtoOption, kMaxRto / 1ms);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kTunnelKeepaliveIdleTime / 1s);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kTunnelKeepaliveInterval / 1s);
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kTunnelTimeout / 1ms);
  return SetCongestionControl(socket, "bbr");
}

bool RestartCongestionControl(int socket) {
  const tcp_info info = ReadTcpInfo(socket);
  if (info.tcpi_ca_state != TCP_CA_Open) {
    return false;
  }
  // A restart would renew the socket's minimum of the last five minutes, which BBR has to measure
  // again once the path has become longer.
  const bool is_min_rtt_current = info.tcpi_rtt / kBbrWindowGain <= info.tcpi_min_rtt;
  if (is_min_rtt_current && SetCongestionControl(socket, "bbr")) {
    SetCongestionControl(socket, "reno");
    SetCongestionControl(socket, "bbr");
  }
  return true;
}

void UpdatePacingRate(int socket, TcpRateLimiter& limiter, Instant now) {
  const tcp_info info = ReadTcpInfo(socket);
  const Bandwidth cap = limiter.AddSample(
      now, {.rtt = info.tcpi_rtt * 1us,
            .min_rtt = info.tcpi_min_rtt * 1us,
            .delivered_bytes = uint64_t{info.tcpi_delivered} * info.tcpi_snd_mss,
            .retransmitted_bytes = uint64_t{info.tcpi_total_retrans} * info.tcpi_snd_mss});
  // -1 is unlimited.
  SetSocketOption(socket, SOL_SOCKET, SO_MAX_PACING_RATE,
                  cap.ToBytesPerSecond() < INT_MAX ? static_cast<int>(cap.ToBytesPerSecond()) : -1);
}

}  // namespace vantage
