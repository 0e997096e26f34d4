#include "io/tunnel_connection.h"

#include <cerrno>
#include <utility>

#include "io/socket_io.h"
#include "io/tcp_control.h"
#include "wire/tunnel_framing.h"

namespace vantage {
namespace {

constexpr size_t kWriteSize = 16 << 10;
constexpr Duration kRestartInterval = 5s;
constexpr Duration kMaxStallDuration = 1500ms;
// Smaller datagrams of the bulk lane are acknowledgments, whose rate needs no cap.
constexpr size_t kMinDataSize = 800;

}  // namespace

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
  const ssize_t size = ReceiveBytes(socket_.Get(), &buffer[offset], buffer.size() - offset);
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
    UpdatePacingRate(socket_.Get(), rate_limiter_, runtime_.GetNow());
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
      output_.empty() ? 0 : SendBytes(socket_.Get(), output_.data(), output_.size());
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

// Every 10 s, BBR holds its window at four segments for 200 ms to drain its queue. A lane that is
// not full has no queue of its own, and a restart postpones that.
void TunnelConnection::PreventRttProbe() {
  if (runtime_.GetNow() >= restart_time_ + kRestartInterval && !HasLastingBacklog() &&
      RestartCongestionControl(socket_.Get())) {
    restart_time_ = runtime_.GetNow();
  }
}

}  // namespace vantage
