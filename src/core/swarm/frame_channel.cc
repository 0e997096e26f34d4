#include "swarm/frame_channel.h"

#include <algorithm>

#include "wire/byte_io.h"

namespace vantage::swarm {

Bytes FrameParser::EncodeHeader(uint8_t type, size_t payload_size) {
  Bytes header;
  ByteWriter writer(header);
  writer.WriteU8(type);
  writer.WriteU24(static_cast<uint32_t>(payload_size));
  return header;
}

Result<> FrameParser::Parse(ByteView input, const Handler& handler) {
  const auto fill_frame = [&](size_t frame_size) {
    frame_.reserve(frame_size);
    const size_t count = std::min(input.size(), frame_size - std::min(frame_size, frame_.size()));
    frame_.insert(frame_.end(), input.data(), input.data() + count);
    input = input.subspan(count);
    return frame_.size() >= frame_size;
  };
  while (fill_frame(kHeaderSize)) {
    const size_t payload_size = ByteReader(ByteView(frame_).subspan(1)).ReadU24();
    if (payload_size > max_payload_size_) {
      return MakeError(ErrorCode::kInvalidArgument, "frame refused: size={}, max_size={}",
                       payload_size, max_payload_size_);
    }
    if (!fill_frame(kHeaderSize + payload_size)) {
      break;
    }
    const Bytes frame = std::exchange(frame_, {});
    if (Result<> status = handler(frame.front(), ByteView(frame).subspan(kHeaderSize)); !status) {
      return status;
    }
  }
  return {};
}

Result<size_t> FrameChannel::ReadFrames(const FrameParser::Handler& handler) {
  for (size_t total_size = 0;;) {
    const Result<ReadableData> data = streams_.Peek(handle_);
    if (!data) {
      return tl::unexpected(data.error());
    }
    if (data->bytes.empty()) {
      return data->is_end ? MakeError(ErrorCode::kReset, "the peer has closed the piece stream")
                          : Result<size_t>(total_size);
    }
    if (const Result<> status = parser_.Parse(data->bytes, handler); !status) {
      return tl::unexpected(status.error());
    }
    total_size += data->bytes.size();
    streams_.Consume(handle_, data->bytes.size());
  }
}

void FrameChannel::QueueFrame(FrameType type, ByteView prefix, Bytes content) {
  Bytes header =
      FrameParser::EncodeHeader(static_cast<uint8_t>(type), prefix.size() + content.size());
  header.insert(header.end(), prefix.begin(), prefix.end());
  queued_size_ += header.size() + content.size();
  output_.push_back(std::move(header));
  if (!content.empty()) {
    output_.push_back(std::move(content));
  }
}

// A failed write is followed by a stream event, in which the read fails.
size_t FrameChannel::Flush(size_t max_size) {
  size_t total_size = 0;
  while (!output_.empty() && total_size < max_size) {
    ByteView data = ByteView(output_.front()).subspan(output_offset_);
    data = data.first(std::min(data.size(), max_size - total_size));
    const size_t size = streams_.Write(handle_, data).value_or(0);
    total_size += size;
    output_offset_ += size;
    if (output_offset_ == output_.front().size()) {
      output_.pop_front();
      output_offset_ = 0;
    }
    if (size < data.size()) {
      break;
    }
  }
  queued_size_ -= total_size;
  return total_size;
}

}  // namespace vantage::swarm
