// P2: streams move to another route, or fail explicitly and on time.

#include <regex>

#include "relayed_mesh.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

uint64_t GetSentBytes(FaultHarness& harness, NodeIndex node) {
  return harness.GetSimulator().GetNetwork().GetCounters(node).uplink.byte_count;
}

std::string FormatFaultName(const testing::TestParamInfo<Fault>& info) {
  return std::string(GetFaultName(info.param));
}

class RelayFaultTest : public testing::TestWithParam<Fault> {
 protected:
  // Fails the `relay_count` best relays under load, and returns the longest stall of any stream.
  static Duration MeasureStall(size_t relay_count) {
    FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/0.5));
    harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 10, .bulk_stream_count = 2});
    harness.GetSimulator().RunFor(4s);
    for (size_t index = 0; index < relay_count; ++index) {
      harness.InjectFault(kRelays[index], GetParam(), 5s);
    }
    harness.GetSimulator().RunFor(8s);
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_GT(verdict.completed_count, 80);
    return verdict.longest_stall;
  }
};

TEST_P(RelayFaultTest, StreamsResumeOnStandby) { EXPECT_LT(MeasureStall(1), 1s); }

TEST_P(RelayFaultTest, StreamsResumeWhenStandbyFailsToo) { EXPECT_LT(MeasureStall(2), 3s); }

INSTANTIATE_TEST_SUITE_P(Faults, RelayFaultTest,
                         testing::Values(Fault::kCrash, Fault::kCrashOldDisk, Fault::kPause,
                                         Fault::kCut, Fault::kCutInbound, Fault::kCutOutbound,
                                         Fault::kDropLarge, Fault::kShrinkMtu,
                                         Fault::kChangeAddress, Fault::kDropLargeInbound,
                                         Fault::kMinMtu),
                         FormatFaultName);

TEST(FailoverTest, TrafficReturnsToRecoveredRelay) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 10, .bulk_stream_count = 0});
  simulator.RunFor(3s);
  harness.InjectFault(kRelays[0], Fault::kCrash, 10s);
  simulator.RunFor(40s);
  const uint64_t best_bytes = GetSentBytes(harness, kRelays[0]);
  const uint64_t second_bytes = GetSentBytes(harness, kRelays[1]);
  simulator.RunFor(5s);
  EXPECT_GT(GetSentBytes(harness, kRelays[0]) - best_bytes,
            2 * (GetSentBytes(harness, kRelays[1]) - second_bytes));
  ExpectNoViolation(harness);
}

TEST(FailoverTest, BulkProgressesThroughAHopThatDropsItsWholePriority) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kClient, kServer, kPull);
  simulator.RunFor(1s);
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    return simulator.GetNow() > 7s || !IsBulkPacket(packet.data);
  });
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 2s);
}

TEST(FailoverTest, StreamOfSmallMessagesSurvivesARoundTripOfSeconds) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const Duration delay = std::min<Duration>(simulator.GetNow() / 10, 1500ms);
    if (packet.destination == kClient) {
      simulator.InjectPacket(simulator.GetNow() + delay, packet);
    }
    return packet.destination != kClient;
  });
  for (int index = 0; index < 40; ++index) {
    harness.OpenStream(
        kClient, kServer,
        {.behavior = checker::Behavior::kLateCommit, .request_size = 100, .response_size = 100});
    simulator.RunFor(index < 30 ? 500ms : 4s);
  }
  EXPECT_EQ(harness.DrainAndCheck().completed_count, 40);
}

// Replies wait in the relay, but for the client's own downlink, which every route crosses.
void ExpectSameRouteInOverloadOfOwnDownlink(uint64_t seed) {
  std::string scenario = fmt::format("seed = {}\n", seed) +
                         MakeRelayedScenario(/*loss_percent=*/1) +
                         "[[path]]\nbetween = [\"s0\", \"s1\"]\nrtt_ms = 240\n";
  const size_t first_office = scenario.find("role = \"office\"");
  scenario =
      scenario.substr(0, first_office) +
      std::regex_replace(scenario.substr(first_office), std::regex("_mbit = 10"), "_mbit = 100");
  FaultHarness harness(scenario);
  Simulator& simulator = harness.GetSimulator();
  harness.DeclareOverload(kServer);
  SeededRandom random(seed);
  while (simulator.GetNow() < 14s) {
    const bool is_overloaded = simulator.GetNow() > 4s && simulator.GetNow() < 10s;
    harness.OpenStream(kClient, kServer, kLookup);
    simulator.RunFor(random.DrawInterval(is_overloaded ? 4ms : 60ms, 1));
    if (simulator.GetNow() > 3s) {
      ASSERT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route{simulator.GetId(kRelays[0])});
    }
  }
  ExpectNoViolation(harness);
}

