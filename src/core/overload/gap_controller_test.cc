#include "overload/gap_controller.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

namespace vantage {
namespace {

constexpr Duration kInterval = 10ms;

// Returns the streams per second of openers whose next stream follows the end of a gap after an
// exponential time with the mean `idle_time`.
double MeasureStreamRate(size_t opener_count, Duration idle_time) {
  constexpr int kStreamCount = 10'000;
  const Instant start_time = Instant() + 1h;
  GapController controller;
  controller.Restart(start_time, 20, kInterval);
  std::multiset<Instant> open_times;
  for (size_t index = 0; index < opener_count; ++index) {
    open_times.insert(start_time + Scale(kInterval, static_cast<double>(index)));
  }
  std::mt19937_64 random(opener_count);
  Instant now;
  for (int index = 0; index < kStreamCount; ++index) {
    now = open_times.extract(open_times.begin()).value();
    open_times.insert(now + controller.AssignGap(now, kInterval, 80ms) +
                      Scale(idle_time, -std::log(1 - std::generate_canonical<double, 32>(random))));
  }
  return kStreamCount / ToSeconds(now - start_time);
}

TEST(GapControllerTest, RateDependsOnNeitherOpenerCountNorDemand) {
  for (const size_t opener_count : {1, 20, 200}) {
    for (const double load : {1.5, 100.0}) {
      EXPECT_NEAR(MeasureStreamRate(opener_count,
                                    Scale(kInterval, static_cast<double>(opener_count) / load)),
                  100, 7)
          << "opener_count=" << opener_count << ", load=" << load;
    }
  }
}

TEST(GapControllerTest, GapFollowsANewLimitAtOnce) {
  const Instant now = Instant() + 1h;
  GapController controller;
  controller.Restart(now, 20, kInterval);
  EXPECT_EQ(controller.AssignGap(now, kInterval / 2, 80ms), 10 * kInterval);
}

TEST(GapControllerTest, DemandThatFitsIsServed) {
  EXPECT_NEAR(MeasureStreamRate(20, 400ms), 50, 3);
}

}  // namespace
}  // namespace vantage
