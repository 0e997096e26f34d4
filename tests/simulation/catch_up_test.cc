// When a node that has started may accept streams.

#include <gtest/gtest.h>

#include "directory/directory.h"
#include "directory_test_support.h"
#include "membership/stored_items.h"

namespace vantage::testbed {
namespace {

class CatchUpMesh {
 public:
  CatchUpMesh(int home_count, int office_count, Duration isolation = kDefaultMaxIsolation)
      : max_isolation(isolation), scenario(MakeMesh(home_count, office_count)) {
    simulator.RunUntil(0s);
  }

  DiskImage& GetDisk(std::string_view node) { return simulator.GetDisk(GetIndex(simulator, node)); }
  void Kill(std::string_view node) { simulator.Kill(GetIndex(simulator, node)); }
  void Restart(std::string_view node) { simulator.Restart(GetIndex(simulator, node)); }
  bool WaitUntilReady(std::string_view node, Duration timeout) {
    return simulator.RunUntil([&] { return IsReady(GetNode(simulator, node)); }, timeout);
  }
  bool AcceptsStreams(std::string_view node, std::string_view requester) {
    return WakeRouter(simulator, node).CheckRequester(GetNodeId(requester)).has_value();
  }
  // AcceptsStreams() schedules an event, so it cannot be the condition of Simulator::RunUntil().
  bool WaitUntilAccepting(std::string_view node, std::string_view requester, Duration timeout) {
    for (; timeout > 0s && !AcceptsStreams(node, requester); timeout -= 10ms) {
      simulator.RunFor(10ms);
    }
    return AcceptsStreams(node, requester);
  }
  Duration GetLeaseAge(std::string_view node) {
    return WakeRouter(simulator, node).GetDirectory().GetCatchUpMonitor().GetLease().GetAge();
  }
  void RestartAll() {
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      simulator.Restart(node);
    }
  }

  Duration max_isolation;
  Scenario scenario;
  Simulator simulator{scenario, {.configure = [this](NodeIndex, NodeConfig& config) {
                        config.max_isolation = max_isolation;
                      }}};
};

enum class DiskFault : uint8_t {
  kOld,
  kEmpty,
  kRevocationsDeleted,
  kRevocationsTruncated,
  kBitFlipped
};

// Revokes home-0, and restarts office-0 with `fault` on its disk.
void RevokeAndRestart(CatchUpMesh& mesh, DiskFault fault) {
  DiskImage& disk = mesh.GetDisk("office-0");
  const DiskImage old_disk = disk;
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "home-0")));
  const std::string name(kRevocationsStateName);
  if (fault == DiskFault::kOld || fault == DiskFault::kEmpty) {
    disk = fault == DiskFault::kOld ? old_disk : DiskImage();
  } else if (fault == DiskFault::kRevocationsDeleted) {
    disk.erase(name);
  } else if (fault == DiskFault::kRevocationsTruncated) {
    disk.at(name).pop_back();
  } else {
    disk.at(name).at(6) ^= 1;
  }
  mesh.Restart("office-0");
}

class DiskFaultTest : public testing::TestWithParam<DiskFault> {};

TEST_P(DiskFaultTest, OfficeWaitsForTheOtherOffice) {
  CatchUpMesh mesh(1, 2);
  // The home stays ready and never learns of its revocation.
  mesh.simulator.Pause(GetIndex(mesh.simulator, "home-0"));
  RevokeAndRestart(mesh, GetParam());
  mesh.simulator.Pause(GetIndex(mesh.simulator, "office-1"));
  mesh.Restart("home-0");
  WakeRouter(mesh.simulator, "home-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  EXPECT_FALSE(mesh.WaitUntilReady("office-0", 10min));
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));

  mesh.simulator.Resume(GetIndex(mesh.simulator, "office-1"));
  EXPECT_TRUE(mesh.WaitUntilReady("office-0", 10s));
  EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "office-0")));
}

TEST_P(DiskFaultTest, OnlyOfficeTrustsOnlyAnIntactDisk) {
  CatchUpMesh mesh(2, 1);
  RevokeAndRestart(mesh, GetParam());
  // Revocations that the homes report must not make the disk intact.
  mesh.simulator.RunFor(1min);
  mesh.Restart("office-0");
  EXPECT_EQ(mesh.WaitUntilReady("office-0", 10min), GetParam() == DiskFault::kOld);
  EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "office-0")));
}

INSTANTIATE_TEST_SUITE_P(Faults, DiskFaultTest,
                         testing::Values(DiskFault::kOld, DiskFault::kEmpty,
                                         DiskFault::kRevocationsDeleted,
                                         DiskFault::kRevocationsTruncated, DiskFault::kBitFlipped));

