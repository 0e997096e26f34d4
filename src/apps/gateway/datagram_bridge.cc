#include "gateway/datagram_bridge.h"

#include <array>
#include <list>
#include <optional>
#include <utility>

#include "gateway/sent_datagrams.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

constexpr size_t kMaxDatagramsPerTurn = 64;
constexpr size_t kMaxFlowCount = 4096;
// As a NAT's mapping (RFC 4787, REQ-5).
constexpr Duration kFlowIdleTimeout = 2min;
// A failed flow drops its source's datagrams for this long before it opens another stream.
constexpr Duration kFlowRetryDelay = 1s;
// How long after an address's first refusal its others are still awaited.
constexpr Duration kLateErrorTimeout = 1s;

// True if `error_number` says that no server is at the address. Others lose only one datagram.
// EACCES is a firewall's rejection on IPv6.
bool IsRefusal(int error_number) {
  return error_number == ECONNREFUSED || error_number == EHOSTUNREACH ||
         error_number == ENETUNREACH || error_number == EACCES;
}

// True if the peer sent anything but datagrams: an end, an error or stream data.
bool HasEnded(StreamHost& streams, StreamHandle stream) {
  const Result<ReadableData> data = streams.Peek(stream);
  return !data || data->is_end || !data->bytes.empty();
}

class DatagramBridge final : public GatewayConnection, private StreamHandler {
 public:
  DatagramBridge(GatewayContext& context, std::vector<SocketAddress> addresses, StreamHandle stream,
                 std::function<void(const Error& error)> failure_callback,
                 ReplyCallback reply_callback)
      : GatewayConnection(context),
        addresses_(std::move(addresses)),
        stream_(stream),
        failure_callback_(std::move(failure_callback)),
        reply_callback_(std::move(reply_callback)) {
    GetStreams().Accept(stream_, {.handler = this, .stream_class = StreamClass::kInteractive});
  }
  ~DatagramBridge() override { GetStreams().Reset(stream_); }

 private:
  // Counts as a socket of its own while it waits for errors beside its successor.
  struct TargetSocket {
    TargetSocket(DatagramBridge& bridge, Descriptor connected)
        : descriptor(bridge.GetContext().loop, std::move(connected),
                     [this, &bridge](Readiness) { bridge.ReceiveDatagrams(*this); }) {
      descriptor.Wait(Readiness::kReadable);
    }

    WatchedDescriptor descriptor;
    // Empty if there is no other address.
    SentDatagrams sent;
    std::optional<GatewayConnection> reservation;
  };

  const SocketAddress& GetAddress() const { return addresses_[address_index_]; }

  void ReceiveDatagrams(TargetSocket& socket) {
    socket.descriptor.Wait(Readiness::kReadable);
    std::array<uint8_t, kMaxStreamDatagramSize> buffer;
    for (size_t count = 0; count < kMaxDatagramsPerTurn; ++count) {
      const ssize_t size = ReceiveBytes(socket.descriptor.Get(), buffer.data(), buffer.size());
      if (size < 0) {
        Result<> status = CollectRefusals(socket, errno);
        status = SendPending(&socket == socket_.get() ? status : Result<>());
        if (!status) {
          Fail(status.error());
        }
        return;
      }
      if (&socket == socket_.get()) {
        reply_callback_(GetAddress());
      }
      std::ignore = GetStreams().SendDatagram(stream_, ByteView(buffer).first(size));
    }
  }

  // Fails if `error_number` or a queued error says that no server is at the address. The datagrams
  // that provably did not arrive become pending again.
  Result<> CollectRefusals(TargetSocket& socket, int error_number) {
    auto position = pending_.begin();
    while (const std::optional<UdpError> error =
               addresses_.size() > 1 ? ReceiveUdpError(socket.descriptor.Get()) : std::nullopt) {
      if (IsRefusal(error->error_number)) {
        error_number = error->error_number;
        for (Bytes& datagram : socket.sent.TakeRefused(error->quote)) {
          pending_.insert(position, std::move(datagram));
        }
      }
    }
    if (IsRefusal(error_number)) {
      return MakeSystemError("cannot send to UDP " + GetAddress().ToString(), error_number);
    }
    return {};
  }

