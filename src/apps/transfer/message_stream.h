#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <optional>

#include "client/client.h"
#include "transfer/message_codec.h"
#include "transfer/rate_limiter.h"

namespace vantage::transfer {

// Exchanges messages over a stream, from one thread at a time. Sends are batched until the batch is
// full or old, or Receive() has to read. A kError message from the peer is the error of every later
// read.
class MessageStream {
 public:
  // A call fails with kTimeout if no byte moves in either direction for `stall_timeout`.
  explicit MessageStream(client::Stream& stream, client::Timeout stall_timeout = client::kNoTimeout)
      : stream_(stream), stall_timeout_(stall_timeout) {}

  Result<> Send(MessageType type, ByteView payload = {});
  Result<> Flush();
  // Sends `error` and closes the stream.
  void CloseWithError(const Error& error);
  // The payload is valid until the next call of any method. `timeout` limits each read.
  Result<Message> Receive(client::Timeout timeout = client::kNoTimeout);
  // As Receive(), but fails for a message of another type.
  Result<ByteView> ReceivePayload(MessageType type, client::Timeout timeout = client::kNoTimeout);
  // Returns false if nothing arrives for `timeout` and the stream has not failed.
  bool PollInput(client::Timeout timeout);
  // Returns once TryFlush() or TryReceive() can advance.
  Result<> WaitForStream();
  // Returns the stream's error, if it has one, so that long local work can end early.
  Result<> CheckStream();

  // The remaining methods never block.

  void QueueMessage(MessageType type, ByteView payload = {});
  void QueueError(const Error& error);
  // `batch` is a result of MessageEncoder::TakeBatch().
  void QueueBatch(ByteView batch);
  // Returns true if the stream has taken all full batches, and with `is_complete` all messages.
  bool TryFlush(bool is_complete);
  // Makes TryFlush() leave at most about `size` bytes waiting in the daemon.
  void SetWindowSize(size_t size);
  Result<std::optional<Message>> TryReceive();
  // Sends kWorking if nothing was sent for a second. Keeps a payload valid.
  void ReportWork();
  // While another thread holds the result, it may use the methods that never block, and
  // ReportWork() waits.
  std::unique_lock<std::mutex> ExcludeWorkReports() { return std::unique_lock(report_mutex_); }
  // Makes ReportWork() send a kNeed instead, at most once in `interval`.
  void ReportWorkAsNeed(Duration interval, std::function<Bytes()> encode_need) {
    need_interval_ = interval;
    encode_need_ = std::move(encode_need);
  }

  // `callback` runs whenever bytes have arrived, also those of kWorking.
  void SetInputCallback(std::function<void()> callback) { input_callback_ = std::move(callback); }

  // After `min_timeout` without progress, each further wait calls `may_leave`. If that returns
  // true, the stall timeout has expired.
  void SetEarlyStallTimeout(Duration min_timeout, std::function<bool()> may_leave) {
    min_stall_timeout_ = min_timeout;
    may_leave_ = std::move(may_leave);
  }

  // Every later read and write then sleeps for its bytes, also in the methods that "never block".
  void SetMaxRate(Bandwidth rate) { rate_limiter_.emplace(rate); }
  const std::optional<RateLimiter>& GetRateLimiter() const { return rate_limiter_; }

  client::Stream& GetStream() { return stream_; }
  // True once the peer has sent a message.
  bool HasReceivedMessage() const { return has_received_message_; }
  // True once a call has returned the peer's kError.
  bool HasPeerFailed() const { return peer_error_.has_value(); }
  bool HasStalled() const { return stalled_time_ >= stall_timeout_; }

 private:
  void EndBatch();
  // Returns true if no output remains.
  bool WriteOutput(client::Timeout timeout);
  // Writes a prefix of `bytes` if the rate is limited. Returns true if it has written that.
  bool WriteBurst(ByteView bytes, client::Timeout timeout);
  void ReadAhead();
  // Fails once the stall timeout has expired. Intervals are added up, unlike clock readings, so
  // that a pause of this process does not count.
  Result<> AddStalledTime(client::Timeout interval);
  Result<> WaitForInput(client::Timeout timeout);
  Result<> ReadInput(client::Timeout timeout);
  // Returns the next message that has been read and is not optional.
  Result<std::optional<Message>> TakeMessage();
  Error FindPeerError(const Error& write_error);

  client::Stream& stream_;
  client::Timeout stall_timeout_;
  Duration min_stall_timeout_{};
  std::function<bool()> may_leave_;
  client::Timeout stalled_time_{};
  std::function<void()> input_callback_;
  std::function<Bytes()> encode_need_;
  Duration need_interval_{};
  std::optional<RateLimiter> rate_limiter_;
  // The part of the local window that a write without a timeout leaves unused.
  size_t reserved_credit_ = 0;
  MessageDecoder decoder_;
  MessageEncoder encoder_;
  // Ended batches, of which the stream has taken `written_size_` bytes.
  Bytes output_;
  size_t written_size_ = 0;
  std::chrono::steady_clock::time_point flush_time_ = std::chrono::steady_clock::now();
  bool has_received_message_ = false;
  std::optional<Error> peer_error_;
  std::mutex report_mutex_;
};

}  // namespace vantage::transfer