TEST(CatchUpTest, OverrideOfTheOnlyOfficeLastsAcrossRestarts) {
  CatchUpMesh mesh(1, 1);
  RevokeAndRestart(mesh, DiskFault::kEmpty);
  WakeRouter(mesh.simulator, "office-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  EXPECT_TRUE(IsReady(GetNode(mesh.simulator, "office-0")));
  mesh.Restart("office-0");
  EXPECT_TRUE(mesh.WaitUntilReady("office-0", 3s));
}

TEST(CatchUpTest, RequesterIsNotOneOfTheTwoHomes) {
  CatchUpMesh mesh(3, 2);
  mesh.Kill("office-1");
  mesh.Kill("home-2");
  mesh.Restart("office-0");
  mesh.simulator.RunFor(1min);
  EXPECT_TRUE(mesh.AcceptsStreams("office-0", "home-2"));
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-1"));
}

TEST(CatchUpTest, HomeCatchesUpFromOtherHomesWhileEveryOfficeIsDown) {
  CatchUpMesh mesh(6, 1);
  mesh.Kill("office-0");
  mesh.Restart("home-0");
  EXPECT_TRUE(mesh.WaitUntilReady("home-0", 30s));
}

TEST(CatchUpTest, NodesThatAreNotReadyDoNotMakeEachOtherReady) {
  CatchUpMesh mesh(6, 3);
  mesh.GetDisk("office-0").clear();
  mesh.GetDisk("office-1").clear();
  mesh.RestartAll();
  mesh.Kill("office-2");
  mesh.simulator.RunFor(2min);
  EXPECT_EQ(CountNodes(mesh.simulator, IsReady), 0);

  mesh.Kill("office-0");
  mesh.Kill("office-1");
  mesh.Restart("office-2");
  mesh.simulator.RunFor(2min);
  EXPECT_EQ(CountNodes(mesh.simulator, IsReady), 0);
}

TEST(CatchUpTest, TwoOldDisksOfThreeDoNotMakeEachOtherReady) {
  CatchUpMesh mesh(1, 3);
  const DiskImage old_disk = mesh.GetDisk("office-1");
  mesh.Kill("home-0");
  RevokeAndRestart(mesh, DiskFault::kOld);
  mesh.Kill("office-2");
  mesh.GetDisk("office-1") = old_disk;
  mesh.Restart("office-1");
  mesh.simulator.RunFor(1min);
  EXPECT_EQ(CountNodes(mesh.simulator, IsReady), 0);
}

TEST(CatchUpTest, RestartedOfficeThatMayBeRevokedDoesNotVouchForALostDisk) {
  CatchUpMesh mesh(1, 2);
  mesh.GetDisk("office-0").clear();
  mesh.RestartAll();
  EXPECT_FALSE(mesh.WaitUntilReady("office-0", 1min));
}

TEST(CatchUpTest, HomeThatIsNotReadyOpensNoStreamToAnotherHome) {
  CatchUpMesh mesh(2, 1);
  const MemberRecordPtr record =
      GetNode(mesh.simulator, "home-1").GetMembers().FindRecord("home-1");
  mesh.Kill("office-0");
  mesh.Restart("home-0");
  Node& node = *mesh.simulator.WakeNode(GetIndex(mesh.simulator, "home-0"));
  node.GetRouter().GetDirectory().Handle(record->GetId(),
                                         RecordMessage{CopyBytes(record->GetEncoded())});
  const StreamHandle stream = node.GetStreams().Open(record->GetId(), "render", {}).value();
  mesh.simulator.RunFor(3s);
  // The other home would have answered with kUnknownService.
  EXPECT_EQ(node.GetStreams().GetError(stream).value().code, ErrorCode::kUnreachable);
}

TEST(CatchUpTest, HomeAcceptsOtherHomesOnlyWhileItHearsFromAnOffice) {
  CatchUpMesh mesh(3, 1);
  const NodeIndex office = GetIndex(mesh.simulator, "office-0");
  const NodeIndex home = GetIndex(mesh.simulator, "home-0");
  mesh.simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    return packet.source != office || packet.destination != home;
  });
  for (int second = 0; second < 60; ++second) {
    mesh.simulator.RunFor(1s);
    EXPECT_TRUE(mesh.AcceptsStreams("home-0", "home-1")) << second;
  }
  mesh.simulator.SetPacketFilter(
      [&](const NetworkPacket& packet) { return packet.source != office; });
  mesh.simulator.RunFor(10s);
  EXPECT_FALSE(mesh.AcceptsStreams("home-0", "home-1"));
  WakeRouter(mesh.simulator, "home-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  EXPECT_TRUE(mesh.AcceptsStreams("home-0", "home-1"));
}

// Cuts `isolated_names` off, and then revokes home-1 at office-1.
void RevokeBehindPartition(CatchUpMesh& mesh, const std::set<std::string_view>& isolated_names) {
  std::set<NodeIndex> isolated;
  for (const std::string_view name : isolated_names) {
    isolated.insert(GetIndex(mesh.simulator, name));
  }
  mesh.simulator.SetPacketFilter([isolated](const NetworkPacket& packet) {
    return isolated.contains(packet.source) == isolated.contains(packet.destination);
  });
  mesh.simulator.RunFor(15s);
  ASSERT_TRUE(Revoke(mesh.simulator, "office-1", SignRevocation(mesh.simulator, "home-1")));
  mesh.simulator.RunFor(15s);
}

