#include "gateway/socket_bridge.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <span>
#include <utility>

#include "gateway/drain_timeout.h"
#include "gateway/http_exchange_tracker.h"
#include "gateway/lingering_close.h"
#include "io/offloaded_io.h"
#include "io/socket.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

// Per direction. Takes some tens of microseconds, after which other sockets get their turn.
constexpr size_t kMaxBytesPerTurn = 128 << 10;
// The chunks that so many bytes may touch.
constexpr size_t kMaxPartCount = 9;
// From this rate (270 Mbit/s), the window updates of a small receive buffer cost much CPU time. A
// node has few connections that fast, so their memory does not matter.
constexpr size_t kFastInputSize = size_t{8} << 20;
constexpr Duration kFastInputDuration = 250ms;
// Bounds their buffers, which the stream budget does not count, to 16 MB.
constexpr size_t kMaxPendingReadCount = 64;
constexpr Duration kMinDrainPollInterval = 1ms;
constexpr Duration kMaxDrainPollInterval = 1s;

enum class DirectionState : uint8_t {
  kOpen,
  // The source's end of file has been passed on.
  kEnded,
  // The source was reset, after all the data that it still had.
  kSourceReset,
  // The destination takes no more data.
  kDestinationClosed,
};

// "Input" is the direction from the socket to the stream, and "output" the other.
class SocketBridge final : public GatewayConnection, private StreamHandler {
 public:
  SocketBridge(GatewayContext& context, Descriptor socket, StreamHandle stream,
               ConnectionLabel label)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket),
                [this](Readiness readiness) { HandleSocketEvent(readiness); }),
        stream_(stream),
        label_(std::move(label)) {}
  // Unless Advance() has released them in an orderly way, both sides are reset.
  ~SocketBridge() override {
    FinishPendingCall();
    // Applications reset connections routinely, so that is no failure.
    if (const std::optional<Error> error = GetStreams().GetError(stream_);
        error && error->code != ErrorCode::kReset) {
      GetContext().failures.Record(*label_, *error);
    } else if (HasUndeliveredData(/*has_stream_failed=*/error.has_value())) {
      // An application that has closed its socket does not see the reset.
      GetContext().failures.Record(
          *label_, {ErrorCode::kReset, "the connection was aborted with unsent data"});
    }
    GetStreams().Reset(stream_, "the local connection was aborted");
    if (GatewayContext& context = GetContext();
        socket_.Get() >= 0 && context.loop.ShouldOffload()) {
      ++context.socket_count;
      socket_.CloseInBackground([&context] { --context.socket_count; });
    }
  }

  const void* GetOrigin() const override { return label_.get(); }

  void Start(bool may_have_input) {
    GetStreams().SetHandler(stream_, this);
    if (GetStreams().IsIncomingHttpExchange(stream_)) {
      http_exchange_ = std::make_unique<HttpExchangeTracker>();
    }
    if (!may_have_input) {
      socket_.Wait(Readiness::kReadable);
    }
    work_ = {.input = may_have_input, .output = true};
    RunWork();
  }

 private:
  // Exists while a reset of the socket waits for the output to be delivered.
  struct Drain {
    Drain(Runtime& runtime, std::function<void()> callback)
        : timer(runtime, std::move(callback)), timeout(runtime.GetNow()) {}

    Timer timer;
    DrainTimeout timeout;
    Duration poll_interval = kMinDrainPollInterval;
  };

  // What the bridge has yet to act on.
  struct Work {
    bool input = false;
    bool output = false;
    bool has_socket_failed = false;
    bool has_datagram = false;
  };

  // One of these exists while another thread may use the socket. The kernel reports an error only
  // once, so all events wait for that call's completion.
  struct PendingRead {
    DetachedBuffer buffer;
    OffloadedRead read;
    OffloadPool::Handle task;
  };
  struct PendingWrite {
    OffloadedWrite write;
    OffloadPool::Handle task;
  };

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) override {
    work_.output |= events.failed || (events.readable && !is_output_blocked_);
    work_.input |= events.writable;
    work_.has_datagram |= events.datagram;
    RunWork();
  }

  // A UDP forward would otherwise keep this stream for as long as its source sends. Destroys this
  // object.
  void RejectDatagrams() {
    const Error error{ErrorCode::kReset, "the service lacks protocol = \"udp\""};
    GetContext().failures.Record(*label_, error);
    GetStreams().Reset(stream_, error.message);
    input_ = DirectionState::kDestinationClosed;
    Destroy();
  }

  void HandleSocketEvent(Readiness readiness) {
    work_.output |= readiness == Readiness::kWritable;
    work_.input |= readiness == Readiness::kReadable;
    work_.has_socket_failed |= readiness == Readiness::kFailed;
    RunWork();
  }

  // May destroy this object.
  void RunWork() {
    if (pending_read_ || pending_write_) {
      return;
    }
    Work work = std::exchange(work_, {});
    if (work.has_datagram) {
      RejectDatagrams();
      return;
    }
    if (work.has_socket_failed) {
      HandleSocketFailure();
    }
    // The peer's close then needs no call for the input, so its end of file can be offloaded.
    if (work.input && work.output && input_ == DirectionState::kOpen &&
        !GetStreams().Write(stream_, {})) {
      input_ = DirectionState::kDestinationClosed;
      work.input = false;
    }
    if (work.output && (work.input || !TryWriteInBackground())) {
      CopyOutput();
    }
    if (work.input) {
      CopyInput();
    }
    if (!pending_read_ && !pending_write_) {
      Advance();
    }
  }

  void FinishPendingCall() {
    work_.input |= pending_read_ && FinishPendingRead();
    work_.output |= pending_write_ && FinishPendingWrite();
  }

  // False in the states that Advance() must handle at once.
  bool CanOffload() {
    return GetContext().loop.ShouldOffload() && !drain_ && input_ != DirectionState::kSourceReset &&
           output_ != DirectionState::kSourceReset &&
           !(http_exchange_ && http_exchange_->IsComplete());
  }

  template <typename Call>
  OffloadPool::Handle OffloadCall(Call& call) {
    return GetContext().loop.GetOffloadPool().Submit(
        OffloadPool::TaskKind::kOther, [&call] { call.Run(); },
        [this] {
          FinishPendingCall();
          RunWork();
        });
  }

  void HandleSocketFailure() {
    if (const int error_number = TakeSocketError(socket_.Get()); error_number != 0) {
      HandleSocketError(error_number);
    } else {
      // A hang-up, which would end every later wait at once.
      can_wait_for_failure_ = false;
    }
  }

  // The kernel reports an error once, and afterwards read() returns 0 as for an end of file. EPIPE
  // means that the application's end of file preceded its reset.
  void HandleSocketError(int error_number) {
    if (!has_socket_failed_) {
      has_socket_failed_ = true;
      is_input_truncated_ = error_number != EPIPE;
    }
    if (output_ == DirectionState::kOpen) {
      output_ = DirectionState::kDestinationClosed;
      CommitHttpRequest();
      GetStreams().StopReading(stream_);
    }
  }

  // Returns true if another thread reads the input, or will once the stream has room.
  bool TryReadInBackground() {
    if (input_ != DirectionState::kOpen || !CanOffload() ||
        GetContext().pending_read_count == kMaxPendingReadCount) {
      return false;
    }
    std::optional<DetachedBuffer> buffer = GetStreams().ReserveDetachedWrite(stream_);
    if (buffer && buffer->parts.empty()) {
      WaitForFailure();
    } else if (buffer) {
      StartPendingRead(std::move(*buffer));
    }
    return buffer.has_value();
  }

  void StartPendingRead(DetachedBuffer buffer) {
    std::vector<MutableByteView> views(buffer.parts.size());
    std::ranges::transform(buffer.parts, views.begin(), &DetachedBuffer::Part::bytes);
    pending_read_ = std::make_unique<PendingRead>(std::move(buffer),
                                                  OffloadedRead{socket_.Get(), std::move(views)});
    ++GetContext().pending_read_count;
    pending_read_->task = OffloadCall(pending_read_->read);
  }

  // Returns true if the socket may have more input.
  bool FinishPendingRead() {
    const std::unique_ptr<PendingRead> pending = std::move(pending_read_);
    --GetContext().pending_read_count;
    pending->task.Finish();
    const OffloadedRead& outcome = pending->read;
    pending->buffer.Truncate(outcome.size);
    if (http_exchange_) {
      for (const DetachedBuffer::Part& part : pending->buffer.parts) {
        http_exchange_->ObserveResponse(AsText(part.bytes));
      }
    }
    GetStreams().FinishDetachedWrite(stream_, std::move(pending->buffer));
    MeasureInputRate(outcome.size);
    if (outcome.error_number == EAGAIN) {
      socket_.Wait(Readiness::kReadable);
    } else if (outcome.has_reached_end || outcome.error_number != 0) {
      EndInput(outcome.error_number);
    }
    return !outcome.has_reached_end && outcome.error_number == 0;
  }

  void CopyInput() {
    if (TryReadInBackground()) {
      return;
    }
    for (size_t total_size = 0; input_ == DirectionState::kOpen;) {
      const Result<MutableByteView> buffer = GetStreams().ReserveWrite(stream_);
      if (!buffer) {
        input_ = DirectionState::kDestinationClosed;
        break;
      }
      if (buffer->empty()) {
        GetStreams().FinishWrite(stream_, 0);
        WaitForFailure();
        return;
      }
      // Reading on after a short read lets the end of file leave in the packet of the last data.
      const ssize_t size = ReceiveBytes(socket_.Get(), buffer->data(), buffer->size());
      const int error_number = size < 0 ? errno : 0;
      const ByteView input = buffer->first(std::max<ssize_t>(size, 0));
      if (http_exchange_) {
        http_exchange_->ObserveResponse(AsText(input));
      }
      GetStreams().FinishWrite(stream_, input.size());
      total_size += input.size();
      MeasureInputRate(input.size());
      if (size == 0 || (size < 0 && error_number != EAGAIN)) {
        EndInput(error_number);
      } else if (size < 0 || total_size >= kMaxBytesPerTurn) {
        socket_.Wait(Readiness::kReadable);
        return;
      }
    }
    if (drain_) {
      DiscardInput();
    }
  }

  // True if a reset discards data whose sender may have ended its connection.
  bool HasUndeliveredData(bool has_stream_failed) {
    const std::optional<StreamInfo> info = GetStreams().GetInfo(stream_);
    if (!info) {
      return false;
    }
    if (input_ == DirectionState::kEnded && info->acknowledged_bytes < info->written_bytes) {
      return true;
    }
    return !has_stream_failed && !has_socket_failed_ &&
           ((input_ == DirectionState::kOpen && PeekByte(socket_.Get()) > 0) ||
            (output_ == DirectionState::kOpen && info->unread_bytes > 0));
  }

  void MeasureInputRate(size_t size) {
    measured_input_size_ += size;
    if (measured_input_size_ >= kFastInputSize) {
      measured_input_size_ = 0;
      const Instant now = GetContext().loop.GetRuntime().GetNow();
      if (now < std::exchange(measurement_start_time_, now) + kFastInputDuration) {
        EnlargeReceiveBuffer(socket_.Get());
      }
    }
  }

  void EndInput(int error_number) {
    if (error_number != 0) {
      HandleSocketError(error_number);
    }
    if (is_input_truncated_) {
      input_ = DirectionState::kSourceReset;
      return;
    }
    input_ = DirectionState::kEnded;
    GetStreams().ShutdownWrite(stream_);
    WaitForFailure();
  }

  // Notices a reset while the socket is not being read.
  void WaitForFailure() {
    if (can_wait_for_failure_ && output_ == DirectionState::kOpen) {
      socket_.Wait(Readiness::kFailed);
    }
  }

  void DiscardInput() {
    const ssize_t size = DiscardBytes(socket_.Get(), kMaxBytesPerTurn);
    drain_->timeout.RecordDiscard(GetContext().loop.GetRuntime().GetNow(),
                                  std::max<ssize_t>(size, 0));
    if (size < 0 && errno != EAGAIN) {
      HandleSocketError(errno);
    } else if (size != 0 && drain_->timeout.GetDiscardedSize() < DrainTimeout::kMaxDiscardSize) {
      socket_.Wait(Readiness::kReadable);
    }
  }

  // Returns true if another thread writes the output. It takes a copy, because the stream may fail
  // and free its data meanwhile.
  bool TryWriteInBackground() {
    if (output_ != DirectionState::kOpen || !CanOffload()) {
      return false;
    }
    const Result<ReadableData> data = GetStreams().Peek(stream_);
    if (!data || (data->bytes.empty() && !data->is_end)) {
      return false;
    }
    // With few peers one connection's writes follow each other, so the copy would only add to them.
    if (data->has_more && !GetContext().loop.IsBatching()) {
      return false;
    }
    OffloadedWrite write{.socket = socket_.Get(), .is_end = data->is_end};
    std::array<ByteView, kMaxPartCount> storage;
    const auto parts = std::span(storage).first(GetStreams().PeekParts(stream_, storage));
    write.data.reserve(std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(),
                                             std::ranges::size));
    for (const ByteView part : parts) {
      write.data.insert(write.data.end(), part.begin(), part.end());
    }
    is_output_blocked_ = false;
    pending_write_ = std::make_unique<PendingWrite>(std::move(write));
    pending_write_->task = OffloadCall(pending_write_->write);
    return true;
  }

  // Returns true if the socket may take more output.
  bool FinishPendingWrite() {
    const std::unique_ptr<PendingWrite> pending = std::move(pending_write_);
    pending->task.Finish();
    const OffloadedWrite& write = pending->write;
    RecordOutput(std::array{ByteView(write.data)}, write.size);
    if (write.error_number != 0 && write.error_number != EAGAIN) {
      HandleSocketError(write.error_number);
    } else if (write.size < write.data.size()) {
      is_output_blocked_ = true;
      socket_.Wait(Readiness::kWritable);
    } else if (write.is_end) {
      output_ = DirectionState::kEnded;
    }
    return output_ == DirectionState::kOpen && !is_output_blocked_;
  }

  void CopyOutput() {
    is_output_blocked_ = false;
    for (size_t total_size = 0; output_ == DirectionState::kOpen;) {
      const Result<ReadableData> data = GetStreams().Peek(stream_);
      if (!data) {
        output_ = DirectionState::kSourceReset;
      } else if (data->bytes.empty() && data->is_end) {
        output_ = DirectionState::kEnded;
        ShutdownSend(socket_.Get());
      } else if (data->bytes.empty()) {
        return;
      } else if (total_size >= kMaxBytesPerTurn || !SendOutput(*data, total_size)) {
        is_output_blocked_ = true;
        socket_.Wait(Readiness::kWritable);
        return;
      }
    }
  }

  // Sends `data` and what follows it, and adds that to `total_size`. Returns false if the socket
  // is full.
  bool SendOutput(const ReadableData& data, size_t& total_size) {
    std::array<ByteView, kMaxPartCount> storage = {data.bytes};
    const auto parts =
        std::span(storage).first(data.has_more ? GetStreams().PeekParts(stream_, storage) : 1);
    // The data may share a segment, and a wake-up of the application, with the end of file.
    const ssize_t size =
        data.has_more ? SendGathered(socket_.Get(), parts)
                      : SendBytes(socket_.Get(), data.bytes.data(), data.bytes.size(), data.is_end);
    if (size < 0) {
      if (errno == EAGAIN) {
        return false;
      }
      HandleSocketError(errno);
      return true;
    }
    const bool has_room = static_cast<size_t>(size) >= data.bytes.size();
    RecordOutput(parts, size);
    total_size += size;
    return has_room;
  }

  // The socket has taken the first `size` bytes of `parts`.
  void RecordOutput(std::span<const ByteView> parts, size_t size) {
    if (http_exchange_) {
      size_t remaining_size = size;
      for (const ByteView part : parts) {
        const ByteView sent = part.first(std::min(part.size(), remaining_size));
        http_exchange_->ObserveRequest(AsText(sent));
        remaining_size -= sent.size();
      }
    }
    GetStreams().Consume(stream_, size);
    if (drain_) {
      drain_->timeout.RecordProgress(GetContext().loop.GetRuntime().GetNow());
    }
  }

  // Ends the connection if its directions allow it. May destroy this object.
  void Advance() {
    if (http_exchange_ && http_exchange_->IsComplete() && http_exchange_->HasPassedBody()) {
      EndHttpRequest();
    }
    if (http_exchange_ && http_exchange_->IsComplete()) {
      AvoidTimeWait(socket_.Get());
      input_ = DirectionState::kEnded;
      Close();
    } else if (input_ == DirectionState::kSourceReset) {
      GetStreams().CloseWithReset(stream_);
      Destroy();
    } else if (input_ == DirectionState::kEnded && output_ == DirectionState::kDestinationClosed) {
      GetStreams().Close(stream_);
      Destroy();
    } else if (input_ == DirectionState::kEnded && output_ == DirectionState::kEnded) {
      Close();
    } else if (input_ == DirectionState::kDestinationClosed ||
               output_ == DirectionState::kSourceReset) {
      AdvanceDrain();
    }
  }

  // The proxy holds its client's next request until this stream closes. That follows the server's
  // end of file, which shows that it has read the body.
  void EndHttpRequest() {
    CommitHttpRequest();
    http_exchange_.reset();
    if (output_ == DirectionState::kOpen) {
      output_ = DirectionState::kEnded;
      ShutdownSend(socket_.Get());
    }
  }

  // Tells the proxy that the stream's end has cut off no part of the request.
  void CommitHttpRequest() {
    if (http_exchange_ && http_exchange_->HasPassedBody()) {
      std::ignore = GetStreams().Commit(stream_, GetStreams().GetInfo(stream_)->read_bytes);
    }
  }

  // Ends both sides cleanly. Destroys this object.
  void Close() {
    EnableOrderlyClose(socket_.Get());
    if (HasPendingOutput(socket_.Get())) {
      CloseAfterDelivery(GetContext(), socket_.Release());
    }
    GetStreams().Close(stream_);
    Destroy();
  }

  // The socket must be closed, which could discard the output that the application has not taken.
  void AdvanceDrain() {
    if (has_socket_failed_ || IsOutputLost()) {
      Destroy();
      return;
    }
    if (output_ != DirectionState::kOpen && GetUnacknowledgedSize(socket_.Get()) == 0) {
      // As in TCP, the peer's clean close becomes a reset only if input is lost. The kernel sends
      // that reset for input that is unread or arrives later.
      if (output_ == DirectionState::kEnded && !GetStreams().GetError(stream_)) {
        if (!drain_ || drain_->timeout.GetDiscardedSize() == 0) {
          EnableOrderlyClose(socket_.Get());
        }
        // The peer has ended both directions. A reset could pass the acknowledgment of its data.
        GetStreams().Close(stream_);
      }
      Destroy();
      return;
    }
    if (!drain_) {
      input_ = DirectionState::kDestinationClosed;
      drain_ = std::make_unique<Drain>(GetContext().loop.GetRuntime(), [this] { PollDrain(); });
      drain_->timer.ArmAfter(drain_->poll_interval);
      socket_.Wait(Readiness::kReadable);
    }
  }

  // True if the output is incomplete for another reason than a reset by the peer's application.
  bool IsOutputLost() {
    const Result<ReadableData> data = GetStreams().Peek(stream_);
    return !data && data.error().code != ErrorCode::kReset;
  }

  // No event tells that a send queue has become empty.
  void PollDrain() {
    const Instant now = GetContext().loop.GetRuntime().GetNow();
    drain_->timeout.RecordUnacknowledgedSize(now, GetUnacknowledgedSize(socket_.Get()));
    if (drain_->timeout.HasExpired(now) || TakeSocketError(socket_.Get()) != 0) {
      Destroy();
      return;
    }
    drain_->poll_interval = std::min(2 * drain_->poll_interval, kMaxDrainPollInterval);
    drain_->timer.ArmAfter(drain_->poll_interval);
    Advance();
  }

  WatchedDescriptor socket_;
  StreamHandle stream_;
  ConnectionLabel label_;
  std::unique_ptr<Drain> drain_;
  std::unique_ptr<PendingRead> pending_read_;
  std::unique_ptr<PendingWrite> pending_write_;
  std::unique_ptr<HttpExchangeTracker> http_exchange_;
  size_t measured_input_size_ = 0;
  Instant measurement_start_time_ = kDistantPast;
  Work work_;
  DirectionState input_ = DirectionState::kOpen;
  DirectionState output_ = DirectionState::kOpen;
  bool is_output_blocked_ = false;
  bool has_socket_failed_ = false;
  bool is_input_truncated_ = false;
  bool can_wait_for_failure_ = true;
};

}  // namespace

void StartBridge(GatewayContext& context, Descriptor socket, StreamHandle stream,
                 ConnectionLabel label, bool may_have_input) {
  context.connections.Emplace<SocketBridge>(context, std::move(socket), stream, std::move(label))
      .Start(may_have_input);
}

}  // namespace vantage
