// A path or an access link changes under a relayed session that pulls and makes requests.

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

// The route through the relay takes 80 ms. The direct path takes 180 ms and carries 30 Mbit/s.
Metrics RunDetour(int request_rate, const std::string& events, uint64_t seed) {
  const std::string tables =
      FormatNode("home", 20, 100, "buffer_ms = 300") + FormatNode("office", 200, 200) +
      FormatNode("relay", 200, 200) + FormatPath("home", "relay", 50, "loss_percent = 1") +
      FormatPath("relay", "office", 30, "loss_percent = 1") +
      FormatPath("home", "office", 180, "loss_percent = 2\nrate_mbit = 30\nbuffer_ms = 200") +
      FormatTraffic("interactive", "home", "office",
                    fmt::format("rate_per_s = {}\nrequest_bytes = 200\nresponse_bytes = 10000",
                                request_rate)) +
      FormatTraffic("bulk", "home", "office", "streams = 2") + events;
  const Scenario scenario =
      MakeTestScenario(tables, "settle_s = 10\nduration_s = 40\nwarmup_s = 8", {.seed = seed});
  return WorkloadRunner(scenario, {}).Run();
}

class NetworkChangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(NetworkChangeTest, LongerPathIsNotTakenForAQueueAtTheRelay) {
  const Metrics metrics = RunDetour(
      40, FormatEvent(20, "set_path", "between = ['home', 'relay']\nrtt_ms = 160"), GetParam());
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 700);
}

TEST_P(NetworkChangeTest, RouteAndRateReturnAfterADropOfTheDownlink) {
  const Metrics metrics =
      RunDetour(12,
                FormatEvent(15, "set_rate", "node = 'home'\ndown_mbit = 12") +
                    FormatEvent(30, "set_rate", "node = 'home'\ndown_mbit = 100"),
                GetParam());
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  // The direct path would give 2.2.
  EXPECT_LT(metrics.seconds.at(22).floor_ratio.p50, 1.2);
  EXPECT_GT(metrics.seconds.at(34).goodput_mbit + metrics.seconds.at(35).goodput_mbit, 2 * 75);
}

// Each home also has idle sessions, to the relays.
TEST_P(NetworkChangeTest, RequestsFailOverToTheOtherRelayAndNotToTheSlowDirectPath) {
  const Metrics metrics = RunScenarioFile("relay_failure", {.seed = GetParam()});
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 500);
  EXPECT_LT(metrics.p99_latency_ratio, 1.3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NetworkChangeTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace vantage::testbed