TEST(CatchUpTest, OfficeThatIsNotReadyRenewsNoLease) {
  CatchUpMesh mesh(2, 2);
  mesh.Kill("office-0");
  RevokeBehindPartition(mesh, {"office-0", "home-0"});
  mesh.Restart("office-0");
  for (int step = 0; step < 600; ++step) {
    mesh.simulator.RunFor(100ms);
    ASSERT_FALSE(mesh.AcceptsStreams("home-0", "home-1")) << step;
  }
  WakeRouter(mesh.simulator, "office-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  EXPECT_TRUE(mesh.WaitUntilAccepting("home-0", "home-1", 5s));
}

TEST(CatchUpTest, HomeThatReconnectsFetchesTheRevocationsBeforeItServes) {
  CatchUpMesh mesh(2, 2);
  RevokeBehindPartition(mesh, {"home-0"});
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  ASSERT_TRUE(mesh.WaitUntilAccepting("home-0", "home-1", 30s));
  EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "home-0")));
}

TEST(CatchUpTest, HomeThatWasPausedFetchesTheRevocationsBeforeItServes) {
  CatchUpMesh mesh(2, 2);
  const NodeIndex home = GetIndex(mesh.simulator, "home-0");
  mesh.simulator.Pause(home);
  RevokeBehindPartition(mesh, {"home-0"});
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  mesh.simulator.Resume(home);
  ASSERT_TRUE(mesh.WaitUntilAccepting("home-0", "home-1", 5s));
  EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "home-0")));
}

TEST(CatchUpTest, OutageThatLeavesTheLinkUpDoesNotHideARevocation) {
  for (int delay_s = 0; delay_s < 20; ++delay_s) {
    CatchUpMesh mesh(1, 1);
    mesh.simulator.RunFor(1min + std::chrono::seconds(delay_s));
    mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return false; });
    ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "former")));
    mesh.simulator.RunFor(6s);
    mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
    mesh.simulator.RunFor(8s);
    EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "home-0")) ||
                !mesh.AcceptsStreams("home-0", "former"))
        << delay_s;
  }
}

TEST(CatchUpTest, LeaseLastsWhileOneOfManyNeighborsReachesAnOffice) {
  constexpr int kHomeCount = 20;
  CatchUpMesh mesh(kHomeCount, 1);
  for (int index = 1; index < kHomeCount; ++index) {
    ASSERT_TRUE(RunPing(mesh.simulator, fmt::format("home-{}", index), "home-0"));
  }
  const NodeIndex office = GetIndex(mesh.simulator, "office-0");
  const NodeIndex gateway = GetIndex(mesh.simulator, "home-1");
  mesh.simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    return packet.source != office || packet.destination == gateway;
  });
  mesh.simulator.RunFor(20s);
  for (int second = 0; second < 100; ++second) {
    mesh.simulator.RunFor(1s);
    ASSERT_TRUE(mesh.AcceptsStreams("home-0", "home-1")) << second;
  }
}

TEST(CatchUpTest, HomesWithoutALeaseDoNotVouchForALostDisk) {
  CatchUpMesh mesh(5, 2);
  mesh.Kill("office-0");
  RevokeBehindPartition(mesh, {"office-0", "home-0", "home-2", "home-3", "home-4"});
  for (const bool is_forced : {false, true}) {
    for (const std::string_view home : {"home-0", "home-2", "home-3", "home-4"}) {
      if (is_forced) {
        WakeRouter(mesh.simulator, home).GetDirectory().GetCatchUpMonitor().ForceReady();
      }
    }
    mesh.GetDisk("office-0").clear();
    mesh.Restart("office-0");
    mesh.simulator.RunFor(2min);
    EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-1")) << is_forced;
  }
}

TEST(CatchUpTest, HomesWhoseLeasePredatesARevocationDoNotVouchForALostDisk) {
  CatchUpMesh mesh(5, 1);
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return false; });
  RevokeAndRestart(mesh, DiskFault::kRevocationsDeleted);
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  EXPECT_FALSE(mesh.WaitUntilAccepting("office-0", "home-0", 20s));
}

