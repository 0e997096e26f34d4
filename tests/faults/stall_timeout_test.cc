// Each stream has its own deadline. A service's stall timeout replaces that of both nodes.

#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

FaultHarness::Options MakeServiceOptions(Duration stall_timeout) {
  return {.configure = [=](NodeIndex node, NodeConfig& config) {
    if (node == kServer) {
      config.service_stall_timeouts[std::string(ScriptedApplication::kService)] = stall_timeout;
    }
  }};
}

// Opens a pull, cuts the client off at 2 s, and returns the pull's ID.
uint64_t InterruptPull(FaultHarness& harness, Duration outage) {
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kClient, Fault::kCut, outage);
  return stream;
}

// The longer outages outlast idle relay circuits, links and sessions.
TEST(StallTimeoutTest, StreamResumesAfterAnOutageBelowItsServicesTimeout) {
  for (const Duration outage : {30s, 70s, 100s, 150s, 280s}) {
    SCOPED_TRACE(ToSeconds(outage));
    FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/1), MakeServiceOptions(300s));
    const uint64_t stream = InterruptPull(harness, outage);
    harness.GetSimulator().RunFor(outage - 5s);
    const uint64_t new_stream = harness.OpenStream(kClient, kServer, kLookup);
    EXPECT_EQ(ExpectNoViolation(harness, {.stall_timeout = 300s}).completed_count, 1);
    EXPECT_FALSE(FindEvent(harness, stream, kOpener, kError));
    EXPECT_EQ(FindEvent(harness, new_stream, kOpener, kError).value().error, "unreachable");
  }
}

TEST(StallTimeoutTest, BothEndsFailAtTheServicesTimeout) {
  for (const Duration timeout : {4s, 40s}) {
    FaultHarness harness(MakeRelayedScenario(), MakeServiceOptions(timeout));
    const uint64_t stream = InterruptPull(harness, 100s);
    ExpectNoViolation(harness, {.stall_timeout = timeout});
    for (const checker::Side side : {kOpener, kAcceptor}) {
      const checker::Event error = FindEvent(harness, stream, side, kError).value();
      EXPECT_EQ(error.error, "timeout");
      EXPECT_GT(error.time - 2s, timeout - 500ms);
      EXPECT_LT(error.time - 2s, timeout + 2s);
    }
  }
}

TEST(StallTimeoutTest, PeerWithAShorterTimeoutIsNotReportedAsRestarted) {
  FaultHarness harness(MakeRelayedScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.stall_timeout = node == kClient ? 300s : 10s;
                       }});
  const uint64_t stream = InterruptPull(harness, 30s);
  harness.GetSimulator().RunFor(29500ms);
  harness.OpenStream(kClient, kServer, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness, {.checks_liveness = false}).completed_count, 1);
  EXPECT_EQ(FindEvent(harness, stream, kOpener, kError).value().error, "timeout");
}

void OpenIdleStream(FaultHarness& harness) {
  harness.WakeApplication(kClient)->GetIdleStreams().OpenStream(
      harness.GetSimulator().GetId(kServer));
  harness.GetSimulator().RunFor(3s);
}

// The first stream's packets are lost, and a larger packet of the second is acknowledged.
TEST(StallTimeoutTest, UnansweredStreamDoesNotWaitForAnotherServicesTimeout) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  OpenIdleStream(harness);
  simulator.SetPacketFilter([](const NetworkPacket& packet) {
    return packet.source != kClient || packet.data.size() > 600;
  });
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(5ms);
  harness.OpenStream(kClient, kServer, {.request_size = 3000, .response_size = 100});
  simulator.RunFor(70ms);
  harness.InjectFault(kServer, Fault::kCut, 60s);
  simulator.RunFor(11s);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kError));
  EXPECT_EQ(harness.WakeApplication(kClient)->GetIdleStreams().GetStreamCount(), 1);
}

