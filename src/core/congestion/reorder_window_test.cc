#include "congestion/reorder_window.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(ReorderWindowTest, CoversARepeatedLagButNotAnOutlier) {
  ReorderWindow window;
  EXPECT_EQ(window.GetDuration(), 0ms);
  window.AddLag(40ms);
  EXPECT_EQ(window.GetDuration(), 8ms);
  window.AddLag(40ms);
  window.AddLag(40ms);
  window.AddLag(1ms);
  EXPECT_EQ(window.GetDuration(), 50ms);
}

TEST(ReorderWindowTest, ResetsAfterOrderedTrafficButNotAfterIdleTime) {
  ReorderWindow window;
  window.AddLag(4ms);
  window.CountPackets(Instant(1h), 1);
  window.CountPackets(Instant(2h), 2000);
  window.CountPackets(Instant(2h + 1s), 2000);
  EXPECT_EQ(window.GetDuration(), 5ms);
  window.CountPackets(Instant(2h + 2s), 1);
  EXPECT_EQ(window.GetDuration(), 0ms);
}

}  // namespace
}  // namespace vantage
