#include "io/tunnel_connection.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <climits>
#include <string_view>
#include <utility>

#include "io/socket.h"
#include "wire/tunnel_framing.h"

namespace vantage {
namespace {

// Unsent bytes wait in the node instead, where the scheduler orders them.
constexpr int kMaxUnsentSize = 32 << 10;
constexpr size_t kWriteSize = 16 << 10;
// An idle lane must keep its NAT mapping, and a dead one must not hold bulk for long.
constexpr int kKeepaliveIdleSeconds = 25;
constexpr int kKeepaliveIntervalSeconds = 2;
constexpr int kUserTimeoutMilliseconds = 30'000;
constexpr Duration kRestartInterval = 5s;
constexpr Duration kMaxStallDuration = 1500ms;
constexpr size_t kMaxStallBacklog = 448 << 10;
// Smaller datagrams of the bulk lane are acknowledgments, whose rate needs no cap.
constexpr size_t kMinDataSize = 800;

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
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds);
  return SetCongestionControl(socket, "bbr");
}

TunnelConnection::TunnelConnection(EventLoop& loop, Descriptor socket, InputCallback input_callback)
    : runtime_(loop.GetRuntime()),
      input_callback_(std::move(input_callback)),
      socket_(loop, std::move(socket), [this](Readiness readiness) {
        if (readiness == Readiness::kWritable) {
          Flush();
        } else {
          const InputCallback callback = input_callback_;
          callback();
        }
      }) {
  socket_.Wait(Readiness::kReadable);
}

std::optional<MutableByteView> TunnelConnection::ReadInput(MutableByteView buffer) {
  const size_t offset = partial_input_.size();
  const ssize_t size = recv(socket_.Get(), &buffer[offset], buffer.size() - offset, 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    return std::nullopt;
  }
  socket_.Wait(Readiness::kReadable);
  std::copy_n(partial_input_.data(), offset, buffer.data());
  return buffer.first(offset + std::max<ssize_t>(size, 0));
}

bool TunnelConnection::SendFrame(ByteView payload, size_t max_backlog) {
  if (output_.size() >= max_backlog) {
    return false;
  }
  if (lane_ == Lane::kInteractive) {
    PreventRttProbe();
  } else if (lane_ && payload.size() >= kMinDataSize &&
             rate_limiter_.IsSampleDue(runtime_.GetNow())) {
    LimitRate();
  }
  const bool was_empty = output_.empty();
  AppendTunnelFrame(payload, output_);
  if (output_.size() >= kWriteSize && !block_time_) {
    Flush();
  }
  return was_empty;
}

// A failed connection is also readable, which ends it.
void TunnelConnection::Flush() {
  const ssize_t size =
      output_.empty() ? 0 : send(socket_.Get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  const bool has_failed = size < 0 && errno != EAGAIN;
  if (has_failed || size == std::ssize(output_)) {
    output_ = Bytes();
    block_time_.reset();
    backlog_start_time_ = kDistantFuture;
    return;
  }
  output_.erase(output_.begin(), output_.begin() + std::max<ssize_t>(size, 0));
  block_time_ = size > 0 ? runtime_.GetNow() : block_time_.value_or(runtime_.GetNow());
  socket_.Wait(Readiness::kWritable);
  backlog_start_time_ = std::min(backlog_start_time_, runtime_.GetNow());
}

bool TunnelConnection::HasLastingBacklog() const {
  return backlog_start_time_ < runtime_.GetNow() - kMaxStallDuration;
}

// Slow start and timeouts stall the interactive lane briefly. If the node held that backlog, its
// admission would take the stall for an overload, and refuse streams.
bool TunnelConnection::HasRoom() const {
  return !block_time_ || (lane_ != Lane::kBulk &&
                          output_.size() < (HasLastingBacklog() ? kWriteSize : kMaxStallBacklog));
}

// Every 10 s, BBR holds its window at four segments for 200 ms to drain its queue. A lane that is
// not full has no queue of its own, and a restart postpones that.
void TunnelConnection::PreventRttProbe() {
  // A restart during loss recovery would keep the small window of that.
  if (runtime_.GetNow() < restart_time_ + kRestartInterval || HasLastingBacklog() ||
      ReadTcpInfo(socket_.Get()).tcpi_ca_state != TCP_CA_Open) {
    return;
  }
  restart_time_ = runtime_.GetNow();
  if (SetCongestionControl(socket_.Get(), "bbr")) {
    SetCongestionControl(socket_.Get(), "reno");
    SetCongestionControl(socket_.Get(), "bbr");
  }
}

void TunnelConnection::LimitRate() {
  const tcp_info info = ReadTcpInfo(socket_.Get());
  const Bandwidth cap = rate_limiter_.AddSample(
      runtime_.GetNow(), {.rtt = info.tcpi_rtt * 1us,
                          .min_rtt = info.tcpi_min_rtt * 1us,
                          .delivered_bytes = uint64_t{info.tcpi_delivered} * info.tcpi_snd_mss});
  // -1 is unlimited.
  SetSocketOption(socket_.Get(), SOL_SOCKET, SO_MAX_PACING_RATE,
                  cap.ToBytesPerSecond() < INT_MAX ? static_cast<int>(cap.ToBytesPerSecond()) : -1);
}

}  // namespace vantage