TEST(FailoverTest, OverloadOfOwnDownlinkDoesNotMoveTheSession) {
  ExpectSameRouteInOverloadOfOwnDownlink(1);
  // The overload leaves the responder with a limit of a third of the downlink.
  ExpectSameRouteInOverloadOfOwnDownlink(5);
}

TEST(FailoverTest, ReplyArrivesThroughADrainingRelayWhileTheOthersArePaused) {
  for (const Duration delay : {30ms, 45ms, 55ms}) {
    FaultHarness harness(MakeRelayedScenario());
    Simulator& simulator = harness.GetSimulator();
    harness.OpenStream(kClient, kServer, kLookup);
    simulator.RunFor(2s);
    const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
    simulator.RunFor(delay - 25ms);
    harness.InjectFault(kRelays[1], Fault::kPause, 10s);
    harness.InjectFault(kRelays[2], Fault::kPause, 10s);
    simulator.WakeNode(kRelays[0])->StartDrain();
    simulator.RunFor(200ms);
    EXPECT_TRUE(FindEvent(harness, stream, checker::Side::kOpener, checker::EventType::kEnd));
  }
}

TEST(FailoverTest, SessionLeavesAHomeRelayAsSoonAsTheDirectPathRecovers) {
  FaultHarness harness(R"(
    name = "home-relay"
    settle_s = 10
    duration_s = 1
    warmup_s = 0
    node = [
      {name="client", role="home", site="a", up_mbit=10, down_mbit=10, buffer_ms=300},
      {name="server", role="office", site="b", up_mbit=100, down_mbit=100, buffer_ms=300},
      {name="relay", role="home", site="c", up_mbit=10, down_mbit=10, buffer_ms=300},
    ]
    path = [{between=["*", "*"], rtt_ms=40}])");
  Simulator& simulator = harness.GetSimulator();
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 10, .bulk_stream_count = 0});
  for (int round = 0; round < 3; ++round) {
    simulator.RunFor(3s);
    harness.CutPath(kClient, kServer, 1s);
    simulator.RunFor(1s);
    EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer).value().size(), 1);
    simulator.RunFor(1200ms);
    EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route());
  }
  ExpectNoViolation(harness);
}

TEST(FailoverTest, LossesAreRepairedPromptlyAfterEveryNodeWasPaused) {
  FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/2));
  harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  for (NodeIndex node = 0; node <= kRelays.back(); ++node) {
    harness.InjectFault(node, Fault::kPause, 6s);
  }
  const checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_EQ(verdict.completed_count, 1);
  EXPECT_LT(verdict.longest_stall, 1500ms);
}

class EndpointFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(EndpointFaultTest, StreamsSurviveShortOutage) {
  for (const NodeIndex node : {kClient, kServer}) {
    FaultHarness harness(MakeRelayedScenario());
    harness.OpenStream(kClient, kServer, kPull);
    harness.GetSimulator().RunFor(2s);
    harness.InjectFault(node, GetParam(), 6s);
    EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
  }
}

