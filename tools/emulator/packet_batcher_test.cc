#include "emulator/packet_batcher.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace vantage::testbed {
namespace {

constexpr Instant kStart(100s);

class PacketBatcherTest : public testing::Test {
 protected:
  using SentBatches = std::vector<std::pair<size_t, Bytes>>;

  SentBatches sent_;
  PacketBatcher batcher_{3, [this](size_t host_index, ByteView batch) {
                           sent_.emplace_back(host_index, CopyBytes(batch));
                         }};
};

TEST_F(PacketBatcherTest, MostUrgentRecordReleasesOnlyItsHostsBatch) {
  batcher_.AddRecord(1, Bytes{1}, kStart + 100ms, kStart);
  batcher_.AddRecord(2, Bytes{2}, kStart + 100ms, kStart);
  batcher_.AddRecord(1, Bytes{3}, kStart + 20ms, kStart);
  const Instant deadline = batcher_.GetNextDeadline();
  EXPECT_GT(deadline, kStart);
  EXPECT_LE(deadline, kStart + 10ms);
  batcher_.SendDueBatches(deadline - 1ns);
  EXPECT_TRUE(sent_.empty());

  batcher_.SendDueBatches(deadline);
  EXPECT_EQ(sent_, (SentBatches{{1, {1, 3}}}));
  EXPECT_LE(batcher_.GetNextDeadline(), kStart + 80ms);
  batcher_.SendDueBatches(batcher_.GetNextDeadline());
  EXPECT_EQ(sent_, (SentBatches{{1, {1, 3}}, {2, {2}}}));
  EXPECT_EQ(batcher_.GetNextDeadline(), kDistantFuture);
}

TEST_F(PacketBatcherTest, RecordOnAShortPathIsNotHeld) {
  batcher_.AddRecord(0, Bytes{1}, kStart + 2ms, kStart);
  batcher_.SendDueBatches(kStart);
  EXPECT_EQ(sent_.size(), 1);
}

TEST_F(PacketBatcherTest, FullBatchLeavesEarly) {
  const Bytes record(PacketBatcher::kMaxBatchSize / 2);
  for (int count = 0; count < 3; ++count) {
    batcher_.AddRecord(0, record, kStart + 100ms, kStart);
  }
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_EQ(sent_[0].second.size(), PacketBatcher::kMaxBatchSize);
}

}  // namespace
}  // namespace vantage::testbed
