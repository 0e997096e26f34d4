#include "client/local_protocol.h"

#include <array>

namespace vantage::local_protocol {

void AppendFrame(const Frame& frame, ByteQueue& output) {
  CheckInvariant(frame.payload.size() <= kMaxResponsePayloadSize, "payload size fits 24 bits");
  std::array<uint8_t, kHeaderSize> header;
  ByteWriter writer(header);
  writer.WriteU8(static_cast<uint8_t>(frame.type));
  writer.WriteU24(frame.payload.size());
  writer.WriteU64(frame.channel);
  output.Append(header);
  output.Append(frame.payload);
}

Result<> FrameDecoder::Decode(ByteView input, const Handler& handler) {
  // Only the rest of a partial frame is copied: first that of its header, and then of its payload.
  while (!partial_frame_.IsEmpty() && !input.empty()) {
    const size_t size = partial_frame_.GetSize();
    const size_t end =
        kHeaderSize +
        (size < kHeaderSize ? 0 : ByteReader(partial_frame_.Peek().subspan(1)).ReadU24());
    const ByteView part = input.first(std::min(end - size, input.size()));
    partial_frame_.Append(part);
    input = input.subspan(part.size());
    const Result<ByteView> rest = DecodeWholeFrames(partial_frame_.Peek(), handler);
    if (!rest) {
      return tl::unexpected(rest.error());
    }
    partial_frame_.Consume(partial_frame_.GetSize() - rest->size());
  }
  return DecodeWholeFrames(input, handler).map([this](ByteView rest) {
    partial_frame_.Append(rest);
  });
}

Result<ByteView> FrameDecoder::DecodeWholeFrames(ByteView input, const Handler& handler) const {
  while (input.size() >= kHeaderSize) {
    ByteReader reader(input);
    Frame frame{.type = static_cast<FrameType>(reader.ReadU8())};
    const size_t payload_size = reader.ReadU24();
    if (payload_size > max_payload_size_) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "local protocol frame is too large: payload_size={}, max_payload_size={}",
                       payload_size, max_payload_size_);
    }
    frame.channel = reader.ReadU64();
    frame.payload = reader.ReadBytes(payload_size);
    if (!reader.IsValid()) {
      break;
    }
    if (Result<> result = handler(frame); !result) {
      return tl::unexpected(result.error());
    }
    input = reader.PeekRemaining();
  }
  return input;
}

Bytes EncodeNumber(uint64_t value) {
  Bytes payload;
  ByteWriter(payload).WriteU64(value);
  return payload;
}

void WriteTextList(const std::vector<std::string>& texts, ByteWriter& writer) {
  for (const std::string& text : texts) {
    writer.WriteText(text);
  }
}

std::vector<std::string> ReadTextList(ByteReader& reader) {
  std::vector<std::string> texts;
  while (!reader.IsEmpty()) {
    texts.emplace_back(reader.ReadText());
  }
  return texts;
}

void WriteError(const Error& error, ByteWriter& writer) {
  writer.WriteU8(static_cast<uint8_t>(error.code));
  writer.WriteU8(error.peer_may_have_data ? 1 : 0);
  writer.WriteText(error.message);
}

Error ReadError(ByteReader& reader) {
  Error error;
  error.code = static_cast<ErrorCode>(reader.ReadU8());
  error.peer_may_have_data = reader.ReadU8() != 0;
  error.message = reader.ReadText();
  return error;
}

Bytes EncodeFailure(uint8_t failed_operations, const Error& error) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(failed_operations);
  WriteError(error, writer);
  return payload;
}

tl::unexpected<Error> MakeFrameError(const Frame& frame) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "illegal local protocol frame: type={}, channel={}, payload_size={}",
                   static_cast<int>(frame.type), frame.channel, frame.payload.size());
}

}  // namespace vantage::local_protocol
