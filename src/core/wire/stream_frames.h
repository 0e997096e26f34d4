#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "wire/byte_io.h"
#include "wire/extension.h"
#include "wire/stream_class.h"

// The frames of the stream layer. docs/internals/streams.md has their layout. Parsed frames refer
// to the packet's bytes.
namespace vantage {

inline constexpr uint8_t kFirstStreamFrameType = 0x10;
inline constexpr size_t kMaxServiceNameSize = 63;
inline constexpr size_t kMaxAbortReasonSize = 200;
inline constexpr size_t kMaxStreamDatagramSize = 65'535;

struct StreamFrameHeader {
  // Never zero.
  uint64_t stream_id = 0;
  // The sender's pinned class.
  StreamClass stream_class = StreamClass::kAuto;
  // Not empty if the frame opens the stream.
  std::string_view service;
  // From the acceptor, until a frame is acknowledged: the service's own stall timeout, or zero.
  uint32_t stall_timeout_ms = 0;
  // The sender is short of memory, so no stream of the session should exceed its credit. Only with
  // StreamClass::kAuto.
  bool refuses_overdraft = false;
  // See StreamOptions. Only with `service`.
  bool is_http_exchange = false;

  bool operator==(const StreamFrameHeader&) const = default;
};

// What follows the data of a frame. The numeric values appear in the wire protocol.
enum class StreamEnd : uint8_t {
  kNone = 0,
  // The last byte, after which the reader gets an error instead of a clean end.
  kReset = 1,
  kClean = 2,
  // Also says that the sender released the stream and never committed.
  kCleanAndClosed = 3,
};

struct StreamDataFrame {
  StreamFrameHeader header;
  uint64_t offset = 0;
  StreamEnd end = StreamEnd::kNone;
  // False if `data` extends to the end of the packet.
  bool has_length = false;
  ByteView data;
};

// The sender's state as a reader. Every field only grows, so frames may arrive in any order.
struct StreamStateFrame {
  StreamFrameHeader header;
  // The peer may send the bytes below this offset.
  uint64_t credit_limit = 0;
  uint64_t committed_offset = 0;
  bool has_stopped_reading = false;
  // The sender released the stream, so it has stopped reading and `committed_offset` is final.
  bool is_closed = false;
  // Every byte below this offset has arrived. Replaces acknowledgments that a failed circuit lost.
  uint64_t received_offset = 0;
};

// The bytes at `offset` of datagram number `sequence`.
struct StreamDatagramFrame {
  StreamFrameHeader header;
  uint64_t sequence = 0;
  uint64_t total_size = 0;
  uint64_t offset = 0;
  ByteView data;
};

struct StreamAbortFrame {
  uint64_t stream_id = 0;
  // True if no application read any of the stream.
  bool is_refusal = false;
  ErrorCode code = ErrorCode::kReset;
  std::string_view reason;
};

// An extension, from the acceptor: the stream is not accepted yet, and its service has its own
// stall timeout.
struct StreamPendingFrame {
  uint64_t stream_id = 0;
  uint32_t stall_timeout_ms = 0;
};

using StreamFrame = std::variant<StreamDataFrame, StreamStateFrame, StreamDatagramFrame,
                                 StreamAbortFrame, StreamPendingFrame, Extension>;

// Returns std::nullopt if the next frame is malformed.
std::optional<StreamFrame> ReadStreamFrame(ByteReader& reader);

// Each returns the encoded size without `data`. A data length counts as two bytes, its maximum for
// fewer than 16,384 bytes.
size_t GetFrameOverhead(const StreamDataFrame& frame);
size_t GetFrameOverhead(const StreamStateFrame& frame);
size_t GetFrameOverhead(const StreamDatagramFrame& frame);
size_t GetFrameOverhead(const StreamAbortFrame& frame);
size_t GetFrameOverhead(const StreamPendingFrame& frame);
size_t GetFrameOverhead(const Extension& frame);

// Ignores `frame.data` and returns `data_size` bytes of the packet for the caller to fill, so that
// the data need not be contiguous.
MutableByteView WriteFrame(const StreamDataFrame& frame, size_t data_size, ByteWriter& writer);
void WriteFrame(const StreamStateFrame& frame, ByteWriter& writer);
void WriteFrame(const StreamDatagramFrame& frame, ByteWriter& writer);
void WriteFrame(const StreamAbortFrame& frame, ByteWriter& writer);
void WriteFrame(const StreamPendingFrame& frame, ByteWriter& writer);
void WriteFrame(const Extension& frame, ByteWriter& writer);

}  // namespace vantage
