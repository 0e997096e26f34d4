// The packets and wake-ups that a request costs.

#include <gtest/gtest.h>

#include <tuple>
#include <utility>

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

// Classifies the packets of all nodes after the warm-up.
class ControlPacketCounter final : public PacketObserver {
 public:
  explicit ControlPacketCounter(Simulator& simulator) : simulator_(simulator) {
    simulator.AddObserver(*this);
  }

  void HandleSent(const NetworkPacket& packet) override {
    if (simulator_.GetNow() < simulator_.GetScenario().warmup || !IsLinkPacket(packet.data)) {
      return;
    }
    ByteReader reader(packet.data);
    const LinkHeader header = ReadLinkHeader(reader);
    data_count += IsBulkData(packet.data) ? 1 : 0;
    waking_count += IsBulkPacket(packet.data) ? 0 : 1;
    ack_count += IsBulkPacket(packet.data) && !IsBulkData(packet.data) ? 1 : 0;
    if (IsBulkData(packet.data)) {
      const std::tuple turn(simulator_.GetNow(), packet.source, packet.destination);
      turn_count += std::exchange(last_turn_, turn) != turn ? 1 : 0;
    }
    link_probe_count += header.urgency == ReportUrgency::kImmediate ? 1 : 0;
  }

  int data_count = 0;
  // Those that the receiver must read at once.
  int waking_count = 0;
  int ack_count = 0;
  // Of consecutive bulk data on one link.
  int turn_count = 0;
  int link_probe_count = 0;

 private:
  Simulator& simulator_;
  std::tuple<Duration, NodeIndex, NodeIndex> last_turn_;
};

Scenario MakePull(double rate_mbit) {
  return MakeTestScenario(FormatNode("home", 5, rate_mbit) + FormatNode("office", 200, 200) +
                              FormatPath("home", "office", 130, "loss_percent = 2") +
                              FormatTraffic("bulk", "home", "office", "direction = 'pull'"),
                          "settle_s = 5\nduration_s = 40\nwarmup_s = 10");
}

TEST(PacketCountTest, CreditAndAcknowledgmentsOfAPullRarelyWakeAnEndpoint) {
  const Scenario scenario = MakePull(5);
  WorkloadRunner runner(scenario);
  ControlPacketCounter counter(runner.GetSimulator());
  ExpectNoFailure(runner.Run());
  EXPECT_LT(counter.waking_count, counter.data_count / 20);
}

TEST(PacketCountTest, SourcesOfASwarmSendTurnsAndDrawFewAnswers) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 40, 100) +
          FormatNode("home", 20, 100, "buffer_ms = 300\nnat = 'port-restricted'\ncount = 12") +
          "[release]\norigin = 'office'\nsize_mb = 16\n"
          "[[release.fetch]]\nlabel = 'first'\nfrom = 'home-*'\nstart_s = 1\n" +
          FormatPath("*", "*", 60, "loss_percent = 1"),
      "settle_s = 10\nduration_s = 30\nwarmup_s = 1");
  WorkloadRunner runner(scenario);
  ControlPacketCounter counter(runner.GetSimulator());
  EXPECT_LT(runner.Run().release.fetches.at(0).bound_ratio, 1.6);
  EXPECT_LT(counter.turn_count, counter.data_count / 2);
  EXPECT_LT(counter.ack_count, counter.data_count / 6.5);
  EXPECT_LT(counter.waking_count, counter.data_count / 10);
}

// Most of its packets ask for a late report, which must not count as overdue.
TEST(PacketCountTest, SlowPullDrawsFewLinkProbes) {
  const Scenario scenario = MakePull(1.5);
  WorkloadRunner runner(scenario);
  ControlPacketCounter counter(runner.GetSimulator());
  ExpectNoFailure(runner.Run());
  EXPECT_LT(counter.link_probe_count, 30);
}

}  // namespace
}  // namespace vantage::testbed
