// SERVICE.any, and restarts, as the applications of a mesh of three offices observe them.

#include <gtest/gtest-spi.h>

#include <map>

#include "anycast/peer_health.h"
#include "anycast_mesh.h"
#include "fault_simulation/random_run.h"
#include "routing/router.h"

namespace vantage::testbed {
namespace {

TEST(AnycastTest, FirstRequestReachesNearestOfficeInOneRoundTrip) {
  FaultHarness harness(MakeScenario());
  ExpectOneRoundTrip(RunLookup(harness), kNear);
}

TEST(AnycastTest, OfficeServesItself) {
  FaultHarness harness(MakeScenario());
  const uint64_t stream = harness.OpenStream(kFar, kAnyNode, kLookup);
  ExpectNoViolation(harness);
  EXPECT_EQ(GetOutcome(harness, stream).acceptor, kFar);
}

TEST(AnycastTest, HomeDoesNotQualify) {
  FaultHarness harness(MakeScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.service_names.resize(node == kOtherHome ? 1 : 0);
                       }});
  const StreamOutcome outcome = RunLookup(harness);
  EXPECT_EQ(outcome.error, "unknown_service");
  // No earlier answer could allow for a record that is on its way.
  EXPECT_LT(outcome.duration, 2s);
}

// The home becomes ready, and synchronizes with an office that has lost its records too.
TEST(AnycastTest, HomeWithEmptyDiskWaitsForTheRecords) {
  FaultHarness harness(MakeScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.service_names.resize(node == kFar ? 1 : 0);
                       }});
  harness.CutPath(kHome, kFar, 400ms);
  harness.InjectFault(kNear, Fault::kCrashOldDisk, 10ms);
  harness.InjectFault(kHome, Fault::kCrashOldDisk, 10ms);
  harness.GetSimulator().RunFor(20ms);
  for (const StreamOutcome& outcome : RunLookups(harness, kAnyNode, 50)) {
    EXPECT_EQ(outcome.error, "");
  }
}

TEST(AnycastTest, OfficeIsReachedThroughRelays) {
  FaultHarness harness(MakeRelayedScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.service_names.resize(node == kServer ? 1 : 0);
                       }});
  const uint64_t stream = harness.OpenStream(kClient, kAnyNode, kLookup);
  ExpectNoViolation(harness);
  EXPECT_EQ(GetOutcome(harness, stream).acceptor, kServer);
  EXPECT_LT(GetOutcome(harness, stream).duration, Scale(kRoundTrip, 1.5));
}

TEST(AnycastTest, MemberNamedAnyMakesItsServicesAmbiguous) {
  FaultHarness harness(MakeScenario({.far_name = "any"}));
  const StreamOutcome outcome = RunLookup(harness);
  EXPECT_EQ(outcome.error, "unknown_node");
  EXPECT_EQ(outcome.acceptor, kAnyNode);

  const uint64_t own_stream = harness.OpenStream(kFar, kNear, kLookup);
  harness.GetSimulator().RunFor(1s);
  EXPECT_EQ(GetOutcome(harness, own_stream).acceptor, kNear);
}

TEST(AnycastTest, EquallyNearOfficesShareHomesAndEachHomeKeepsToOne) {
  constexpr size_t kHomeCount = 30;
  FaultHarness harness(MakeScenario({.rtts = {40ms, 40ms, 40ms}, .home_count = kHomeCount}));
  std::map<NodeIndex, size_t> home_counts;
  size_t switch_count = 0;
  for (NodeIndex home = kHome; home < kHome + kHomeCount; ++home) {
    const uint64_t first = harness.OpenStream(home, kAnyNode, kLookup);
    harness.GetSimulator().RunFor(100ms);
    const uint64_t second = harness.OpenStream(home, kAnyNode, kLookup);
    harness.GetSimulator().RunFor(100ms);
    ++home_counts[GetOutcome(harness, first).acceptor];
    switch_count +=
        GetOutcome(harness, first).acceptor != GetOutcome(harness, second).acceptor ? 1 : 0;
  }
  for (const NodeIndex office : {kNear, kMiddle, kFar}) {
    EXPECT_GE(home_counts[office], kHomeCount / 6) << "office=" << office;
  }
  EXPECT_LE(switch_count, kHomeCount / 10);
}

TEST(AnycastTest, LossBetweenOfficesMovesNoRequest) {
  FaultHarness harness(MakeScenario({.loss_percent = 3}));
  for (const StreamOutcome& outcome : RunLookups(harness, kAnyNode, 1000, 100ms)) {
    ExpectOneRoundTrip(outcome, kNear);
  }
}

