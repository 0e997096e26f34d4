// Peer distribution over the real transport. ReleaseApplication verifies every piece.

#include <gtest/gtest.h>

#include <array>
#include <list>
#include <set>

#include "network/report.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"
#include "simulator_test_support.h"

namespace vantage::testbed {
namespace {

std::string FormatRelease(double size_mb, std::string_view readers = "home-*") {
  return fmt::format("[release]\norigin = 'office'\nsize_mb = {}\n", size_mb) +
         fmt::format("[[release.fetch]]\nlabel = 'first'\nfrom = '{}'\nstart_s = 1\n", readers);
}

std::string FormatLateFetch(std::string_view readers, double start_s) {
  return fmt::format("[[release.fetch]]\nlabel = 'late'\nfrom = '{}'\nstart_s = {}\n", readers,
                     start_s);
}

Scenario MakeScenario(const std::string& tables) {
  return MakeTestScenario(tables + FormatPath("*", "*", 60, "loss_percent = 1"),
                          "settle_s = 10\nduration_s = 120");
}

// The office alone would need 58 s, and all uplinks need 7 s.
Scenario MakeSwarmScenario(const std::string& events = "", double office_mbit = 10) {
  return MakeScenario(FormatNode("office", office_mbit, 100) +
                      FormatNode("home", 6, 50, "buffer_ms = 300\ncount = 12") + FormatRelease(6) +
                      events);
}

ReleaseApplication& GetRelease(WorkloadRunner& runner, std::string_view node) {
  Simulator& simulator = runner.GetSimulator();
  simulator.WakeNode(GetIndex(simulator, node));
  return dynamic_cast<WorkloadApplication&>(*simulator.FindApplication(GetIndex(simulator, node)))
      .GetRelease();
}

void ExpectBoundRatioBelow(WorkloadRunner& runner, double max_ratio) {
  const Metrics metrics = runner.Run();
  EXPECT_LT(metrics.release.fetches.at(0).bound_ratio, max_ratio) << FormatTextReport(metrics);
}

TEST(ReleaseTest, HomesUseAllUplinksAndReceiveFewDuplicates) {
  const Scenario scenario = MakeSwarmScenario();
  WorkloadRunner runner(scenario);
  ExpectBoundRatioBelow(runner, 2);
  uint64_t served_size = GetRelease(runner, "office").GetHost().GetServedSize();
  for (int index = 0; index < 12; ++index) {
    served_size += GetRelease(runner, fmt::format("home-{}", index)).GetHost().GetServedSize();
  }
  EXPECT_LT(served_size, 1.06 * 12 * 6e6);
}

TEST(ReleaseTest, LateWakeupsOfTheSourcesLeaveNearbyRequestsAShortQueue) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 40, 100) + FormatNode("home", 8, 100, "buffer_ms = 300\ncount = 12") +
          FormatRelease(15) + FormatPath("*", "*", 20) +
          FormatTraffic("interactive", "home-*", "office", "rate_per_s = 4"),
      "settle_s = 10\nduration_s = 60\nwarmup_s = 1");
  const Metrics metrics = WorkloadRunner(scenario, {.wakeup_latency = 400us}).Run();
  EXPECT_LT(metrics.labels.at(0).floor_ratio.p50, 1.135);
  EXPECT_LT(metrics.release.fetches.at(0).bound_ratio, 1.35);
}

TEST(ReleaseTest, LoneReaderFillsALongFastPath) {
  const Scenario scenario =
      MakeTestScenario(FormatNode("office", 1000, 1000) + FormatNode("home-0", 20, 100) +
                           FormatRelease(150) + FormatPath("*", "*", 150, "loss_percent = 1"),
                       "settle_s = 10\nduration_s = 60");
  WorkloadRunner runner(scenario);
  ExpectBoundRatioBelow(runner, 1.45);
}

// Adds 6,000 readers that never announce themselves to the office's count, for five seconds.
void AddCrowd(WorkloadRunner& runner) {
  for (uint64_t id = 1; id <= 6000; ++id) {
    GetRelease(runner, "office").PublishBuild(NodeId{id});
  }
}

