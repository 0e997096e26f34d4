// The estimators that work on delays.

#include "congestion/delay_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "congestion/bandwidth_estimator.h"

namespace vantage {
namespace {

// A link whose outbound direction carries a packet per millisecond, and the inbound one per 20 ms.
class DelayEstimatorTest : public testing::Test {
 protected:
  // Returns the mean estimate of the outbound queueing delay in the last second, in milliseconds.
  double RunFor(Duration duration) {
    double sum_ms = 0;
    for (const Instant end = now + duration; now < end; now += 1ms) {
      if (now.time_since_epoch() % 20ms == 0ms) {
        AddSample(Direction::kInbound, 20ms - GetClockOffset(), 80);
      }
      if (now.time_since_epoch() % outbound_interval == 0ms) {
        const Duration delay = outbound_propagation + GetQueueDelay() + GetClockOffset();
        const Duration estimate = AddSample(Direction::kOutbound, delay, 1500);
        sum_ms += end - now <= 1s ? ToMilliseconds(estimate) * (outbound_interval / 1ms) : 0;
      }
    }
    return sum_ms / 1000;
  }

  Duration GetClockOffset() const { return -7s + Scale(now.time_since_epoch(), drift); }
  // A sawtooth above `queue_floor`, as a controller produces.
  Duration GetQueueDelay() const {
    return queue_floor + Scale(queue_swing, ToSeconds(now.time_since_epoch() % 1300ms) / 1.3);
  }
  Duration AddSample(Direction direction, Duration delay, size_t size) {
    return estimator.AddSample(now, direction,
                               {now, delay + Scale(jitter, random.DrawFraction()), size}, true);
  }
  double GetBaseRttMs() const { return ToMilliseconds(estimator.GetBaseRtt().value()); }

