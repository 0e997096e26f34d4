#pragma once

#include <cstddef>
#include <memory>

#include "client/byte_queue.h"
#include "client/local_protocol.h"
#include "gateway/http_exchange_tracker.h"
#include "stream/stream_host.h"

namespace vantage {

// Carries one stream between a StreamHost and a channel of the local protocol, within the credit of
// each direction. Performs no I/O.
class LocalStream final : private StreamHandler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void SendFrame(const local_protocol::Frame& frame) = 0;
    // Asks for a SendReadableData() call once the socket has room.
    virtual void ScheduleRead(local_protocol::ChannelId channel) = 0;
    // Destroys the stream.
    virtual void RemoveStream(local_protocol::ChannelId channel) = 0;
  };

  // The written bytes that wait for the host.
  struct PendingSizes {
    size_t& total_size;
    size_t client_size = 0;
  };

  // Owns `handle`. Keeps the bytes that it holds for the host counted in `pending_sizes`.
  LocalStream(Owner& owner, StreamHost& host, PendingSizes& pending_sizes,
              local_protocol::ChannelId channel, StreamHandle handle);
  LocalStream(const LocalStream&) = delete;
  LocalStream& operator=(const LocalStream&) = delete;
  // Resets the stream unless it was released.
  ~LocalStream() override;

  void Accept(StreamClass stream_class);
  // Releases a stream that the client has not accepted.
  void Refuse(const Error& error);
  // Handles a frame from the client, and may destroy this object. An error is a protocol violation.
  Result<> HandleFrame(const local_protocol::Frame& frame);
  // Sends a bounded amount, and schedules another call if more is readable.
  void SendReadableData();
  // Resets the stream and tells the client. May destroy this object.
  void Abort(const Error& error);
  // Sets the reason with which destruction resets the stream. `reason` must outlive this object.
  void SetResetReason(std::string_view reason) { reset_reason_ = reason; }

  // True if the client has closed the stream, which only delivers its pending bytes.
  bool IsClosing() const { return is_closing_; }

 private:
  void HandleStreamEvents(StreamHandle stream, StreamEvents events) override;

  // May destroy this object.
  void WriteData(ByteView data);
  // Returns the number of bytes that the host took, or that a failure discarded.
  size_t WriteToHost(ByteView data);
  void ConsumePending(size_t size);
  // May destroy this object.
  void FinishWriting();
  void EndHttpRequestIfComplete();
  void ScheduleRead();
  void ReportCommit();
  void ReportFailure(uint8_t failed_operations, const Error& error);
  void SendFrame(local_protocol::FrameType type, ByteView payload = {});

  Owner& owner_;
  StreamHost& host_;
  PendingSizes& pending_sizes_;
  const local_protocol::ChannelId channel_;
  const StreamHandle handle_;

  ByteQueue pending_;
  local_protocol::CreditBatcher write_credit_{local_protocol::kMinWriteCreditSize};
  bool has_received_end_ = false;
  bool is_closing_ = false;
  std::string_view reset_reason_ = "the peer's application exited without closing the stream";

  size_t read_credit_ = local_protocol::kWindowSize;
  bool is_read_scheduled_ = false;
  bool has_sent_end_ = false;
  // Null unless the stream carries one request of a proxy.
  std::unique_ptr<HttpExchangeTracker> http_exchange_;

  uint64_t reported_commit_offset_ = 0;
  uint8_t reported_failures_ = 0;
};

}  // namespace vantage
