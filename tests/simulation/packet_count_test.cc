// The packets and wake-ups that a request costs.

#include <gtest/gtest.h>

#include "benchmark_test_support.h"
#include "routing_test_support.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kOffice = 1;

// Classifies the office's packets after the warm-up.
class OfficePacketCounter final : public PacketObserver {
 public:
  explicit OfficePacketCounter(Simulator& simulator) : simulator_(simulator) {
    simulator.AddObserver(*this);
  }

  void HandleSent(const NetworkPacket& packet) override {
    if (packet.source == kOffice && simulator_.GetNow() >= simulator_.GetScenario().warmup) {
      ByteReader reader(packet.data);
      bare_report_count += ReadLinkHeader(reader).payload_kind == PayloadKind::kNone ? 1 : 0;
      fragment_count += IsReplyFragment(packet.data) ? 1 : 0;
    }
  }

  int bare_report_count = 0;
  int fragment_count = 0;

 private:
  Simulator& simulator_;
};

// 100 requests after the warm-up. The slow uplink delivers each copy after the reply has left.
Scenario MakeRequests(size_t response_size) {
  return MakeTestScenario(
      FormatNode("home", 5, 30) + FormatNode("office", 200, 200) +
          FormatPath("home", "office", 60, "loss_percent = 1") +
          FormatTraffic("interactive", "home", "office",
                        fmt::format("rate_per_s = 5\narrivals = 'periodic'\nrequest_bytes = 200\n"
                                    "response_bytes = {}",
                                    response_size)),
      "settle_s = 5\nduration_s = 25\nwarmup_s = 5");
}

TEST(PacketCountTest, ReportsRideOnAcknowledgments) {
  const Scenario scenario = MakeRequests(100);
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  OfficePacketCounter counter(runner.GetSimulator());
  ExpectNoFailure(runner.Run());
  EXPECT_LT(counter.bare_report_count, 15);
}

TEST(PacketCountTest, AllButTheLastPacketOfAReplyAreFragments) {
  const Scenario scenario = MakeRequests(10'000);
  WorkloadRunner runner(scenario);
  OfficePacketCounter counter(runner.GetSimulator());
  ExpectNoFailure(runner.Run());
  EXPECT_NEAR(counter.fragment_count, 700, 15);
}

}  // namespace
}  // namespace vantage::testbed
