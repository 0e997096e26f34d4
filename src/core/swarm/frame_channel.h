#pragma once

#include <deque>
#include <functional>

#include "stream/stream_host.h"
#include "swarm/messages.h"

namespace vantage::swarm {

// Splits a byte stream into frames of a type (1 byte), a payload size (3 bytes) and the payload.
class FrameParser {
 public:
  static constexpr size_t kHeaderSize = 4;
  // `payload` is valid only during the call.
  using Handler = std::function<Result<>(uint8_t type, ByteView payload)>;

  explicit FrameParser(size_t max_payload_size) : max_payload_size_(max_payload_size) {}

  static Bytes EncodeHeader(uint8_t type, size_t payload_size);
  // Calls `handler` for each frame that `input` completes. An error is final.
  Result<> Parse(ByteView input, const Handler& handler);
  // The bytes of the incomplete frame.
  size_t GetPartialSize() const { return frame_.size(); }

 private:
  size_t max_payload_size_;
  Bytes frame_;
};

// Frames on one stream. Destruction resets the stream.
class FrameChannel {
 public:
  FrameChannel(StreamHost& streams, StreamHandle handle, size_t max_input_size)
      : streams_(streams), handle_(handle), parser_(max_input_size) {}
  FrameChannel(const FrameChannel&) = delete;
  FrameChannel& operator=(const FrameChannel&) = delete;
  ~FrameChannel() { streams_.Reset(handle_, "the piece stream has ended"); }

  // Returns the number of bytes read. Fails at the end of the stream. `handler` must not destroy
  // the channel.
  Result<size_t> ReadFrames(const FrameParser::Handler& handler);
  size_t GetPartialSize() const { return parser_.GetPartialSize(); }

  // The payload is `prefix` followed by `content`. Only Flush() writes it.
  void QueueFrame(FrameType type, ByteView prefix, Bytes content = {});
  // Writes at most `max_size` queued bytes, and returns their number.
  size_t Flush(size_t max_size = SIZE_MAX);
  size_t GetQueuedSize() const { return queued_size_; }

 private:
  StreamHost& streams_;
  StreamHandle handle_;
  FrameParser parser_;
  std::deque<Bytes> output_;
  // Into the front of `output_`.
  size_t output_offset_ = 0;
  size_t queued_size_ = 0;
};

}  // namespace vantage::swarm
