// P2 while a peer counts as late, which lengthens timeouts and rations retries.

#include <gtest/gtest-spi.h>

#include "anycast_mesh.h"
#include "fault_simulation/packet_replayer.h"
#include "fault_simulation/random_run.h"
#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

constexpr checker::Script kUpload = {.request_size = 3'000'000, .response_size = 200};

// The client's NAT drops what the server sends from a new address.
std::string MakeNatScenario(int direct_rtt_ms) {
  std::string text = MakeRelayedScenario();
  text.insert(text.find("role = \"home\""), "nat = \"symmetric\"\n");
  return text + fmt::format("[[path]]\nbetween = [\"s0\", \"s1\"]\nrtt_ms = {}\n", direct_rtt_ms);
}

// The last packet before the failure announces the lateness, so no later one can withdraw it.
TEST(LatePeerTest, StreamResumesWhenDirectPathFailsDuringPeakOfLateness) {
  for (const checker::Script& script : {kLookup, kPull, kUpload}) {
    for (const Duration lateness : {20ms, 60ms, 200ms, 1000ms}) {
      FaultHarness harness(MakeNatScenario(70), GetLargeMeshOptions());
      harness.OpenStream(kClient, kServer, kLookup);
      harness.GetSimulator().RunFor(15s);
      harness.OpenStream(kClient, kServer, script);
      harness.GetSimulator().RunFor(script.response_size == kLookup.response_size ? 0ms : 200ms);
      harness.CutPath(kClient, kServer, 60s);
      harness.GetSimulator().RunFor(60ms);
      GetPeerLoad(harness, kClient, kServer).HandlePacket({lateness, /*is_shared=*/true});
      const checker::Verdict verdict = ExpectNoViolation(harness);
      EXPECT_EQ(verdict.completed_count, 2);
      EXPECT_LT(verdict.longest_stall, 2300ms)
          << "lateness_ms=" << ToMilliseconds(lateness) << " request_size=" << script.request_size
          << " stall_s=" << ToSeconds(verdict.longest_stall);
    }
  }
}

// In this seed the first race fails during the client's outage, and the peer then becomes late.
TEST(LatePeerTest, SecondRaceDoesNotWaitForRetryBudget) {
  for (const checker::Violation& violation : RunWideFaults(7132821).verdict.violations) {
    ADD_FAILURE() << violation.ToString();
  }
}

// Fails the best `relay_count` relays, and returns the stall of an upload in seconds.
double MeasureUploadStall(Fault fault, size_t relay_count) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(15s);
  for (size_t index = 0; index < relay_count; ++index) {
    harness.InjectFault(kRelays[index], fault, 60s);
  }
  GetPeerLoad(harness, kClient, kServer).HandlePacket({200ms, /*is_shared=*/true});
  harness.OpenStream(kClient, kServer, {.request_size = 10'000, .response_size = 200});
  const checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_EQ(verdict.completed_count, 2);
  return ToSeconds(verdict.longest_stall);
}

TEST(LatePeerTest, AnswerOnStandbyEndsTheWaitForTheFailedRelay) {
  EXPECT_LT(MeasureUploadStall(Fault::kCrash, /*relay_count=*/1), 1.3);
  EXPECT_LT(MeasureUploadStall(Fault::kDropLarge, /*relay_count=*/1), 1.3);
}

TEST(LatePeerTest, UploadResumesWhenRelayAndStandbyFailDuringPeakOfLateness) {
  EXPECT_LT(MeasureUploadStall(Fault::kCrash, /*relay_count=*/2), 2.3);
  EXPECT_LT(MeasureUploadStall(Fault::kDropLarge, /*relay_count=*/2), 2.3);
}

// For 4 s, as if each packet of the server announced the lateness.
void KeepServerLate(FaultHarness& harness) {
  Simulator& simulator = harness.GetSimulator();
  for (Duration delay{}; delay < 4s; delay += 5ms) {
    simulator.Schedule(simulator.GetNow() + delay, [&harness] {
      GetPeerLoad(harness, kClient, kServer).HandlePacket({200ms, /*is_shared=*/true});
    });
  }
}

// Returns the stall in seconds of `script`, which opens as the best relay crashes during a peak of
// lateness. `inject_fault` runs `fault_delay` later.
double MeasureDoubleFaultStall(const checker::Script& script, Duration fault_delay,
                               const std::function<void(FaultHarness&)>& inject_fault) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kClient, kServer, {.request_size = 300'000, .response_size = 300'000});
  simulator.RunFor(15s);
  harness.InjectFault(kRelays[0], Fault::kCrash, 60s);
  KeepServerLate(harness);
  harness.OpenStream(kClient, kServer, script);
  simulator.RunFor(fault_delay);
  inject_fault(harness);
  const checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_EQ(verdict.completed_count, 2);
  return ToSeconds(verdict.longest_stall);
}

