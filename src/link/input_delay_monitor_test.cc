#include "link/input_delay_monitor.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kStartTime{1h};

TEST(InputDelayMonitorTest, StandingQueueIsOverloadUntilASecondAfterItsEnd) {
  InputDelayMonitor monitor;
  for (Instant now = kStartTime; now <= kStartTime + 200ms; now += 1ms) {
    monitor.AddDatagram(now, now - 30ms);
  }
  EXPECT_TRUE(monitor.IsOverloaded(kStartTime + 1100ms));
  EXPECT_FALSE(monitor.IsOverloaded(kStartTime + 1300ms));
}

TEST(InputDelayMonitorTest, LoadIsShedOnlyWhileALastingQueueIsLong) {
  InputDelayMonitor monitor;
  Instant now = kStartTime;
  for (; now <= kStartTime + 400ms; now += 1ms) {
    monitor.AddDatagram(now, now - 30ms);
    EXPECT_EQ(monitor.ShouldShedLoad(now), now >= kStartTime + 330ms);
  }
  monitor.AddDatagram(now, now - 15ms);
  EXPECT_FALSE(monitor.ShouldShedLoad(now));
}

TEST(InputDelayMonitorTest, BacklogOfOneStallIsNotOverload) {
  InputDelayMonitor monitor;
  // The loop reads ten times as fast as the datagrams of the last 500 ms arrived.
  for (Duration elapsed = 0ms; elapsed < 55ms; elapsed += 1ms) {
    monitor.AddDatagram(kStartTime + elapsed, kStartTime - 500ms + (10 * elapsed));
    EXPECT_FALSE(monitor.IsOverloaded(kStartTime + elapsed));
  }
}

}  // namespace
}  // namespace vantage
