#include "congestion/shallow_downlink_estimator.h"

#include <gtest/gtest.h>

#include <utility>

#include "base/random.h"

namespace vantage {
namespace {

// A token bucket of 10 Mbit/s and 50 ms, behind 2% random loss. Trains pass it at 200 Mbit/s.
class ShallowDownlinkEstimatorTest : public testing::Test {
 protected:
  // Sends at `load` times the capacity. Returns the estimate over the capacity, or 0 without one.
  double SendPackets(double load, Duration duration) {
    constexpr size_t kPacketSize = 1500;
    const Duration service_time = capacity.GetTransferTime(kPacketSize);
    for (const Instant end = now + duration; now < end; now += Scale(service_time, 1 / load)) {
      const Instant departure_time = std::max(empty_time, now - 50ms) + service_time;
      if (random.DrawFraction() < 0.02 || departure_time - now > buffer_depth) {
        was_lost = true;
        continue;
      }
      empty_time = departure_time;
      const Duration delay = std::max(departure_time - now, Duration());
      const uint32_t link = is_downlink && random.DrawFraction() < 0.2 ? 2 : 1;
      estimator.AddPacket({link, now + delay, kPacketSize, delay, std::exchange(was_lost, false)});
      if (!is_downlink && random.DrawFraction() < 0.2) {
        estimator.AddPacket({.link = 2, .arrival_time = now + delay + 100us, .size = kPacketSize});
      }
      estimator.UpdateCapacity(now, {.mean = Bandwidth::FromMbps(200)});
    }
    return estimator.GetCapacity().value_or(Bandwidth()) / capacity;
  }

  Bandwidth capacity = Bandwidth::FromMbps(10);
  Duration buffer_depth = 3ms;
  // Otherwise the bucket is on the path of link 1 alone.
  bool is_downlink = true;
  SeededRandom random{1};
  Instant now;
  // When the bucket had, or will have, no tokens and no queue.
  Instant empty_time = kDistantPast;
  bool was_lost = false;
  ShallowDownlinkEstimator estimator;
};

TEST_F(ShallowDownlinkEstimatorTest, OverflowGivesTheCapacityUntilItExpires) {
  EXPECT_NEAR(SendPackets(1.2, 2s), 1, 0.01);
  EXPECT_NEAR(SendPackets(0.95, 115s), 1, 0.01);
  EXPECT_EQ(SendPackets(0.95, 10s), 0);
}

TEST_F(ShallowDownlinkEstimatorTest, CapacityThatRepeatsAfterItsExpiryLastsLongest) {
  for (const Duration pause : {130s, 100s}) {
    while (SendPackets(1.2, 10ms) == 0) {
    }
    EXPECT_EQ(SendPackets(0.95, pause) > 0, pause == 100s);
  }
}

TEST_F(ShallowDownlinkEstimatorTest, FollowsADropOfTheCapacity) {
  SendPackets(1.2, 2s);
  capacity = capacity * 0.6;
  EXPECT_NEAR(SendPackets(1.5, 1s), 1, 0.01);
}

TEST_F(ShallowDownlinkEstimatorTest, RandomLossGivesNoCapacity) {
  EXPECT_EQ(SendPackets(0.9, 30s), 0);
}

TEST_F(ShallowDownlinkEstimatorTest, PolicerOnOnePathGivesNoCapacity) {
  is_downlink = false;
  EXPECT_EQ(SendPackets(1.2, 10s), 0);
}

TEST_F(ShallowDownlinkEstimatorTest, DeepBufferGivesNoCapacity) {
  buffer_depth = 100ms;
  EXPECT_EQ(SendPackets(1.2, 10s), 0);
}

}  // namespace
}  // namespace vantage