// Lookups saturate the office's CPU, and its limit on bulk needs 10 s for the first copy.
TEST(ReleaseTest, LateOriginKeepsItsRateForACrowd) {
  const Scenario scenario = MakeScenario(
      FormatNode("office", 200, 200) + FormatNode("home", 50, 50, "buffer_ms = 100\ncount = 3") +
      FormatNode("home-client", 50, 200, "buffer_ms = 100\ncount = 4") +
      FormatRelease(4, "home-?") +
      FormatTraffic("interactive", "home-client-*", "office", "rate_per_s = 300"));
  for (const bool has_crowd : {false, true}) {
    WorkloadRunner runner(scenario, {.packet_cost = 100us});
    runner.GetSimulator().RunUntil(900ms);
    if (has_crowd) {
      AddCrowd(runner);
    }
    runner.GetSimulator().RunUntil(6s);
    EXPECT_EQ(runner.GetResults().fetches.size(), has_crowd ? 3 : 0);
  }
}

TEST(ReleaseTest, ReaderInACrowdDelaysTheAnnouncementOfItsEnd) {
  const Scenario scenario =
      MakeScenario(FormatNode("office", 50, 50) + FormatNode("home-0", 50, 50) + FormatRelease(1));
  for (const bool has_crowd : {false, true}) {
    WorkloadRunner runner(scenario);
    runner.GetSimulator().RunUntil(900ms);
    if (has_crowd) {
      AddCrowd(runner);
    }
    runner.GetSimulator().RunUntil(5s);
    ASSERT_EQ(runner.GetResults().fetches.size(), 1);
    const swarm::MemberCounts counts = GetRelease(runner, "office").PublishBuild(NodeId{1});
    EXPECT_EQ(counts.holder_count, has_crowd ? 0 : 1);
  }
}

TEST(ReleaseTest, SilentSourcesAreReplacedWithinSeconds) {
  const Scenario scenario =
      MakeSwarmScenario(FormatEvent(4, "isolate", "node = 'home-*'\nfraction = 0.34"), 20);
  // Their streams fail only at 14 s.
  EXPECT_LT(WorkloadRunner(scenario).Run().release.end_s, 14);
}

// A reader may get a repeated piece once its own requests cover the last unsent ones.
TEST(ReleaseTest, OriginSendsEachPieceOnceBeforeItRepeatsOne) {
  const Scenario scenario = MakeSwarmScenario();
  WorkloadRunner runner(scenario);
  runner.Run();
  const std::vector<swarm::PieceIndex>& reads = GetRelease(runner, "office").ListReadPieces();
  const size_t count = ReleaseLayout(scenario).piece_sizes.size();
  const auto count_distinct = [&](size_t read_count) {
    return std::set(reads.begin(), reads.begin() + std::min(read_count, reads.size())).size();
  };
  EXPECT_EQ(count_distinct(count * 3 / 4), count * 3 / 4);
  EXPECT_EQ(count_distinct(count * 13 / 10), count);
}

TEST(ReleaseTest, CorruptSourcesCostOnlyTime) {
  const Scenario scenario = MakeSwarmScenario();
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(0s);
  for (const char* name : {"home-0", "home-1", "home-2"}) {
    GetRelease(runner, name).CorruptServedPieces();
  }
  ExpectBoundRatioBelow(runner, 2.5);
  // Each reader leaves it after the first piece.
  EXPECT_GT(GetRelease(runner, "home-0").GetHost().GetServedSize(), 0);
  EXPECT_LT(GetRelease(runner, "home-0").GetHost().GetServedSize(), 2'500'000);
}

// If the tracker ignores NATs, relays carry many pieces, and the median takes twice the bound.
TEST(ReleaseTest, SymmetricNatsDoNotStarve) {
  const Scenario scenario = MakeScenario(
      FormatNode("office", 20, 50, "buffer_ms = 200") +
      FormatNode("office-b", 10, 50, "buffer_ms = 200") +
      FormatNode("home-open", 20, 50, "buffer_ms = 200\ncount = 3") +
      FormatNode("home-cone", 8, 50, "buffer_ms = 200\ncount = 10\nnat = 'port-restricted'") +
      FormatNode("home-symmetric", 8, 50, "buffer_ms = 200\ncount = 7\nnat = 'symmetric'") +
      FormatRelease(10));
  const FetchMetrics fetch = WorkloadRunner(scenario).Run().release.fetches.at(0);
  EXPECT_LT(fetch.time_s.p50 / fetch.bound_s, 1.83);
  EXPECT_LT(fetch.bound_ratio, 2.3);
}

