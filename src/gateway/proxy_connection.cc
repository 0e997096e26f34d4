#include "gateway/proxy_connection.h"

#include <array>
#include <cerrno>
#include <utility>

#include "gateway/proxy_request.h"
#include "gateway/socket_bridge.h"
#include "io/socket.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr Duration kHandshakeTimeout = 30s;
// How long a stream's open waits for the client's first bytes, which usually follow the reply
// within microseconds. They then share a packet; a protocol whose server speaks first pays this.
constexpr Duration kFirstDataTimeout = 1ms;

// Each method that takes part in the handshake may destroy the object.
class ProxyConnection final : public GatewayConnection {
 public:
  ProxyConnection(GatewayContext& context, Descriptor socket)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket), [this](Readiness) { HandleReadable(); }),
        timer_(context.loop.GetRuntime(), [this] { HandleTimeout(); }) {
    timer_.ArmAfter(kHandshakeTimeout);
  }

  void HandleReadable() {
    if (step_.destination) {
      OpenStream();
      return;
    }
    std::array<char, kMaxProxyHandshakeSize> buffer;
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size() - input_.size(), 0);
    if (size == 0 || (size < 0 && errno != EAGAIN)) {
      Destroy();
    } else if (size < 0 || step_.is_complete) {
      // After a final reply, input is discarded until the client closes.
      socket_.Wait(Readiness::kReadable);
    } else {
      input_.append(buffer.data(), size);
      AdvanceHandshake();
    }
  }

 private:
  void HandleTimeout() {
    if (step_.destination) {
      OpenStream();
    } else {
      Destroy();
    }
  }

  void AdvanceHandshake() {
    const size_t sent_size = step_.reply.size();
    step_ = ParseProxyHandshake(input_, GetLocalAddress(socket_.Get()).ToString());
    // A new socket has room for any reply.
    const std::string_view reply = std::string_view(step_.reply).substr(sent_size);
    if (!reply.empty() && send(socket_.Get(), reply.data(), reply.size(), MSG_NOSIGNAL) < 0) {
      Destroy();
      return;
    }
    if (!step_.stream_prefix.empty()) {
      OpenStream();
      return;
    }
    if (step_.error) {
      GetContext().failures.Record("proxy request", *step_.error);
    }
    if (step_.destination) {
      timer_.ArmAfter(kFirstDataTimeout);
    } else if (step_.is_complete) {
      input_.clear();
      shutdown(socket_.Get(), SHUT_WR);
      EnableOrderlyClose(socket_.Get());
    }
    socket_.Wait(Readiness::kReadable);
  }

  void OpenStream() {
    auto label =
        std::make_shared<std::string>("proxy connection to " + step_.destination->ToString());
    const Result<StreamHandle> stream =
        GetStreams().Open(GetNodeId(step_.destination->node), step_.destination->service, {});
    if (!stream) {
      GetContext().failures.Record(*label, stream.error());
    } else if (GetStreams().Write(*stream, AsBytes(step_.stream_prefix)).value_or(0) ==
               step_.stream_prefix.size()) {
      StartBridge(GetContext(), socket_.Release(), *stream, std::move(label));
    } else {
      GetContext().failures.Record(*label, {ErrorCode::kOverloaded, "out of stream buffers"});
      GetStreams().Reset(*stream);
    }
    Destroy();
  }

  WatchedDescriptor socket_;
  Timer timer_;
  std::string input_;
  ProxyStep step_;
};

}  // namespace

void StartProxyConnection(GatewayContext& context, Descriptor socket) {
  context.connections.Emplace<ProxyConnection>(context, std::move(socket)).HandleReadable();
}

}  // namespace vantage
