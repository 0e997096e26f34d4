#include "transport/stall_tracker.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kFailoverTime(1h);

// Small packets arrive until the stall is detected. All times are relative to the first failover.
Duration GetStallStart(Duration detection_time, Duration large_packet_time) {
  StallTracker tracker(kFailoverTime - 1min);
  tracker.End();
  tracker.HandleFailover(kFailoverTime);
  tracker.HandleFailover(kFailoverTime + detection_time);
  tracker.Start(kFailoverTime + detection_time, kFailoverTime + detection_time,
                kFailoverTime + large_packet_time);
  return tracker.GetStartTime() - kFailoverTime;
}

TEST(StallTrackerTest, FirstFailoverDatesStallUnlessLargePacketFollowed) {
  EXPECT_EQ(GetStallStart(1500ms, /*large_packet_time=*/-500ms), 0s);
  EXPECT_EQ(GetStallStart(1500ms, /*large_packet_time=*/100ms), 1500ms);
  EXPECT_EQ(GetStallStart(3s, /*large_packet_time=*/-500ms), 1300ms);
  EXPECT_EQ(GetStallStart(10s, /*large_packet_time=*/-500ms), 10s);
}

}  // namespace
}  // namespace vantage