// Homes behind symmetric NATs reach each other only through a relay. The parameter adds relays
// that are too narrow for all of them.
class RelayedReleaseTest : public testing::TestWithParam<std::string> {};

TEST_P(RelayedReleaseTest, IsNotSlowerThanItsOriginAlone) {
  constexpr int kHomeCount = 20;
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 20, 100, "buffer_ms = 300") +
          FormatNode("home", 5, 50,
                     fmt::format("buffer_ms = 300\nnat = 'symmetric'\ncount = {}", kHomeCount)) +
          GetParam() + FormatRelease(2) +
          FormatTraffic("interactive", "home-*", "office", "rate_per_s = 1") +
          FormatPath("*", "*", 40, "loss_percent = 1"),
      "settle_s = 10\nduration_s = 35");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_EQ(metrics.release.fetches.at(0).failed_count, 0);
  // The count includes headers and lookups.
  EXPECT_LT(metrics.release.origin_copy_count, 1.4 * kHomeCount);
  EXPECT_EQ(metrics.labels.at(0).failed_count, 0);
  EXPECT_LT(metrics.labels.at(0).floor_ratio.p50, 1.2);
}

constexpr std::array kRelayNames = {"None", "Office", "Homes"};
INSTANTIATE_TEST_SUITE_P(Relays, RelayedReleaseTest,
                         testing::Values("", FormatNode("office-b", 2, 100, "buffer_ms = 300"),
                                         FormatNode("home-open", 2, 50,
                                                    "buffer_ms = 300\ncount = 2")),
                         [](const auto& info) { return kRelayNames.at(info.index); });

// The origin alone would need 64 s.
TEST(ReleaseTest, AnotherOfficeRelaysBetweenSymmetricNats) {
  const Scenario scenario = MakeScenario(
      FormatNode("office", 5, 100, "buffer_ms = 300") + FormatNode("office-b", 100, 100) +
      FormatNode("home", 5, 50, "buffer_ms = 300\nnat = 'symmetric'\ncount = 10") +
      FormatRelease(4));
  EXPECT_LT(WorkloadRunner(scenario).Run().release.end_s, 25);
}

// The swarm's sessions must go through the far office, and later requests through the origin.
// The late fetch prolongs the run.
TEST(ReleaseTest, RequestsBetweenReadersTakeTheBestRouteAfterARelease) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 20, 100, "buffer_ms = 300") + FormatNode("office-b", 100, 100) +
          FormatNode("home-a", 10, 50, "buffer_ms = 300\nnat = 'symmetric'\ncount = 5") +
          FormatNode("home-b", 10, 50, "buffer_ms = 300\nnat = 'symmetric'") +
          FormatNode("office-c", 10, 50) + FormatRelease(5) + FormatLateFetch("office-c", 35) +
          FormatTraffic("interactive", "home-a*", "home-b", "rate_per_s = 0.2\nstart_s = 20") +
          FormatPath("*", "*", 40) + FormatPath("*", "office-*", 150),
      "settle_s = 10\nduration_s = 60");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_LT(metrics.release.fetches.at(0).time_s.p99, 15);
  EXPECT_LT(metrics.labels.at(0).time_ms.p99, 250);
}

// The relay halves the round trip between the homes. The late fetch prolongs the run.
TEST(ReleaseTest, ReadersPreferDirectPathsAndCloseTheirSessionsAfterARelease) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 10, 100) + FormatNode("office-b", 200, 200) +
          FormatNode("home", 10, 50, "buffer_ms = 300\nnat = 'port-restricted'\ncount = 12") +
          FormatNode("office-c", 10, 50) + FormatRelease(6) + FormatLateFetch("office-c", 30) +
          FormatPath("*", "*", 160) + FormatPath("*", "office-b", 40),
      "settle_s = 10\nduration_s = 60");
  WorkloadRunner runner(scenario);
  Simulator& simulator = runner.GetSimulator();
  simulator.RunUntil(25s);
  ASSERT_EQ(runner.GetResults().fetches.size(), 12);
  for (int index = 0; index < 12; ++index) {
    const Node& home = *simulator.WakeNode(GetIndex(simulator, fmt::format("home-{}", index)));
    for (const SessionMetrics& session : home.ListSessions()) {
      EXPECT_TRUE(!session.is_opener || home.GetMembers().IsOffice(session.peer));
    }
  }
  EXPECT_LT(simulator.WakeNode(GetIndex(simulator, "office-b"))->GetCounters().relayed_bytes, 9e6);
}

