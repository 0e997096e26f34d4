#include "wire/stream_frames.h"

namespace vantage {
namespace {

// Bits of every type byte but those of abort and extension frames.
constexpr uint8_t kOpenBit = 0x40;
constexpr uint8_t kClassMask = 0x03;
// The class bits of StreamClass::kAuto with `refuses_overdraft`.
constexpr uint8_t kNoOverdraftClass = 3;

// A bit of the byte that holds the size of a service name.
constexpr uint8_t kHttpExchangeBit = 0x40;
static_assert(kMaxServiceNameSize < kHttpExchangeBit);

constexpr uint8_t kDataType = 0x80;
constexpr uint8_t kLengthBit = 0x20;
constexpr int kEndShift = 3;
constexpr uint8_t kEndMask = 0x18;
constexpr uint8_t kOffsetBit = 0x04;

constexpr uint8_t kStateType = 0x10;
constexpr uint8_t kClosedBit = 0x08;
constexpr uint8_t kStoppedBit = 0x04;

constexpr uint8_t kDatagramType = 0x20;
constexpr uint8_t kFragmentBit = 0x04;

constexpr uint8_t kResetType = 0x30;
constexpr uint8_t kRefusalType = 0x31;

constexpr uint8_t kExtensionType = 0x3f;
constexpr uint8_t kPendingExtensionType = 1;

constexpr size_t kLengthSize = 2;

constexpr uint8_t GetBitIf(bool condition, uint8_t bit) { return condition ? bit : 0; }

size_t GetTextSize(std::string_view text) { return GetVarintSize(text.size()) + text.size(); }

size_t GetHeaderSize(const StreamFrameHeader& header) {
  return 1 + GetVarintSize(header.stream_id) +
         (header.service.empty() ? 0 : GetTextSize(header.service)) +
         (header.stall_timeout_ms == 0 ? 0 : 1 + sizeof(header.stall_timeout_ms));
}

void WriteHeader(uint8_t type, const StreamFrameHeader& header, ByteWriter& writer) {
  writer.WriteU8(
      type | GetBitIf(!header.service.empty() || header.stall_timeout_ms != 0, kOpenBit) |
      (header.refuses_overdraft ? kNoOverdraftClass : static_cast<uint8_t>(header.stream_class)));
  writer.WriteVarint(header.stream_id);
  if (!header.service.empty()) {
    writer.WriteU8(header.service.size() | GetBitIf(header.is_http_exchange, kHttpExchangeBit));
    writer.WriteBytes(AsBytes(header.service));
  } else if (header.stall_timeout_ms != 0) {
    writer.WriteText("");
    writer.WriteU32(header.stall_timeout_ms);
  }
}

StreamFrameHeader ReadHeader(uint8_t type, ByteReader& reader) {
  const bool is_open = (type & kOpenBit) != 0;
  StreamFrameHeader header{.stream_id = reader.ReadVarint(),
                           .stream_class = static_cast<StreamClass>(type & kClassMask)};
  if (is_open) {
    const uint8_t size_and_flag = reader.ReadU8();
    header.service = AsText(reader.ReadBytes(size_and_flag & ~kHttpExchangeBit));
    header.is_http_exchange = !header.service.empty() && (size_and_flag & kHttpExchangeBit) != 0;
  }
  if ((type & kClassMask) == kNoOverdraftClass) {
    header.stream_class = StreamClass::kAuto;
    header.refuses_overdraft = true;
  }
  if (is_open && header.service.empty()) {
    header.stall_timeout_ms = reader.ReadU32();
  }
  if (header.stream_id == 0 ||
      (is_open && header.service.empty() && header.stall_timeout_ms == 0) ||
      header.service.size() > kMaxServiceNameSize) {
    reader.Invalidate();
  }
  return header;
}

StreamDataFrame ReadDataFrame(uint8_t type, ByteReader& reader) {
  const bool has_length = (type & kLengthBit) != 0;
  return {.header = ReadHeader(type, reader),
          .offset = (type & kOffsetBit) != 0 ? reader.ReadVarint() : 0,
          .end = static_cast<StreamEnd>((type & kEndMask) >> kEndShift),
          .has_length = has_length,
          .data = has_length ? reader.ReadBlob() : reader.ReadRemaining()};
}

StreamStateFrame ReadStateFrame(uint8_t type, ByteReader& reader) {
  return {.header = ReadHeader(type, reader),
          .credit_limit = reader.ReadVarint(),
          .committed_offset = reader.ReadVarint(),
          .has_stopped_reading = (type & kStoppedBit) != 0,
          .is_closed = (type & kClosedBit) != 0,
          .received_offset = reader.ReadVarint()};
}

StreamDatagramFrame ReadDatagramFrame(uint8_t type, ByteReader& reader) {
  StreamDatagramFrame frame{.header = ReadHeader(type, reader), .sequence = reader.ReadVarint()};
  frame.data = reader.ReadBlob();
  frame.total_size = frame.data.size();
  if ((type & kFragmentBit) != 0) {
    frame.total_size = reader.ReadU16();
    frame.offset = reader.ReadU16();
  }
  if (frame.offset + frame.data.size() > frame.total_size ||
      frame.total_size > kMaxStreamDatagramSize) {
    reader.Invalidate();
  }
  return frame;
}

StreamAbortFrame ReadAbortFrame(uint8_t type, ByteReader& reader) {
  StreamAbortFrame frame{.stream_id = reader.ReadVarint(),
                         .is_refusal = type == kRefusalType,
                         .code = static_cast<ErrorCode>(reader.ReadU8()),
                         .reason = reader.ReadText()};
  if (frame.stream_id == 0 || frame.reason.size() > kMaxAbortReasonSize) {
    reader.Invalidate();
  }
  // A newer peer may know more error codes.
  if (frame.code < ErrorCode::kOverloaded || frame.code > kLastErrorCode) {
    frame.code = ErrorCode::kReset;
  }
  return frame;
}

std::optional<StreamFrame> ReadExtensionFrame(ByteReader& reader) {
  const Extension extension = ReadExtension(reader);
  if (extension.type != kPendingExtensionType) {
    return extension;
  }
  ByteReader value(extension.value);
  const StreamPendingFrame frame{.stream_id = value.ReadVarint(),
                                 .stall_timeout_ms = value.ReadU32()};
  return value.IsValid() ? std::optional(frame) : std::nullopt;
}

size_t GetValueSize(const StreamPendingFrame& frame) {
  return GetVarintSize(frame.stream_id) + sizeof(frame.stall_timeout_ms);
}

}  // namespace

std::optional<StreamFrame> ReadStreamFrame(ByteReader& reader) {
  const uint8_t type = reader.ReadU8();
  const int kind = type & ~(kOpenBit | kClassMask | kStoppedBit);
  std::optional<StreamFrame> frame;
  if ((type & kDataType) != 0) {
    frame = ReadDataFrame(type, reader);
  } else if ((kind & ~kClosedBit) == kStateType) {
    frame = ReadStateFrame(type, reader);
  } else if (kind == kDatagramType) {
    frame = ReadDatagramFrame(type, reader);
  } else if (type == kResetType || type == kRefusalType) {
    frame = ReadAbortFrame(type, reader);
  } else if (type == kExtensionType) {
    frame = ReadExtensionFrame(reader);
  }
  return reader.IsValid() ? frame : std::nullopt;
}

size_t GetFrameOverhead(const StreamDataFrame& frame) {
  return GetHeaderSize(frame.header) + (frame.offset == 0 ? 0 : GetVarintSize(frame.offset)) +
         (frame.has_length ? kLengthSize : 0);
}

size_t GetFrameOverhead(const StreamStateFrame& frame) {
  return GetHeaderSize(frame.header) + GetVarintSize(frame.credit_limit) +
         GetVarintSize(frame.committed_offset) + GetVarintSize(frame.received_offset);
}

size_t GetFrameOverhead(const StreamDatagramFrame& frame) {
  return GetHeaderSize(frame.header) + GetVarintSize(frame.sequence) + kLengthSize +
         (frame.data.size() == frame.total_size ? 0 : 2 * sizeof(uint16_t));
}

size_t GetFrameOverhead(const StreamAbortFrame& frame) {
  return 2 + GetVarintSize(frame.stream_id) + GetTextSize(frame.reason);
}

size_t GetFrameOverhead(const StreamPendingFrame& frame) { return 3 + GetValueSize(frame); }

size_t GetFrameOverhead(const Extension& frame) { return 1 + frame.GetEncodedSize(); }

MutableByteView WriteFrame(const StreamDataFrame& frame, size_t data_size, ByteWriter& writer) {
  WriteHeader(kDataType | GetBitIf(frame.has_length, kLengthBit) |
                  (static_cast<uint8_t>(frame.end) << kEndShift) |
                  GetBitIf(frame.offset != 0, kOffsetBit),
              frame.header, writer);
  if (frame.offset != 0) {
    writer.WriteVarint(frame.offset);
  }
  if (frame.has_length) {
    writer.WriteVarint(data_size);
  }
  return writer.Reserve(data_size);
}

void WriteFrame(const StreamStateFrame& frame, ByteWriter& writer) {
  WriteHeader(kStateType | GetBitIf(frame.has_stopped_reading, kStoppedBit) |
                  GetBitIf(frame.is_closed, kClosedBit),
              frame.header, writer);
  writer.WriteVarint(frame.credit_limit);
  writer.WriteVarint(frame.committed_offset);
  writer.WriteVarint(frame.received_offset);
}

void WriteFrame(const StreamDatagramFrame& frame, ByteWriter& writer) {
  const bool is_fragment = frame.data.size() != frame.total_size;
  WriteHeader(kDatagramType | GetBitIf(is_fragment, kFragmentBit), frame.header, writer);
  writer.WriteVarint(frame.sequence);
  writer.WriteBlob(frame.data);
  if (is_fragment) {
    writer.WriteU16(static_cast<uint16_t>(frame.total_size));
    writer.WriteU16(static_cast<uint16_t>(frame.offset));
  }
}

void WriteFrame(const StreamAbortFrame& frame, ByteWriter& writer) {
  writer.WriteU8(frame.is_refusal ? kRefusalType : kResetType);
  writer.WriteVarint(frame.stream_id);
  writer.WriteU8(static_cast<uint8_t>(frame.code));
  writer.WriteText(frame.reason);
}

void WriteFrame(const StreamPendingFrame& frame, ByteWriter& writer) {
  writer.WriteU8(kExtensionType);
  writer.WriteVarint(kPendingExtensionType);
  writer.WriteVarint(GetValueSize(frame));
  writer.WriteVarint(frame.stream_id);
  writer.WriteU32(frame.stall_timeout_ms);
}

void WriteFrame(const Extension& frame, ByteWriter& writer) {
  writer.WriteU8(kExtensionType);
  WriteExtension(frame, writer);
}

}  // namespace vantage
