#include "gateway/proxy_connection.h"

#include <array>
#include <utility>

#include "anycast/host_directory.h"
#include "gateway/http_bridge.h"
#include "gateway/lingering_close.h"
#include "gateway/proxy_request.h"
#include "gateway/socket_bridge.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

// Also how long a persistent HTTP connection may be idle.
constexpr Duration kHandshakeTimeout = 30s;
// How long a stream's open waits for the client's first bytes, which usually follow the reply
// within microseconds. They then share a packet; a protocol whose server speaks first pays this.
constexpr Duration kFirstDataTimeout = 1ms;

// How long a request waits while the node loads the offices' host names.
constexpr Duration kHostLoadingTimeout = 3s;
constexpr Duration kHostPollInterval = 20ms;

HostCoverage GetHostCoverage(const HostDirectory& hosts) {
  if (!hosts.IsLoading()) {
    return HostCoverage::kComplete;
  }
  return hosts.HasSavedTables() ? HostCoverage::kLastKnown : HostCoverage::kUnknown;
}

// Each method that takes part in the handshake may destroy the object.
class ProxyConnection final : public GatewayConnection {
 public:
  ProxyConnection(GatewayContext& context, std::weak_ptr<const void> listener, Descriptor socket,
                  std::string input)
      : GatewayConnection(context),
        listener_(std::move(listener)),
        socket_(context.loop, std::move(socket),
                [this](Readiness readiness) {
                  readiness == Readiness::kWritable ? SendReply() : HandleReadable();
                }),
        timer_(context.loop.GetRuntime(), [this] { HandleTimeout(); }),
        input_(std::move(input)) {
    timer_.ArmAfter(kHandshakeTimeout);
  }

  ~ProxyConnection() override {
    // The daemon is stopping, and the kernel can still deliver an earlier response.
    if (IsEarlierResponsePending()) {
      EnableOrderlyClose(socket_.Get());
    }
  }

  void Start() {
    if (input_.empty()) {
      HandleReadable();
    } else {
      AdvanceHandshake();
    }
  }

 private:
  void HandleReadable() {
    if (step_.destination) {
      OpenStream();
      return;
    }
    std::array<char, kMaxProxyHandshakeSize> buffer;
    const ssize_t size = ReceiveBytes(socket_.Get(), buffer.data(), buffer.size() - input_.size());
    if (size > 0) {
      input_.append(buffer.data(), size);
      AdvanceHandshake();
    } else if (size < 0 && errno == EAGAIN) {
      socket_.Wait(Readiness::kReadable);
    } else {
      Close();
    }
  }

  void HandleTimeout() {
    if (step_.destination) {
      OpenStream();
    } else if (loading_deadline_) {
      AdvanceHandshake();
    } else {
      Close();
    }
  }

  bool ShouldWaitForHosts() {
    const Instant now = GetContext().loop.GetRuntime().GetNow();
    loading_deadline_ = loading_deadline_.value_or(now + kHostLoadingTimeout);
    return GetContext().hosts->IsLoading() && now < *loading_deadline_;
  }

  bool IsEarlierResponsePending() const {
    return step_.reply.empty() && HasPendingOutput(socket_.Get());
  }

  void Close() {
    const bool is_orderly = input_.empty() || step_.is_complete || IsEarlierResponsePending();
    (is_orderly ? CloseAfterDelivery : ResetAfterDelivery)(GetContext(), socket_.Release());
    Destroy();
  }

  void AdvanceHandshake() {
    if (listener_.expired()) {
      Close();
      return;
    }
    // Some clients send an empty line after a request's body (RFC 9112, section 2.2).
    input_.erase(0, input_.find_first_not_of("\r\n"));
    ProxyStep step =
        ParseProxyHandshake(input_, GetLocalAddress(socket_.Get()).ToString(),
                            GetContext().proxy_hosts, GetHostCoverage(*GetContext().hosts));
    if (step.depends_on_hosts && ShouldWaitForHosts()) {
      timer_.ArmAfter(kHostPollInterval);
      return;
    }
    step_ = std::move(step);
    if (step_.error) {
      GetContext().failures.Record("proxy request", *step_.error);
    }
    SendReply();
  }

  // Continues the handshake once the socket has taken all of the reply.
  void SendReply() {
    const std::string_view reply = std::string_view(step_.reply).substr(sent_reply_size_);
    const ssize_t size = reply.empty() ? 0 : SendBytes(socket_.Get(), reply.data(), reply.size());
    sent_reply_size_ += std::max<ssize_t>(size, 0);
    if (size < 0 && errno != EAGAIN) {
      Destroy();
    } else if (sent_reply_size_ < step_.reply.size()) {
      socket_.Wait(Readiness::kWritable);
    } else if (step_.is_http_request) {
      ForwardHttpRequest();
    } else if (!step_.stream_prefix.empty()) {
      OpenStream();
    } else if (step_.is_complete && !step_.destination) {
      Close();
    } else {
      if (step_.destination) {
        timer_.ArmAfter(kFirstDataTimeout);
      }
      socket_.Wait(Readiness::kReadable);
    }
  }

  void ForwardHttpRequest() {
    StartHttpBridge(GetContext(), socket_.Release(), std::move(input_), *step_.destination,
                    std::bind_front(StartProxyConnection, std::ref(GetContext()), listener_));
    Destroy();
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

  std::weak_ptr<const void> listener_;
  WatchedDescriptor socket_;
  Timer timer_;
  std::string input_;
  ProxyStep step_;
  // Each step's reply extends the previous one.
  size_t sent_reply_size_ = 0;
  std::optional<Instant> loading_deadline_;
};

}  // namespace

void StartProxyConnection(GatewayContext& context, std::weak_ptr<const void> listener,
                          Descriptor socket, std::string input) {
  context.connections
      .Emplace<ProxyConnection>(context, std::move(listener), std::move(socket), std::move(input))
      .Start();
}

}  // namespace vantage