// The parameter is the start of the requests in seconds: before, during or just after the download.
class RequestsToASourceTest : public testing::TestWithParam<double> {};

// The route through the origin takes 40 ms, and the direct path 160 ms. Between two requests, the
// session has no stream. The last fetch prolongs the run.
TEST_P(RequestsToASourceTest, TakeTheBestRouteAfterTheDownload) {
  const auto format_requests = [](std::string_view label, double start_s, double stop_s) {
    return FormatTraffic("interactive", "home", "office-b",
                         fmt::format("label = '{}'\nrate_per_s = 3\nresponse_bytes = 1000\n"
                                     "start_s = {}\nstop_s = {}",
                                     label, start_s, stop_s));
  };
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 20, 100) + FormatNode("office-b", 100, 100) +
          FormatNode("home", 10, 20) + FormatNode("office-c", 10, 50) +
          FormatRelease(6, "office-b") + FormatLateFetch("home", 10) +
          FormatLateFetch("office-c", 35) + format_requests("early", GetParam(), 20) +
          format_requests("after", 20, 35) + FormatPath("*", "*", 160) +
          FormatPath("*", "office", 20),
      "settle_s = 10\nduration_s = 60");
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(20s);
  ASSERT_EQ(runner.GetResults().fetches.size(), 2);
  ASSERT_GT(GetRelease(runner, "office-b").GetHost().GetServedSize(), 0);
  const Metrics metrics = runner.Run();
  ASSERT_EQ(metrics.labels.at(0).label, "after");
  EXPECT_LT(metrics.labels.at(0).time_ms.max, 60) << FormatTextReport(metrics);
}

INSTANTIATE_TEST_SUITE_P(StartTimes, RequestsToASourceTest, testing::Values(6, 11, 13));

// The route through the origin takes 40 ms, and the session's only circuit 160 ms.
TEST(ReleaseTest, FirstRequestToASourceTakesTheBestRoute) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 20, 100) + FormatNode("office-b", 100, 100) +
          FormatNode("home", 10, 20) + FormatRelease(12, "office-b") + FormatLateFetch("home", 10) +
          FormatTraffic("interactive", "home", "office-b",
                        "rate_per_s = 3\nresponse_bytes = 1000\nstart_s = 12") +
          FormatPath("*", "*", 160) + FormatPath("*", "office", 20),
      "settle_s = 10\nduration_s = 40");
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(12s);
  ASSERT_GT(GetRelease(runner, "office-b").GetHost().GetServedSize(), 0);
  const Metrics metrics = runner.Run();
  EXPECT_LT(metrics.labels.at(0).time_ms.max, 60) << FormatTextReport(metrics);
}

// The swarm's sessions take the slow direct paths, and requests the origin.
TEST(ReleaseTest, FirstRequestBetweenReadersTakesTheBestRouteDuringARelease) {
  const Scenario scenario =
      MakeTestScenario(FormatNode("office", 20, 100, "buffer_ms = 300") +
                           FormatNode("home-a", 10, 50, "buffer_ms = 300\ncount = 7") +
                           FormatNode("home-b", 10, 50, "buffer_ms = 300") + FormatRelease(10) +
                           FormatTraffic("interactive", "home-a*", "home-b",
                                         "rate_per_s = 1\nstart_s = 3\nstop_s = 5") +
                           FormatPath("*", "*", 240) + FormatPath("*", "office", 50),
                       "settle_s = 10\nduration_s = 20");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  EXPECT_LT(metrics.labels.at(0).time_ms.p99, 220);
}

