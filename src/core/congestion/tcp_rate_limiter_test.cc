#include "congestion/tcp_rate_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace vantage {
namespace {

constexpr Duration kMinRtt = 40ms;

struct Outcome {
  double utilization = 0;
  Duration mean_queue{};
};

// A fluid model of a sender that exceeds the capacity by a quarter until a round trip is queued.
// `foreign_queue` forms after a second, and `jitter` adds a random delay of up to that much. The
// capacity is multiplied by `capacity_gain` halfway.
Outcome RunBottleneck(Duration foreign_queue, Duration jitter = {}, double capacity_gain = 1) {
  SeededRandom random(1);
  constexpr int kStepCount = 1500;
  Bandwidth capacity = Bandwidth::FromMbps(50);
  double capacity_bytes = 0;
  TcpRateLimiter limiter;
  Bandwidth cap = Bandwidth::Unlimited();
  Duration queue{};
  double delivered_bytes = 0;
  Outcome outcome;
  for (int step = 0; step < kStepCount; ++step) {
    capacity *= step == kStepCount / 2 ? capacity_gain : 1;
    capacity_bytes += capacity.GetBytesIn(kMinRtt);
    // The sender sees each step's result one step later.
    const TcpRateLimiter::Sample sample{
        kMinRtt + queue + (step < 25 ? 0ms : foreign_queue) + Scale(jitter, random.DrawFraction()),
        kMinRtt, static_cast<uint64_t>(delivered_bytes)};
    const Duration work = queue + Scale(kMinRtt, std::min(cap.ToMbps() / capacity.ToMbps(), 1.25));
    delivered_bytes += capacity.GetBytesIn(std::min(work, kMinRtt));
    queue = std::clamp(work - kMinRtt, Duration(), kMinRtt);
    outcome.mean_queue += queue / kStepCount;
    cap = limiter.AddSample(Instant(step * kMinRtt), sample);
  }
  outcome.utilization = delivered_bytes / capacity_bytes;
  return outcome;
}

TEST(TcpRateLimiterTest, KeepsItsOwnQueueShort) {
  const Outcome outcome = RunBottleneck(0ms);
  EXPECT_GT(outcome.utilization, 0.93);
  EXPECT_LT(outcome.mean_queue, 8ms);
}

TEST(TcpRateLimiterTest, FollowsARiseOfTheCapacity) {
  EXPECT_GT(RunBottleneck(0ms, 0ms, /*capacity_gain=*/2).utilization, 0.9);
}

TEST(TcpRateLimiterTest, DoesNotYieldToAQueueThatItCannotDrain) {
  for (const Duration queue : {12ms, 200ms}) {
    EXPECT_GT(RunBottleneck(queue).utilization, 0.93);
  }
}

// Such a sender would otherwise lose two thirds of its segments, and those of all other flows.
TEST(TcpRateLimiterTest, StaysNearTheDeliveryRateBehindAFullBuffer) {
  constexpr Duration kRtt = 220ms;
  const Bandwidth share = Bandwidth::FromMbps(5);
  TcpRateLimiter limiter;
  for (int step = 1; step < 300; ++step) {
    const auto size = static_cast<uint64_t>(share.GetBytesIn(step * kRtt));
    const Bandwidth cap = limiter.AddSample(
        Instant(step * kRtt), {step == 1 ? kRtt : kRtt + 200ms, kRtt, size, size / 4});
    ASSERT_TRUE(step == 1 || cap < share * 1.2) << step;
  }
}

TEST(TcpRateLimiterTest, KeepsMostOfTheRateUnderJitter) {
  for (const Duration jitter : {5ms, 12ms, 30ms}) {
    EXPECT_GT(RunBottleneck(0ms, jitter).utilization, 0.8) << jitter / 1ms;
  }
}

}  // namespace
}  // namespace vantage
