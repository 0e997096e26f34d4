// An office whose uplink is fast enough for long turns.

#include <gtest/gtest.h>

#include "benchmark_test_support.h"
#include "routing_test_support.h"

namespace vantage::testbed {
namespace {

// Measures the turns of one node after the warm-up: its packets to one peer at one instant.
class TurnMeter final : public PacketObserver {
 public:
  TurnMeter(Simulator& simulator, NodeIndex node) : simulator_(simulator), node_(node) {
    simulator.AddObserver(*this);
  }

  void HandleSent(const NetworkPacket& packet) override {
    if (packet.source == node_ && packet.data.size() > 1000 &&
        simulator_.GetNow() >= simulator_.GetScenario().warmup) {
      const std::pair turn(simulator_.GetNow(), packet.destination);
      turn_count_ += std::exchange(last_turn_, turn) != turn ? 1 : 0;
      ++packet_count_;
    }
  }
  double GetMeanLength() const { return packet_count_ / turn_count_; }

 private:
  Simulator& simulator_;
  NodeIndex node_;
  std::pair<Duration, NodeIndex> last_turn_;
  double turn_count_ = 0;
  double packet_count_ = 0;
};

TEST(FastUplinkTest, LongTurnsFillTheUplinkUnderLossAndKeepLookupsFast) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 1200, 1200) +
          "[[node]]\nname = 'home'\ncount = 30\nrole = 'home'\nsite = 'city'\nup_mbit = 40\n"
          "down_mbit = 300\nbuffer_ms = 100\n" +
          FormatPath("*", "*", 30, "loss_percent = 0.5") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 5\nrequest_bytes = 200\nresponse_bytes = 10000") +
          FormatTraffic("bulk", "home-*", "office", "streams = 2\ndirection = 'pull'"),
      "settle_s = 5\nduration_s = 7\nwarmup_s = 4");
  WorkloadRunner runner(scenario);
  TurnMeter turns(runner.GetSimulator(), /*node=*/0);
  const Metrics metrics = runner.Run();

  ExpectNoFailure(metrics);
  // A pacing tick holds 3.3 packets of each link.
  EXPECT_GT(turns.GetMeanLength(), 5);
  EXPECT_GT(metrics.bulk.goodput_ratio, 0.85);
  EXPECT_LT(metrics.p99_latency_ratio, 1.3);
}

}  // namespace
}  // namespace vantage::testbed
