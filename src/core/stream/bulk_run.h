#pragma once

#include <cstddef>
#include <vector>

#include "base/shared_bytes.h"
#include "stream/sent_frames.h"
#include "wire/stream_frames.h"

namespace vantage {

// Consecutive data of one stream that counts as sent, for frames of equal size that each end a
// packet. It does not refer to the stream.
struct BulkRun {
  SentFrame GetRecord(size_t index) const {
    return {.stream_id = first_frame.header.stream_id,
            .offset = first_frame.offset + (index * data_size),
            .size = static_cast<uint16_t>(data_size)};
  }

  // Any thread may call this.
  void WriteDataFrame(size_t index, ByteWriter& writer) const {
    StreamDataFrame frame = first_frame;
    size_t skipped_size = index * data_size;
    frame.offset += skipped_size;
    ByteWriter output(WriteFrame(frame, data_size, writer));
    for (const SharedBytes& part : data) {
      const ByteView bytes = part.bytes.subspan(std::min(skipped_size, part.bytes.size()));
      skipped_size -= part.bytes.size() - bytes.size();
      output.WriteBytes(bytes.first(std::min(bytes.size(), output.GetRemainingSize())));
    }
  }

  StreamDataFrame first_frame;
  // Of each frame.
  size_t data_size = 0;
  size_t frame_count = 0;
  std::vector<SharedBytes> data;
};

}  // namespace vantage