class OfficeFailureTest : public testing::TestWithParam<std::tuple<Fault, bool>> {
 protected:
  FaultHarness harness_{MakeScenario(), {.configure = [](NodeIndex, NodeConfig& config) {
                          config.tuning.large_mesh = std::get<bool>(GetParam());
                        }}};
};

TEST_P(OfficeFailureTest, IdleHomeAvoidsOfficeAfterOneSecond) {
  harness_.InjectFault(kNear, std::get<Fault>(GetParam()), 20s);
  harness_.GetSimulator().RunFor(1s);
  for (const StreamOutcome& outcome : RunLookups(harness_, kAnyNode, 150, 100ms)) {
    ExpectOneRoundTrip(outcome, kMiddle);
  }
  ExpectNoViolation(harness_);
}

TEST_P(OfficeFailureTest, ActiveHomeLeavesOfficeAndReturnsToIt) {
  ExpectOneRoundTrip(RunLookup(harness_), kNear);
  harness_.InjectFault(kNear, std::get<Fault>(GetParam()), 10s);
  const std::vector<StreamOutcome> outcomes = RunLookups(harness_, kAnyNode, 200, 100ms);
  for (size_t index = 10; index < outcomes.size(); ++index) {
    ExpectLatencyOfOffice(outcomes[index], kMiddle);
  }
  EXPECT_EQ(outcomes.back().acceptor, kNear);
  ExpectNoViolation(harness_);
}

INSTANTIATE_TEST_SUITE_P(Faults, OfficeFailureTest,
                         testing::Combine(testing::Values(Fault::kCrash, Fault::kPause, Fault::kCut,
                                                          Fault::kCutInbound, Fault::kCutOutbound),
                                          testing::Bool()));

TEST(AnycastTest, WithoutAnyOfficeStreamsFailInTimeAndRecover) {
  FaultHarness harness(MakeScenario());
  for (const NodeIndex office : {kNear, kMiddle, kFar}) {
    harness.InjectFault(office, Fault::kCut, 13s);
  }
  const std::vector<StreamOutcome> outcomes = RunLookups(harness, kAnyNode, 100, 100ms);
  for (const StreamOutcome& outcome : outcomes) {
    EXPECT_EQ(outcome.error, "unreachable");
    EXPECT_LT(outcome.duration, 3s);
  }
  EXPECT_TRUE(outcomes.back().is_retry_safe);
  harness.GetSimulator().RunFor(3s);
  EXPECT_EQ(RunLookup(harness).error, "");
}

// The office's heartbeats pass, so no monitor reports it.
TEST(AnycastTest, UnsentStreamLeavesOfficeThatDropsLargePackets) {
  FaultHarness harness(MakeScenario());
  ExpectOneRoundTrip(RunLookup(harness), kNear);
  harness.InjectFault(kNear, Fault::kDropLarge, 20s);
  for (const StreamOutcome& outcome : RunLookups(harness, kAnyNode, 200)) {
    EXPECT_TRUE(outcome.error.empty() || !outcome.is_retry_safe) << outcome.error;
  }
  ExpectNoViolation(harness);
}

TEST(AnycastTest, MonitorThatWasCutOffReportsNoHealthyOffice) {
  for (Duration outage = 300ms; outage <= 700ms; outage += 50ms) {
    FaultHarness harness(MakeScenario());
    harness.InjectFault(kMiddle, Fault::kCutInbound, outage);
    harness.GetSimulator().RunFor(1500ms);
    ExpectOneRoundTrip(RunLookup(harness), kNear);
  }
}

TEST(AnycastTest, RefusedStreamMovesToOfficeThatRecoveredUnnoticed) {
  FaultHarness harness(MakeScenario());
  harness.InjectFault(kMiddle, Fault::kCut, 2s);
  harness.GetSimulator().RunFor(6s);
  SetStreamLimit(harness, kNear, 0);
  SetStreamLimit(harness, kFar, 0);
  EXPECT_EQ(RunLookup(harness).acceptor, kMiddle);
}

// A repeated notice can follow the check that has disproved the first one.
TEST(AnycastTest, RefusedStreamMovesToOfficeThatWasFalselyReported) {
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  SetStreamLimit(harness, kNear, 0);
  SetStreamLimit(harness, kFar, 0);
  std::vector<uint64_t> streams;
  for (int index = 0; index < 10; ++index) {
    simulator.WakeNode(kHome)->GetRouter().GetPeerHealth().Handle(
        simulator.GetId(kFar), {simulator.GetId(kMiddle), ServingState::kUnreachable});
    streams.push_back(harness.OpenStream(kHome, kAnyNode, kLookup));
    simulator.RunFor(130ms);
  }
  simulator.RunFor(3s);
  for (const uint64_t stream : streams) {
    EXPECT_EQ(GetOutcome(harness, stream).acceptor, kMiddle) << GetOutcome(harness, stream).error;
  }
}

