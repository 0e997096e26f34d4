#include "gateway/lingering_close.h"

#include <algorithm>
#include <utility>

#include "gateway/drain_timeout.h"
#include "io/socket.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

constexpr Duration kLingerTimeout = 30s;
// No event tells that a send queue has become empty.
constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr size_t kMaxBytesPerTurn = 128 << 10;

// Keeps the descriptor while output is pending, because Linux resets a closed socket whose reader
// pauses for some minutes.
class LingeringSocket final : public GatewayConnection {
 public:
  LingeringSocket(GatewayContext& context, Descriptor socket, bool is_reset)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket), [this](Readiness) { DiscardInput(); }),
        timer_(context.loop.GetRuntime(), [this] { PollOutput(); }),
        timeout_(context.loop.GetRuntime().GetNow()) {
    timer_.ArmAfter(is_reset ? 0s : kLingerTimeout);
    socket_.Wait(Readiness::kReadable);
  }

 private:
  void DiscardInput() {
    const ssize_t size = DiscardBytes(socket_.Get(), kMaxBytesPerTurn);
    timeout_.RecordDiscard(GetContext().loop.GetRuntime().GetNow(), std::max<ssize_t>(size, 0));
    if (size > 0 || (size < 0 && errno == EAGAIN)) {
      socket_.Wait(Readiness::kReadable);
    } else {
      PollOutput();
    }
  }

  void PollOutput() {
    const Instant now = GetContext().loop.GetRuntime().GetNow();
    timeout_.RecordUnacknowledgedSize(now, GetUnacknowledgedSize(socket_.Get()));
    if (!HasPendingOutput(socket_.Get()) || timeout_.HasExpired(now)) {
      Destroy();
    } else {
      timer_.ArmAfter(poll_interval_);
      poll_interval_ = std::min(2 * poll_interval_, kMaxPollInterval);
    }
  }

  WatchedDescriptor socket_;
  Timer timer_;
  DrainTimeout timeout_;
  Duration poll_interval_ = kMinPollInterval;
};

}  // namespace

void CloseAfterDelivery(GatewayContext& context, Descriptor socket) {
  ShutdownSend(socket.Get());
  EnableOrderlyClose(socket.Get());
  context.connections.Emplace<LingeringSocket>(context, std::move(socket), /*is_reset=*/false);
}

void ResetAfterDelivery(GatewayContext& context, Descriptor socket) {
  context.connections.Emplace<LingeringSocket>(context, std::move(socket), /*is_reset=*/true);
}

}  // namespace vantage