TEST_P(EndpointFaultTest, NewStreamsWorkAfterOutageOfMinutes) {
  for (const NodeIndex node : {kClient, kServer}) {
    FaultHarness harness(MakeRelayedScenario());
    harness.OpenStream(kClient, kServer, kPull);
    harness.GetSimulator().RunFor(2s);
    harness.InjectFault(node, GetParam(), 5min);
    harness.GetSimulator().RunFor(5min + 3s);
    const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
    ExpectNoViolation(harness);
    EXPECT_TRUE(FindEvent(harness, stream, kOpener, kClose));
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, EndpointFaultTest,
                         testing::Values(Fault::kPause, Fault::kCut, Fault::kCutInbound,
                                         Fault::kCutOutbound, Fault::kDropLarge,
                                         Fault::kChangeAddress),
                         FormatFaultName);

TEST(FailoverTest, FirstOpenAfterSuspendSucceedsAndFailsNoStreamWithinTheCall) {
  for (const Duration pause : {125s, 600s}) {
    FaultHarness harness(MakeRelayedScenario());
    Simulator& simulator = harness.GetSimulator();
    harness.OpenStream(kClient, kServer, kPull);
    simulator.RunFor(1s);
    harness.InjectFault(kClient, Fault::kPause, pause);
    simulator.Schedule(simulator.GetNow() + pause, [&] {
      harness.OpenStream(kClient, kServer, kLookup);
      EXPECT_FALSE(simulator.WakeNode(kClient)->GetStreams().HasPendingEvents());
    });
    simulator.RunFor(pause + 1s);
    EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
  }
}

TEST(FailoverTest, StreamOpenedAsALongOutageEndsDoesNotWaitForTheLinksBackoff) {
  for (Duration outage = 25s; outage < 40s; outage += 1s) {
    FaultHarness harness(MakeRelayedScenario());
    harness.InjectFault(kClient, Fault::kCut, outage);
    harness.GetSimulator().RunFor(outage - 6s);
    for (int index = 0; index < 12; ++index) {
      harness.OpenStream(kClient, kServer, kLookup);
      harness.GetSimulator().RunFor(500ms);
    }
    const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
    ExpectNoViolation(harness);
    EXPECT_LT(FindEvent(harness, stream, kOpener, kClose).value().time, outage + 1300ms);
  }
}

// Its address has changed, so only its own reconnection makes it reachable.
TEST(FailoverTest, HomeWithAServiceIsReachableSoonAfterALongOutage) {
  std::string scenario = MakeRelayedScenario();
  scenario.insert(scenario.find("role = \"home\""), "nat = \"port-restricted\"\n");
  for (Duration outage = 10s; outage < 34s; outage += 1s) {
    FaultHarness harness(scenario);
    harness.InjectFault(kRelays[1], Fault::kCrash, 60s);
    harness.InjectFault(kRelays[2], Fault::kCrash, 60s);
    harness.InjectFault(kClient, Fault::kCut, outage);
    harness.InjectFault(kClient, Fault::kChangeAddress, 0s);
    harness.GetSimulator().RunFor(outage);
    harness.OpenStream(kServer, kClient, kLookup);
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_EQ(verdict.completed_count, 1) << "outage_s=" << ToSeconds(outage);
    EXPECT_LT(ToSeconds(verdict.longest_stall), 2.5) << "outage_s=" << ToSeconds(outage);
  }
}

// The relay's queue grows so steadily that no circuit times out.
TEST(SlowRelayTest, RequestsLeaveARelayWhoseDownlinkHasCollapsed) {
  for (int seed = 1; seed <= 16; ++seed) {
    FaultHarness harness(fmt::format("seed = {}\n{}", seed, MakeRelayedScenario()));
    Simulator& simulator = harness.GetSimulator();
    harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 5, .bulk_stream_count = 0});
    simulator.RunFor(15s);
    simulator.ApplyEvent({.action = EventAction::kSetRate,
                          .nodes = {kRelays[0]},
                          .down_rate = Bandwidth::FromMbps(0.1)});
    simulator.RunFor(40s);
    EXPECT_LT(ToSeconds(harness.DrainAndCheck().longest_stall), 2.5) << "seed=" << seed;
  }
}

TEST(NoRouteTest, OpenStreamShowsStalledThenTimesOut) {
  constexpr Duration kStallTimeout = 7s;
  FaultHarness harness(MakeRelayedScenario(), {.configure = [&](NodeIndex, NodeConfig& config) {
                         config.stall_timeout = kStallTimeout;
                       }});
  Simulator& simulator = harness.GetSimulator();
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  simulator.RunFor(2s);
  const Duration cut_time = simulator.GetNow();
  harness.InjectFault(kServer, Fault::kCut, 60s);
  simulator.RunFor(3200ms);
  EXPECT_TRUE(std::ranges::any_of(
      simulator.WakeNode(kClient)->ListSessions(), [&](const SessionMetrics& session) {
        return session.peer == simulator.GetId(kServer) && session.is_stalled;
      }));
  ExpectNoViolation(harness, {.stall_timeout = kStallTimeout});

  for (const checker::Side side : {kOpener, kAcceptor}) {
    const checker::Event error = FindEvent(harness, stream, side, kError).value();
    EXPECT_EQ(error.error, "timeout");
    EXPECT_GT(error.time - cut_time, kStallTimeout - 500ms);
    // The acceptor also waits for the opener's longest keepalive interval.
    EXPECT_LT(error.time - cut_time, kStallTimeout + (side == kOpener ? 500ms : 2s));
  }
}

