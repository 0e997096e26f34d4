#include "daemon/diagnosis.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr NodeId kRelay{1};
constexpr NodeId kOffice{2};

std::string Diagnose(const TrafficSnapshot& traffic) {
  std::string text;
  for (const Finding& finding :
       DiagnoseTraffic(traffic, [](NodeId id) { return id == kRelay ? "paris" : "london"; })) {
    text += finding.cause + ": " + finding.detail + ";";
  }
  return text;
}

// A pull through kRelay, whose hops allow the given rates in the order of travel.
TrafficSnapshot MakePull(double rate_mbit, double first_hop_mbit, double second_hop_mbit) {
  return {.links = {{.peer = kRelay, .receive_rate = Bandwidth::FromMbps(rate_mbit)}},
          .sessions = {{.peer = kOffice,
                        .is_opener = true,
                        .circuits = {{.route = {kRelay},
                                      .inbound_hops = {
                                          {.allowed_rate = Bandwidth::FromMbps(first_hop_mbit)},
                                          {.allowed_rate = Bandwidth::FromMbps(second_hop_mbit)},
                                      }}}}}};
}

TEST(DiagnosisTest, NamesTheHopThatLimitsAPull) {
  EXPECT_EQ(Diagnose(MakePull(10, 10, 50)),
            "relay: the hop between relay paris and london carries at most 10.0 Mbit/s;");
  EXPECT_TRUE(Diagnose(MakePull(10, 50, 10)).starts_with("path: the path from paris"));
  EXPECT_EQ(Diagnose(MakePull(2, 10, 50)), "");
}

TEST(DiagnosisTest, NamesTheHopThatLimitsAnUploadAtItsReceiver) {
  TrafficSnapshot traffic = MakePull(10, 50, 10);
  SessionMetrics& session = traffic.sessions.front();
  session.is_opener = false;
  session.stream_count = 1;
  EXPECT_EQ(Diagnose(traffic), "");
  session.circuits.front().bulk_bytes_received = 1'000'000;
  EXPECT_TRUE(
      Diagnose(traffic).starts_with("path: the path from paris (its uplink or max_rate_mbit"));
}

TEST(DiagnosisTest, NamesTheNodeThatIsShortOfCpuTime) {
  TrafficSnapshot traffic = MakePull(2, 10, 50);
  traffic.access.cpu = {.delay = 3ms, .is_batching = true};
  EXPECT_EQ(Diagnose(traffic), "");
  traffic.access.cpu.bulk_limit = Bandwidth::FromMbps(2);
  traffic.links.front().receives_batches = true;
  EXPECT_EQ(Diagnose(traffic),
            "cpu: this node waits 3.0 ms for the CPU, and limits bulk to 2.0 Mbit/s;"
            "peer_cpu: paris, or a node that it relays for, is short of CPU time;");
}

TEST(DiagnosisTest, PrefersAFullDownlinkToItsHop) {
  TrafficSnapshot traffic = MakePull(10, 50, 10);
  traffic.access = {.receive_rate = Bandwidth::FromMbps(10), .is_downlink_saturated = true};
  EXPECT_EQ(Diagnose(traffic), "downlink: this node's downlink is full at 10.0 Mbit/s;");
  traffic.access.downlink_bottleneck_bandwidth = Bandwidth::FromMbps(50);
  EXPECT_TRUE(Diagnose(traffic).starts_with("path: "));
}

TEST(DiagnosisTest, ReportsOtherTrafficOnceAndOnlyOnActiveLinks) {
  LinkMetrics link{.peer = kOffice, .send_limit = SendLimit::kCompetingTraffic};
  EXPECT_EQ(Diagnose({.links = {link}}), "");
  link.send_rate = Bandwidth::FromMbps(5);
  EXPECT_EQ(Diagnose({.links = {link, link}}),
            "other_traffic: other programs' traffic fills a queue on the path to london;");
}

}  // namespace
}  // namespace vantage