TEST(LatePeerTest, StandbyThatPassesOnlyMediumPacketsIsLeftInTime) {
  const auto drop_large = [](FaultHarness& harness) {
    harness.InjectFault(kRelays[1], Fault::kDropLargeInbound, 60s);
  };
  EXPECT_LT(MeasureDoubleFaultStall({.request_size = 10'000}, 0ms, drop_large), 2.3);
}

TEST(LatePeerTest, FailoverDoesNotWaitForAnOutdatedMtu) {
  const auto shrink_mtu = [](FaultHarness& harness) {
    harness.InjectFault(kServer, Fault::kMinMtu, 60s);
  };
  EXPECT_LT(MeasureDoubleFaultStall({.request_size = 10'000}, 0ms, shrink_mtu), 1.5);
}

// Known bug: the opener receives nothing, as it would if the request had never had a route.
TEST(LatePeerTest, AcceptedRequestSurvivesAnOutageThatPrecedesItsFailover) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(15s);
  KeepServerLate(harness);
  simulator.RunFor(10ms);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(kRoundTrip * 5 / 8);
  ASSERT_TRUE(FindEvent(harness, stream, checker::Side::kAcceptor, checker::EventType::kAccept));
  harness.CutPath(kRelays[0], kClient, 60s);
  harness.CutPath(kRelays[1], kServer, 60s);
  harness.CutPath(kRelays[2], kServer, 1s);
  simulator.RunFor(1100ms);
  harness.InjectFault(kServer, Fault::kCut, 4s);
  EXPECT_NONFATAL_FAILURE(ExpectNoViolation(harness), "unreachable although a route existed");
}

// Monitors wait longer for the heartbeats of an office that is late.
TEST(LatePeerTest, StreamsLeaveALateOfficeOneSecondAfterItsFailure) {
  FaultHarness harness(MakeScenario() + FormatPath("s0", "s1", 250) + FormatPath("s0", "s2", 250));
  for (const NodeIndex monitor : {kMiddle, kFar}) {
    GetPeerLoad(harness, monitor, kNear).SetLateness(200ms);
  }
  harness.GetSimulator().RunFor(500ms);
  harness.InjectFault(kNear, Fault::kCrash, 1min);
  harness.GetSimulator().RunFor(1s);
  EXPECT_EQ(RunLookup(harness).error, "");
}

// Crashes the nearest office while its uplink delays every packet by `queue_delay`. Returns the
// error of a stream that opens 1 s later.
std::string FindErrorAfterFailureBehindQueue(Duration queue_delay) {
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  ExpectOneRoundTrip(RunLookup(harness), kNear);
  const Duration start_time = simulator.GetNow();
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    if (packet.source == kNear) {
      const Duration now = simulator.GetNow();
      simulator.InjectPacket(now + std::min(queue_delay, (now - start_time) / 2), packet);
    }
    return packet.source != kNear;
  });
  simulator.RunFor(4s);
  harness.InjectFault(kNear, Fault::kCrash, 1min);
  simulator.RunFor(1s);
  return RunLookup(harness).error;
}

// Known bug: heartbeats keep arriving from the queue, as they would if the office still ran.
TEST(LatePeerTest, StreamsLeaveAFailedOfficeWhoseUplinkHasALongQueue) {
  EXPECT_EQ(FindErrorAfterFailureBehindQueue(100ms), "");
  const std::string error = FindErrorAfterFailureBehindQueue(800ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "unreachable");
}

// The new link can answer while the old one still counts as live.
TEST(SharedOfficeTest, HomeUsesItsLinkToTheNewAddressWithinThreeSeconds) {
  size_t silent_count = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    FaultHarness harness(fmt::format("seed = {}\n{}", seed, MakeNatScenario(40)),
                         GetLargeMeshOptions());
    Simulator& simulator = harness.GetSimulator();
    harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 20, .bulk_stream_count = 0});
    simulator.RunFor(2s);
    harness.InjectFault(kServer, Fault::kChangeAddress, 0s);
    simulator.RunFor(3s);
    const auto link =
        simulator.FindNode(kClient)->GetNeighbors().GetLinkMetrics(simulator.GetId(kServer));
    silent_count += link.value().is_peer_silent ? 1 : 0;
  }
  EXPECT_EQ(silent_count, 0);
}

// The server answers the packet behind a lost hello with "unknown link", as it does when its
// handshake budget is spent.
TEST(LatePeerTest, LostHelloAfterAddressChangeDoesNotDelayFailover) {
  for (const checker::Script& script : {kPull, kUpload}) {
    FaultHarness harness(MakeNatScenario(60), GetLargeMeshOptions());
    Simulator& simulator = harness.GetSimulator();
    harness.OpenStream(kClient, kServer, script);
    simulator.RunFor(300ms);
    int hello_count = 0;
    Duration first_hello_time{};
    // Drops the first hello, and from one round trip later everything on the direct path.
    simulator.SetPacketFilter([&](const NetworkPacket& packet) {
      if (packet.source != kClient || packet.destination != kServer) {
        return true;
      }
      const auto setup = IsLinkPacket(packet.data) ? std::nullopt : ParseSetupDatagram(packet.data);
      if (setup && setup->type == SetupType::kHello) {
        first_hello_time = hello_count++ == 0 ? simulator.GetNow() : first_hello_time;
        return false;
      }
      return hello_count == 0 || simulator.GetNow() < first_hello_time + 60ms;
    });
    harness.InjectFault(kServer, Fault::kChangeAddress, 0s);
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_GT(hello_count, 0);
    EXPECT_LT(ToSeconds(verdict.longest_stall), 1);
  }
}

}  // namespace
}  // namespace vantage::testbed
