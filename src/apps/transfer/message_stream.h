#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "client/byte_queue.h"
#include "client/client.h"
#include "transfer/messages.h"

namespace vantage::transfer {

struct Message {
  MessageType type{};
  ByteView payload;
};

// Exchanges messages over a stream, from one thread. Sends are buffered until the buffer is full or
// old, or Receive() has to read. A kError message from the peer is returned as its error.
class MessageStream {
 public:
  // A call fails with kTimeout if no byte moves in either direction for `stall_timeout`.
  explicit MessageStream(client::Stream& stream,
                         client::Timeout stall_timeout = client::kNoTimeout);

  Result<> Send(MessageType type, ByteView payload = {});
  Result<> Flush();
  // Sends kWorking if nothing was sent for a second. Does not block, and keeps a payload valid.
  void ReportWork();
  // Sends `error` and closes the stream.
  void CloseWithError(const Error& error);
  // The payload is valid until the next call of any method. `timeout` limits each read.
  Result<Message> Receive(client::Timeout timeout = client::kNoTimeout);
  // As Receive(), but fails for a message of another type.
  Result<ByteView> ReceivePayload(MessageType type, client::Timeout timeout = client::kNoTimeout);

  // Returns false if nothing arrives for `timeout` and the stream has not failed.
  bool PollInput(client::Timeout timeout);
  // Returns the stream's error, if it has one, so that long local work can end early.
  Result<> CheckStream();

  // `callback` runs whenever bytes have arrived, also those of kWorking.
  void SetInputCallback(std::function<void()> callback) { input_callback_ = std::move(callback); }

  client::Stream& GetStream() { return stream_; }
  // True once the peer has sent a message.
  bool HasReceivedMessage() const { return has_received_message_; }
  // True once a call has returned the peer's kError.
  bool HasPeerFailed() const { return has_peer_failed_; }
  bool HasStalled() const { return stalled_time_ >= stall_timeout_; }

 private:
  // Fails once the stall timeout has expired. Intervals are added up, unlike clock readings, so
  // that a pause of this process does not count.
  Result<> AddStalledTime(client::Timeout interval);
  Result<> WaitForInput(client::Timeout timeout);
  Result<> ReadInput(client::Timeout timeout);
  // Consumes the next message, if it is complete.
  Result<std::optional<Message>> ParseMessage();
  Error FindPeerError(Error write_error);

  client::Stream& stream_;
  const client::Timeout stall_timeout_;
  client::Timeout stalled_time_{};
  std::function<void()> input_callback_;
  ByteQueue input_;
  ByteQueue output_;
  Bytes read_buffer_;
  // The size of the last message returned, which is still at the front of `input_`.
  size_t returned_size_ = 0;
  std::chrono::steady_clock::time_point flush_time_ = std::chrono::steady_clock::now();
  bool has_received_message_ = false;
  bool has_peer_failed_ = false;
};

}  // namespace vantage::transfer
