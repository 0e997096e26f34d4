#include <array>

#include "fuzz/fuzz_target.h"
#include "stream/stream_multiplexer.h"

// Plays an authenticated peer that sends arbitrary stream frames to an opener and an acceptor,
// interleaved with application calls, acknowledgments, losses and time. The input is a list of
// operations, each a byte, an argument byte and a blob.
namespace vantage::fuzz {
namespace {

enum class Operation : uint8_t {
  kReceive,
  kSend,
  kAcknowledge,
  kLose,
  kAdvanceTime,
  kOpen,
  kWrite,
  kRead,
  kShutdown,
  kCommit,
  kStopReading,
  kExchangeDatagram,
  kClose,
  kReset,
  kCount,
};

constexpr size_t kBufferLimit = size_t{1} << 20;
constexpr size_t kPacketSize = 1200;

class Endpoint final : private StreamListener, private StreamMultiplexer::Delegate {
 public:
  Endpoint() { std::ignore = host_.Listen("a", *this); }

  // Returns false if the session must close.
  bool Run(Operation operation, uint8_t argument, ByteView blob) {
    StreamMultiplexer& multiplexer = multiplexers_[argument % 2];
    std::vector<SentFrames>& sent = sent_[argument % 2];
    if (operation == Operation::kReceive && !multiplexer.HandleFrames(blob)) {
      return false;
    }
    if (operation == Operation::kSend) {
      SendPacket(multiplexer, static_cast<Priority>(argument / 2 % kPriorityCount),
                 sent.emplace_back());
    } else if (operation == Operation::kAcknowledge && !sent.empty()) {
      multiplexer.HandleAcked(sent[argument / 2 % sent.size()]);
    } else if (operation == Operation::kLose && !sent.empty()) {
      multiplexer.HandleLost(sent[argument / 2 % sent.size()]);
    } else if (operation == Operation::kAdvanceTime) {
      runtime_.SetTime(runtime_.GetNow() + (argument * argument * 1ms), {});
      runtime_.RunExpiredTimers();
    } else if (operation == Operation::kOpen) {
      handles_.push_back(host_.Open(NodeId{1}, "a", {}).value_or(StreamHandle{}));
    } else if (!handles_.empty()) {
      CallApplication(operation, handles_[argument % handles_.size()], blob);
    }
    host_.DispatchEvents();
    CheckInvariant(host_.GetStatistics().buffer_bytes <= 2 * kBufferLimit, "buffers are bounded");
    return true;
  }

  void ReleaseAll() {
    for (StreamMultiplexer& multiplexer : multiplexers_) {
      multiplexer.FailAll({ErrorCode::kTimeout, "end of input"});
    }
    host_.DispatchEvents();
    for (const StreamHandle handle : handles_) {
      host_.Reset(handle);
    }
    const StreamStatistics statistics = host_.GetStatistics();
    CheckInvariant(statistics.stream_count == 0 && statistics.buffer_bytes == 0, "nothing leaks");
  }

 private:
  static void SendPacket(StreamMultiplexer& multiplexer, Priority priority, SentFrames& record) {
    std::array<uint8_t, kPacketSize> packet{};
    ByteWriter writer(packet);
    const bool has_data = multiplexer.HasData(priority);
    multiplexer.WriteFrames(priority, writer, record);
    CheckInvariant(!has_data || writer.GetSize() > 0, "a priority with data yields a frame");
    for (ByteReader reader(writer.GetWritten()); !reader.IsEmpty();) {
      CheckInvariant(ReadStreamFrame(reader).has_value(), "sent frames parse");
    }
  }

  void CallApplication(Operation operation, StreamHandle handle, ByteView blob) {
    if (operation == Operation::kWrite) {
      std::ignore = host_.Write(handle, Bytes(blob.size() * blob.size()));
    } else if (operation == Operation::kRead) {
      if (const Result<ReadableData> data = host_.Peek(handle)) {
        host_.Consume(handle, CopyBytes(data->bytes).size());
      }
    } else if (operation == Operation::kShutdown) {
      host_.ShutdownWrite(handle);
    } else if (operation == Operation::kCommit) {
      std::ignore = host_.Commit(handle, blob.size());
    } else if (operation == Operation::kStopReading) {
      host_.StopReading(handle);
    } else if (operation == Operation::kExchangeDatagram) {
      std::ignore = host_.SendDatagram(handle, host_.ReceiveDatagram(handle).value_or(Bytes(2000)));
    } else if (operation == Operation::kClose) {
      blob.empty() ? host_.Close(handle) : host_.CloseWithReset(handle);
    } else if (operation == Operation::kReset) {
      host_.Reset(handle);
    }
  }

  void HandleIncomingStream(const IncomingStream& stream) override {
    handles_.push_back(stream.handle);
    host_.Accept(stream.handle, {});
  }
  void HandlePriorityReady(Priority /*priority*/) override {}

  SeededRandom random_{1};
  Runtime runtime_{random_, Instant(1h), {}};
  StreamHost host_{runtime_,
                   {.max_streams = 16,
                    .max_buffer_bytes = kBufferLimit,
                    .interactive_reserve_bytes = kBufferLimit / 8,
                    .max_peer_buffer_bytes = kBufferLimit / 2},
                   [this](NodeId) { return multiplexers_.data(); }};
  std::array<StreamMultiplexer, 2> multiplexers_ = {
      StreamMultiplexer(host_, *this, StreamMultiplexer::Role::kOpener, NodeId{1}, nullptr),
      StreamMultiplexer(host_, *this, StreamMultiplexer::Role::kAcceptor, NodeId{2},
                        std::make_shared<Certificate>())};
  std::array<std::vector<SentFrames>, 2> sent_;
  std::vector<StreamHandle> handles_;
};

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  std::vector<Bytes> inputs;
  for (const uint8_t role : {0, 1}) {
    const StreamFrameHeader header{.stream_id = 1, .service = role == 0 ? "" : "a"};
    Bytes frames;
    ByteWriter frame_writer(frames);
    WriteFrame(StreamDataFrame{.header = header, .has_length = true}, 20, frame_writer);
    WriteFrame(StreamStateFrame{.header = header, .credit_limit = 100'000}, frame_writer);
    WriteFrame(StreamDatagramFrame{.header = header, .total_size = 4, .data = AsBytes("da")},
               frame_writer);
    WriteFrame(StreamAbortFrame{.stream_id = 2, .reason = "reason"}, frame_writer);
    ByteWriter writer(inputs.emplace_back());
    using enum Operation;
    for (const Operation operation : {kOpen, kWrite, kSend, kReceive, kRead, kWrite, kSend, kLose,
                                      kAdvanceTime, kAcknowledge, kCommit, kClose, kSend}) {
      writer.WriteU8(static_cast<uint8_t>(operation));
      writer.WriteU8(role + 2);
      writer.WriteBlob(operation == kReceive ? ByteView(frames) : AsBytes("data"));
    }
  }
  return inputs;
}

void RunInput(ByteView input) {
  Endpoint endpoint;
  for (ByteReader reader(input); !reader.IsEmpty();) {
    const auto operation =
        static_cast<Operation>(reader.ReadU8() % static_cast<uint8_t>(Operation::kCount));
    const uint8_t argument = reader.ReadU8();
    if (!endpoint.Run(operation, argument, reader.ReadBlob())) {
      break;
    }
  }
  endpoint.ReleaseAll();
}

}  // namespace vantage::fuzz
