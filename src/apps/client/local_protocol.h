#pragma once

// The protocol between the daemon and its local clients. See docs/internals/local-protocol.md.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "client/byte_queue.h"
#include "wire/byte_io.h"

namespace vantage::local_protocol {

inline constexpr uint32_t kMagic = 0x564e5447;  // "VNTG"
inline constexpr uint16_t kVersion = 1;

// Type (1 byte), payload size (3 bytes), channel ID (8 bytes).
inline constexpr size_t kHeaderSize = 12;
// The payload limits from and to a client.
// Leaves room for the largest policy, whose size JSON can double.
inline constexpr size_t kMaxRequestPayloadSize = size_t{129} << 10;
inline constexpr size_t kMaxResponsePayloadSize = (size_t{1} << 24) - 1;
// The initial credit of each direction of a stream, and the most that can be outstanding.
inline constexpr size_t kWindowSize = size_t{128} << 10;
// The daemon returns the credit of written data once it has consumed this much.
inline constexpr size_t kMinWriteCreditSize = kWindowSize / 8;

// Names a call, a listener or a stream. A client chooses increasing odd IDs, and the daemon even
// ones for incoming streams.
using ChannelId = uint64_t;
inline constexpr ChannelId kConnectionChannel = 0;
// The reason with which a stopping daemon resets the streams of its clients.
inline constexpr std::string_view kDaemonStopReason = "the peer's daemon is stopping";

enum class FrameType : uint8_t {
  kHello = 1,
  kCall = 2,
  kConnect = 3,
  kListen = 4,
  kResult = 5,
  kIncoming = 6,
  kAccept = 7,
  kData = 8,
  kEnd = 9,
  kCredit = 10,
  kCommit = 11,
  kClose = 12,
  kReset = 13,
  kFailure = 14,
  kAccessError = 15,
};

// The operations that a kFailure frame ends, as a bit set.
inline constexpr uint8_t kReadFailed = 1;
inline constexpr uint8_t kWriteFailed = 2;
inline constexpr uint8_t kWaitCommittedFailed = 4;
inline constexpr uint8_t kAllFailed = kReadFailed | kWriteFailed | kWaitCommittedFailed;

struct Frame {
  FrameType type{};
  ChannelId channel = 0;
  ByteView payload;
};

void AppendFrame(const Frame& frame, ByteQueue& output);

// Splits a byte stream into frames.
class FrameDecoder {
 public:
  // The frame's payload is valid only during the call.
  using Handler = std::function<Result<>(const Frame& frame)>;

  explicit FrameDecoder(size_t max_payload_size) : max_payload_size_(max_payload_size) {}

  // Calls `handler` for each frame that `input` completes. An error, from `handler` or for an
  // oversized frame, ends the connection.
  Result<> Decode(ByteView input, const Handler& handler);

 private:
  // Returns the rest of `input`.
  Result<ByteView> DecodeWholeFrames(ByteView input, const Handler& handler) const;

  size_t max_payload_size_;
  ByteQueue partial_frame_;
};

// Batches the credit that a receiver returns for consumed bytes.
class CreditBatcher {
 public:
  CreditBatcher() = default;
  explicit CreditBatcher(size_t min_size) : min_size_(min_size) {}

  // Returns the credit to send now, which may be zero.
  uint64_t AddConsumedBytes(size_t size, bool may_return = true) {
    unreturned_size_ += size;
    return !may_return || unreturned_size_ < min_size_ ? 0 : std::exchange(unreturned_size_, 0);
  }
  size_t GetUnreturnedSize() const { return unreturned_size_; }

 private:
  size_t min_size_ = kWindowSize / 4;
  size_t unreturned_size_ = 0;
};

// Payload encoders, and the matching readers, which invalidate `reader` on malformed input.
Bytes EncodeNumber(uint64_t value);
void WriteTextList(const std::vector<std::string>& texts, ByteWriter& writer);
std::vector<std::string> ReadTextList(ByteReader& reader);
void WriteError(const Error& error, ByteWriter& writer);
Error ReadError(ByteReader& reader);
// Returns the payload of a kFailure frame.
Bytes EncodeFailure(uint8_t failed_operations, const Error& error);

// Returns the error for a frame whose type or payload is illegal in its channel's state.
tl::unexpected<Error> MakeFrameError(const Frame& frame);

}  // namespace vantage::local_protocol