// Crashes the only office at each phase of its keepalives. Returns the first refusal, or "".
std::string FindRefusalBetweenHomes(Duration downtime) {
  for (int delay_ms = 0; delay_ms < 10000; delay_ms += 500) {
    CatchUpMesh mesh(2, 1);
    EXPECT_TRUE(RunPing(mesh.simulator, "home-0", "home-1"));
    mesh.simulator.RunFor(30s + std::chrono::milliseconds(delay_ms));
    const auto get_streams = [&]() -> StreamHost& {
      return mesh.simulator.WakeNode(GetIndex(mesh.simulator, "home-0"))->GetStreams();
    };
    mesh.Kill("office-0");
    std::vector<StreamHandle> streams;
    for (int step = 0; step < 100; ++step) {
      if (step * 100ms == downtime) {
        mesh.Restart("office-0");
      }
      streams.push_back(get_streams().Open(GetNodeId("home-1"), "render", {}).value());
      mesh.simulator.RunFor(100ms);
    }
    mesh.simulator.RunFor(5s);
    // The other home looks for the service only after it has admitted the opener.
    for (const StreamHandle stream : streams) {
      const Error error = get_streams().GetError(stream).value();
      if (error.code != ErrorCode::kUnknownService) {
        return error.message;
      }
    }
  }
  return "";
}

TEST(CatchUpTest, CrashOfTheOnlyOfficeFailsNoStreamBetweenHomes) {
  EXPECT_EQ(FindRefusalBetweenHomes(1s), "");
}

// A lease starts at the office's last keepalive, so a longer outage can fail streams.
TEST(CatchUpTest, CrashOfTheOnlyOfficeEndsEveryLeaseWithinTenSeconds) {
  EXPECT_NE(FindRefusalBetweenHomes(1min).find("has not heard from an"), std::string::npos);
}

TEST(CatchUpTest, StatusThatWaitedDuringAPauseRenewsNoLease) {
  CatchUpMesh mesh(2, 1);
  const NodeIndex home = GetIndex(mesh.simulator, "home-0");
  mesh.simulator.Pause(home);
  mesh.Kill("office-0");
  mesh.simulator.RunFor(25s);
  mesh.simulator.Resume(home);
  mesh.simulator.RunFor(1ms);
  // A socket's backlog can outlast the first turn after the pause.
  Directory& directory = WakeRouter(mesh.simulator, "home-0").GetDirectory();
  directory.GetCatchUpMonitor().GetLease().SetDatagramTime(Instant());
  directory.Handle(GetNodeId("office-0"), StatusMessage{.health = {.is_ready = true}});
  EXPECT_FALSE(mesh.AcceptsStreams("home-0", "home-1"));
}

TEST(CatchUpTest, LeaseEndsWhileAnAnnouncedRevocationCannotBeFetched) {
  CatchUpMesh mesh(1, 1);
  // Keepalives and digests pass, but the setup of a session does not.
  mesh.simulator.SetPacketFilter([](const NetworkPacket& packet) { return packet.size < 200; });
  // An office pushes no revocation of a batch, and announces only the digest.
  const DirectoryItems batch{.revocations = {SignRevocation(mesh.simulator, "first"),
                                             SignRevocation(mesh.simulator, "second")}};
  ASSERT_TRUE(WakeRouter(mesh.simulator, "office-0").GetDirectory().Respond(batch));
  mesh.simulator.RunFor(10s);
  ASSERT_FALSE(HasRevocation(GetNode(mesh.simulator, "home-0")));
  EXPECT_FALSE(mesh.AcceptsStreams("home-0", "first"));
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  EXPECT_TRUE(mesh.WaitUntilAccepting("home-0", "third", 30s));
  EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "home-0")));
}

TEST(CatchUpTest, HomeThatItsOfficeDoesNotHearMissesNoRevocation) {
  for (int delay_s = 0; delay_s < 40; delay_s += 4) {
    CatchUpMesh mesh(1, 1);
    const NodeIndex home = GetIndex(mesh.simulator, "home-0");
    mesh.simulator.SetPacketFilter(
        [&](const NetworkPacket& packet) { return packet.source != home; });
    mesh.simulator.RunFor(std::chrono::seconds(delay_s));
    ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "former")));
    mesh.simulator.RunFor(10s);
    EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "home-0")) ||
                !mesh.AcceptsStreams("home-0", "former"))
        << delay_s;
  }
}

constexpr Duration kMaxIsolation = 5min;

TEST(OfficeLeaseTest, CutOffOfficeAndItsHomesStopAdmittingAfterTheBound) {
  for (const int office_count : {2, 3, 7}) {
    SCOPED_TRACE(office_count);
    CatchUpMesh mesh(2, office_count, kMaxIsolation);
    mesh.simulator.RunFor(30s);
    RevokeBehindPartition(mesh, {"office-0", "home-0"});
    // That has taken 30 s, and up to 10 s for the command.
    mesh.simulator.RunFor(OfficeLease::kAlarmAge - 30s);
    EXPECT_GE(mesh.GetLeaseAge("office-0"), OfficeLease::kAlarmAge);
    mesh.simulator.RunFor(kMaxIsolation - 90s);
    EXPECT_TRUE(mesh.AcceptsStreams("office-0", "home-0"));
    EXPECT_TRUE(mesh.AcceptsStreams("home-0", "home-1"));
    mesh.simulator.RunFor(45s);
    EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-1"));
    EXPECT_FALSE(mesh.AcceptsStreams("office-0", "office-1"));
    EXPECT_EQ(mesh.AcceptsStreams("office-1", "home-0"), office_count > 2);
    mesh.simulator.RunFor(40s);
    EXPECT_FALSE(mesh.AcceptsStreams("home-0", "home-1"));

    mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
    ASSERT_TRUE(mesh.WaitUntilAccepting("office-0", "home-0", 1min));
    EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, "office-0")));
    EXPECT_TRUE(mesh.WaitUntilAccepting("office-1", "home-0", 10s));
  }
}

