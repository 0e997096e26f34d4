#include "gateway/service_target.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "gateway/datagram_bridge.h"
#include "gateway/proxy_protocol.h"
#include "gateway/recent_ports.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

constexpr size_t kMaxPendingCount = 1024;
// Beyond this the loop connects too, so that a burst of streams does not reach kMaxPendingCount.
constexpr size_t kMaxOffloadedCount = 512;
// Per address. Covers two retransmissions of the SYN.
constexpr Duration kConnectTimeout = 5s;
// An abandoned attempt of this age counts as silence (RFC 8305, section 5).
constexpr Duration kMinSilence = 250ms;
// New UDP flows start at the address that has replied within this time.
constexpr Duration kReplyLifetime = 1min;
// One source address has about 28,000 ports per target, and connect() slows down once half of them
// are used. Beyond this count, connections to a loopback target come from further addresses of
// 127/8; below it they come from 127.0.0.1, which some servers require.
constexpr int64_t kMaxConnectionsFromDefaultSource = 4096;
constexpr uint32_t kFirstExtraSource = 0x7f'01'00'01;
constexpr uint32_t kExtraSourceCount = 128;

// Starts one TCP connection. Any thread may run it.
struct ConnectionAttempt {
  // A loopback connection is usually established at once, which saves a turn.
  void Run() {
    StartConnection();
    is_connected = socket.and_then(
        [this](const Descriptor& descriptor) { return PollConnection(descriptor.Get(), target); });
  }

  void StartConnection() {
    if (reused_port) {
      const SocketAddress source = target.IsIpv4() ? SocketAddress::FromIpv4(0, *reused_port)
                                                   : SocketAddress{.port = *reused_port};
      // This fails if the port's earlier connection is still open.
      socket = ConnectTcp(target, source, will_send);
      if (socket) {
        return;
      }
    }
    if (prefers_default_source) {
      socket = ConnectTcp(target, std::nullopt, will_send);
    }
    if (extra_source &&
        (!prefers_default_source || (!socket && socket.error().code == ErrorCode::kOverloaded))) {
      socket = ConnectTcp(target, extra_source, will_send);
    }
  }

  SocketAddress target;
  std::optional<SocketAddress> extra_source;
  std::optional<uint16_t> reused_port;
  bool prefers_default_source = true;
  bool will_send = false;
  Result<Descriptor> socket;
  Result<bool> is_connected;
};

}  // namespace

// Outlives the ServiceTarget while connections are pending.
struct ServiceTarget::SharedState {
  void Refuse(GatewayContext& context, StreamHandle stream, const Error& error) const {
    context.failures.Record(*label, error);
    context.streams.Refuse(stream, error);
  }

  ConnectionAttempt PrepareAttempt(const SocketAddress& target) {
    ConnectionAttempt attempt{.target = target};
    if (target.IsIpv4() && IsLoopback(target)) {
      source_index = (source_index + 1) % kExtraSourceCount;
      attempt.extra_source = SocketAddress::FromIpv4(kFirstExtraSource + source_index, 0);
      attempt.prefers_default_source = label.use_count() <= kMaxConnectionsFromDefaultSource;
    }
    return attempt;
  }

  // A host limits its ICMP errors, so not every flow could find the working address by itself.
  std::vector<SocketAddress> OrderUdpAddresses(std::vector<SocketAddress> addresses,
                                               Instant now) const {
    if (now < reply_time + kReplyLifetime) {
      std::ranges::rotate(addresses,
                          std::ranges::find(addresses, reply_address.ip, &SocketAddress::ip));
    }
    return addresses;
  }

  // An address that does not answer costs seconds, so those follow the others, by their last
  // failure.
  std::vector<SocketAddress> OrderTcpAddresses(std::vector<SocketAddress> addresses) {
    std::erase_if(silent_ips, [&](const IpAddress& ip) {
      const auto address = std::ranges::find(addresses, ip, &SocketAddress::ip);
      if (address == addresses.end()) {
        return true;
      }
      std::rotate(address, std::next(address), addresses.end());
      return false;
    });
    return addresses;
  }

  void RecordAttempt(const SocketAddress& address, bool is_silent) {
    std::erase(silent_ips, address.ip);
    if (is_silent) {
      silent_ips.push_back(address.ip);
    }
  }

  ConnectionLabel label;
  StreamClass stream_class;
  size_t pending_count = 0;
  uint32_t source_index = 0;
  RecentPorts recent_ports;
  std::vector<IpAddress> silent_ips;
  // A connection failed, so the target's name may point elsewhere by now.
  bool has_failed = false;
  // Of the latest datagram from the target.
  SocketAddress reply_address;
  Instant reply_time = kDistantPast;
};