  Result<> SendNextDatagram() {
    if (!socket_) {
      Result<Descriptor> socket = ConnectUdp(GetAddress(), /*queues_errors=*/addresses_.size() > 1);
      if (!socket) {
        return tl::unexpected(socket.error());
      }
      socket_ = std::make_unique<TargetSocket>(*this, std::move(*socket));
    }
    Bytes& datagram = pending_.front();
    const int error_number =
        SendBytes(socket_->descriptor.Get(), datagram.data(), datagram.size()) < 0 ? errno : 0;
    if (error_number == 0 && addresses_.size() > 1) {
      socket_->sent.Add(std::move(datagram));
    }
    if (!IsRefusal(error_number)) {
      pending_.pop_front();
    }
    Result<> status = CollectRefusals(*socket_, error_number);
    // This host refuses within send(), so no later error belongs to these datagrams.
    if (IsLoopback(GetAddress())) {
      socket_->sent = {};
    }
    return status;
  }

  // `status` is that of the current address. Fails once every address has refused.
  Result<> SendPending(Result<> status) {
    while (!status || !pending_.empty()) {
      if (!status) {
        if (++refusal_count_ >= addresses_.size()) {
          break;
        }
        SwitchAddress();
      }
      status = pending_.empty() ? Result<>() : SendNextDatagram();
    }
    return status;
  }

  void SwitchAddress() {
    if (socket_ && !socket_->sent.IsEmpty()) {
      socket_->reservation.emplace(GetContext());
      previous_sockets_[address_index_] = std::move(socket_);
      error_timer_.ArmAfter(kLateErrorTimeout);
    }
    socket_.reset();
    address_index_ = (address_index_ + 1) % addresses_.size();
  }

  // Destroys this object.
  void Fail(const Error& error) {
    failure_callback_(error);
    GetStreams().Reset(stream_, error.message);
    Destroy();
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    while (std::optional<Bytes> datagram = GetStreams().ReceiveDatagram(stream_)) {
      pending_.push_back(std::move(*datagram));
      refusal_count_ = 0;
      if (const Result<> status = SendPending({}); !status) {
        Fail(status.error());
        return;
      }
    }
    if (events.readable && HasEnded(GetStreams(), stream_)) {
      if (!GetStreams().GetError(stream_)) {
        GetContext().failures.Record("connection to a UDP service",
                                     {ErrorCode::kReset, "the forward lacks protocol = \"udp\""});
      }
      Destroy();
    }
  }

  std::vector<SocketAddress> addresses_;
  size_t address_index_ = 0;
  std::unique_ptr<TargetSocket> socket_;
  // By address index: sockets whose address has refused some of their datagrams, and may refuse
  // more.
  std::map<size_t, std::unique_ptr<TargetSocket>> previous_sockets_;
  Timer error_timer_{GetContext().loop.GetRuntime(), [this] { previous_sockets_.clear(); }};
  StreamHandle stream_;
  std::function<void(const Error& error)> failure_callback_;
  ReplyCallback reply_callback_;
  std::list<Bytes> pending_;
  // The number of addresses that have refused since the stream's last datagram.
  size_t refusal_count_ = 0;
};

}  // namespace

void StartDatagramBridge(GatewayContext& context, std::vector<SocketAddress> addresses,
                         StreamHandle stream,
                         std::function<void(const Error& error)> failure_callback,
                         ReplyCallback reply_callback) {
  context.connections.Emplace<DatagramBridge>(context, std::move(addresses), stream,
                                              std::move(failure_callback),
                                              std::move(reply_callback));
}

