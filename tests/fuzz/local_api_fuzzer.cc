#include <sys/socket.h>

#include <array>

#include "fuzz/fuzz_target.h"
#include "local_api/local_connection.h"
#include "stream/stream_multiplexer.h"

// Plays a local client that sends the input to the daemon's socket. Its streams loop back to its
// own listeners.
namespace vantage::fuzz {
namespace {

using local_protocol::AppendFrame;
using local_protocol::FrameType;

// The input is sent in pieces of this size, one per turn, so that frames interleave with events.
constexpr size_t kPieceSize = 24;
constexpr size_t kExtraTurnCount = 8;

class LoopbackStreams final : private StreamMultiplexer::Delegate {
 public:
  explicit LoopbackStreams(Runtime& runtime)
      : host(runtime, {}, [this](NodeId) { return &opener_; }) {}

  void ExchangeFrames() {
    for (const Priority priority : kPriorities) {
      TransferFrames(priority, opener_, acceptor_);
      TransferFrames(priority, acceptor_, opener_);
    }
    host.DispatchEvents();
  }

  StreamHost host;

 private:
  static void TransferFrames(Priority priority, StreamMultiplexer& source,
                             StreamMultiplexer& destination) {
    while (source.HasData(priority)) {
      std::array<uint8_t, 1200> packet{};
      ByteWriter writer(packet);
      SentFrames record;
      source.WriteFrames(priority, writer, record);
      CheckInvariant(destination.HandleFrames(writer.GetWritten()).has_value(),
                     "no local client can make the node violate the protocol");
      source.HandleAcked(record);
    }
  }
  void HandlePriorityReady(Priority /*priority*/) override {}

  StreamMultiplexer opener_{host, *this, StreamMultiplexer::Role::kOpener, NodeId{1}, nullptr};
  StreamMultiplexer acceptor_{host, *this, StreamMultiplexer::Role::kAcceptor, NodeId{2},
                              std::make_shared<Certificate>()};
};

Bytes EncodeOpening(bool has_class, std::string_view name, const std::vector<std::string>& texts) {
  Bytes payload(has_class ? 1 : 0);
  ByteWriter writer(payload);
  writer.WriteText(name);
  local_protocol::WriteTextList(texts, writer);
  return payload;
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  Bytes hello;
  ByteWriter writer(hello);
  writer.WriteU32(local_protocol::kMagic);
  writer.WriteU16(local_protocol::kVersion);
  ByteQueue input;
  AppendFrame({FrameType::kHello, 0, hello}, input);
  AppendFrame({FrameType::kListen, 1, EncodeOpening(true, "a", {"*"})}, input);
  AppendFrame({FrameType::kConnect, 3, EncodeOpening(true, "a.b", {})}, input);
  AppendFrame({FrameType::kData, 3, AsBytes("request")}, input);
  AppendFrame({FrameType::kCall, 5, EncodeOpening(false, "echo", {R"({"key": [1, "two"]})"})},
              input);
  AppendFrame({FrameType::kEnd, 3}, input);
  AppendFrame({FrameType::kAccept, 2}, input);
  AppendFrame({FrameType::kData, 2, Bytes(100)}, input);
  AppendFrame({FrameType::kCredit, 2, local_protocol::EncodeNumber(7)}, input);
  AppendFrame({FrameType::kCommit, 2, local_protocol::EncodeNumber(7)}, input);
  AppendFrame({FrameType::kClose, 2}, input);
  AppendFrame({FrameType::kReset, 3, AsBytes("reason")}, input);
  return {CopyBytes(input.Peek())};
}

void RunInput(ByteView input) {
  // The client's readers of the daemon's frames.
  ByteReader reader(input);
  local_protocol::ReadError(reader);

  static EventLoop loop;
  LoopbackStreams streams(loop.GetRuntime());
  ServiceRegistry services(streams.host, [] {});
  LocalApiContext context{loop, streams.host, services};
  context.receive_buffer.resize(kPieceSize);
  context.commands.AddCommand("echo", [](const boost::json::object& request,
                                         const ControlReply& reply) { reply(request); });

  std::array<int, 2> sockets{};
  CheckInvariant(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
                 "socketpair() succeeds");
  const Descriptor client(sockets[0]);
  const auto connection = std::make_shared<LocalConnection>(context, Descriptor(sockets[1]), [] {});
  send(client.Get(), input.data(), input.size(), 0);
  size_t turn_count = (input.size() / kPieceSize) + kExtraTurnCount;
  loop.Run([&] {
    streams.ExchangeFrames();
    if (--turn_count == kExtraTurnCount / 2) {
      shutdown(client.Get(), SHUT_WR);
    } else if (turn_count == 0) {
      loop.Stop();
    }
    return kDistantPast;
  });
}

}  // namespace vantage::fuzz