TEST(OfficeLeaseTest, MinorityDoesNotRenewItsOwnLeases) {
  CatchUpMesh mesh(2, 5, kMaxIsolation);
  mesh.simulator.RunFor(30s);
  RevokeBehindPartition(mesh, {"office-0", "office-2", "home-0"});
  mesh.simulator.RunFor(kMaxIsolation - 30s);
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-1"));
  EXPECT_FALSE(mesh.AcceptsStreams("office-2", "home-1"));
}

TEST(OfficeLeaseTest, RestartDoesNotExtendTheLease) {
  CatchUpMesh mesh(4, 2, kMaxIsolation);
  mesh.Kill("office-1");
  mesh.simulator.RunFor(kMaxIsolation - 2min);
  mesh.Restart("office-0");
  ASSERT_TRUE(mesh.WaitUntilAccepting("office-0", "home-0", 30s));
  mesh.simulator.RunFor(2min + 1s);
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));
}

TEST(OfficeLeaseTest, DowntimeCountsAgainstTheLease) {
  CatchUpMesh mesh(4, 2, kMaxIsolation);
  mesh.simulator.RunFor(30s);
  mesh.Kill("office-0");
  mesh.Kill("office-1");
  mesh.simulator.RunFor(kMaxIsolation - 1min);
  mesh.Restart("office-0");
  ASSERT_TRUE(mesh.WaitUntilAccepting("office-0", "home-0", 30s));
  mesh.Kill("office-0");
  mesh.simulator.RunFor(1min);
  mesh.Restart("office-0");
  EXPECT_FALSE(mesh.WaitUntilAccepting("office-0", "home-0", 1min));
  EXPECT_FALSE(IsReady(GetNode(mesh.simulator, "office-0")));
  mesh.Restart("office-1");
  EXPECT_TRUE(mesh.WaitUntilAccepting("office-0", "home-0", 10s));
}

TEST(OfficeLeaseTest, LeaseThatStartsInTheFutureHasEnded) {
  CatchUpMesh mesh(4, 2, kMaxIsolation);
  mesh.Kill("office-1");
  mesh.simulator.RunFor(kMaxIsolation);
  mesh.Kill("office-0");
  mesh.simulator.StepWallClock(GetIndex(mesh.simulator, "office-0"), -10min);
  mesh.Restart("office-0");
  EXPECT_FALSE(mesh.WaitUntilAccepting("office-0", "home-0", 1min));
}

TEST(OfficeLeaseTest, DowntimeCountsIfTheClockIsSetAfterTheStart) {
  CatchUpMesh mesh(4, 2, kMaxIsolation);
  const NodeIndex office = GetIndex(mesh.simulator, "office-0");
  mesh.simulator.RunFor(30s);
  mesh.Kill("office-0");
  mesh.Kill("office-1");
  mesh.simulator.RunFor(10min);
  mesh.simulator.StepWallClock(office, -10min);
  mesh.Restart("office-0");
  mesh.simulator.RunFor(1s);
  mesh.simulator.StepWallClock(office, 10min);
  mesh.simulator.RunFor(5s);
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));
  EXPECT_GE(mesh.GetLeaseAge("office-0"), kMaxIsolation);
}

TEST(OfficeLeaseTest, MinorityDoesNotShareRestoredLeasesBeforeItsClocksAreSet) {
  CatchUpMesh mesh(4, 5, kMaxIsolation);
  mesh.simulator.RunFor(30s);
  for (int index = 0; index < 5; ++index) {
    mesh.Kill(fmt::format("office-{}", index));
  }
  mesh.simulator.RunFor(10min);
  const std::map<std::string_view, std::chrono::seconds> lags = {{"office-0", 10min},
                                                                 {"office-1", 9min}};
  for (const auto& [office, lag] : lags) {
    mesh.simulator.StepWallClock(GetIndex(mesh.simulator, office), -lag);
    mesh.Restart(office);
  }
  ASSERT_TRUE(mesh.WaitUntilAccepting("office-1", "home-0", 1min));
  mesh.simulator.RunFor(30s);
  for (const auto& [office, lag] : lags) {
    mesh.simulator.StepWallClock(GetIndex(mesh.simulator, office), lag);
  }
  mesh.simulator.RunFor(20s);
  for (const auto& [office, lag] : lags) {
    EXPECT_FALSE(mesh.AcceptsStreams(office, "home-0")) << office;
  }
}