// Tries the target's addresses in order.
class ServiceTarget::PendingConnection final : public GatewayConnection, private StreamHandler {
 public:
  PendingConnection(GatewayContext& context, std::shared_ptr<SharedState> shared,
                    StreamHandle stream, std::vector<SocketAddress> addresses, Bytes preamble)
      : GatewayConnection(context),
        shared_(std::move(shared)),
        stream_(stream),
        addresses_(std::move(addresses)),
        preamble_(std::move(preamble)),
        timer_(context.loop.GetRuntime(), [this] {
          HandleFailure(MakeError(ErrorCode::kUnreachable, "{} did not answer within {} s",
                                  GetAddress().ToString(), kConnectTimeout / 1s)
                            .value());
        }) {
    ++shared_->pending_count;
    GetStreams().SetHandler(stream_, this);
  }
  ~PendingConnection() override {
    --shared_->pending_count;
    GetStreams().Reset(stream_);
  }

  // May destroy this object, as may the methods below.
  void Connect() {
    attempt_ = shared_->PrepareAttempt(GetAddress());
    if (ShouldReusePorts()) {
      attempt_.reused_port = shared_->recent_ports.TakePort(GetNow());
    }
    const bool has_request = GetStreams().HasUnreadData(stream_);
    attempt_.will_send = has_request && IsLoopback(GetAddress());
    if (EventLoop& loop = GetContext().loop;
        shared_->pending_count <= kMaxOffloadedCount && loop.ShouldOffload()) {
      // On loopback, connect() runs both ends of the handshake, which costs as much as ten
      // datagrams. The server gets no data before the stream is accepted.
      task_ = loop.GetOffloadPool().Submit(
          has_request ? OffloadPool::TaskKind::kConnection : OffloadPool::TaskKind::kOther,
          [this] { attempt_.Run(); }, [this] { FinishAttempt(); });
    } else {
      attempt_.Run();
      FinishAttempt();
    }
  }

 private:
  const SocketAddress& GetAddress() const { return addresses_[address_index_]; }
  Instant GetNow() const { return GetContext().loop.GetRuntime().GetNow(); }

  // This node closes an HTTP exchange first. Linux reuses loopback's ports by itself.
  bool ShouldReusePorts() const {
    return !IsLoopback(GetAddress()) && GetStreams().IsIncomingHttpExchange(stream_);
  }

  void FinishAttempt() {
    if (attempt_.socket) {
      socket_.emplace(GetContext().loop, std::move(*attempt_.socket), [this](Readiness) {
        HandleProgress(PollConnection(socket_->Get(), GetAddress()));
      });
    }
    if (attempt_.is_connected == false) {
      timer_.ArmAfter(kConnectTimeout);
    }
    HandleProgress(std::move(attempt_.is_connected));
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents /*events*/) override {
    // A client that gives up before the timeout would otherwise keep a silent address first.
    if (timer_.IsArmed() && GetNow() >= timer_.GetDeadline() - kConnectTimeout + kMinSilence) {
      shared_->RecordAttempt(GetAddress(), /*is_silent=*/true);
    }
    Destroy();
  }

  void HandleProgress(Result<bool> is_connected) {
    if (!is_connected) {
      HandleFailure(Error(std::move(is_connected.error())));
    } else if (!*is_connected) {
      socket_->Wait(Readiness::kWritable);
    } else if (!SendPreamble()) {
      HandleFailure({ErrorCode::kConnectionRefused,
                     GetAddress().ToString() + " did not take the PROXY protocol header"});
    } else {
      AcceptStream(socket_->Release());
    }
  }

  // A new connection has room for it.
  bool SendPreamble() const {
    return preamble_.empty() ||
           SendBytes(socket_->Get(), preamble_.data(), preamble_.size()) == std::ssize(preamble_);
  }

  void HandleFailure(const Error& error) {
    socket_.reset();
    timer_.Cancel();
    if (error.code == ErrorCode::kUnreachable) {
      shared_->RecordAttempt(GetAddress(), /*is_silent=*/true);
    }
    if (++address_index_ < addresses_.size()) {
      Connect();
      return;
    }
    shared_->has_failed = true;
    shared_->Refuse(GetContext(), stream_, error);
    Destroy();
  }

  void AcceptStream(Descriptor socket) {
    shared_->RecordAttempt(GetAddress(), /*is_silent=*/false);
    if (ShouldReusePorts()) {
      shared_->recent_ports.AddPort(GetNow(), GetLocalAddress(socket.Get()).port);
    }
    const StreamHandle stream = std::exchange(stream_, {});
    GetStreams().Accept(stream, {.stream_class = shared_->stream_class});
    StartBridge(GetContext(), std::move(socket), stream, shared_->label, /*may_have_input=*/false);
    Destroy();
  }

