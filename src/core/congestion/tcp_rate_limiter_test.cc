#include "congestion/tcp_rate_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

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

// A connection of the model below. Its kernel stays in BBR's startup.
struct Connection {
  static constexpr double kInitialWindow = 12'000;

  Duration rtt;
  // It sends from this time on, and pauses for one second in every four if `has_pauses`.
  Duration start_time{};
  bool has_pauses = false;

  TcpRateLimiter limiter;
  Bandwidth cap = Bandwidth::Unlimited();
  TcpRateLimiter::Sample sample;
  std::deque<std::pair<Duration, TcpRateLimiter::Sample>> acks;
  double delivered_bytes = 0;

  // Returns the bytes that it sends in this step.
  double Advance(Duration time, Duration step, Bandwidth startup_rate) {
    for (; !acks.empty() && acks.front().first <= time; acks.pop_front()) {
      sample = acks.front().second;
    }
    if (time < start_time || (has_pauses && (time - start_time) % 4s >= 3s)) {
      return 0;
    }
    cap = limiter.IsSampleDue(Instant(time)) ? limiter.AddSample(Instant(time), sample) : cap;
    const Bandwidth window_rate =
        Bandwidth::FromBytes(kInitialWindow + static_cast<double>(sample.delivered_bytes), rtt);
    return std::min({cap, window_rate, startup_rate}).GetBytesIn(step);
  }
};

struct UplinkOutcome {
  double utilization = 0;
  // The longest period in which the queue exceeded 100 ms.
  Duration longest_queue_period{};
};

// A fluid model of connections that share an uplink of 10 Mbit/s with a buffer of 300 ms.
UplinkOutcome RunUplink(std::vector<Connection> connections) {
  constexpr Bandwidth kCapacity = Bandwidth::FromMbps(10);
  constexpr Duration kStep = 5ms;
  constexpr Duration kDuration = 60s;
  UplinkOutcome outcome;
  Duration queue{};
  Duration queue_period{};
  std::vector<double> sizes(connections.size());
  for (Duration time{}; time < kDuration; time += kStep) {
    double total_size = 0;
    for (size_t index = 0; index < connections.size(); ++index) {
      total_size += sizes[index] = connections[index].Advance(time, kStep, kCapacity * 2.3);
    }
    const double accepted_size = std::min(total_size, kCapacity.GetBytesIn(300ms + kStep - queue));
    queue = std::max(queue + kCapacity.GetTransferTime(accepted_size) - kStep, Duration());
    for (size_t index = 0; index < connections.size(); ++index) {
      Connection& connection = connections[index];
      connection.delivered_bytes += sizes[index] * accepted_size / std::max(total_size, 1.0);
      connection.acks.push_back({time + queue + connection.rtt,
                                 {queue + connection.rtt, connection.rtt,
                                  static_cast<uint64_t>(connection.delivered_bytes)}});
    }
    outcome.utilization += accepted_size / kCapacity.GetBytesIn(kDuration);
    queue_period = queue > 100ms ? queue_period + kStep : Duration();
    outcome.longest_queue_period = std::max(outcome.longest_queue_period, queue_period);
  }
  return outcome;
}

// A failover behind that queue would take six times its round trips.
TEST(TcpRateLimiterTest, ConnectionsOfOneHomeDrainTheirLongQueue) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SeededRandom random(seed);
    std::vector<Connection> connections(1 + (seed % 4));
    for (Connection& connection : connections) {
      connection.rtt = 20ms + Scale(230ms, random.DrawFraction());
      connection.start_time = Scale(5s, random.DrawFraction());
      connection.has_pauses = random() % 2 == 0;
    }
    const UplinkOutcome outcome = RunUplink(std::move(connections));
    EXPECT_LT(outcome.longest_queue_period, 2s) << "seed=" << seed;
    EXPECT_GT(outcome.utilization, 0.6) << "seed=" << seed;
  }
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
