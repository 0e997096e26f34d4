#include "emulator/clock_estimator.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace vantage::testbed {
namespace {

TEST(ClockEstimatorTest, OffsetIsZeroWithoutSamples) {
  EXPECT_EQ(ClockEstimator().GetOffset(Instant(5s)), 0s);
}

TEST(ClockEstimatorTest, TracksOffsetAndDriftThroughOneSidedQueueing) {
  const auto get_true_offset = [](Instant now) {
    return 40ms + Scale(now.time_since_epoch(), 200e-6);
  };
  SeededRandom random(1);
  ClockEstimator estimator;
  for (Instant sent(0s); sent < Instant(120s); sent += 250ms) {
    const Duration queueing = random.DrawFraction() < 0.7 ? random.DrawInterval(5ms) : 0ms;
    const Instant arrival = sent + random.DrawInterval(500us, 0.1) + queueing;
    estimator.AddExchange(sent, arrival + get_true_offset(arrival),
                          arrival + random.DrawInterval(500us, 0.1));
    if (sent > Instant(20s)) {
      EXPECT_LT(std::chrono::abs(estimator.GetOffset(sent) - get_true_offset(sent)), 300us);
    }
  }
}

// The programs under test take a common delay of 400 us for a queue.
TEST(ClockEstimatorTest, EstimateIsSteadyWhenEveryTransitIsNoisy) {
  SeededRandom random(1);
  ClockEstimator estimator;
  for (Instant sent(0s); sent < Instant(120s); sent += 100ms) {
    const bool is_congested = sent > Instant(60s) && sent < Instant(65s);
    const Instant arrival = sent + random.DrawInterval(1ms, 0.6) + (is_congested ? 50ms : 0ms);
    estimator.AddExchange(sent, arrival + 40ms, arrival + random.DrawInterval(1ms, 0.6));
    if (sent > Instant(15s)) {
      EXPECT_LT(std::chrono::abs(estimator.GetOffset(sent) - 40ms), 60us);
    }
  }
}

}  // namespace
}  // namespace vantage::testbed