  std::shared_ptr<SharedState> shared_;
  StreamHandle stream_;
  std::vector<SocketAddress> addresses_;
  // Precedes the stream's data.
  Bytes preamble_;
  size_t address_index_ = 0;
  ConnectionAttempt attempt_;
  // Uses `attempt_`.
  OffloadPool::Handle task_;
  std::optional<WatchedDescriptor> socket_;
  Timer timer_;
};

ServiceTarget::ServiceTarget(GatewayContext& context, ServiceConfig config)
    : context_(context),
      config_(std::move(config)),
      shared_(std::make_shared<SharedState>(SharedState{
          .label = std::make_shared<std::string>("connection to service " + config_.name),
          .stream_class = config_.stream_class})),
      resolver_(
          context.loop, config_.target->host, config_.target->port,
          [this] { ConnectWaitingStreams(); }, context.own_address_handler) {}

ServiceTarget::~ServiceTarget() {
  for (const IncomingStream& incoming : waiting_streams_) {
    context_.streams.Refuse(incoming.handle,
                            {ErrorCode::kUnknownService, "the service was reconfigured"});
  }
}

void ServiceTarget::Reconfigure(ServiceConfig config) {
  config_ = std::move(config);
  shared_->stream_class = config_.stream_class;
  resolver_.Refresh();
}

void ServiceTarget::HandleStream(const IncomingStream& incoming) {
  if (std::exchange(shared_->has_failed, false)) {
    resolver_.Refresh();
  }
  const size_t pending_count = shared_->pending_count + waiting_streams_.size();
  if (pending_count >= kMaxPendingCount) {
    shared_->Refuse(context_, incoming.handle,
                    {ErrorCode::kOverloaded,
                     fmt::format("{} is not accepting connections: pending_count={}, "
                                 "max_pending_count={}",
                                 config_.target->ToString(), pending_count, kMaxPendingCount)});
  } else if (resolver_.GetAddresses().empty() && !resolver_.GetError()) {
    waiting_streams_.push_back(incoming);
  } else {
    ConnectStream(incoming);
  }
}

Result<uint16_t> ServiceTarget::SelectPort(uint16_t requested_port) const {
  if (config_.AcceptsPort(requested_port)) {
    return config_.target->port != 0 ? config_.target->port : requested_port;
  }
  return MakeError(ErrorCode::kUnknownService, R"(service "{}" has the ports {}, and {})",
                   config_.name, FormatPortRanges(config_.ports),
                   requested_port == 0 ? "the address names none; use SERVICE.NODE:PORT"
                                       : fmt::format("not {}", requested_port));
}

void ServiceTarget::ConnectStream(const IncomingStream& incoming) {
  const StreamHandle stream = incoming.handle;
  const Result<uint16_t> port = SelectPort(incoming.port);
  std::vector<SocketAddress> addresses = resolver_.GetAddresses();
  for (SocketAddress& address : addresses) {
    address.port = port.value_or(0);
  }
  if (!port) {
    shared_->Refuse(context_, stream, port.error());
  } else if (addresses.empty()) {
    shared_->Refuse(context_, stream, *resolver_.GetError());
  } else if (const Result<> admission = context_.CheckSocketLimit(); !admission) {
    shared_->Refuse(context_, stream, admission.error());
  } else if (config_.protocol == Protocol::kTcp) {
    context_.connections
        .Emplace<PendingConnection>(
            context_, shared_, stream, shared_->OrderTcpAddresses(std::move(addresses)),
            config_.has_proxy_protocol
                ? EncodeProxyHeader(*incoming.peer_certificate, *port, config_.has_proxy_groups)
                : Bytes())
        .Connect();
  } else {
    const Runtime& runtime = context_.loop.GetRuntime();
    StartDatagramBridge(
        context_, shared_->OrderUdpAddresses(addresses, runtime.GetNow()), stream,
        [&failures = context_.failures, shared = shared_](const Error& error) {
          shared->has_failed = true;
          failures.Record(*shared->label, error);
        },
        [&runtime, shared = shared_](const SocketAddress& source) {
          shared->reply_address = source;
          shared->reply_time = runtime.GetNow();
        });
  }
}

void ServiceTarget::ConnectWaitingStreams() {
  for (const IncomingStream& incoming : std::exchange(waiting_streams_, {})) {
    ConnectStream(incoming);
  }
}

}  // namespace vantage