TEST(AnycastTest, RefusedUploadMovesWithAllItsData) {
  FaultHarness harness(MakeScenario());
  SetStreamLimit(harness, kNear, 0);
  harness.GetSimulator().WakeNode(kMiddle)->GetStreams().StopListening(
      ScriptedApplication::kService);
  const uint64_t stream = harness.OpenStream(kHome, kAnyNode, {.request_size = 3'000'000});
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
  EXPECT_EQ(GetOutcome(harness, stream).acceptor, kFar);
}

// The office acknowledges the request, and refuses it once its target has failed to answer.
TEST(AnycastTest, LateRefusalMovesAcknowledgedDataAndSparesLaterRequests) {
  struct SlowListener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& stream) override { handle = stream.handle; }
    StreamHandle handle{};
  } listener;
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  StreamHost& host = simulator.WakeNode(kNear)->GetStreams();
  host.StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(host.Listen(ScriptedApplication::kService, listener));

  const uint64_t stream = harness.OpenStream(kHome, kAnyNode, {.request_size = 40'000});
  simulator.RunFor(500ms);
  const StreamHost& opener = simulator.WakeNode(kHome)->GetStreams();
  ASSERT_TRUE(std::ranges::any_of(opener.ListStreams(SIZE_MAX), [](const StreamInfo& info) {
    return info.acknowledged_bytes > 39'000;
  }));
  simulator.WakeNode(kNear)->GetStreams().Refuse(listener.handle, {ErrorCode::kConnectionRefused});
  simulator.RunFor(500ms);

  ExpectOneRoundTrip(RunLookup(harness), kMiddle);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 2);
  EXPECT_EQ(GetOutcome(harness, stream).acceptor, kMiddle);
}

TEST(AnycastTest, RefusalOfEveryOfficeIsSafeToRetry) {
  FaultHarness harness(MakeScenario());
  for (const NodeIndex office : {kNear, kMiddle, kFar}) {
    SetStreamLimit(harness, office, 0);
  }
  constexpr size_t kRequestCount = 500;
  for (const StreamOutcome& outcome : RunLookups(harness, kAnyNode, kRequestCount)) {
    ASSERT_EQ(outcome.error, "overloaded");
    ASSERT_TRUE(outcome.is_retry_safe);
    ASSERT_LT(outcome.duration, 400ms);
  }
  const StreamHost& host = harness.GetSimulator().WakeNode(kHome)->GetStreams();
  EXPECT_LT(host.GetStatistics().moved_count, kRequestCount / 4);
}

TEST(AnycastTest, GracefulRestartDelaysNoRequest) {
  FaultHarness harness(MakeScenario());
  harness.GetSimulator().Schedule(1s, [&] { harness.InjectFault(kNear, Fault::kShutdown, 100ms); });
  const std::vector<StreamOutcome> outcomes = RunLookups(harness, kAnyNode, 300);
  for (const StreamOutcome& outcome : outcomes) {
    ExpectOneRoundTrip(outcome, std::min(outcome.acceptor, kMiddle));
  }
  EXPECT_EQ(outcomes.back().acceptor, kNear);
  ExpectNoViolation(harness);
}

TEST(GracefulRestartTest, NamedRequestsWaitForNextProcess) {
  FaultHarness harness(MakeScenario());
  harness.GetSimulator().Schedule(1s, [&] { harness.InjectFault(kNear, Fault::kShutdown, 100ms); });
  for (const StreamOutcome& outcome : RunLookups(harness, kNear, 300)) {
    EXPECT_EQ(outcome.error, "");
    EXPECT_EQ(outcome.acceptor, kNear);
    EXPECT_LT(ToMilliseconds(outcome.duration), 1500);
  }
  ExpectNoViolation(harness);
}

