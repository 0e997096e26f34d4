// P4 where the fastest path is too narrow for the requests of all the homes that share it.

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

TEST(NarrowPathTest, SessionsDoNotOscillateBetweenAFullDirectPathAndARelay) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 50, "buffer_ms = 100\ncount = 12") + FormatNode("office", 200, 200) +
          FormatNode("relay", 200, 200) + FormatPath("*", "*", 110, "loss_percent = 0.5") +
          FormatPath("home", "office", 160, "loss_percent = 1\nrate_mbit = 2\nbuffer_ms = 200") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 1.5\nrequest_bytes = 200\nresponse_bytes = 10000"),
      "settle_s = 10\nduration_s = 400\nwarmup_s = 20");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.p99_latency_ratio, 1.5);
}

}  // namespace
}  // namespace vantage::testbed
