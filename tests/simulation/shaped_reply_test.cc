// Requests beside a large reply that is the first to empty a shaper's token bucket.

#include <algorithm>

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

TEST(ShapedReplyTest, FirstLargeReplyIsNotPacedByTheLineRate) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 5, 5, "buffer_ms = 1000\nburst_kb = 16") +
          FormatNode("office", 1000, 1000) + FormatPath("home", "office", 40) +
          FormatTraffic(
              "interactive", "home", "office",
              "label = 'small'\nrate_per_s = 50\nrequest_bytes = 200\nresponse_bytes = 200") +
          FormatTraffic("interactive", "home", "office",
                        "label = 'large'\nrate_per_s = 0.25\narrivals = 'periodic'\n"
                        "request_bytes = 200\nresponse_bytes = 500000\nstart_s = 2"),
      "settle_s = 6\nduration_s = 12\nwarmup_s = 1");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  ExpectNoFailure(metrics);
  // Only a queue shows the fill rate. Over 40 seeds the maximum is 76-194 ms, and 372-672 ms if the
  // reply is paced by the rate of trains.
  EXPECT_LT(std::ranges::find(metrics.labels, "small", &LabelMetrics::label)->time_ms.max, 280);
}

}  // namespace
}  // namespace vantage::testbed