// Returns how many requests fail if `office`, the only one with the service, starts `outage` after
// its exit. Omits the refusals after the restart, which BacklogOfRestartIsNoOverload shows.
size_t CountRestartFailures(NodeIndex office, NodeIndex destination, Duration outage,
                            const MeshOptions& options = {}, bool is_large_mesh = false) {
  FaultHarness harness(MakeScenario(options),
                       {.configure = [=](NodeIndex node, NodeConfig& config) {
                         config.tuning.large_mesh = is_large_mesh;
                         config.service_names.resize(node == office ? 1 : 0);
                       }});
  harness.GetSimulator().Schedule(1s,
                                  [&] { harness.InjectFault(office, Fault::kShutdown, outage); });
  return std::ranges::count_if(
      RunLookups(harness, destination, 300), [](const StreamOutcome& outcome) {
        EXPECT_TRUE(outcome.error.empty() || outcome.is_retry_safe) << outcome.error;
        const bool is_refused_at_once = outcome.error == "overloaded" && outcome.duration < 200ms;
        return (!outcome.error.empty() && !is_refused_at_once) || outcome.duration == kNever;
      });
}

size_t CountRefusalsAfterRestart(NodeIndex office, uint64_t seed, Duration outage = 1800ms,
                                 Duration request_interval = 10ms) {
  FaultHarness harness(fmt::format("seed = {}\n{}", seed, MakeScenario()));
  harness.GetSimulator().Schedule(1s,
                                  [&] { harness.InjectFault(office, Fault::kShutdown, outage); });
  return std::ranges::count(RunLookups(harness, office, 6s / request_interval, request_interval),
                            "overloaded", &StreamOutcome::error);
}

TEST(GracefulRestartTest, BacklogOfADistantOfficeIsNoOverload) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(CountRefusalsAfterRestart(kMiddle, seed), 0) << "seed=" << seed;
  }
}

TEST(GracefulRestartTest, BacklogOfANearOfficeIsNoOverload) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(CountRefusalsAfterRestart(kNear, seed), 0) << "seed=" << seed;
  }
}

// Known bug: the streams that waited leave at once, and admission control can take that for an
// overload. The requests need half of the link.
TEST(GracefulRestartTest, BacklogOfRestartIsNoOverload) {
  size_t refusal_count = 0;
  for (uint64_t seed = 1; seed <= 300 && refusal_count == 0; ++seed) {
    refusal_count = CountRefusalsAfterRestart(kMiddle, seed, 1870ms, 8ms);
  }
  EXPECT_LT(refusal_count, 300);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

TEST(GracefulRestartTest, RequestsWaitForProcessThatStartsTwoSecondsAfterExit) {
  for (const Duration outage : {1800ms, 1900ms, 2000ms}) {
    EXPECT_EQ(CountRestartFailures(kNear, kNear, outage), 0) << ToMilliseconds(outage);
    EXPECT_EQ(CountRestartFailures(kNear, kAnyNode, outage), 0) << ToMilliseconds(outage);
  }
}

TEST(GracefulRestartTest, RequestsWaitForSessionToDistantProcess) {
  EXPECT_EQ(CountRestartFailures(kMiddle, kMiddle, 1800ms), 0);
  EXPECT_EQ(CountRestartFailures(kFar, kFar, 1300ms), 0);
  EXPECT_EQ(CountRestartFailures(kFar, kAnyNode, 1300ms), 0);
}

TEST(GracefulRestartTest, RequestsWaitForDistantProcessThatStartsTwoSecondsAfterExit) {
  for (const Duration rtt : {120ms, 160ms, 200ms}) {
    for (const NodeIndex destination : {kFar, kAnyNode}) {
      EXPECT_EQ(CountRestartFailures(kFar, destination, 2s, {.rtts = {80ms, 80ms, rtt}}), 0)
          << ToMilliseconds(rtt);
    }
  }
  EXPECT_EQ(CountRestartFailures(kFar, kFar, 2s), 0);
  EXPECT_EQ(CountRestartFailures(kFar, kFar, 1700ms, {.rtts = {80ms, 80ms, 250ms}}), 0);
}

TEST(GracefulRestartTest, RequestsWaitTwoSecondsAtTheLongestRoundTrip) {
  const MeshOptions options{.rtts = {80ms, 80ms, 250ms}};
  for (const NodeIndex destination : {kFar, kAnyNode}) {
    EXPECT_EQ(CountRestartFailures(kFar, destination, 2s, options), 0);
    EXPECT_EQ(CountRestartFailures(kFar, destination, 2s, options, /*is_large_mesh=*/true), 0);
  }
}

// The outage decides whether the home first hears "unknown link" or the new record. A simulated
// process starts at once, so the outage includes the 0.1 s that a real one can take.
TEST(GracefulRestartTest, RequestsWaitForASlowStartAtTheLongestRoundTrip) {
  for (Duration outage = 1900ms; outage <= 2100ms; outage += 20ms) {
    EXPECT_EQ(CountRestartFailures(kFar, kFar, outage, {.rtts = {80ms, 80ms, 250ms}}), 0)
        << "outage_ms=" << ToMilliseconds(outage);
  }
}

TEST(GracefulRestartTest, NextProcessDoesNotDelayTheErrorIfOnlySmallPacketsPass) {
  FaultHarness harness(MakeScenario());
  harness.InjectFault(kFar, Fault::kShutdown, 1500ms);
  harness.GetSimulator().RunFor(FaultHarness::kShutdownTime * 3 / 4);
  harness.InjectFault(kHome, Fault::kDropLarge, 20s);
  for (const StreamOutcome& outcome : RunLookups(harness, kFar, 50)) {
    EXPECT_EQ(outcome.error, "unreachable");
    EXPECT_LT(outcome.duration, 3s);
  }
}

// Only a home's neighbours and the openers of its sessions hear that it stops.
TEST(GracefulRestartTest, FirstRelayedRequestWaitsForNextProcessOfHome) {
  for (const Duration outage : {200ms, 500ms, 1000ms, 1500ms, 2000ms}) {
    for (const Duration delay : {-100ms, -50ms, 0ms, 100ms, 400ms}) {
      FaultHarness harness(MakeRelayedScenario());
      harness.InjectFault(kClient, Fault::kShutdown, outage);
      harness.GetSimulator().RunFor(FaultHarness::kShutdownTime + delay);
      const StreamOutcome outcome = RunLookups(harness, kClient, 1, 20ms, kServer).front();
      EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1)
          << outcome.error << " outage_ms=" << ToMilliseconds(outage)
          << " delay_ms=" << ToMilliseconds(delay);
    }
  }
}

