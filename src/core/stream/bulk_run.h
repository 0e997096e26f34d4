#pragma once

#include <cstddef>

#include "stream/send_buffer.h"
#include "stream/sent_frames.h"
#include "wire/stream_frames.h"

namespace vantage {

// Consecutive data of one stream that counts as sent, for `frame_count` packets. The caller must
// write all the frames before it calls the streams again.
struct BulkRun {
  // As StreamMultiplexer::WriteFrames() with a `suffix`.
  void WriteNextFrame(ByteWriter& writer, SentFrames& record, SharedBytes& suffix) {
    record.push_back({.stream_id = frame.header.stream_id,
                      .offset = frame.offset,
                      .size = static_cast<uint16_t>(data_size)});
    buffer->ReadData(frame.offset, WriteFrame(frame, data_size, writer), &suffix);
    frame.offset += data_size;
  }

  const SendBuffer* buffer = nullptr;
  StreamDataFrame frame;
  // Of each frame.
  size_t data_size = 0;
  size_t frame_count = 0;
};

}  // namespace vantage