// The mesh has just started, so no report has the origin's link to home-b, and that route ranks
// behind the measured direct path of 240 ms.
TEST(ReleaseTest, FirstRequestBetweenReadersIsCopiedToAnUnmeasuredRelay) {
  const std::string keys = "buffer_ms = 300\nnat = 'port-restricted'\n";
  int late_run_count = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    const Scenario scenario = MakeTestScenario(
        FormatNode("office", 20, 100, "buffer_ms = 300") +
            FormatNode("office-far", 20, 100, "buffer_ms = 300\ncount = 8") +
            FormatNode("home-a", 10, 50, keys + "count = 7") + FormatNode("home-b", 10, 50, keys) +
            FormatRelease(10) +
            FormatTraffic("interactive", "home-a*", "home-b",
                          "rate_per_s = 3\nresponse_bytes = 1000\nstart_s = 2\nstop_s = 3") +
            FormatPath("*", "*", 240) + FormatPath("*", "office", 50) +
            FormatPath("home-b", "office-far*", 10),
        fmt::format("seed = {}\nsettle_s = 0.5\nduration_s = 4", seed));
    late_run_count += WorkloadRunner(scenario).Run().labels.at(0).time_ms.max > 220 ? 1 : 0;
  }
  EXPECT_LE(late_run_count, 3);
}

// home-holder has the build by 12 s. The office is then too slow to matter.
class HolderTest : public testing::Test {
 protected:
  void Start(const std::string& tables = "") {
    scenario_ =
        MakeScenario(FormatNode("office", 30, 100) + FormatNode("office-b", 100, 100) +
                     FormatNode("home-holder", 10, 100) + FormatNode("home-reader", 10, 100) +
                     FormatNode("home-other", 10, 100) + FormatRelease(20, "home-holder") +
                     FormatLateFetch("home-reader", 12) +
                     FormatEvent(11, "set_rate", "node = 'office'\nup_mbit = 1") + tables);
    runner_.emplace(scenario_);
    runner_->GetSimulator().RunUntil(12s);
    ASSERT_EQ(runner_->GetResults().fetches.size(), 1);
  }

  // Between 17 s and 23 s.
  double MeasureServedMbit() {
    runner_->GetSimulator().RunUntil(17s);
    const uint64_t start_size = GetHolder().GetServedSize();
    runner_->GetSimulator().RunFor(6s);
    return Bandwidth::FromBytes(static_cast<double>(GetHolder().GetServedSize() - start_size), 6s)
        .ToMbps();
  }

  swarm::SwarmHost& GetHolder() { return GetRelease(*runner_, "home-holder").GetHost(); }

  // Returns true if the holder answers a subscription of home-other with `grant`.
  bool IsAdmitted(const swarm::Grant& grant) { return IsSubscribed({swarm_, grant}); }
  bool IsSubscribed(const swarm::Subscription& subscription) {
    Simulator& simulator = runner_->GetSimulator();
    StreamHost& streams = simulator.WakeNode(GetIndex(simulator, "home-other"))->GetStreams();
    const StreamHandle handle =
        streams.Open(GetNodeId("home-holder"), swarm::kPieceService, {}).value();
    swarm::FrameChannel channel(streams, handle, swarm::kMaxPayloadSize);
    channel.QueueFrame(swarm::FrameType::kSubscribe, subscription.Encode());
    channel.Flush();
    simulator.RunFor(1s);
    simulator.WakeNode(GetIndex(simulator, "home-other"));
    return channel.ReadFrames([](uint8_t, ByteView) { return Result<>(); }).value_or(0) > 0;
  }

  const swarm::SwarmId swarm_ = swarm::ComputeSwarmId(GetNodeId("office"), "builds", {});
  Scenario scenario_;
  std::optional<WorkloadRunner> runner_;
};

// A trial of a relay can lower the rate by a quarter for most of the interval.
TEST_F(HolderTest, ServesAtTheRateOfItsUplink) {
  Start();
  EXPECT_GT(MeasureServedMbit(), 6.5);
}

TEST_F(HolderTest, ObeysTheOwnersRateCap) {
  Start();
  GetHolder().SetLimits({.max_rate = Bandwidth::FromMbps(4)});
  EXPECT_NEAR(MeasureServedMbit(), 3.5, 0.5);
}

TEST_F(HolderTest, YieldsToTheOwnersUpload) {
  Start(FormatTraffic("bulk", "home-holder", "office-b", "direction = 'push'\nstart_s = 14"));
  EXPECT_NEAR(MeasureServedMbit(), 0.8, 0.5);
}

