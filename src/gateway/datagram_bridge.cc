#include "gateway/datagram_bridge.h"

#include <array>
#include <functional>
#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr size_t kMaxDatagramsPerTurn = 64;
constexpr size_t kMaxFlowCount = 4096;
// As a NAT's mapping (RFC 4787, REQ-5).
constexpr Duration kFlowIdleTimeout = 2min;
// A failed flow drops its source's datagrams for this long before it opens another stream.
constexpr Duration kFlowRetryDelay = 1s;

// Passes waiting datagrams to `receiver`, and waits for more.
void ReadSocket(
    WatchedDescriptor& socket,
    const std::function<void(const SocketAddress& source, ByteView datagram)>& receiver) {
  std::array<uint8_t, kMaxStreamDatagramSize> buffer;
  for (size_t count = 0; count < kMaxDatagramsPerTurn; ++count) {
    NativeAddress source{};
    socklen_t source_size = sizeof(source);
    const ssize_t size =
        recvfrom(socket.Get(), buffer.data(), buffer.size(), 0, &source.generic, &source_size);
    if (size < 0) {
      break;
    }
    receiver(ToSocketAddress(source.generic), ByteView(buffer).first(size));
  }
  socket.Wait(Readiness::kReadable);
}

// True if the peer sent anything but datagrams: an end, an error or stream data.
bool HasEnded(StreamHost& streams, StreamHandle stream) {
  const Result<ReadableData> data = streams.Peek(stream);
  return !data || data->is_end || !data->bytes.empty();
}

class DatagramBridge final : public GatewayConnection, private StreamHandler {
 public:
  DatagramBridge(GatewayContext& context, Descriptor socket, StreamHandle stream)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket), [this](Readiness) { ReceiveDatagrams(); }),
        stream_(stream) {
    GetStreams().Accept(stream_, {.handler = this, .stream_class = StreamClass::kInteractive});
    socket_.Wait(Readiness::kReadable);
  }
  ~DatagramBridge() override { GetStreams().Reset(stream_); }

 private:
  void ReceiveDatagrams() {
    ReadSocket(socket_, [this](const SocketAddress& /*source*/, ByteView datagram) {
      std::ignore = GetStreams().SendDatagram(stream_, datagram);
    });
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    while (const std::optional<Bytes> datagram = GetStreams().ReceiveDatagram(stream_)) {
      send(socket_.Get(), datagram->data(), datagram->size(), 0);
    }
    if (events.readable && HasEnded(GetStreams(), stream_)) {
      if (!GetStreams().GetError(stream_)) {
        GetContext().failures.Record("connection to a UDP service",
                                     {ErrorCode::kReset, "the forward lacks protocol = \"udp\""});
      }
      Destroy();
    }
  }

  WatchedDescriptor socket_;
  StreamHandle stream_;
};

}  // namespace

void StartDatagramBridge(GatewayContext& context, Descriptor socket, StreamHandle stream) {
  context.connections.Emplace<DatagramBridge>(context, std::move(socket), stream);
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

  void Send(ByteView datagram) {
    if (streams_.SendDatagram(stream_, datagram)) {
      expiry_timer_.ArmAfter(kFlowIdleTimeout);
    }
  }

 private:
  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    const NativeAddress source = NativeAddress::From(source_, forward_.family_);
    while (const std::optional<Bytes> datagram = streams_.ReceiveDatagram(stream_)) {
      sendto(forward_.socket_.Get(), datagram->data(), datagram->size(), 0, &source.generic,
             source.GetSize());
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
  StreamHandle stream_{};
  Timer expiry_timer_;
};

DatagramForward::DatagramForward(GatewayContext& context, Descriptor socket,
                                 ServiceAddress destination)
    : context_(context),
      destination_(std::move(destination)),
      label_("UDP forward to " + destination_.ToString()),
      socket_(context.loop, std::move(socket), [this](Readiness) { ReceiveDatagrams(); }),
      family_(GetFamily(GetLocalAddress(socket_.Get()))) {
  socket_.Wait(Readiness::kReadable);
}

DatagramForward::~DatagramForward() = default;

void DatagramForward::ReceiveDatagrams() {
  ReadSocket(socket_, [this](const SocketAddress& source, ByteView datagram) {
    if (const Result<Flow*> flow = FindOrOpenFlow(source)) {
      (*flow)->Send(datagram);
    } else {
      context_.failures.Record(label_, flow.error());
    }
  });
}

Result<DatagramForward::Flow*> DatagramForward::FindOrOpenFlow(const SocketAddress& source) {
  if (const auto entry = flows_.find(source); entry != flows_.end()) {
    return entry->second.get();
  }
  if (flows_.size() >= kMaxFlowCount) {
    return MakeError(ErrorCode::kOverloaded, "too many sources: max_flow_count={}", kMaxFlowCount);
  }
  return flows_.emplace(source, std::make_unique<Flow>(*this, source)).first->second.get();
}

}  // namespace vantage
