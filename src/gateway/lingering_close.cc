#include "gateway/lingering_close.h"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "io/socket.h"

namespace vantage {
namespace {

constexpr Duration kLingerTimeout = 30s;
// No event tells that a send queue has become empty.
constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxDiscardSize = 128 << 10;

class LingeringSocket final : public GatewayConnection {
 public:
  LingeringSocket(GatewayContext& context, Descriptor socket, bool is_reset)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket), [this](Readiness) { DiscardInput(); }),
        timer_(context.loop.GetRuntime(), [this] { HandleTimeout(); }),
        deadline_(context.loop.GetRuntime().GetNow() + kLingerTimeout),
        is_reset_(is_reset) {
    timer_.ArmAfter(is_reset ? 0s : kLingerTimeout);
    socket_.Wait(Readiness::kReadable);
  }

 private:
  void DiscardInput() {
    const ssize_t size = recv(socket_.Get(), nullptr, kMaxDiscardSize, MSG_TRUNC);
    if (size > 0 || (size < 0 && errno == EAGAIN)) {
      socket_.Wait(Readiness::kReadable);
    } else if (size < 0 || !is_reset_) {
      Destroy();
    }
  }

  void HandleTimeout() {
    if (GetUnacknowledgedSize(socket_.Get()) == 0 ||
        GetContext().loop.GetRuntime().GetNow() >= deadline_) {
      Destroy();
    } else {
      timer_.ArmAfter(kPollInterval);
    }
  }

  WatchedDescriptor socket_;
  Timer timer_;
  Instant deadline_;
  bool is_reset_;
};

}  // namespace

void CloseAfterDelivery(GatewayContext& context, Descriptor socket) {
  shutdown(socket.Get(), SHUT_WR);
  EnableOrderlyClose(socket.Get());
  context.connections.Emplace<LingeringSocket>(context, std::move(socket), /*is_reset=*/false);
}

void ResetAfterDelivery(GatewayContext& context, Descriptor socket) {
  context.connections.Emplace<LingeringSocket>(context, std::move(socket), /*is_reset=*/true);
}

}  // namespace vantage
