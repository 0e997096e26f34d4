// Replication of records and revocations, readiness, and the cost of the control plane.

#include "directory/directory.h"

#include <gtest/gtest.h>

#include <numeric>
#include <ranges>

#include "directory_test_support.h"
#include "simulator/footprint.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

TEST(DirectoryTest, OfficeThatRestartsWithoutRecordsDoesNotLowerTheMemberCountOfItsHomes) {
  const Scenario scenario = MakeMesh(40, 2);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  simulator.GetDisk(GetIndex(simulator, "office-0")).clear();
  simulator.Restart(GetIndex(simulator, "office-0"));
  const auto has_low_count = [&] {
    return std::ranges::any_of(std::views::iota(0, 40), [&](NodeIndex home) {
      return simulator.FindNode(home)->GetStatus().member_count < 42;
    });
  };
  EXPECT_FALSE(simulator.RunUntil(has_low_count, 10s));
}

TEST(DirectoryTest, HomesWithoutASeedAreNotReadyAndFailTheirStreams) {
  const Scenario scenario = MakeMesh(4, 2);
  Simulator simulator(scenario, {.start_spread = 0s});
  simulator.RunFor(1ms);
  simulator.Kill(GetIndex(simulator, "office-0"));
  simulator.Kill(GetIndex(simulator, "office-1"));
  simulator.RunFor(2999ms);
  EXPECT_EQ(CountNodes(simulator, IsReady), 0);

  const Result<PingReport> ping = RunPing(simulator, "home-0", "office-0");
  ASSERT_FALSE(ping);
  EXPECT_EQ(ping.error().code, ErrorCode::kUnreachable) << ping.error().ToString();
  for (const SeedReport& seed : WakeRouter(simulator, "home-0").GetDiagnostics().seeds) {
    EXPECT_EQ(seed.state, SeedReport::State::kNoAnswer);
  }
}

TEST(DirectoryTest, StreamOpenedAtTheStartWaitsForTheRecord) {
  const Scenario scenario = MakeMesh(4, 2);
  Simulator simulator(scenario, {.start_spread = 0s});
  simulator.RunFor(1ms);
  const Result<PingReport> ping = RunPing(simulator, "home-0", "home-3");
  EXPECT_TRUE(ping) << ping.error().ToString();
}

// More than 256 records make anti-entropy compare buckets.
TEST(DirectoryTest, OfficeWithAnEmptyDiskRegainsEveryRecord) {
  constexpr size_t kMemberCount = 272;
  const Scenario scenario = MakeMesh(kMemberCount - 2, 2);
  Simulator simulator(
      scenario, {.configure = [](NodeIndex, NodeConfig& config) { config.relay_enabled = false; }});
  const auto is_complete = [&](std::string_view office) {
    return GetNode(simulator, office).GetMembers().GetRecords().size() == kMemberCount;
  };
  simulator.RunUntil(2s);
  ASSERT_TRUE(is_complete("office-0") && is_complete("office-1"));
  for (NodeIndex home = 0; home < kMemberCount - 2; ++home) {
    simulator.Kill(home);
  }

  simulator.GetDisk(GetIndex(simulator, "office-1")).clear();
  simulator.Restart(GetIndex(simulator, "office-1"));
  EXPECT_TRUE(simulator.RunUntil([&] { return is_complete("office-1"); }, 10s));
}

TEST(DirectoryTest, NodeWithAnOldDiskAndClockRaisesItsVersion) {
  const Scenario scenario = MakeMesh(2, 2);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  const NodeIndex home = GetIndex(simulator, "home-0");
  const auto get_record = [&](std::string_view holder) {
    return GetNode(simulator, holder).GetMembers().FindRecord("home-0");
  };
  const MemberRecordPtr old_record = get_record("office-0");

  simulator.GetDisk(home).clear();
  simulator.StepWallClock(home, -24h);
  simulator.Restart(home);
  simulator.RunFor(5s);

  for (const std::string_view office : {"office-0", "office-1"}) {
    EXPECT_GT(get_record(office)->version, old_record->version);
    EXPECT_NE(get_record(office)->incarnation, old_record->incarnation);
  }
  EXPECT_TRUE(RunPing(simulator, "home-1", "home-0"));
  EXPECT_FALSE(WakeRouter(simulator, "home-0").GetDirectory().GetOwnRecord().IsCloned());
}