TEST(GracefulRestartTest, NamedRequestFailsInTimeIfNoProcessFollows) {
  FaultHarness harness(MakeScenario());
  harness.InjectFault(kNear, Fault::kShutdown, 20s);
  harness.GetSimulator().RunFor(FaultHarness::kShutdownTime / 2);
  for (const StreamOutcome& outcome : RunLookups(harness, kNear, 100)) {
    EXPECT_EQ(outcome.error, "unreachable");
    EXPECT_TRUE(outcome.is_retry_safe);
    EXPECT_LT(outcome.duration, 3s);
  }
}

// Plants the classic failover bug: it sends the request again if the first office stays silent.
checker::Verdict RunOneWayCut(bool resends_blindly) {
  Bytes request;
  FaultHarness harness(MakeScenario(), {.shim = [&](const auto& connect, ByteView early_data) {
                         request = CopyBytes(early_data);
                         return connect(early_data);
                       }});
  harness.InjectFault(kNear, Fault::kCutOutbound, 5s);
  harness.OpenStream(kHome, kAnyNode, kLookup);
  harness.GetSimulator().RunFor(1s);
  if (resends_blindly) {
    StreamHost& host = harness.GetSimulator().WakeNode(kHome)->GetStreams();
    const StreamHandle handle =
        host.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
    EXPECT_EQ(host.Write(handle, request).value(), request.size());
    host.CloseWithReset(handle);
  }
  return harness.DrainAndCheck();
}

TEST(AnycastTest, RequestThatMayHaveArrivedIsNotMoved) {
  const checker::Verdict verdict = RunOneWayCut(/*resends_blindly=*/false);
  EXPECT_TRUE(verdict.violations.empty());
  EXPECT_EQ(verdict.opener_error_counts, (std::map<std::string, uint64_t>{{"unreachable", 1}}));
}

TEST(AnycastTest, CheckerCatchesSecondDeliveryAtAnotherOffice) {
  const checker::Verdict verdict = RunOneWayCut(/*resends_blindly=*/true);
  EXPECT_TRUE(std::ranges::any_of(verdict.violations, [](const checker::Violation& violation) {
    return violation.property == checker::Property::kAtMostOnce &&
           violation.message.starts_with("node=1 accepted what node=0 had accepted");
  }));
}

class RandomAnycastFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomAnycastFaultsTest, KeepsEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 10; ++seed) {
    const checker::Verdict verdict = RunAnycastFaults(seed).verdict;
    for (const checker::Violation& violation : verdict.violations) {
      ADD_FAILURE() << "vantage-fault-sim --anycast --seed " << seed << ": "
                    << violation.ToString();
    }
    EXPECT_GT(verdict.completed_count, 0) << "seed=" << seed;
  }
}

// Seeds 138 and 969 have exposed a bug. journal/anycast.md has the causes.
INSTANTIATE_TEST_SUITE_P(Batches, RandomAnycastFaultsTest,
                         testing::Values(1, 11, 21, 31, 138, 969));

}  // namespace
}  // namespace vantage::testbed
