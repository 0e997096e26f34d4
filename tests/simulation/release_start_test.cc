// The steps between the start of a crowd's downloads and their first pieces.

#include <gtest/gtest.h>

#include <algorithm>

#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"
#include "simulator_test_support.h"

namespace vantage::testbed {
namespace {

constexpr Duration kStartTime = 4s;

// The manifest has one piece.
Scenario MakeScenario(int home_count, double rtt_ms, const std::string& tables = "") {
  return MakeTestScenario(
      FormatNode("office", 200, 200) +
          FormatNode("home", 50, 100, fmt::format("buffer_ms = 100\ncount = {}", home_count)) +
          "[release]\norigin = 'office'\nsize_mb = 8\nfile_count = 300\n" +
          fmt::format("[[release.fetch]]\nlabel = 'first'\nfrom = 'home-*'\nstart_s = {}\n",
                      ToSeconds(kStartTime)) +
          tables + FormatPath("*", "*", rtt_ms),
      "settle_s = 10\nduration_s = 30");
}

struct StartTimes {
  Duration manifest_time = Duration::max();
  Duration piece_time = Duration::max();
};

// Runs until every home has a piece of the build, but at most for `timeout`.
std::vector<StartTimes> MeasureStartTimes(WorkloadRunner& runner, int home_count,
                                          Duration timeout) {
  Simulator& simulator = runner.GetSimulator();
  std::vector<StartTimes> times(home_count);
  const auto is_waiting = [](const StartTimes& home) { return home.piece_time == Duration::max(); };
  for (Duration time{}; time < timeout && std::ranges::any_of(times, is_waiting); time += 10ms) {
    simulator.RunUntil(kStartTime + time);
    for (int index = 0; StartTimes & home : times) {
      const NodeIndex node = GetIndex(simulator, fmt::format("home-{}", index++));
      const ReleaseApplication& release =
          dynamic_cast<WorkloadApplication&>(*simulator.FindApplication(node)).GetRelease();
      if (release.CountPieces(/*is_manifest=*/true) > 0) {
        home.manifest_time = std::min(home.manifest_time, time);
      }
      if (release.CountPieces(/*is_manifest=*/false) > 0) {
        home.piece_time = std::min(home.piece_time, time);
      }
    }
  }
  return times;
}

// The header, the announcement and the manifest take one round trip each, and the first piece one
// more. The transfer of the last two needs about as long again.
TEST(ReleaseStartTest, OriginsReadersNeedNoRoundTripToSubscribe) {
  constexpr int kHomeCount = 11;
  constexpr Duration kRtt = 400ms;
  const Scenario scenario = MakeScenario(kHomeCount, ToMilliseconds(kRtt));
  WorkloadRunner runner(scenario);
  std::vector<StartTimes> times = MeasureStartTimes(runner, kHomeCount, 10s);
  std::ranges::sort(times, {}, &StartTimes::piece_time);
  const StartTimes& median = times[kHomeCount / 2];
  EXPECT_LT(median.manifest_time, 9 * kRtt / 2);
  EXPECT_LT(median.piece_time - median.manifest_time, 2 * kRtt);
}

TEST(ReleaseStartTest, OverloadedOriginRefusesLookupsButNoReader) {
  constexpr int kHomeCount = 20;
  const Scenario scenario = MakeScenario(
      kHomeCount, 60, FormatTraffic("interactive", "home-*", "office", "rate_per_s = 200"));
  WorkloadRunner runner(scenario, {.packet_cost = 100us});
  std::vector<StartTimes> times = MeasureStartTimes(runner, kHomeCount, 10s);
  ASSERT_GT(runner.GetErrors().at(ErrorCode::kOverloaded).count, 5000);
  std::ranges::sort(times, {}, &StartTimes::piece_time);
  EXPECT_LT(times.back().piece_time, 2s);
}

}  // namespace
}  // namespace vantage::testbed