TEST(DirectoryTest, RevocationReachesEveryNodeWithinTenSeconds) {
  const Scenario scenario = MakeMesh(30, 5);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  simulator.Pause(GetIndex(simulator, "office-4"));

  const auto report = Revoke(simulator, "home-0", SignRevocation(simulator, "home-7"));
  EXPECT_LE(simulator.GetNow(), 10s);
  EXPECT_EQ(report->stored.size(), 4);
  EXPECT_EQ(report->not_stored, std::vector<std::string>{"office-4"});
  // The paused office and the revoked home are the only ones that may lack it.
  const size_t exempt_count = HasRevocation(GetNode(simulator, "home-7")) ? 1 : 2;
  EXPECT_EQ(CountNodes(simulator, HasRevocation), 35 - exempt_count);
  EXPECT_FALSE(RunPing(simulator, "home-7", "office-0"));

  simulator.Resume(GetIndex(simulator, "office-4"));
  EXPECT_TRUE(
      simulator.RunUntil([&] { return HasRevocation(GetNode(simulator, "office-4")); }, 10s));
}

void ExpectGroupChangeEverywhere(int home_count, int office_count, std::string_view timing) {
  const Scenario scenario = MakeMesh(home_count, office_count, "", timing);
  Simulator simulator(scenario, {.start_spread = home_count * 10ms});
  simulator.RunUntil(0s);
  const Issuer signer = simulator.GetAuthority().CreateIntermediate("office-1");
  const Revocation change =
      Revocation::Sign(signer, {.name = "home-7", .group_change = {{"leads", 1, true}}}).value();
  // Only the log gets it, as if the office failed at the commit.
  WakeRouter(simulator, "office-1")
      .GetDirectory()
      .GetLog()
      .Submit(ChangeGroup{{change}}, [](const Result<>&) {});
  const auto has_change = [](const Node& node) {
    return node.GetMembers().GetRevocations().GetGroups({.name = "home-7"}).size() == 1;
  };
  while (CountNodes(simulator, has_change) < scenario.nodes.size() && simulator.GetNow() < 10s) {
    simulator.RunFor(100ms);
  }
  testing::Test::RecordProperty("seconds", fmt::format("{}", ToSeconds(simulator.GetNow())));
  EXPECT_EQ(CountNodes(simulator, has_change), scenario.nodes.size());
  EXPECT_TRUE(RunPing(simulator, "home-7", "office-0"));
}

TEST(DirectoryTest, CommittedGroupChangeReachesEveryNodeWithinTenSeconds) {
  ExpectGroupChangeEverywhere(30, 7, "settle_s = 10\nduration_s = 20");
}

// Takes minutes and gigabytes.
TEST(DirectoryTest, DISABLED_CommittedGroupChangeReachesSixThousandHomesWithinTenSeconds) {
  ExpectGroupChangeEverywhere(6000, 40, "settle_s = 75\nduration_s = 20");
}

TEST(DirectoryTest, RevocationOfAnotherCaIsRefused) {
  const Scenario scenario = MakeMesh(2, 2);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  const Bytes foreign = Revocation::Sign(TestAuthority(99).GetRoot(), "home-1", {})->Encode();
  EXPECT_FALSE(Revoke(simulator, "office-0", foreign));
  EXPECT_EQ(CountNodes(simulator, HasRevocation), 0);
}