  SeededRandom random{1};
  Instant now;
  DelayEstimator estimator;
  Duration outbound_interval = 1ms;
  Duration outbound_propagation = 20ms;
  Duration queue_floor{};
  Duration queue_swing{};
  Duration jitter{};
  double drift = 0;
};

TEST_F(DelayEstimatorTest, ClockOffsetCancels) {
  EXPECT_NEAR(RunFor(2s), 0, 0.1);
  EXPECT_NEAR(GetBaseRttMs(), 40, 0.1);
  queue_floor = 5ms;
  EXPECT_NEAR(RunFor(1s), 5, 0.3);
}

class ClockDriftTest : public DelayEstimatorTest, public testing::WithParamInterface<double> {};

TEST_P(ClockDriftTest, DriftNeitherFakesNorHidesAQueue) {
  drift = GetParam();  // Accumulates 60 ms in each phase.
  EXPECT_LT(RunFor(5min), 0.5);
  queue_floor = 3ms;
  EXPECT_NEAR(RunFor(5min), 3, 1.5);
  EXPECT_NEAR(GetBaseRttMs(), 40, 1);
}

INSTANTIATE_TEST_SUITE_P(Drift, ClockDriftTest, testing::Values(-200e-6, 200e-6));

TEST_F(DelayEstimatorTest, JitterIsNotAQueueButAQueueShowsThroughIt) {
  jitter = 6ms;
  outbound_interval = 20ms;
  EXPECT_LT(RunFor(5s), 0.5);
  EXPECT_NEAR(ToMilliseconds(estimator.GetJitter(Direction::kOutbound)), 6, 2);

  queue_floor = 15ms;
  EXPECT_GT(RunFor(1s), 9);
}

TEST_F(DelayEstimatorTest, ManyReorderedPacketsShowAQueueBelowTheJitter) {
  jitter = 6ms;
  outbound_interval = 20ms;
  RunFor(5s);
  outbound_interval = 1ms;
  RunFor(1s);
  const auto measure_min_delay = [&](Duration queue_delay) {
    Duration min_delay = Duration::max();
    for (const Instant end = now + 30ms; now < end; now += 1ms) {
      min_delay = std::min(min_delay,
                           AddSample(Direction::kOutbound,
                                     outbound_propagation + queue_delay + GetClockOffset(), 1500));
    }
    return min_delay;
  };
  EXPECT_EQ(measure_min_delay(0ms), 0ms);
  EXPECT_GT(measure_min_delay(4ms), 1ms);
}

// Order-preserving jitter above a pacing interval lifts every packet of a fast link above its
// target.
TEST_F(DelayEstimatorTest, JitterSlightlyAboveAPacingIntervalIsMeasured) {
  jitter = 1600us;
  outbound_interval = 20ms;
  RunFor(300ms);
  EXPECT_GT(estimator.GetJitter(Direction::kOutbound), 500us);
}

TEST_F(DelayEstimatorTest, JitterThatOtherTrafficKeepsAtItsMaximumIsNotAQueue) {
  jitter = 6ms;
  outbound_interval = 20ms;
  RunFor(5s);
  jitter = 1ms;
  queue_floor = 4ms;
  EXPECT_LT(RunFor(30s), 0.5);

  queue_floor = 0ms;
  RunFor(5s);
  EXPECT_LT(estimator.GetJitter(Direction::kOutbound), 1ms);
}

TEST_F(DelayEstimatorTest, OneStallAmongTheFirstSamplesIsNotJitter) {
  outbound_interval = 20ms;
  RunFor(100ms);
  queue_floor = 8ms;
  RunFor(20ms);
  queue_floor = 0ms;
  RunFor(200ms);
  EXPECT_EQ(estimator.GetJitter(Direction::kOutbound), 0ms);
}

TEST_F(DelayEstimatorTest, BaseFollowsALongerAndAShorterRoute) {
  RunFor(5s);
  outbound_propagation = 50ms;
  EXPECT_LT(RunFor(8s), 1);
  EXPECT_NEAR(GetBaseRttMs(), 70, 1);

  outbound_propagation = 10ms;
  EXPECT_LT(RunFor(2s), 1);
  EXPECT_NEAR(GetBaseRttMs(), 30, 1);
}

TEST_F(DelayEstimatorTest, VaryingQueueThatNeverDrainsIsNotARouteChange) {
  RunFor(5s);
  queue_floor = 30ms;
  queue_swing = 100ms;
  EXPECT_GT(RunFor(2min), 30);
  EXPECT_NEAR(GetBaseRttMs(), 40, 1);
}

// Sends trains of full packets through `rate`, with up to `noise` of error in each timestamp.
void SendTrains(BandwidthEstimator& estimator, Instant& now, Bandwidth rate, Duration noise,
                int train_count) {
  SeededRandom random(1);
  for (int train = 0; train < train_count; ++train, now += 100ms) {
    for (int index = 1; index <= 5; ++index) {
      const Duration delay =
          10ms + rate.GetTransferTime(index * 1500) + Scale(noise, random.DrawFraction());
      estimator.AddPacket({now, delay, 1500}, true);
    }
  }
}

TEST(BandwidthEstimatorTest, FollowsTheBottleneckDownAndUpThroughNoise) {
  BandwidthEstimator estimator;
  Instant now;
  for (const double mbit : {100, 5, 200, 20}) {
    SendTrains(estimator, now, Bandwidth::FromMbps(mbit), 100us, 400);
    EXPECT_NEAR(estimator.GetBandwidth().mean.value().ToMbps() / mbit, 1, 0.1) << "mbit=" << mbit;
    EXPECT_GT(estimator.GetBandwidth().max.value().ToMbps() / mbit, 0.95) << "mbit=" << mbit;
  }
}

TEST(BandwidthEstimatorTest, OneStalledTrainMattersLittle) {
  BandwidthEstimator estimator;
  Instant now;
  SendTrains(estimator, now, Bandwidth::FromMbps(100), 0us, 100);
  SendTrains(estimator, now, Bandwidth::FromMbps(0.5), 0us, 1);
  SendTrains(estimator, now, Bandwidth::FromMbps(100), 0us, 1);
  EXPECT_GT(estimator.GetBandwidth().mean.value().ToMbps(), 60);
}

TEST(BandwidthEstimatorTest, FastTrainsThatAgreeShowANewRateOnlyWithoutJitter) {
  for (const Duration jitter : {0ms, 4ms}) {
    BandwidthEstimator estimator;
    Instant now;
    SendTrains(estimator, now, Bandwidth::FromMbps(15), 0us, 100);
    for (int index = 0; index < 12; ++index) {
      now += index % 3 == 0 ? 1s : 0s;
      estimator.AddPacket({now, 10ms + ((index % 3) * 60us), 1500}, true, jitter);
    }
    EXPECT_NEAR(estimator.GetBandwidth().mean.value().ToMbps(), jitter == 0ms ? 200 : 22, 5);
  }
}

TEST(BandwidthEstimatorTest, PacedPacketsAndBrokenTrainsGiveNoEstimate) {
  BandwidthEstimator estimator;
  for (int index = 0; index < 100; ++index) {
    estimator.AddPacket({Instant(index * 10ms), 10ms, 1500}, true);
    estimator.AddPacket({Instant(index * 10ms), 11ms, 1500}, false);
  }
  EXPECT_FALSE(estimator.GetBandwidth().mean);
}

}  // namespace
}  // namespace vantage
