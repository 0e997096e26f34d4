#include "congestion/constant_delay_detector.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Of 200 packets, 1 ms apart, in bursts of eight that each queue for a few milliseconds.
bool IsDelayConstant(Duration growth_per_packet, int packets_per_loss) {
  ConstantDelayDetector detector;
  for (int index = 0; index < 200; ++index) {
    detector.AddFeedback({.sample = {.send_time = Instant() + (index * 1ms)},
                          .queue_delay = 200ms + (index * growth_per_packet) + (index % 8 * 500us),
                          .is_lost = index % packets_per_loss == 1},
                         /*jitter=*/{});
  }
  return detector.IsConstant();
}

TEST(ConstantDelayDetectorTest, LongerPathWithRandomLossIsConstant) {
  EXPECT_TRUE(IsDelayConstant({}, 30));
}

TEST(ConstantDelayDetectorTest, QueueThatGrowsDrainsOrOverflowsIsNotConstant) {
  EXPECT_FALSE(IsDelayConstant(100us, 1000));
  EXPECT_FALSE(IsDelayConstant(-100us, 1000));
  EXPECT_FALSE(IsDelayConstant({}, 5));
}

}  // namespace
}  // namespace vantage
