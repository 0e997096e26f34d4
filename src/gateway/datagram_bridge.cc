#include "gateway/datagram_bridge.h"

#include <array>
#include <cerrno>
#include <optional>
#include <utility>

#include "io/reply_address.h"
#include "io/socket.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr size_t kMaxDatagramsPerTurn = 64;
constexpr size_t kMaxFlowCount = 4096;
// As a NAT's mapping (RFC 4787, REQ-5).
constexpr Duration kFlowIdleTimeout = 2min;
// A failed flow drops its source's datagrams for this long before it opens another stream.
constexpr Duration kFlowRetryDelay = 1s;

// True if the peer sent anything but datagrams: an end, an error or stream data.
bool HasEnded(StreamHost& streams, StreamHandle stream) {
  const Result<ReadableData> data = streams.Peek(stream);
  return !data || data->is_end || !data->bytes.empty();
}

class DatagramBridge final : public GatewayConnection, private StreamHandler {
 public:
  DatagramBridge(GatewayContext& context, std::vector<SocketAddress> addresses, StreamHandle stream,
                 std::function<void(const Error& error)> failure_callback)
      : GatewayConnection(context),
        addresses_(std::move(addresses)),
        stream_(stream),
        failure_callback_(std::move(failure_callback)) {
    GetStreams().Accept(stream_, {.handler = this, .stream_class = StreamClass::kInteractive});
  }
  ~DatagramBridge() override { GetStreams().Reset(stream_); }

 private:
  const SocketAddress& GetAddress() const { return addresses_[address_index_]; }

  void ReceiveDatagrams() {
    socket_->Wait(Readiness::kReadable);
    std::array<uint8_t, kMaxStreamDatagramSize> buffer;
    for (size_t count = 0; count < kMaxDatagramsPerTurn; ++count) {
      const ssize_t size = recv(socket_->Get(), buffer.data(), buffer.size(), 0);
      if (size < 0) {
        if (const Result<> status = RetryOnNextAddresses(CheckSocketError(errno)); !status) {
          Fail(status.error());
        }
        return;
      }
      std::ignore = GetStreams().SendDatagram(stream_, ByteView(buffer).first(size));
    }
  }

  // Fails if `error_number` says that no server is at the address. Others lose only one datagram.
  Result<> CheckSocketError(int error_number) const {
    if (error_number == ECONNREFUSED || error_number == EHOSTUNREACH ||
        error_number == ENETUNREACH) {
      return MakeSystemError("cannot send to UDP " + GetAddress().ToString(), error_number);
    }
    return {};
  }

  Result<> SendLastDatagram() {
    if (!socket_) {
      Result<Descriptor> socket = ConnectUdp(GetAddress());
      if (!socket) {
        return tl::unexpected(socket.error());
      }
      socket_.emplace(GetContext().loop, std::move(*socket),
                      [this](Readiness) { ReceiveDatagrams(); });
      socket_->Wait(Readiness::kReadable);
      has_socket_sent_ = false;
    }
    if (send(socket_->Get(), last_datagram_.data(), last_datagram_.size(), 0) < 0) {
      return CheckSocketError(errno);
    }
    // This host refuses at once, so the datagram can be sent again before the next replaces it.
    Result<> status = CheckSocketError(addresses_.size() > 1 ? TakeSocketError(socket_->Get()) : 0);
    const bool is_refused = !status && IsLoopback(GetAddress());
    may_have_arrived_ = std::exchange(has_socket_sent_, true) && !is_refused;
    return status;
  }

  // While `status` is an error, moves to an address that has not refused the last datagram, and
  // sends it there unless it may have arrived.
  Result<> RetryOnNextAddresses(Result<> status) {
    while (!status && ++refusal_count_ < addresses_.size()) {
      socket_.reset();
      address_index_ = (address_index_ + 1) % addresses_.size();
      status = may_have_arrived_ ? Result<>() : SendLastDatagram();
    }
    return status;
  }

  // Destroys this object.
  void Fail(const Error& error) {
    failure_callback_(error);
    GetStreams().Reset(stream_, error.message);
    Destroy();
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    while (std::optional<Bytes> datagram = GetStreams().ReceiveDatagram(stream_)) {
      last_datagram_ = std::move(*datagram);
      refusal_count_ = 0;
      may_have_arrived_ = false;
      if (const Result<> status = RetryOnNextAddresses(SendLastDatagram()); !status) {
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
  std::optional<WatchedDescriptor> socket_;
  StreamHandle stream_;
  std::function<void(const Error& error)> failure_callback_;
  Bytes last_datagram_;
  // The number of addresses that have refused `last_datagram_`.
  size_t refusal_count_ = 0;
  bool has_socket_sent_ = false;
  // True if `last_datagram_` followed another on its socket, to which an error may belong instead.
  bool may_have_arrived_ = false;
};

}  // namespace

void StartDatagramBridge(GatewayContext& context, std::vector<SocketAddress> addresses,
                         StreamHandle stream,
                         std::function<void(const Error& error)> failure_callback) {
  context.connections.Emplace<DatagramBridge>(context, std::move(addresses), stream,
                                              std::move(failure_callback));
}

class DatagramForward::Flow final : public StreamHandler {
 public:
  Flow(DatagramForward& forward, const SocketAddress& source)
      : forward_(forward),
        streams_(forward.context_.streams),
        source_(source),
        expiry_timer_(forward.context_.loop.GetRuntime(),
                      [this] { forward_.flows_.erase(SocketAddress(source_)); }) {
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

  void Send(ByteView datagram, const ReplyAddress& reply_address) {
    reply_address_ = reply_address;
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
    streams_.Reset(stream_);
    expiry_timer_.ArmAfter(kFlowRetryDelay);
  }

  DatagramForward& forward_;
  StreamHost& streams_;
  SocketAddress source_;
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
    if (const Result<Flow*> flow = FindOrOpenFlow(address.GetSource())) {
      (*flow)->Send(ByteView(buffer).first(*size), address);
    } else {
      context_.failures.Record(label_, flow.error());
    }
  }
}

Result<DatagramForward::Flow*> DatagramForward::FindOrOpenFlow(const SocketAddress& source) {
  if (const auto entry = flows_.find(source); entry != flows_.end()) {
    if (!entry->second->HasReplacement()) {
      return entry->second.get();
    }
    // A UDP client sees no error on which it could reconnect, so later datagrams take a new flow.
    flows_.erase(entry);
  }
  if (flows_.size() >= kMaxFlowCount) {
    return MakeError(ErrorCode::kOverloaded, "too many sources: max_flow_count={}", kMaxFlowCount);
  }
  return flows_.emplace(source, std::make_unique<Flow>(*this, source)).first->second.get();
}

}  // namespace vantage