class DatagramForward::Flow final : public StreamHandler {
 public:
  Flow(DatagramForward& forward, const ReplyAddress& address)
      : forward_(forward),
        streams_(forward.context_.streams),
        reply_address_(address),
        expiry_timer_(forward.context_.loop.GetRuntime(),
                      [this] { forward_.flows_.erase(reply_address_.GetFlowKey()); }) {
    const Result<StreamHandle> stream =
        streams_.Open(GetNodeId(forward.destination_.node), forward.destination_.service,
                      {.handler = this, .stream_class = StreamClass::kInteractive});
    if (stream) {
      stream_ = *stream;
    } else {
      Fail(stream.error());
    }
  }
  Flow(const Flow&) = delete;
  Flow& operator=(const Flow&) = delete;
  ~Flow() override { streams_.Reset(stream_); }

  bool HasReplacement() const { return streams_.HasReplacement(stream_); }

  void Send(ByteView datagram) {
    if (streams_.SendDatagram(stream_, datagram)) {
      expiry_timer_.ArmAfter(kFlowIdleTimeout);
    }
  }

 private:
  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    while (const std::optional<Bytes> datagram = streams_.ReceiveDatagram(stream_)) {
      reply_address_.SendReply(forward_.socket_.Get(), *datagram);
      expiry_timer_.ArmAfter(kFlowIdleTimeout);
    }
    if (events.readable && HasEnded(streams_, stream_)) {
      Fail(streams_.GetError(stream_).value_or(
          Error{ErrorCode::kReset, "the service does not have protocol = \"udp\""}));
    }
  }

  void Fail(const Error& error) {
    forward_.context_.failures.Record(forward_.label_, error);
    expiry_timer_.ArmAfter(HasReplacement() ? Duration::zero() : kFlowRetryDelay);
    streams_.Reset(stream_);
  }

  DatagramForward& forward_;
  StreamHost& streams_;
  ReplyAddress reply_address_;
  StreamHandle stream_{};
  Timer expiry_timer_;
};

DatagramForward::DatagramForward(GatewayContext& context, Descriptor socket,
                                 ServiceAddress destination)
    : context_(context),
      destination_(std::move(destination)),
      label_("UDP forward to " + destination_.ToString()),
      socket_(context.loop, std::move(socket), [this](Readiness) { ReceiveDatagrams(); }) {
  socket_.Wait(Readiness::kReadable);
}

DatagramForward::~DatagramForward() = default;

void DatagramForward::ReceiveDatagrams() {
  socket_.Wait(Readiness::kReadable);
  std::array<uint8_t, kMaxStreamDatagramSize> buffer;
  for (size_t count = 0; count < kMaxDatagramsPerTurn; ++count) {
    ReplyAddress address;
    const std::optional<size_t> size = address.ReceiveDatagram(socket_.Get(), buffer);
    if (!size) {
      return;
    }
    if (const Result<Flow*> flow = FindOrOpenFlow(address)) {
      (*flow)->Send(ByteView(buffer).first(*size));
    } else {
      context_.failures.Record(label_, flow.error());
    }
  }
}

Result<DatagramForward::Flow*> DatagramForward::FindOrOpenFlow(const ReplyAddress& address) {
  const ReplyAddress::FlowKey key = address.GetFlowKey();
  if (const auto entry = flows_.find(key); entry != flows_.end()) {
    if (!entry->second->HasReplacement()) {
      return entry->second.get();
    }
    // A UDP client sees no error on which it could reconnect, so later datagrams take a new flow.
    flows_.erase(entry);
  }
  if (flows_.size() >= kMaxFlowCount) {
    return MakeError(ErrorCode::kOverloaded, "too many sources: max_flow_count={}", kMaxFlowCount);
  }
  return flows_.emplace(key, std::make_unique<Flow>(*this, address)).first->second.get();
}

}  // namespace vantage