TEST(DirectoryTest, StoredRevocationSurvivesARestartOfEveryNode) {
  const Scenario scenario = MakeMesh(2, 2);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  ASSERT_EQ(Revoke(simulator, "home-0", SignRevocation(simulator, "home-1"))->stored.size(), 2);
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    simulator.Kill(node);
  }
  simulator.Restart(GetIndex(simulator, "office-1"));
  EXPECT_TRUE(HasRevocation(GetNode(simulator, "office-1")));
}

// The parameter is whether another office is up. Without one, the homes are the only source.
class OldDiskTest : public testing::TestWithParam<bool> {};

TEST_P(OldDiskTest, OfficeLearnsRevocationsBeforeItIsReady) {
  const Scenario scenario = MakeMesh(6, 2);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  const NodeIndex office = GetIndex(simulator, "office-0");
  const DiskImage old_disk = simulator.GetDisk(office);
  ASSERT_TRUE(Revoke(simulator, "office-0", SignRevocation(simulator, "home-5")));
  simulator.RunFor(5s);
  if (!GetParam()) {
    simulator.Kill(GetIndex(simulator, "office-1"));
  }

  simulator.GetDisk(office) = old_disk;
  simulator.Restart(office);
  ASSERT_FALSE(HasRevocation(*simulator.FindNode(office)));
  ASSERT_TRUE(simulator.RunUntil([&] { return IsReady(*simulator.FindNode(office)); }, 3s));
  EXPECT_TRUE(HasRevocation(*simulator.FindNode(office)));
}

INSTANTIATE_TEST_SUITE_P(HasOtherOffice, OldDiskTest, testing::Bool());

TEST(DirectoryTest, MemberListHasEveryMemberAndItsLastContact) {
  const Scenario scenario = MakeMesh(10, 4);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  simulator.Kill(GetIndex(simulator, "home-9"));
  simulator.RunFor(100s);

  const auto list = AwaitResult<MemberList>(simulator, [&](Router::Callback<MemberList> callback) {
    WakeRouter(simulator, "home-0").ListMembers(std::move(callback));
  });
  EXPECT_TRUE(list->is_complete);
  ASSERT_EQ(list->members.size(), 14);
  for (const MemberReport& member : list->members) {
    EXPECT_EQ(member.last_contact_age.value() >= 95s, member.name == "home-9") << member.name;
  }
}

TEST(DirectoryTest, RequestsContinueWhileEveryOtherOfficeIsDown) {
  const Scenario scenario = MakeMesh(
      4, 4,
      FormatTraffic("interactive", "home-*", "office-3",
                    "rate_per_s = 2\nrequest_bytes = 200\nresponse_bytes = 2000") +
          FormatEvent(2, "kill", "node = 'office-0'") +
          FormatEvent(2, "kill", "node = 'office-1'") + FormatEvent(2, "kill", "node = 'office-2'"),
      "settle_s = 6\nduration_s = 60");
  const LabelMetrics label = WorkloadRunner(scenario).Run().labels.at(0);
  EXPECT_EQ(label.failed_count, 0);
  EXPECT_LT(label.time_ms.max, 1000);
}

TEST(DirectoryTest, IdleHomeHasFewNeighborsAndUsesUnderOnePercentOfItsLink) {
  const Scenario scenario = MakeMesh(70, 3, "", "settle_s = 100\nduration_s = 30");
  WorkloadRunner runner(scenario);
  runner.Run();
  for (const auto& [node, footprint] : runner.CollectFootprints()) {
    const std::vector<uint64_t>& sent_bytes = runner.GetResults().sent_bytes.at(node);
    const Bandwidth rate =
        Bandwidth::FromBytes(std::reduce(sent_bytes.begin(), sent_bytes.end(), 0.0), 30s);
    EXPECT_LT(rate / scenario.nodes[node].uplink.rate, 0.01) << node;
    EXPECT_EQ(footprint.member_count, 73) << node;
    EXPECT_TRUE(scenario.nodes[node].is_office || footprint.neighbor_count < 50) << node;
  }
}

}  // namespace
}  // namespace vantage::testbed
