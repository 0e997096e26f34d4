// P2 with the limits of a large mesh, where the direct path has no standby and keepalives are rare.

#include "relayed_mesh.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

std::string MakeDirectScenario() {
  return MakeRelayedScenario() + "[[path]]\nbetween = [\"s0\", \"s1\"]\nrtt_ms = 60\n";
}

// Opens streams until the acceptor of one stays silent for at least 8 s before it commits. Returns
// the time of that commit.
Duration OpenSilentStream(FaultHarness& harness) {
  const checker::Script script{
      .behavior = checker::Behavior::kLateCommit, .request_size = 200, .response_size = 200};
  while (true) {
    const auto opened = checker::Script::Decode(harness.OpenStream(kClient, kServer, script));
    if (opened.GetIdleDuration() > 8s) {
      return harness.GetSimulator().GetNow() + opened.GetIdleDuration();
    }
  }
}

// The opener has nothing in flight, and in a large mesh its keepalives are rare.
TEST(LargeMeshTest, ResponseResumesWhenBothRelaysFailDuringIt) {
  for (Duration delay = 60ms; delay <= 76ms; delay += 4ms) {
    FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(5s);
    harness.OpenStream(kClient, kServer, {.request_size = 200, .response_size = 20'000});
    harness.GetSimulator().RunFor(delay);
    harness.InjectFault(kRelays[0], Fault::kCrash, 60s);
    harness.InjectFault(kRelays[1], Fault::kCrash, 60s);
    EXPECT_EQ(ExpectNoViolation(harness).completed_count, 2);
  }
}

// The relay's link still counts as up, but holds bulk back because a report is overdue.
TEST(LargeMeshTest, UploadThatStartsAfterItsRelayFailedMovesToTheStandby) {
  for (Duration delay = 300ms; delay <= 1500ms; delay += 300ms) {
    FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(5s);
    harness.InjectFault(kRelays[0], Fault::kCrash, 60s);
    // Another session leaves packets unreported on the link.
    harness.OpenStream(kClient, kRelays[0], kLookup);
    harness.GetSimulator().RunFor(delay);
    const uint64_t upload =
        harness.OpenStream(kClient, kServer, {.request_size = 65'536, .response_size = 200});
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_EQ(verdict.completed_count, 2);
    // Waiting for a keepalive to find the failure takes longer.
    EXPECT_LT(
        FindEvent(harness, upload, kAcceptor, kAccept).value_or(checker::Event{.time = 1h}).time -
            FindEvent(harness, upload, kOpener, kOpen).value_or(checker::Event()).time,
        1s);
  }
}

TEST(LargeMeshTest, RequestsResumeWhenDirectPathAndBestRelaysFailTogether) {
  FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 5, .bulk_stream_count = 0});
  harness.GetSimulator().RunFor(5s);
  harness.CutPath(kClient, kServer, 60s);
  harness.InjectFault(kRelays[0], Fault::kCrash, 60s);
  harness.InjectFault(kRelays[1], Fault::kCrash, 60s);
  harness.GetSimulator().RunFor(5s);
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 1s);
}

// The opener drops the losers of a race, and tells the office only with its next probe.
TEST(LargeMeshTest, OfficeStopsProbingCircuitsThatTheOpenerHasDropped) {
  FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  int notice_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    ByteReader reader(packet.data);
    const bool is_notice = ReadLinkHeader(reader).payload_kind == PayloadKind::kCircuitNotice;
    notice_count += is_notice && packet.destination == kServer ? 1 : 0;
    return true;
  });
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 2, .bulk_stream_count = 0});
  simulator.RunFor(5s);
  harness.CutPath(kClient, kServer, 2s);
  simulator.RunFor(60s);
  EXPECT_GE(notice_count, 1);
  EXPECT_LE(notice_count, kRelays.size());  // One for each loser.
  ExpectNoViolation(harness);
}

