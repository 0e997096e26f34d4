#include "base/send_delay_log.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(SendDelayLogTest, ReportsOnlyRecentLateBatches) {
  SendDelayLog log;
  log.AddBatch(Instant(10ms), Instant(10100us));
  log.AddBatch(Instant(11ms), Instant(16ms));
  log.AddBatch(Instant(16ms), Instant(18ms));
  EXPECT_EQ(log.GetDelay(Instant(10ms)), 0ms);
  EXPECT_EQ(log.GetDelay(Instant(11ms)), 5ms);
  EXPECT_EQ(log.GetDelay(Instant(13ms)), 3ms);
  EXPECT_EQ(log.GetDelay(Instant(16ms)), 2ms);
  EXPECT_EQ(log.GetDelay(Instant(18ms)), 0ms);

  log.AddBatch(Instant(5s), Instant(5s));
  EXPECT_EQ(log.GetDelay(Instant(11ms)), 0ms);
}

TEST(SendDelayLogTest, BatchThatQueuedBehindAnotherHasItsOwnDelay) {
  SendDelayLog log;
  log.AddBatch(Instant(10ms), Instant(15ms));
  log.AddBatch(Instant(11ms), Instant(17ms));
  EXPECT_EQ(log.GetDelay(Instant(10ms)), 5ms);
  EXPECT_EQ(log.GetDelay(Instant(11ms)), 6ms);
}

}  // namespace
}  // namespace vantage
