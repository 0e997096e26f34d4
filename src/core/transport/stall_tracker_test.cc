#include "transport/stall_tracker.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kFailoverTime(1h);

// Small packets arrive until the stall is detected. All times are relative to the first failover.
Duration GetStallStart(Duration detection_time, Duration large_packet_time) {
  StallTracker tracker(kFailoverTime - 1min);
  tracker.End();
  tracker.HandleFailover(kFailoverTime, kFailoverTime - 500ms);
  tracker.HandleFailover(kFailoverTime + detection_time, kFailoverTime + large_packet_time);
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

TEST(StallTrackerTest, FailoverThatSucceededDoesNotHideTheNextOne) {
  const Instant start_time = Instant() + 1h;
  StallTracker stall(start_time);
  stall.End();
  stall.HandleFailover(start_time + 1s, /*large_packet_time=*/start_time);
  const Instant large_packet_time = start_time + 2s;
  stall.HandleFailover(start_time + 3s, large_packet_time);
  stall.HandleFailover(start_time + 3500ms, large_packet_time);
  stall.Start(start_time + 4s, /*last_receive_time=*/start_time + 4s, large_packet_time);
  EXPECT_EQ(stall.GetStartTime(), start_time + 3s);
}

}  // namespace
}  // namespace vantage