// The opener's packets are all acknowledged, so only the acceptor sees the failure.
TEST(StallTimeoutTest, PullTimesOutBesideALongerTimeoutIfOnlySmallPacketsReachTheOpener) {
  FaultHarness harness(MakeRelayedScenario());
  OpenIdleStream(harness);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kClient, Fault::kDropLargeInbound, 60s);
  harness.GetSimulator().RunFor(13s);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kError));
  EXPECT_EQ(harness.WakeApplication(kClient)->GetIdleStreams().GetStreamCount(), 1);
}

// The session has no standby, and notices the cut at its next probe.
TEST(StallTimeoutTest, NewStreamDoesNotInheritTheStallOfAnIdleSession) {
  for (Duration delay = 6s; delay < 9s; delay += 250ms) {
    SCOPED_TRACE(ToSeconds(delay));
    FaultHarness harness(MakeRelayedScenario() + FormatPath("s0", "s1", 40), GetLargeMeshOptions());
    Simulator& simulator = harness.GetSimulator();
    harness.OpenStream(kClient, kServer, kLookup);
    simulator.RunFor(10s);
    harness.CutPath(kClient, kServer, 10min);
    const uint64_t failover_count = simulator.FindNode(kClient)->GetCounters().failovers;
    ASSERT_TRUE(simulator.RunUntil(
        [&] { return simulator.FindNode(kClient)->GetCounters().failovers > failover_count; },
        60s));
    simulator.RunFor(delay);
    harness.OpenStream(kClient, kServer, kLookup);
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_EQ(verdict.completed_count, 2);
    EXPECT_LT(verdict.longest_stall, 500ms);
  }
}

// A stopping daemon waits while this count is not zero.
TEST(StallTimeoutTest, ResetForAnUnreachablePeerIsNotAwaited) {
  for (const bool is_paused : {false, true}) {
    FaultHarness harness(MakeRelayedScenario());
    OpenIdleStream(harness);
    if (is_paused) {
      harness.InjectFault(kClient, Fault::kPause, 60s);
    }
    harness.GetSimulator().RunFor(5s);
    harness.WakeApplication(kServer)->GetIdleStreams().ResetStreams();
    EXPECT_EQ(harness.GetSimulator().FindNode(kServer)->CountAborts(), is_paused ? 0 : 1);
  }
}

TEST(StallTimeoutTest, PacketsThatWereOvertakenDoNotPostponeTheTimeout) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  simulator.RunFor(2s);
  // The network holds back every tenth of the last packets, and delivers them over 6 s.
  int packet_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const bool is_delayed = packet.destination == kClient && packet.time < 2300ms &&
                            packet.data.size() > 1000 && ++packet_count % 10 == 0;
    if (is_delayed) {
      simulator.InjectPacket(2400ms + (packet_count * 25ms), packet);
    }
    return !is_delayed;
  });
  simulator.RunUntil(2400ms);
  harness.InjectFault(kServer, Fault::kPause, 60s);
  simulator.RunFor(12s);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kError));
}

// The data in flight needs over 10 s at the new rate, and the probes wait behind it.
TEST(StallTimeoutTest, StreamSurvivesWhileItsQueuedDataArrives) {
  for (const checker::Script& script :
       {checker::Script{.request_size = 16'000'000}, {.response_size = 16'000'000}}) {
    FaultHarness harness(
        "name = 'rate-drop'\nsettle_s = 5\nduration_s = 40\nwarmup_s = 0\n" +
        FormatNode("home", 60, 60, "buffer_ms = 500") + FormatNode("office", 200, 200) +
        FormatPath("home", "office", 250) +
        FormatEvent(6, "set_rate", "node = 'home'\nup_mbit = 1.2\ndown_mbit = 1.2") +
        FormatEvent(30, "set_rate", "node = 'home'\nup_mbit = 60\ndown_mbit = 60"));
    for (int index = 0; index < 3; ++index) {
      harness.OpenStream(kClient, kServer, script);
    }
    EXPECT_EQ(ExpectNoViolation(harness, {.checks_liveness = false}).completed_count, 3);
  }
}

}  // namespace
}  // namespace vantage::testbed
