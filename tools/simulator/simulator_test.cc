#include "simulator/simulator.h"

#include <gtest/gtest.h>

#include "network/report.h"
#include "network/test_scenarios.h"
#include "simulator/nat.h"
#include "simulator/node_clock.h"
#include "simulator/parallel_runner.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

std::string FormatPair(std::string_view path_extra = "") {
  return FormatNode("home", 20, 20) + FormatNode("office", 100, 100) +
         FormatPath("home", "office", 40, path_extra);
}

// Counts the ticks of a 100 ms timer on the node's clock.
class TickCounter final : public Application {
 public:
  TickCounter(Runtime& runtime, size_t& tick_count)
      : timer_(runtime, [this, &tick_count] {
          ++tick_count;
          timer_.ArmAfter(100ms);
        }) {
    timer_.ArmAfter(100ms);
  }

 private:
  Timer timer_;
};

TEST(NodeClockTest, DriftsAndInverts) {
  const NodeClock clock(48h, 100e-6);
  EXPECT_NEAR(ToMilliseconds(clock.ToInstant(10s) - clock.ToInstant(0s)), 10'001, 1e-5);
  for (const Duration time : {Duration(-5s), Duration(123'456'789ns), Duration(10h)}) {
    EXPECT_LE(std::chrono::abs(clock.ToSimulationTime(clock.ToInstant(time)) - time), 1ns);
  }
  EXPECT_EQ(clock.ToSimulationTime(kDistantFuture), kNever);
}

TEST(NatTest, FiltersByRemoteEndpointAndExpires) {
  constexpr UdpEndpoint kFirst{.ip = 1, .port = 7};
  constexpr UdpEndpoint kSecond{.ip = 1, .port = 8};
  for (const NatKind kind : {NatKind::kPortRestricted, NatKind::kSymmetric}) {
    Nat nat(kind);
    const uint16_t port = nat.TranslateOutbound(kFirst, 0s);
    EXPECT_FALSE(nat.AdmitInbound(kSecond, port, 1s));
    EXPECT_EQ(nat.TranslateOutbound(kSecond, 1s) == port, kind == NatKind::kPortRestricted);
    EXPECT_TRUE(nat.AdmitInbound(kFirst, port, 29s));
    EXPECT_FALSE(nat.AdmitInbound(kFirst, port, 60s));
    EXPECT_NE(nat.TranslateOutbound(kFirst, 60s), port);
  }
}

TEST(SimulatorTest, PausedOrKilledProcessNeitherRunsNorSends) {
  const Scenario scenario = MakeTestScenario(FormatPair());
  std::array<size_t, 2> tick_counts{};
  Simulator simulator(scenario,
                      {.start_spread = 0s, .make_application = [&](const ProcessContext& process) {
                         return std::make_unique<TickCounter>(process.runtime,
                                                              tick_counts.at(process.index));
                       }});
  const auto get_sent_count = [&] {
    return simulator.GetNetwork().GetCounters(0).uplink.packet_count;
  };
  for (const auto stop : {&Simulator::Pause, &Simulator::Kill}) {
    simulator.RunFor(1050ms);
    const size_t tick_count = tick_counts[0];
    const uint64_t sent_count = get_sent_count();
    (simulator.*stop)(0);
    simulator.RunFor(20s);
    EXPECT_EQ(tick_counts[0], tick_count);
    EXPECT_EQ(get_sent_count(), sent_count);
    EXPECT_EQ(simulator.WakeNode(0), nullptr);
    simulator.Resume(0);
  }
  // Ten ticks before each stop, and the overdue one on resuming.
  EXPECT_EQ(tick_counts[0], 21);
  simulator.Restart(0);
  simulator.RunFor(1050ms);
  EXPECT_EQ(tick_counts[0], 31);
}

TEST(WorkloadRunnerTest, CubicFillsTheBufferAndYieldsToRandomLoss) {
  const std::string transfer = FormatTraffic("bulk", "home", "office", "overlay = false");
  const std::string timing = "duration_s = 40\nwarmup_s = 5";
  const Scenario clean = MakeTestScenario(FormatPair() + transfer, timing);
  WorkloadRunner runner(clean);
  EXPECT_NEAR(runner.Run().bulk.cross_traffic_mbit, 20.0 * 1448 / 1500, 0.3);
  const AccessCounters& downlink = runner.GetSimulator().GetNetwork().GetCounters(0).downlink;
  EXPECT_GT(downlink.total_queue_delay / downlink.packet_count, 60ms);

  // The Mathis formula gives 1.22 * 1448 B / (40 ms * sqrt(0.01)) = 3.5 Mbit/s.
  const Scenario lossy = MakeTestScenario(FormatPair("loss_percent = 1") + transfer, timing);
  EXPECT_NEAR(WorkloadRunner(lossy).Run().bulk.cross_traffic_mbit, 3.5, 0.8);
}

TEST(WorkloadRunnerTest, TracerAttributesLossesAndBytesAcrossARelay) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 50, 50) + FormatNode("relay", 50, 50) + FormatNode("office", 50, 50) +
          FormatPath("office", "relay", 20) + FormatPath("home", "relay", 20, "loss_percent = 2") +
          FormatPath("home", "office", 300) +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 100\nrequest_bytes = 200\nresponse_bytes = 10000"),
      "settle_s = 10\nduration_s = 25\nwarmup_s = 5");
  WorkloadRunner runner(scenario, {}, /*counts_bytes=*/true);
  const LabelMetrics label = runner.Run().labels.at(0);

  // Each request has about nine packets, all but one of which can be lost only on their second hop.
  const auto request_count = static_cast<double>(label.time_ms.count);
  EXPECT_NEAR(static_cast<double>(label.lossy_rtt_ratio.count) / request_count, 0.17, 0.04);
  const auto get_payload_size = [&](const ByteCounts& counts) {
    return static_cast<double>(counts[static_cast<size_t>(ByteCategory::kInteractivePayload)]) /
           request_count;
  };
  const NodeByteCounts& relay = runner.GetTracer().GetByteCounts().at(1);
  const NodeByteCounts& office = runner.GetTracer().GetByteCounts().at(2);
  EXPECT_NEAR(get_payload_size(office.sent), 10'000, 100);
  // The relay forwards the replies and each copy of a request, and resends the 2% that get lost.
  EXPECT_NEAR(get_payload_size(relay.sent) - get_payload_size(office.delivered), 10'200, 100);
}

TEST(WorkloadRunnerTest, TracerAttributesPacketsThatTheCpuModelDelays) {
  const Scenario scenario = MakeTestScenario(FormatPair() + FormatTraffic("bulk", "home", "office"),
                                             "settle_s = 4\nduration_s = 6\nwarmup_s = 2");
  WorkloadRunner runner(scenario, {.packet_cost = 17us}, /*counts_bytes=*/true);
  runner.Run();

  const ByteCounts& sent = runner.GetTracer().GetByteCounts().at(1).sent;
  const uint64_t payload_size = sent[static_cast<size_t>(ByteCategory::kBulkPayload)];
  EXPECT_LT(sent[static_cast<size_t>(ByteCategory::kHeader)], payload_size / 10);
  EXPECT_LT(sent[static_cast<size_t>(ByteCategory::kCircuitControl)], payload_size / 100);
}

TEST(WorkloadRunnerTest, PacketCostBoundsThePacketRateOfAProcess) {
  const Scenario scenario = MakeTestScenario(FormatPair() + FormatTraffic("bulk", "home", "office"),
                                             "settle_s = 4\nduration_s = 6\nwarmup_s = 2");
  // 500 packets of 1,500 bytes per second are 6 Mbit/s, on a link of 20.
  const double goodput_mbit =
      WorkloadRunner(scenario, {.packet_cost = 2ms}).Run().bulk.goodput_mbit;
  EXPECT_LT(goodput_mbit, 6);
  EXPECT_GT(goodput_mbit, 1);
}

TEST(ParallelRunnerTest, EqualsTheSingleThreadedRun) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20, "buffer_ms = 100\ncount = 4\nsite_count = 2") +
          FormatNode("relay", 30, 30) + FormatNode("office", 50, 50) +
          FormatPath("*", "*", 20, "loss_percent = 1") +
          FormatPath("home-*", "office", 100, "rate_mbit = 5") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 10\nrequest_bytes = 200\nresponse_bytes = 10000") +
          FormatTraffic("bulk", "home-*", "office") +
          FormatEvent(3, "kill", "node = 'busiest-relay'") +
          FormatEvent(4, "restart", "node = 'previous'"),
      "settle_s = 5\nduration_s = 8");
  Metrics expected = WorkloadRunner(scenario).Run();
  expected.labels.at(0).lossless_rtt_ratio = expected.labels.at(0).lossy_rtt_ratio = {};

  EXPECT_GT(expected.bulk.goodput_mbit, 5);
  EXPECT_EQ(FormatTextReport(RunInParallel(scenario, {}, 3).value().metrics),
            FormatTextReport(expected));
}

}  // namespace
}  // namespace vantage::testbed