TEST(OfficeLeaseTest, ClockByWhichTheOthersHaveExpiredLeavesNoLease) {
  // The certificate of office-0 expires in 2200.
  for (const int year_count : {100, 200}) {
    const Scenario scenario = MakeMesh(1, 3);
    Simulator simulator(scenario, {.adjust_identity = [&](NodeIndex, Identity& identity) {
                          if (Certificate& own = identity.certificate; own.name != "office-0") {
                            own.expires_at -= std::chrono::years(100);
                            own = IssueCertificate(simulator.GetAuthority().GetRoot(), own).value();
                          }
                        }});
    const auto accepts_streams = [&] {
      return WakeRouter(simulator, "office-0").CheckRequester(GetNodeId("home-0")).has_value();
    };
    const NodeIndex office = GetIndex(simulator, "office-0");
    simulator.RunUntil(10s);
    simulator.SetPacketFilter([](const NetworkPacket&) { return false; });
    simulator.Kill(office);
    simulator.StepWallClock(office, std::chrono::years(year_count));
    simulator.Restart(office);
    simulator.RunFor(8s);
    EXPECT_EQ(accepts_streams(), year_count == 100);
    simulator.StepWallClock(office, -std::chrono::years(year_count));
    simulator.RunFor(5s);
    EXPECT_FALSE(accepts_streams()) << year_count;

    simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
    simulator.RunFor(1min);
    EXPECT_TRUE(accepts_streams()) << year_count;
  }
}

TEST(OfficeLeaseTest, WholeMeshRestartsAfterEveryLeaseHasEnded) {
  for (const int office_count : {1, 2, 5}) {
    CatchUpMesh mesh(1, office_count, kMaxIsolation);
    for (NodeIndex node = 0; node < mesh.scenario.nodes.size(); ++node) {
      mesh.simulator.Kill(node);
    }
    mesh.simulator.RunFor(2 * kMaxIsolation);
    mesh.RestartAll();
    EXPECT_TRUE(mesh.WaitUntilAccepting("office-0", "home-0", 3s)) << office_count;
  }
}

TEST(OfficeLeaseTest, OfficeThatMissedTheRevocationOfMostVotersWaitsForAnOverride) {
  CatchUpMesh mesh(1, 3, kMaxIsolation);
  mesh.simulator.RunFor(30s);
  for (const std::string_view office : {"office-0", "office-1", "office-2"}) {
    mesh.Kill(office);
  }
  for (const std::string_view office : {"office-1", "office-2"}) {
    ASSERT_TRUE(WakeRouter(mesh.simulator, "home-0")
                    .GetDirectory()
                    .AddRevocation(SignRevocation(mesh.simulator, office)));
  }
  mesh.Restart("office-0");
  EXPECT_FALSE(mesh.WaitUntilReady("office-0", 1min));
  ASSERT_EQ(GetNode(mesh.simulator, "office-0").GetMembers().GetRevocations().GetSize(), 2);

  WakeRouter(mesh.simulator, "office-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  mesh.simulator.RunFor(2 * kMaxIsolation);
  EXPECT_TRUE(mesh.AcceptsStreams("office-0", "home-0"));
  EXPECT_TRUE(WakeRouter(mesh.simulator, "office-0").GetDirectory().IsLogCurrent());
}

TEST(OfficeLeaseTest, OverrideLastsForOneLeaseAndARevocationForGood) {
  CatchUpMesh mesh(1, 2, kMaxIsolation);
  mesh.Kill("office-1");
  // A packet that was in flight may have renewed the lease.
  mesh.simulator.RunFor(kMaxIsolation + 1s);
  ASSERT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));
  WakeRouter(mesh.simulator, "office-0").GetDirectory().GetCatchUpMonitor().ForceReady();
  mesh.simulator.RunFor(kMaxIsolation - 1s);
  EXPECT_TRUE(mesh.AcceptsStreams("office-0", "home-0"));
  mesh.simulator.RunFor(1s);
  EXPECT_FALSE(mesh.AcceptsStreams("office-0", "home-0"));
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "office-1")));
  mesh.simulator.RunFor(2 * kMaxIsolation);
  EXPECT_TRUE(mesh.AcceptsStreams("office-0", "home-0"));
}

TEST(OfficeLeaseTest, NoOfficeRaisesTheAlarmWhileAMajorityIsUp) {
  for (const int office_count : {1, 3, 12}) {
    CatchUpMesh mesh(1, office_count);
    mesh.simulator.RunFor(30s);
    const int first_index = office_count / 3;
    for (int index = 0; index < first_index; ++index) {
      mesh.Kill(fmt::format("office-{}", index));
    }
    for (int second = 0; second < 300; ++second) {
      mesh.simulator.RunFor(1s);
      for (int index = first_index; index < office_count; ++index) {
        ASSERT_LT(mesh.GetLeaseAge(fmt::format("office-{}", index)), OfficeLease::kAlarmAge)
            << office_count << " " << second;
      }
    }
  }
}