TEST_F(HolderTest, AdmitsOnlyARecentGrantForTheReaderAndTheVersion) {
  Start();
  const SigningKey origin_key(Secret{1});
  const CertificateClaims reader = GetNode(runner_->GetSimulator(), "office")
                                       .GetMembers()
                                       .FindRecord("home-other")
                                       ->GetCertificate();
  CertificateClaims former_reader = reader;
  former_reader.groups.emplace_back("artists");
  const WallTime now = GetRelease(*runner_, "office").GetWallTime();
  using swarm::Grant;
  EXPECT_TRUE(IsAdmitted(Grant::Issue(origin_key, swarm_, reader, now)));
  EXPECT_FALSE(IsAdmitted(Grant::Issue(SigningKey(Secret{2}), swarm_, reader, now)));
  EXPECT_FALSE(IsAdmitted(Grant::Issue(origin_key, {}, reader, now)));
  EXPECT_FALSE(IsAdmitted(Grant::Issue(origin_key, swarm_, {.name = "home-reader"}, now)));
  EXPECT_FALSE(IsAdmitted(Grant::Issue(origin_key, swarm_, former_reader, now)));
  EXPECT_FALSE(IsAdmitted(Grant::Issue(origin_key, swarm_, reader, now - 6min)));
}

struct StalledStore : swarm::PieceStore {
  void ReadPiece(swarm::PieceIndex /*index*/, Bytes /*selection*/, Callback /*callback*/) override {
  }
};

struct NullObserver : swarm::DownloadObserver {
  void HandlePiece(swarm::PieceIndex /*index*/, ByteView /*payload*/,
                   bool /*is_from_origin*/) override {}
  void HandleFailure(const Error& /*error*/) override {}
};

// When the holder begins to serve the version.
enum class VersionStart : uint8_t { kBeforeDenial, kAfterDenial, kAfterManifest };

class ManifestDenialTest : public HolderTest, public testing::WithParamInterface<VersionStart> {};

TEST_P(ManifestDenialTest, SourceOfAManifestRefusesTheGrantForItsVersion) {
  Start();
  Simulator& simulator = runner_->GetSimulator();
  const auto get_host = [&](const char* name) -> auto& {
    return GetRelease(*runner_, name).GetHost();
  };
  const NodeId origin = GetNodeId("office");
  const swarm::SwarmId manifest = swarm::ComputeSwarmId(origin, "builds", {1});
  const swarm::SwarmId version = swarm::ComputeSwarmId(origin, "builds", {2});
  std::string denied_name;
  const auto is_allowed = [&](const Certificate& member) { return member.name != denied_name; };
  get_host("office").Publish(version, GetNodeId("home-holder"), is_allowed, [] {}, std::nullopt);
  get_host("office").Publish(manifest, GetNodeId("home-holder"), is_allowed, [] {}, version);
  std::list<swarm::Participant> holders;
  const auto start_serving = [&](const swarm::SwarmId& swarm) {
    holders.emplace_back(get_host("home-holder"), swarm, origin, nullptr);
    holders.back().StartServing(std::make_shared<StalledStore>(), 1);
    holders.back().AddPiece(0);
    simulator.RunFor(3s);
  };
  start_serving(manifest);
  if (GetParam() == VersionStart::kBeforeDenial) {
    start_serving(version);
  }
  NullObserver observer;
  swarm::Participant reader(get_host("home-other"), manifest, origin, nullptr);
  reader.StartDownload({{.size = 1000}}, std::nullopt, observer);
  simulator.RunFor(3s);
  const auto issue_grant = [&] {
    return swarm::Grant::Issue(
        SigningKey(Secret{1}), version,
        GetNode(simulator, "office").GetMembers().FindRecord("home-other")->GetCertificate(),
        GetRelease(*runner_, "office").GetWallTime());
  };
  const swarm::Grant grant = issue_grant();
  EXPECT_TRUE(IsSubscribed({manifest, grant}));

  denied_name = "home-other";
  get_host("office").SetLimits({});
  simulator.RunFor(3s);
  if (GetParam() == VersionStart::kAfterManifest) {
    holders.clear();
  }
  if (GetParam() != VersionStart::kBeforeDenial) {
    start_serving(version);
  }
  EXPECT_FALSE(IsSubscribed({manifest, grant}));
  EXPECT_FALSE(IsSubscribed({version, grant}));
  EXPECT_TRUE(IsSubscribed({version, issue_grant()}));
}

INSTANTIATE_TEST_SUITE_P(VersionStarts, ManifestDenialTest,
                         testing::Values(VersionStart::kBeforeDenial, VersionStart::kAfterDenial,
                                         VersionStart::kAfterManifest));

}  // namespace
}  // namespace vantage::testbed
