// Chunks that other threads fill, or read until they have encrypted a packet.

#include <gtest/gtest.h>

#include "stream/send_buffer.h"
#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

class SharedChunkTest : public testing::Test {
 protected:
  void AppendCopy(size_t size) { buffer.Append(GetTestData(buffer.GetWrittenOffset(), size)); }

  void AppendDetached(DetachedBuffer detached, size_t size) {
    detached.Truncate(size);
    uint64_t offset = buffer.GetWrittenOffset();
    for (const DetachedBuffer::Part& part : detached.parts) {
      std::ranges::copy(GetTestData(offset, part.bytes.size()), part.bytes.begin());
      offset += part.bytes.size();
    }
    buffer.AppendDetached(std::move(detached));
  }

  // Sends, verifies and acknowledges up to `max_size` bytes.
  void Deliver(uint64_t max_size) {
    buffer.RaiseCreditLimit(buffer.GetWrittenOffset());
    const uint64_t end = buffer.GetSentOffset() + std::min(max_size, buffer.GetUnsentBytes());
    while (buffer.GetSentOffset() < end) {
      const Range range{buffer.GetSentOffset(), std::min(end, buffer.GetSentOffset() + 1400)};
      const BulkRun run{.first_frame = {.header = {.stream_id = 1}},
                        .data_size = range.GetSize(),
                        .data = buffer.TransmitShared(range, runtime.GetNow())};
      buffer.HandleAcked(range);
      Bytes frame;
      ByteWriter writer(frame);
      run.WriteDataFrame(/*index=*/0, writer);
      const ByteView output = ByteView(frame).last(range.GetSize());
      ASSERT_TRUE(std::ranges::equal(output, GetTestData(range.begin, output.size())))
          << "offset=" << range.begin;
    }
  }

  SeededRandom random{1};
  Runtime runtime{random, Instant(1h), WallTime()};
  BufferPool pool{.runtime = runtime};
  BufferAccount account{pool};
  SendBuffer buffer{account};
};

TEST_F(SharedChunkTest, KeepsDataInOrderWhateverHappensWhileABufferIsDetached) {
  for (int round = 0; round < 500; ++round) {
    DetachedBuffer detached = buffer.AllocateDetached(4 * kChunkSize);
    // Acknowledging everything changes the alignment, and so does another write.
    Deliver(random() % (5 * kChunkSize));
    AppendCopy(random() % 4 == 0 ? random() % 1000 : 0);
    AppendDetached(std::move(detached), random() % (6 * kChunkSize));
  }
  Deliver(UINT64_MAX);
  EXPECT_EQ(pool.used_bytes, 0);
}

TEST_F(SharedChunkTest, TakesOverAlignedChunks) {
  AppendCopy(1000);
  DetachedBuffer detached = buffer.AllocateDetached(3 * kChunkSize);
  const uint8_t* last_chunk = detached.parts.back().bytes.data();
  AppendDetached(std::move(detached), SIZE_MAX);

  EXPECT_EQ(buffer.TransmitShared({0, 3 * kChunkSize}, runtime.GetNow()).back().bytes.data(),
            last_chunk);
}

// A peer that acknowledges a packet before it has left must not get another stream's data.
TEST_F(SharedChunkTest, DoesNotReuseAChunkThatAPacketRefersTo) {
  AppendCopy(1000);
  const std::vector<SharedBytes> parts = buffer.TransmitShared({0, 1000}, runtime.GetNow());
  buffer.HandleAcked({0, 1000});

  SendBuffer other(account);
  other.Append(Bytes(1000, 0xff));
  EXPECT_TRUE(std::ranges::equal(parts.at(0).bytes, GetTestData(0, 1000)));
}

}  // namespace
}  // namespace vantage