TEST(OfficeLeaseTest, MajorityOfTheOfficesServesAndRestartsWithoutTheVoters) {
  CatchUpMesh mesh(1, 12, kMaxIsolation);
  mesh.simulator.RunFor(30s);
  std::set<std::string> survivors;
  for (int index = 0; index < 12; ++index) {
    survivors.insert(fmt::format("office-{}", index));
  }
  for (const Voter& voter :
       WakeRouter(mesh.simulator, "office-0").GetDirectory().GetLog().GetVoters()) {
    survivors.erase(voter.name);
    mesh.Kill(voter.name);
  }
  mesh.simulator.RunFor(2 * kMaxIsolation);
  for (const std::string& office : survivors) {
    EXPECT_TRUE(mesh.AcceptsStreams(office, "home-0")) << office;
  }
  std::ranges::for_each(survivors, std::bind_front(&CatchUpMesh::Restart, &mesh));
  EXPECT_TRUE(mesh.WaitUntilAccepting(*survivors.begin(), "home-0", 10s));
}

TEST(OfficeLeaseTest, OfficesWithoutAPathRenewThroughAHome) {
  CatchUpMesh mesh(2, 2);
  const std::set offices = {GetIndex(mesh.simulator, "office-0"),
                            GetIndex(mesh.simulator, "office-1")};
  mesh.simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    return !offices.contains(packet.source) || !offices.contains(packet.destination);
  });
  for (int second = 0; second < 300; ++second) {
    mesh.simulator.RunFor(1s);
    ASSERT_LT(mesh.GetLeaseAge("office-0"), OfficeLease::kAlarmAge) << second;
  }
}

TEST(CatchUpTest, WholeMeshRestartsByItself) {
  for (const int office_count : {1, 2, 5}) {
    CatchUpMesh mesh(10, office_count);
    mesh.RestartAll();
    EXPECT_TRUE(mesh.WaitUntilReady("office-0", 3s)) << office_count;
    mesh.simulator.RunFor(5s);
    EXPECT_EQ(CountNodes(mesh.simulator, IsReady), 10 + office_count);
  }
}

TEST_P(DiskFaultTest, WholeMeshRestartsByItselfWithOneFaultyDisk) {
  for (const int office_count : {3, 4, 5}) {
    SCOPED_TRACE(office_count);
    CatchUpMesh mesh(2, office_count);
    mesh.simulator.RunFor(10s);
    RevokeAndRestart(mesh, GetParam());
    mesh.RestartAll();
    for (int index = 0; index < office_count; ++index) {
      const std::string office = fmt::format("office-{}", index);
      EXPECT_TRUE(mesh.WaitUntilReady(office, 10s)) << office;
      EXPECT_TRUE(HasRevocation(GetNode(mesh.simulator, office))) << office;
    }
    mesh.simulator.RunFor(10s);
    EXPECT_TRUE(WakeRouter(mesh.simulator, "office-0").GetDirectory().IsLogCurrent());
  }
}

TEST(CatchUpTest, OnlyTheFirstOfficeStartsWithoutItsSeeds) {
  const Scenario scenario = MakeMesh(1, 2);
  for (const std::string_view office : {"office-0", "office-1"}) {
    Simulator simulator(scenario, {.start_spread = 0s});
    simulator.RunFor(1ms);
    simulator.Kill(GetIndex(simulator, office == "office-0" ? "office-1" : "office-0"));
    for (int start_count = 0; start_count < 2; ++start_count) {
      simulator.Restart(GetIndex(simulator, office));
      simulator.RunFor(3s);
      EXPECT_EQ(IsReady(GetNode(simulator, office)), office == "office-0");
    }
  }
}

TEST(CatchUpTest, ReinstalledFirstOfficeWaitsOnceAHomeShowsTheMesh) {
  for (const Duration home_delay : {0s, 10s}) {
    SCOPED_TRACE(ToSeconds(home_delay));
    const Scenario scenario = MakeMesh(1, 3);
    Simulator simulator(scenario, {.start_spread = 0s});
    const NodeIndex office = GetIndex(simulator, "office-0");
    const NodeIndex home = GetIndex(simulator, "home-0");
    simulator.RunFor(1ms);
    const DiskImage issued_disk = simulator.GetDisk(office);
    simulator.RunFor(30s);
    simulator.Kill(home);
    ASSERT_TRUE(Revoke(simulator, "office-1", SignRevocation(simulator, "home-0")));
    simulator.Kill(office);
    simulator.GetDisk(office) = issued_disk;
    simulator.SetPacketFilter([&](const NetworkPacket& packet) {
      return std::set{packet.source, packet.destination} == std::set{office, home};
    });
    simulator.Restart(office);
    simulator.RunFor(home_delay);
    simulator.Restart(home);
    simulator.RunFor(5s);
    for (int start_count = 0; start_count < 2; ++start_count) {
      EXPECT_FALSE(WakeRouter(simulator, "office-0").CheckRequester(GetNodeId("home-0")));
      EXPECT_FALSE(WakeRouter(simulator, "office-0").GetDirectory().GetLog().IsCurrent());
      simulator.RunFor(10s);
      simulator.Restart(office);
      simulator.RunFor(10s);
    }
    simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
    simulator.RunFor(1min);
    EXPECT_TRUE(WakeRouter(simulator, "office-0").GetDirectory().IsLogCurrent());
    EXPECT_TRUE(HasRevocation(GetNode(simulator, "office-0")));
  }
}

