#include "transport/arrival_history.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr double kServiceRate = 100;

class ArrivalHistoryTest : public ::testing::Test {
 protected:
  void OpenStreams(double streams_per_second, Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      history_.AddStreams(now_, streams_per_second / 100);
    }
  }
  double ComputeBacklog() const { return history_.ComputeGrowingBacklog(now_, kServiceRate); }

  Instant now_ = Instant() + 1h;
  ArrivalHistory history_;
};

TEST_F(ArrivalHistoryTest, BacklogCountsOnceItHasGrownInThreeIntervals) {
  OpenStreams(50, 1s);
  OpenStreams(200, 200ms);
  EXPECT_EQ(ComputeBacklog(), 0);
  OpenStreams(200, 100ms);
  EXPECT_NEAR(ComputeBacklog(), 30, 1e-6);
}

TEST_F(ArrivalHistoryTest, BacklogOfBurstDoesNotCount) {
  OpenStreams(50, 950ms);
  OpenStreams(5000, 100ms);
  for (int index = 0; index < 30; ++index) {
    OpenStreams(50, 100ms);
    EXPECT_EQ(ComputeBacklog(), 0);
  }
}

TEST_F(ArrivalHistoryTest, LateStreamsCountAtTheirOpenTime) {
  OpenStreams(50, 1s);
  for (const Duration age : {50ms, 250ms, 150ms}) {
    history_.AddStreams(now_ - age, 15);
  }
  EXPECT_NEAR(ComputeBacklog(), 30, 1e-6);
}

TEST_F(ArrivalHistoryTest, OldStreamsAreForgotten) {
  OpenStreams(200, 4s);
  now_ += 3200ms;
  EXPECT_EQ(ComputeBacklog(), 0);
}

}  // namespace
}  // namespace vantage
