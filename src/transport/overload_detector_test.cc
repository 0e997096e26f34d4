#include "transport/overload_detector.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Offers a 10 KB message every 5 ms to a route that sends each admitted message at once.
class OverloadDetectorTest : public ::testing::Test {
 protected:
  // Returns the number of refusals while the detector sees `backlog_bytes` and `delay`.
  int CountRefusals(Duration duration, uint64_t backlog_bytes, Duration delay) {
    load_.backlog_bytes = backlog_bytes;
    int refusal_count = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += 5ms) {
      const bool is_refused = detector_.Update(now_, load_, delay, /*rtt=*/1ms);
      refusal_count += is_refused ? 1 : 0;
      // A backlog without delay waits for slow peers, and does not use the route.
      if (!is_refused || (backlog_bytes > 0 && delay > 0ms)) {
        load_.AddSentBytes(now_, 10'000);
      }
    }
    return refusal_count;
  }

 private:
  Instant now_ = Instant() + 1h;
  InteractiveLoad load_;
  OverloadDetector detector_;
};

TEST_F(OverloadDetectorTest, OverloadEndsWhenDelayHasAnotherCause) {
  ASSERT_GT(CountRefusals(1s, 1'000'000, 500ms), 0);
  CountRefusals(3s, 0, 30ms);
  EXPECT_EQ(CountRefusals(10s, 0, 30ms), 0);
}

TEST_F(OverloadDetectorTest, OverloadEndsWhenStandingBacklogCausesNoDelay) {
  ASSERT_GT(CountRefusals(1s, 1'000'000, 500ms), 0);
  CountRefusals(3s, 100'000, 0ms);
  EXPECT_EQ(CountRefusals(10s, 100'000, 0ms), 0);
}

TEST_F(OverloadDetectorTest, BurstOnDelayedRouteIsAdmitted) {
  EXPECT_EQ(CountRefusals(5s, 0, 30ms), 0);
  EXPECT_EQ(CountRefusals(200ms, 1'000'000, 500ms), 0);
  EXPECT_EQ(CountRefusals(5s, 0, 30ms), 0);
}

}  // namespace
}  // namespace vantage