TEST(CatchUpTest, OfficeIsAloneAgainOnceTheOtherIsRevoked) {
  CatchUpMesh mesh(2, 2);
  mesh.Kill("office-1");
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "office-1")));
  mesh.RestartAll();
  mesh.Kill("office-1");
  EXPECT_TRUE(mesh.WaitUntilReady("office-0", 3s));
}

TEST(CatchUpTest, NodeThatMayNotKnowEveryOfficeConfirmsNoRevocation) {
  CatchUpMesh mesh(1, 2);
  mesh.Kill("home-0");
  mesh.Kill("office-1");
  mesh.GetDisk("office-0").clear();
  mesh.Restart("office-0");
  EXPECT_FALSE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "home-0")));
}

TEST(CatchUpTest, OfficesWithoutAPathCatchUpThroughAHomeThatDoesNotRelay) {
  const Scenario scenario =
      MakeTestScenario(FormatNode("home", 20, 20) + FormatNode("near", 200, 200) +
                           FormatNode("far", 200, 200) + FormatPath("home", "*", 100),
                       "settle_s = 3\nduration_s = 10");
  Simulator simulator(
      scenario, {.start_spread = 0s,
                 .configure = [](NodeIndex, NodeConfig& config) { config.relay_enabled = false; }});
  simulator.RunUntil(0s);
  EXPECT_EQ(CountNodes(simulator, IsReady), 3);

  ASSERT_TRUE(Revoke(simulator, "near", SignRevocation(simulator, "contractor")));
  simulator.GetDisk(GetIndex(simulator, "far")).clear();
  simulator.Restart(GetIndex(simulator, "far"));
  EXPECT_TRUE(simulator.RunUntil([&] { return IsReady(GetNode(simulator, "far")); }, 30s));
  EXPECT_TRUE(HasRevocation(GetNode(simulator, "far")));
}

TEST(CatchUpTest, AttestationMustBeSignedByAnOfficeForThisProcess) {
  std::map<std::string, Identity> identities;
  const Scenario scenario = MakeMesh(1, 2);
  Simulator simulator(scenario, {.adjust_identity = [&](NodeIndex, Identity& identity) {
                        identities.emplace(identity.certificate.name, identity);
                      }});
  simulator.RunUntil(0s);
  simulator.Kill(GetIndex(simulator, "office-1"));
  simulator.Restart(GetIndex(simulator, "office-0"));
  Directory& directory = WakeRouter(simulator, "office-0").GetDirectory();
  const auto is_accepted = [&](std::string_view office, const std::string& signer,
                               uint64_t incarnation) {
    const Bytes status = EncodeControlMessage(StatusMessage{.health = {.is_ready = true}});
    Bytes fields;
    ByteWriter writer(fields);
    writer.WriteU64(static_cast<uint64_t>(GetNodeId("office-0")));
    writer.WriteU64(incarnation);
    writer.WriteBytes(status);
    const Signature signature =
        identities.at(signer).signing_key.SignMessage("vantage attestation", fields);
    directory.GetAttestations().Handle(
        GetNodeId("home-0"),
        Attestation{GetNodeId("office-0"), GetNodeId(office), status, CopyBytes(signature)});
    return directory.IsReady();
  };
  const uint64_t incarnation = directory.GetOwnRecord().Get()->incarnation;
  EXPECT_FALSE(is_accepted("office-1", "office-1", incarnation + 1));
  EXPECT_FALSE(is_accepted("office-1", "home-0", incarnation));
  EXPECT_FALSE(is_accepted("home-0", "home-0", incarnation));
  EXPECT_FALSE(is_accepted("office-0", "office-0", incarnation));
  EXPECT_TRUE(is_accepted("office-1", "office-1", incarnation));
}

TEST(CredentialTest, ClockThatIsYearsWrongLocksNobodyOut) {
  for (const std::string_view node : {"home-0", "office-0"}) {
    for (const int year_count : {-10, 10}) {
      CatchUpMesh mesh(1, 1);
      mesh.simulator.StepWallClock(GetIndex(mesh.simulator, node), std::chrono::years(year_count));
      mesh.RestartAll();
      mesh.simulator.RunFor(5s);
      EXPECT_TRUE(RunPing(mesh.simulator, "home-0", "office-0")) << node << year_count;
      EXPECT_TRUE(RunPing(mesh.simulator, "office-0", "home-0")) << node << year_count;
    }
  }
}

}  // namespace
}  // namespace vantage::testbed