TEST(NoRouteTest, AcknowledgmentsFromResumedRelayDoNotDelayTimeout) {
  FaultHarness harness(MakeRelayedScenario());
  const uint64_t stream =
      harness.OpenStream(kClient, kServer, {.request_size = 6'000'000, .response_size = 100});
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kRelays[0], Fault::kPause, 8s);
  harness.InjectFault(kServer, Fault::kCrash, 60s);
  ExpectNoViolation(harness);
  EXPECT_LT(FindEvent(harness, stream, kOpener, kError).value().time, 12500ms);
}

TEST(NoRouteTest, NewStreamsFailWithinThreeSeconds) {
  FaultHarness harness(MakeRelayedScenario());
  harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kServer, Fault::kCut, 60s);
  for (int index = 0; index < 30; ++index) {
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(700ms);
  }
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 0);
}

TEST(NoRouteTest, NewStreamsFailWithinThreeSecondsIfOnlySmallPacketsPass) {
  for (const NodeIndex node : {kClient, kServer}) {
    FaultHarness harness(MakeRelayedScenario());
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(2s);
    harness.InjectFault(node, Fault::kDropLarge, 60s);
    const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
    ExpectNoViolation(harness);
    EXPECT_TRUE(FindEvent(harness, stream, kAcceptor, kAccept));
    EXPECT_EQ(FindEvent(harness, stream, kOpener, kError).value().error, "unreachable");
  }
}

// The recovered relay's circuit has lost no large packet yet, and its small ones pass.
TEST(NoRouteTest, RecoveredRelayDoesNotDelayTimeoutIfOnlySmallPacketsPass) {
  for (const checker::Script& script : {kPull, {.request_size = 6'000'000, .response_size = 100}}) {
    FaultHarness harness(MakeRelayedScenario());
    const uint64_t stream = harness.OpenStream(kClient, kServer, script);
    harness.GetSimulator().RunFor(500ms);
    harness.InjectFault(kRelays[1], Fault::kCut, 8s);
    harness.InjectFault(kRelays[2], Fault::kCut, 8s);
    harness.GetSimulator().RunFor(2500ms);
    harness.InjectFault(kClient, Fault::kDropLarge, 60s);
    ExpectNoViolation(harness);
    EXPECT_LT(FindEvent(harness, stream, kOpener, kError).value().time, 14s);
  }
}

// The response is the only packet that the route drops, and just too small to count as large.
TEST(NoRouteTest, OpenStreamTimesOutIfItsOnlyPacketIsDroppedForItsSize) {
  for (uint64_t size = 480; size <= 620; size += 67) {
    FaultHarness harness(MakeRelayedScenario());
    const uint64_t stream = harness.OpenStream(
        kClient, kServer,
        {.behavior = checker::Behavior::kSlowAcceptor, .request_size = 100, .response_size = size});
    harness.GetSimulator().RunFor(checker::Script::Decode(stream).GetIdleDuration());
    harness.InjectFault(kServer, Fault::kDropLarge, 60s);
    ExpectNoViolation(harness);
  }
}

TEST(NoRouteTest, NodeThatHearsNothingSendsLittle) {
  FaultHarness harness(MakeRelayedScenario());
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 20, .bulk_stream_count = 0});
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kClient, Fault::kCutInbound, 8s);
  harness.GetSimulator().RunFor(3s);
  const uint64_t sent_bytes = GetSentBytes(harness, kClient);
  harness.GetSimulator().RunFor(4s);
  EXPECT_LT(GetSentBytes(harness, kClient) - sent_bytes, Bandwidth::FromMbps(0.5).GetBytesIn(4s));
  ExpectNoViolation(harness);
}

TEST(NoRouteTest, RestartOfPeerFailsOpenStreamBeforeTimeout) {
  FaultHarness harness(MakeRelayedScenario());
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kServer, Fault::kCrash, 100ms);
  ExpectNoViolation(harness);
  const checker::Event error = FindEvent(harness, stream, kOpener, kError).value();
  EXPECT_EQ(error.error, "peer_restarted");
  EXPECT_LT(error.time, 5s);
}

}  // namespace
}  // namespace vantage::testbed
