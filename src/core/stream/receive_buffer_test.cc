#include "stream/receive_buffer.h"

#include <gtest/gtest.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

class ReceiveBufferTest : public testing::TestWithParam<uint64_t> {
 protected:
  Result<> Insert(uint64_t offset, uint64_t size, bool has_fin = false) {
    return buffer_.Insert(offset, GetTestData(offset, size), has_fin, Instant(), 100ms);
  }

  SeededRandom runtime_random_{1};
  Runtime runtime_{runtime_random_, Instant(), WallTime()};
  BufferPool pool_{.runtime = runtime_};
  BufferAccount account_{pool_};
  ReceiveBuffer buffer_{account_};
};

TEST_P(ReceiveBufferTest, ReassemblesOverlappingFramesInAnyOrder) {
  SeededRandom random(GetParam());
  const uint64_t final_size = random() % 300'000;
  const uint64_t max_frame_size = GetParam() % 2 == 0 ? 1400 : 300;
  while (!buffer_.IsComplete() || buffer_.GetUnreadBytes() > 0) {
    const uint64_t limit = std::min(final_size, buffer_.GetCreditLimit());
    const uint64_t anchor =
        buffer_.GetContiguousOffset() + (random() % 4 == 0 ? 0 : random() % 50'000);
    const uint64_t offset = std::min(limit, anchor - std::min(anchor, random() % 100));
    const uint64_t size = std::min(limit - offset, random() % max_frame_size);
    ASSERT_TRUE(Insert(offset, size, offset + size == final_size));

    const ByteView data = buffer_.Peek();
    ASSERT_TRUE(std::ranges::equal(data, GetTestData(buffer_.GetConsumedOffset(), data.size())));
    buffer_.Consume(random() % 2 == 0 ? data.size() : random() % (data.size() + 1), Instant(),
                    100ms);
    buffer_.UpdateCredit(Instant(), 100ms);
  }
  EXPECT_EQ(buffer_.GetConsumedOffset(), final_size);
  EXPECT_EQ(pool_.used_bytes, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReceiveBufferTest, testing::Range<uint64_t>(0, 20));

TEST_F(ReceiveBufferTest, KeepsTheFirstCopyOfEachByte) {
  ASSERT_TRUE(Insert(0, 10));
  ASSERT_TRUE(Insert(20, 10));
  ASSERT_TRUE(buffer_.Insert(0, Bytes(30), false, Instant(), 100ms));
  Bytes expected = CopyBytes(GetTestData(0, 30));
  std::fill_n(expected.begin() + 10, 10, 0);
  EXPECT_EQ(CopyBytes(buffer_.Peek()), expected);
}

TEST_F(ReceiveBufferTest, RejectsDataBeyondTheCreditOrTheEnd) {
  EXPECT_FALSE(Insert(kInitialStreamWindow + kMaxCreditOverdraft, 1));
  ASSERT_TRUE(Insert(100, 100));
  EXPECT_FALSE(Insert(0, 199, /*has_fin=*/true));
  ASSERT_TRUE(Insert(300, 0, /*has_fin=*/true));
  EXPECT_FALSE(Insert(300, 1));
  EXPECT_FALSE(Insert(250, 0, /*has_fin=*/true));
}

TEST_F(ReceiveBufferTest, BoundsTheNumberOfGaps) {
  uint64_t gap_count = 0;
  while (Insert((2 * gap_count) + 1, 1)) {
    ++gap_count;
  }
  EXPECT_GT(gap_count, 2000U);
  EXPECT_LT(gap_count, 2200U);
}

}  // namespace
}  // namespace vantage
