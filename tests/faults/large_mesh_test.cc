// P2 with the limits of a large mesh, where the direct path has no standby and keepalives are rare.

#include "relayed_mesh.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

FaultHarness::Options GetLargeMeshOptions() {
  return {.configure = [](NodeIndex, NodeConfig& config) { config.tuning.large_mesh = true; }};
}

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

TEST(LargeMeshTest, DataThatTheOfficeSendsFirstDoesNotWaitForAKeepalive) {
  FaultHarness harness(MakeDirectScenario(), GetLargeMeshOptions());
  harness.GetSimulator().RunUntil(OpenSilentStream(harness) - 10ms);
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

}  // namespace
}  // namespace vantage::testbed
