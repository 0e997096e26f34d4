#include "congestion/stall_buffer.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Each second has 35 stalls in mixed order, whose lengths are evenly spread up to `max_stall`.
void RunStalls(StallBuffer& buffer, Duration max_stall) {
  constexpr int kCount = 35;
  for (int index = 0; index < 20 * kCount; ++index) {
    const Duration stall = max_stall * (1 + (index * 13 % kCount)) / kCount;
    buffer.AddInterval(Duration(1s) / kCount, stall > buffer.GetDepth());
  }
}

TEST(StallBufferTest, DepthCoversAllButADozenStallsPerSecond) {
  StallBuffer buffer;
  RunStalls(buffer, 7ms);
  EXPECT_NEAR(ToMilliseconds(buffer.GetDepth()), 4.6, 0.4);
  RunStalls(buffer, 50ms);
  EXPECT_EQ(buffer.GetDepth(), 8ms);
}

TEST(StallBufferTest, RareLongStallsLeaveTheDepthNearItsMinimum) {
  StallBuffer buffer;
  for (int index = 0; index < 100; ++index) {
    buffer.AddInterval(200ms, /*has_underrun=*/true);
  }
  EXPECT_EQ(buffer.GetDepth(), StallBuffer().GetDepth());
}

TEST(StallBufferTest, ExplainsTheDelayOfABurstButNotThatOfAnOverload) {
  const Bandwidth rate = Bandwidth::FromBytes(1000, 1ms);
  const Instant now = Instant() + 1s;
  StallBuffer buffer;
  EXPECT_EQ(buffer.AddPacket(now, 3000, rate), 0ms);
  EXPECT_NEAR(ToMilliseconds(buffer.AddPacket(now + 1ms, 100'000, rate)), 2, 0.001);
  EXPECT_LT(buffer.AddPacket(now + 2ms, 1000, rate), 6ms);
  EXPECT_EQ(buffer.AddPacket(now + 10ms, 1000, rate), 0ms);
}

}  // namespace
}  // namespace vantage
