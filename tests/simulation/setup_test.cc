// The first contact between nodes: cold requests, wrong addresses and foreign traffic.

#include <gtest/gtest.h>

#include <algorithm>

#include "membership/name.h"
#include "network/fast_random.h"
#include "network/report.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kClient = 0;
constexpr NodeIndex kServer = 1;
constexpr NodeIndex kOffice = 2;
constexpr Duration kRtt = 200ms;

// One request of 20 KB each way at time zero.
Scenario MakeColdScenario() {
  return MakeTestScenario(FormatNode("home-client", 100, 100) +
                              FormatNode("home-server", 100, 100) + FormatNode("office", 100, 100) +
                              FormatPath("*", "*", ToMilliseconds(kRtt)) +
                              FormatTraffic("interactive", "home-client", "home-server",
                                            "arrivals = 'periodic'\nrate_per_s = 1000\nstop_s = "
                                            "0.001\nrequest_bytes = 20000\nresponse_bytes = 20000"),
                          "settle_s = 8\nduration_s = 2");
}

// The parameter is the index of the client's packet that arrives 10 ms late, or -1.
class ColdRequestTest : public testing::TestWithParam<int> {};

TEST_P(ColdRequestTest, TwentyKilobytesEachWayTakeOneRoundTrip) {
  const Scenario scenario = MakeColdScenario();
  // Nodes that do not relay have no reason to contact each other before the request.
  WorkloadRunner runner(scenario, {.configure = [](NodeIndex /*node*/, NodeConfig& config) {
                          config.relay_enabled = false;
                        }});
  Simulator& simulator = runner.GetSimulator();
  int packet_index = 0;
  Duration first_contact = kNever;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const bool is_direct = packet.source != kOffice && packet.destination != kOffice;
    if (is_direct) {
      first_contact = std::min(first_contact, packet.time);
    }
    if (is_direct && packet.source == kClient && packet_index++ == GetParam()) {
      simulator.InjectPacket(packet.time + 10ms, packet);
      return false;
    }
    return true;
  });

  const Metrics metrics = runner.Run();

  ASSERT_GE(first_contact, kRtt / 2);
  ASSERT_EQ(metrics.labels.at(0).time_ms.count, 1);
  EXPECT_LT(metrics.labels.at(0).rtt_ratio.max, 1.25) << FormatTextReport(metrics);
}

INSTANTIATE_TEST_SUITE_P(DelayedPacket, ColdRequestTest, testing::Values(-1, 0, 1, 2));

// As on a host with a container bridge, or behind a port forward.
TEST(SetupTest, ColdRequestSkipsThePrivateAddressOfItsServer) {
  const Scenario scenario = MakeColdScenario();
  WorkloadRunner runner(scenario, {.configure = [](NodeIndex node, NodeConfig& config) {
                          config.relay_enabled = false;
                          if (node == kServer) {
                            config.local_addresses.push_back(SocketAddress::FromIpv4(1, 7400));
                          }
                        }});

  const Metrics metrics = runner.Run();

  ASSERT_EQ(metrics.labels.at(0).time_ms.count, 1);
  EXPECT_LT(metrics.labels.at(0).rtt_ratio.max, 1.25);
}

// Opens a stream from the client at time 1 s and returns its error, if it fails within 3 s.
std::optional<Error> GetOpenError(std::string_view node, std::string_view service) {
  const Scenario scenario = MakeColdScenario();
  WorkloadRunner runner(scenario);
  Simulator& simulator = runner.GetSimulator();
  simulator.RunUntil(1s);
  StreamHost& streams = simulator.WakeNode(kClient)->GetStreams();
  const Result<StreamHandle> handle = streams.Open(GetNodeId(node), service, {});
  if (!handle) {
    return handle.error();
  }
  EXPECT_TRUE(streams.Write(*handle, AsBytes("request")));
  simulator.RunFor(3s);
  return streams.GetError(*handle);
}

TEST(SetupTest, UnknownNodeFailsSafely) {
  const std::optional<Error> error = GetOpenError("atlantis", kServiceNames[0]);
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code, ErrorCode::kUnknownNode) << error->ToString();
  EXPECT_FALSE(error->peer_may_have_data);
}

TEST(SetupTest, UnknownServiceFailsSafely) {
  const std::optional<Error> error = GetOpenError("home-server", "missing");
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code, ErrorCode::kUnknownService) << error->ToString();
  EXPECT_FALSE(error->peer_may_have_data);
}

TEST(SetupTest, MemberOfAnotherMeshIsNotServed) {
  const Scenario scenario = MakeColdScenario();
  WorkloadRunner runner(scenario, {.adjust_identity = [](NodeIndex node, Identity& identity) {
                          if (node == kClient) {
                            identity = TestAuthority(99).CreateIdentity("home-client");
                          }
                        }});

  EXPECT_EQ(runner.Run().labels.at(0).failed_count, 1);
  EXPECT_EQ(runner.GetTracer().GetRequests().at(0).response.write_time, kNever);
}

TEST(SetupTest, GarbageDatagramsAreCountedAndHarmless) {
  constexpr size_t kGarbageCount = 2000;
  const Scenario scenario = MakeColdScenario();
  WorkloadRunner runner(scenario);
  Simulator& simulator = runner.GetSimulator();
  FastRandom random(1, 0);
  for (size_t index = 0; index < kGarbageCount; ++index) {
    Bytes garbage(1 + random.DrawIndex(kMaxDatagramSize));
    std::ranges::generate(garbage, [&] { return static_cast<uint8_t>(random.DrawInteger()); });
    simulator.InjectPacket(Scale(kRtt, random.DrawFraction()),
                           simulator.MakePacket(kClient, kServer, garbage));
  }

  EXPECT_LT(runner.Run().labels.at(0).rtt_ratio.max, 1.25);
  const auto counters = simulator.FindNode(kServer)->GetStatus().counters;
  EXPECT_GE(counters.invalid_datagrams + counters.incompatible_datagrams, kGarbageCount);
}

}  // namespace
}  // namespace vantage::testbed
