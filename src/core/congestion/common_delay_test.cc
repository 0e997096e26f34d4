#include "congestion/common_delay.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(CommonDelayTest, JitterOfOneLinkDoesNotHideTheQueue) {
  CommonDelay common;
  common.Add({.id = 1}, 0ms, {.delay = 10ms, .jitter = 15ms});
  common.Add({.id = 2}, 11ms, {.delay = 11ms, .jitter = 0ms});

  EXPECT_TRUE(common.IsConclusive());
  EXPECT_EQ(common.GetDelay(), 10ms);
}

TEST(CommonDelayTest, JitterOfEveryMeasuredLinkIsNoQueue) {
  CommonDelay common;
  common.Add({.id = 1}, 0ms, {.delay = 10ms, .jitter = 10ms});
  common.Add({.id = 2}, 3ms, {.delay = 10ms, .jitter = 7ms});
  common.Add({.id = 3}, 10ms, {.delay = 10ms});

  EXPECT_EQ(common.GetDelay(), 0ms);
}

TEST(CommonDelayTest, FewLowReadingsAmongManyLinksDoNotHideTheQueue) {
  CommonDelay common;
  for (uint32_t id = 1; id <= 100; ++id) {
    const Duration delay = id % 5 == 0 ? 0ms : 8ms;
    CommonDelay bin;
    bin.Add({.id = id}, delay, {.delay = delay, .jitter = 0ms});
    common.Merge(bin);
  }

  EXPECT_EQ(common.GetDelay(), 8ms);
}

TEST(CommonDelayTest, ManyLinksBehindOneNarrowPathDoNotOutvoteMostOfThePackets) {
  CommonDelay common;
  for (uint32_t id = 1; id <= 100; ++id) {
    CommonDelay bin;
    bin.Add({.id = id}, 40ms, {.delay = 40ms, .jitter = 0ms});
    for (uint32_t relay_id = 101; relay_id <= 104; ++relay_id) {
      bin.Add({.id = relay_id}, 0ms, {.delay = 0ms, .jitter = 0ms});
    }
    common.Merge(bin);
  }

  EXPECT_EQ(common.GetDelay(), 0ms);
}

TEST(CommonDelayTest, QueuesOfLinksThatFillTheirOwnHopsAreNotCommon) {
  CommonDelay common;
  for (uint32_t id = 1; id <= 100; ++id) {
    const Bandwidth rate = Bandwidth::FromMbps(5);
    common.Add({.id = id, .bulk_rate = rate, .bottleneck_bandwidth = rate}, 3ms,
               {.delay = 3ms, .jitter = 0ms});
  }
  common.Add({.id = 101}, 0ms, {.delay = 0ms, .jitter = 0ms});

  EXPECT_EQ(common.GetDelay(), 0ms);
}

TEST(CommonDelayTest, JitterOfOneFullLinkDoesNotMakeTheOthersQueuesCommon) {
  const Bandwidth rate = Bandwidth::FromMbps(50);
  CommonDelay common;
  common.Add({.id = 1, .bulk_rate = rate, .bottleneck_bandwidth = rate}, 1200us, {1200us, 0ms});
  common.Add({.id = 2, .bulk_rate = rate, .bottleneck_bandwidth = rate * 1.3}, 0ms, {4ms, 5ms});
  EXPECT_FALSE(common.IsConclusive());
}

}  // namespace
}  // namespace vantage
