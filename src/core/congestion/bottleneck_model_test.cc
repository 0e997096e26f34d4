#include "congestion/bottleneck_model.h"

#include <gtest/gtest.h>

#include <string_view>

namespace vantage {
namespace {

class BottleneckModelTest : public testing::Test {
 protected:
  // Reports a packet every 10 ms for 1 s. In the repeated `pattern`, 'x' is a lost packet, 'q' one
  // that has queued for 8 ms, and '-' one that has not.
  void ReportPackets(std::string_view pattern) {
    for (size_t index = 0; index < 100; ++index, now_ += 10ms) {
      const char outcome = pattern[index % pattern.size()];
      const Duration delay = outcome == 'q' ? 8ms : 0ms;
      model_.DetectFullBuffer(now_, {.sample = {now_, delay, 1400},
                                     .unfiltered_delay = {delay, 8ms},
                                     .is_lost = outcome == 'x'});
    }
  }

  Instant now_ = Instant() + 1h;
  BottleneckModel model_;
};

TEST_F(BottleneckModelTest, HeavyLossBehindAStandingQueueIsAFullBufferUntilItEnds) {
  ReportPackets("qx");
  EXPECT_TRUE(model_.IsBufferFull(now_));
  EXPECT_FALSE(model_.IsBufferFull(now_ + 2s));
}

TEST_F(BottleneckModelTest, OverflowEndsWithTheQueue) {
  ReportPackets("qx");
  EXPECT_TRUE(model_.IsBufferOverflowing(now_));
  ReportPackets("-x");

  EXPECT_FALSE(model_.IsBufferOverflowing(now_));
}

TEST_F(BottleneckModelTest, RandomLossAndOutagesAreNoFullBuffer) {
  for (const std::string& pattern : {std::string("-x"), std::string("-qxqxqxqx"),
                                     std::string("qqqqqqqqqx"), std::string(60, 'x') + "q"}) {
    model_ = {};
    ReportPackets(pattern);
    EXPECT_FALSE(model_.IsBufferFull(now_)) << pattern;
  }
}

}  // namespace
}  // namespace vantage