TEST(LargeMeshTest, ReturnToTheDirectPathDiscardsNoReplyInFlight) {
  FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  harness.CutPath(kClient, kServer, 4s);
  int notice_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    ByteReader reader(packet.data);
    const bool is_notice = ReadLinkHeader(reader).payload_kind == PayloadKind::kCircuitNotice;
    notice_count += is_notice && packet.source == kClient && packet.time > 4s ? 1 : 0;
    return true;
  });
  while (simulator.GetNow() < 20s) {
    harness.OpenStream(kClient, kServer, kLookup);
    simulator.RunFor(30ms);
  }
  ASSERT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route());
  EXPECT_LE(notice_count, kRelays.size());  // For the probes of dropped circuits.
  ExpectNoViolation(harness);
}

TEST(LargeMeshTest, IdleRelayIsARouteThreeSecondsAfterItsAddressChanged) {
  std::string scenario = MakeRelayedScenario();
  // The client's NAT drops what the relay sends from its new address.
  scenario.insert(scenario.find("role = \"home\""), "nat = \"port-restricted\"\n");
  FaultHarness harness(scenario, GetLargeMeshOptions());
  harness.OpenStream(kClient, kServer, kPull);
  harness.InjectFault(kRelays[2], Fault::kChangeAddress, 0s);
  harness.GetSimulator().RunFor(3s);
  harness.InjectFault(kRelays[0], Fault::kCrash, 60s);
  harness.InjectFault(kRelays[1], Fault::kCrash, 60s);
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 1s);
}

TEST(LargeMeshTest, DataThatTheOfficeSendsFirstDoesNotWaitForAKeepalive) {
  FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
  const Duration commit_time = OpenSilentStream(harness);
  // This request postpones the next keepalive until 2 s after the commit.
  harness.GetSimulator().RunUntil(commit_time - 2s);
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunUntil(commit_time - 10ms);
  harness.CutPath(kClient, kServer, 60s);
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 1s);
}

TEST(LargeMeshTest, SilentStreamSurvivesAShortOutageAndFailsOnTimeInALongOne) {
  for (Duration lead_time = 0s; lead_time < 5s; lead_time += 250ms) {
    for (const Duration outage : {6900ms, 60'000ms}) {
      FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
      harness.GetSimulator().RunUntil(OpenSilentStream(harness) - lead_time);
      const Duration cut_time = harness.GetSimulator().GetNow();
      harness.InjectFault(kServer, Fault::kCut, outage);
      const checker::Verdict verdict = ExpectNoViolation(harness);
      EXPECT_EQ(verdict.opener_error_counts.contains("timeout"), outage > 10s);
      for (const checker::Event& event : harness.GetHistory()) {
        EXPECT_FALSE(event.type == kError && event.side == kOpener && event.time > cut_time + 13s);
      }
    }
  }
}

// The requests need about 1.4 times the office's CPU. Without overload each costs it 3 datagrams.
TEST(LargeMeshTest, ClientsDoNotMultiplyTheirPacketsToAnOverloadedOffice) {
  constexpr NodeIndex kClientCount = 40;
  constexpr int kRequestCount = 8000;
  FaultHarness::Options options = GetLargeMeshOptions();
  options.packet_cost = 50us;
  FaultHarness harness(fmt::format(R"(
    name = "star"
    settle_s = 20
    duration_s = 1
    warmup_s = 0
    node = [
      {{name="client", count={}, role="home", site="a", up_mbit=50, down_mbit=50, buffer_ms=300}},
      {{name="server", role="office", site="b", up_mbit=200, down_mbit=200, buffer_ms=100}},
    ]
    path = [{{between=["a", "b"], rtt_ms=40, loss_percent=2}}])",
                                   kClientCount),
                       options);
  Simulator& simulator = harness.GetSimulator();
  const auto open_requests = [&](int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      harness.OpenStream(index % kClientCount, kClientCount,
                         {.request_size = 200, .response_size = 200});
      simulator.RunFor(interval);
    }
  };
  const auto count_packets = [&] {
    return simulator.GetNetwork().GetCounters(kClientCount).downlink.packet_count;
  };
  harness.DeclareOverload(kClientCount);
  open_requests(kClientCount, 200ms);
  const uint64_t initial_count = count_packets();
  open_requests(kRequestCount, 200us);
  EXPECT_LT(count_packets() - initial_count, 5 * kRequestCount);
  EXPECT_GT(ExpectNoViolation(harness).completed_count, kRequestCount * 6 / 10);
}

}  // namespace
}  // namespace vantage::testbed
