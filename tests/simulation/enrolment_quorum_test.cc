// Joins at several signing offices.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <ranges>

#include "directory_test_support.h"
#include "enrolment/enrolment_server.h"

namespace vantage::testbed {
namespace {

struct SigningOffice final : Application {
  SigningOffice(const ProcessContext& context, const Identity& identity)
      : server(context.runtime, identity, context.node.GetMembers(),
               context.node.GetRouter().GetDirectory()) {}

  EnrolmentServer server;
};

// Every office signs. office-0 creates the tokens.
class EnrolmentMesh {
 public:
  explicit EnrolmentMesh(int office_count = 3, uint64_t seed = 1)
      : EnrolmentMesh(MakeMesh(1, office_count), seed) {}
  EnrolmentMesh(Scenario mesh, uint64_t seed) : random(seed), scenario(std::move(mesh)) {
    simulator.SetPacketFilter([this](const NetworkPacket& packet) {
      return isolated_nodes.contains(packet.source) == isolated_nodes.contains(packet.destination);
    });
    simulator.RunUntil(0s);
  }

  void AddIntermediate(Identity& identity) {
    if (identity.certificate.role == Role::kOffice) {
      identity.issuer = authority.CreateIntermediate(identity.certificate.name);
      identities.emplace(identity.certificate.name, identity);
      offices.push_back(identity.certificate.name);
    }
  }
  // Also wakes the office.
  EnrolmentServer& GetServer(const std::string& office) {
    WakeRouter(simulator, office);
    return dynamic_cast<SigningOffice&>(*simulator.FindApplication(GetIndex(simulator, office)))
        .server;
  }
  Result<Secret> TryCreateToken(uint32_t use_count) {
    const InvitationTerms terms{.expires_at = identities.at("office-0").certificate.expires_at,
                                .max_use_count = use_count};
    return AwaitResult<Secret>(
        simulator, [&](auto callback) { GetServer("office-0").CreateInvitation(terms, callback); });
  }
  Secret CreateToken(uint32_t use_count) { return TryCreateToken(use_count).value(); }
  JoinRequest CreateRequest(const Secret& secret, const std::string& name) {
    return JoinRequest::Sign(
        secret,
        {.accepts_any_office = true, .name = name, .key = {random.DrawBytes<kPublicKeySize>()}});
  }
  void SendRequest(const std::string& office, const JoinRequest& request) {
    GetServer(office).HandleRequest(request, [this, request](const CertificateReply& reply) {
      outcomes.push_back(reply.certificate ? "granted" : reply.certificate.error().message);
      if (reply.certificate) {
        members.emplace(request.key, request);
      } else if (reply.certificate.error().code == ErrorCode::kDenied) {
        denied_keys.insert(request.key);
      }
    });
  }
  // Addresses the request to `office` alone.
  void StartJoin(const std::string& office, const Secret& secret, const std::string& name) {
    SendRequest(office, JoinRequest::Sign(secret, {.office = GetNodeId(office),
                                                   .name = name,
                                                   .key = {random.DrawBytes<kPublicKeySize>()}}));
  }
  // Sends each request that has no final answer to a random office, within about 500 ms.
  void RepeatRequests(const std::vector<JoinRequest>& requests) {
    for (const JoinRequest& request : requests) {
      if (!members.contains(request.key) && !denied_keys.contains(request.key)) {
        SendRequest(offices[random() % offices.size()], request);
      }
      simulator.RunFor(random.DrawInterval(Duration(500ms) / std::ssize(requests)));
    }
  }
  size_t CountMembers(const Secret& secret) const {
    return std::ranges::count(members | std::views::values, GetInvitationId(secret),
                              &JoinRequest::invitation_id);
  }
  std::vector<std::string> TakeOutcomes() {
    simulator.RunFor(10s);
    return std::exchange(outcomes, {});
  }
  Directory& GetDirectory(const std::string& office) {
    return WakeRouter(simulator, office).GetDirectory();
  }
  bool IsCurrent(const std::string& office) { return GetDirectory(office).IsLogCurrent(); }
  bool AreAllCurrent() {
    return std::ranges::all_of(offices, std::bind_front(&EnrolmentMesh::IsCurrent, this));
  }
  void IsolateOffice(const std::string& office) { isolated_nodes = {GetIndex(simulator, office)}; }

  SeededRandom random;
  Scenario scenario;
  TestAuthority authority{scenario.seed};
  std::map<std::string, Identity> identities;
  std::vector<std::string> offices;
  // One side of a partition.
  std::set<NodeIndex> isolated_nodes;
  std::vector<std::string> outcomes;
  std::map<VerifyingKey, JoinRequest> members;
  std::set<VerifyingKey> denied_keys;
  Simulator simulator{
      scenario,
      {.adjust_identity = [this](NodeIndex, Identity& identity) { AddIntermediate(identity); },
       .make_application =
           [this](const ProcessContext& context) {
             const auto identity = identities.find(scenario.nodes[context.index].name);
             return identity == identities.end()
                        ? nullptr
                        : std::make_unique<SigningOffice>(context, identity->second);
           }}};
};

class EnrolmentQuorumTest : public testing::Test, public EnrolmentMesh {};

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(EnrolmentQuorumTest, ExactlyOneOfTwoConcurrentJoinsGetsAUseOrAName) {
  for (int delay_ms = 0; delay_ms < 300; delay_ms += 20) {
    for (const bool has_same_name : {false, true}) {
      const Secret secret = CreateToken(has_same_name ? 10 : 1);
      const std::string name = fmt::format("member-{}-{}", delay_ms, has_same_name);
      StartJoin("office-0", secret, name);
      simulator.RunFor(std::chrono::milliseconds(delay_ms));
      StartJoin("office-1", secret, has_same_name ? name : name + "-2");
      const auto count = std::ranges::count(TakeOutcomes(), "granted");
      EXPECT_EQ(count, 1) << name;
    }
  }
}

TEST_F(EnrolmentQuorumTest, MajorityHonoursATokenWhoseOfficeIsDown) {
  const Secret secret = CreateToken(1);
  simulator.Pause(GetIndex(simulator, "office-0"));
  StartJoin("office-1", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre("granted"));

  simulator.Pause(GetIndex(simulator, "office-1"));
  simulator.Resume(GetIndex(simulator, "office-0"));
  StartJoin("office-0", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("used up")));
}

TEST_F(EnrolmentQuorumTest, MinorityRefusesAndSpendsNoUse) {
  const Secret secret = CreateToken(1);
  simulator.Pause(GetIndex(simulator, "office-1"));
  simulator.Pause(GetIndex(simulator, "office-2"));
  StartJoin("office-0", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("no answer from office-1, office-2")));

  simulator.Resume(GetIndex(simulator, "office-2"));
  simulator.RunFor(5s);
  StartJoin("office-0", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre("granted"));
}

TEST_F(EnrolmentQuorumTest, HomeCannotReadTheLog) {
  const auto fetch_log = [&](const std::string& node) {
    Rpc client(WakeRouter(simulator, node).GetContext());
    return AwaitResult<Bytes>(simulator, [&](auto callback) {
      client.Call(GetNodeId("office-0"), "_log",
                  EncodeLogMessage(LogRequest{.body = FetchRequest()}), 10s, callback);
    });
  };
  EXPECT_FALSE(
      fetch_log("office-1").and_then(DecodeLogMessage<LogResponse>).value().snapshot.empty());
  const Result<Bytes> refusal = fetch_log("home-0");
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("only offices"));
}

TEST_F(EnrolmentQuorumTest, MinorityCreatesNoToken) {
  IsolateOffice("office-0");
  EXPECT_FALSE(TryCreateToken(1));
}

TEST_F(EnrolmentQuorumTest, OfficeWithAnOldDiskDoesNotVoteAfterMeetingOneThatMissedAJoin) {
  const Secret secret = CreateToken(1);
  const NodeIndex restored = GetIndex(simulator, "office-0");
  const DiskImage old_disk = simulator.GetDisk(restored);
  IsolateOffice("office-2");
  StartJoin("office-0", secret, "first");
  ASSERT_THAT(TakeOutcomes(), ElementsAre("granted"));

  IsolateOffice("office-1");
  simulator.GetDisk(restored) = old_disk;
  simulator.Restart(restored);
  simulator.RunFor(30s);
  StartJoin("office-2", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("no answer from office-1")));
  isolated_nodes.clear();
  simulator.RunFor(30s);
  StartJoin("office-0", secret, "second");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("used up")));
}

TEST_F(EnrolmentQuorumTest, OfficeWithAWrongClockEnrolsNobody) {
  const Secret secret = CreateToken(1);
  simulator.StepWallClock(GetIndex(simulator, "office-0"), -48h);
  StartJoin("office-0", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre(HasSubstr("clock")));
  EXPECT_FALSE(TryCreateToken(1));
  StartJoin("office-1", secret, "first");
  EXPECT_THAT(TakeOutcomes(), ElementsAre("granted"));
}

TEST_F(EnrolmentQuorumTest, RolloutThroughAllOfficesEnrolsExactlyTheTokensUses) {
  constexpr int kUseCount = 100;
  for (const int machine_count : {kUseCount, 2 * kUseCount}) {
    const Secret secret = CreateToken(kUseCount);
    std::vector<JoinRequest> requests(machine_count);
    std::ranges::generate(requests,
                          [&] { return CreateRequest(secret, fmt::format("home-{}", random())); });
    for (int attempt = 0; attempt < 30; ++attempt) {
      RepeatRequests(requests);
    }
    EXPECT_EQ(CountMembers(secret), kUseCount);
    EXPECT_EQ(denied_keys.size(), machine_count - kUseCount);
  }
}

// Returns the bytes per join that the signer sends in a mesh of `office_count` offices.
size_t MeasureSizePerJoin(size_t join_count, size_t token_count, int office_count = 8) {
  EnrolmentMesh mesh(office_count);
  std::vector<Secret> secrets(token_count);
  std::ranges::generate(secrets, [&] { return mesh.CreateToken(join_count); });
  mesh.simulator.RunFor(10s);
  EXPECT_TRUE(mesh.AreAllCurrent());
  const NodeIndex signer = GetIndex(mesh.simulator, "office-0");
  size_t sent_size = 0;
  mesh.simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    sent_size += packet.source == signer ? packet.size : 0;
    return true;
  });
  for (size_t index = 0; index < join_count; ++index) {
    mesh.StartJoin("office-0", secrets[index % token_count], fmt::format("member-{}", index));
    mesh.simulator.RunFor(10ms);
  }
  EXPECT_TRUE(mesh.simulator.RunUntil([&] { return mesh.members.size() == join_count; }, 10s));
  mesh.simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  return sent_size / join_count;
}

TEST(RolloutTest, JoinsWithOneTokenShareTheirCallsToTheOffices) {
  EXPECT_LT(MeasureSizePerJoin(20, 1), MeasureSizePerJoin(1, 1) / 2);
  EXPECT_LT(MeasureSizePerJoin(20, 1, 24), MeasureSizePerJoin(1, 1, 24) / 2);
}

TEST(RolloutTest, NinetySixJoinsWithOneTokenCanBePending) {
  EnrolmentMesh mesh(6);
  const Secret secret = mesh.CreateToken(96);
  const Secret other_secret = mesh.CreateToken(1);
  mesh.IsolateOffice("office-0");
  for (int index = 0; index < 96; ++index) {
    mesh.StartJoin("office-0", secret, fmt::format("member-{}", index));
    mesh.simulator.RunFor(10ms);
  }
  mesh.StartJoin("office-0", other_secret, "other");
  mesh.isolated_nodes.clear();
  EXPECT_EQ(mesh.TakeOutcomes().size(), 97);
}

TEST(RolloutTest, JoinsInAMeshOfThreeDoNotWaitForEachOther) {
  EnrolmentMesh mesh;
  const Secret secret = mesh.CreateToken(2);
  mesh.IsolateOffice("office-0");
  for (const std::string name : {"first", "second"}) {
    mesh.StartJoin("office-0", secret, name);
    mesh.simulator.RunFor(100ms);
  }
  mesh.simulator.RunFor(MemberLog::kSubmitTimeout);
  EXPECT_EQ(mesh.outcomes.size(), 2);
}

TEST(RolloutTest, JoinsWithSeparateTokensShareTheirCallsToTheOffices) {
  const size_t single_size = MeasureSizePerJoin(1, 1);
  const size_t concurrent_size = MeasureSizePerJoin(20, 20);
  EXPECT_LT(concurrent_size, single_size / 2);
}

TEST(RolloutTest, JoinsDoNotDelayRequestsToASignerWithASlowUplink) {
  Scenario scenario = MakeMesh(1, 40);
  std::ranges::find(scenario.nodes, "office-0", &NodeSpec::name)->uplink.rate =
      Bandwidth::FromMbps(10);
  EnrolmentMesh mesh(scenario, 1);
  mesh.simulator.RunFor(20s);
  std::vector<Secret> secrets(20);
  std::ranges::generate(secrets, [&] { return mesh.CreateToken(1); });
  Rpc server(WakeRouter(mesh.simulator, "office-0").GetContext());
  server.Serve("_lookup", [](NodeId, ByteView) { return Bytes(10'000); });
  Rpc client(WakeRouter(mesh.simulator, "home-0").GetContext());
  const auto measure_median_time = [&] {
    std::array<Duration, 9> times{};
    for (Duration& time : times) {
      time =
          AwaitResult<Duration>(mesh.simulator, [&](auto callback) {
            WakeRouter(mesh.simulator, "home-0");
            client.Call(GetNodeId("office-0"), "_lookup", Bytes(1), 10s,
                        [&, callback, start = mesh.simulator.GetNow()](const Result<Bytes>& reply) {
                          callback(reply ? mesh.simulator.GetNow() - start : Duration::max());
                        });
          }).value();
    }
    std::ranges::sort(times);
    return times[times.size() / 2];
  };
  const Duration idle_time = measure_median_time();
  for (size_t index = 0; index < secrets.size(); ++index) {
    mesh.StartJoin("office-0", secrets[index], fmt::format("member-{}", index));
    mesh.simulator.RunFor(10ms);
  }
  const Duration loaded_time = measure_median_time();
  EXPECT_LT(loaded_time, Scale(idle_time, 1.5));
}

TEST(RolloutTest, PausedOfficeDoesNotDelayAJoin) {
  EnrolmentMesh mesh(5);
  const Secret secret = mesh.CreateToken(1);
  mesh.simulator.Pause(GetIndex(mesh.simulator, "office-2"));
  mesh.StartJoin("office-0", secret, "member");
  mesh.simulator.RunFor(1s);
  EXPECT_THAT(mesh.outcomes, ElementsAre("granted"));
}

TEST(NewMeshTest, FortyOfficesThatStartTogetherAreCurrentWithinTwentySeconds) {
  EnrolmentMesh mesh(40);
  mesh.simulator.RunFor(14s);  // The constructor has run the first 6 s.
  EXPECT_TRUE(mesh.AreAllCurrent());
}

TEST(EvenSplitTest, NeitherHalfEnrols) {
  EnrolmentMesh mesh(2);
  const Secret secret = mesh.CreateToken(2);
  mesh.IsolateOffice("office-0");
  for (const std::string& office : mesh.offices) {
    mesh.StartJoin(office, secret, "member");
    EXPECT_THAT(mesh.TakeOutcomes(), ElementsAre(HasSubstr("has no quorum")));
  }
}

// The parameter is the time in milliseconds from the requests until the signer is cut off.
class CrashedSignerTest : public testing::TestWithParam<int>, public EnrolmentMesh {};

TEST_P(CrashedSignerTest, TokenEnrolsExactlyItsUses) {
  constexpr size_t kUseCount = 4;
  const Secret secret = CreateToken(kUseCount);
  std::vector<JoinRequest> requests;
  while (requests.size() < kUseCount) {
    requests.push_back(CreateRequest(secret, fmt::format("member-{}", requests.size())));
    SendRequest("office-0", requests.back());
  }
  simulator.RunFor(std::chrono::milliseconds(GetParam()));
  IsolateOffice("office-0");
  simulator.RunFor(500ms);
  simulator.Kill(GetIndex(simulator, "office-0"));
  isolated_nodes.clear();
  requests.push_back(CreateRequest(secret, "later"));
  SendRequest("office-1", requests.back());
  simulator.RunFor(15s);
  simulator.Restart(GetIndex(simulator, "office-0"));
  for (int attempt = 0; attempt < 60; ++attempt) {
    RepeatRequests(requests);
  }
  EXPECT_EQ(CountMembers(secret), kUseCount);
  EXPECT_EQ(denied_keys.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Delays, CrashedSignerTest, testing::Range(0, 1000, 50));

// The restart could have been a rollback, which only the third office could expose.
TEST(RestartedMajorityTest, EnrolsOnceForcedOrOnceTheThirdOfficeIsRevoked) {
  for (const std::string forced_office : {"office-0", "office-1", ""}) {
    EnrolmentMesh mesh;
    const Secret secret = mesh.CreateToken(1);
    mesh.simulator.Kill(GetIndex(mesh.simulator, "office-2"));
    mesh.simulator.Restart(GetIndex(mesh.simulator, "office-1"));
    mesh.simulator.RunFor(30s);
    mesh.StartJoin("office-0", secret, "first");
    EXPECT_THAT(mesh.TakeOutcomes(), ElementsAre(HasSubstr("no answer from office-2")));
    if (forced_office.empty()) {
      ASSERT_TRUE(
          mesh.GetDirectory("office-0")
              .AddRevocation(
                  Revocation::Sign(mesh.authority.GetRoot(), "office-2", WallTime())->Encode()));
    } else {
      mesh.GetDirectory(forced_office).GetCatchUpMonitor().ForceReady();
    }
    mesh.StartJoin("office-0", secret, "second");
    EXPECT_THAT(mesh.TakeOutcomes(), ElementsAre("granted")) << forced_office;
  }
}

TEST(FailoverTest, SpareOfficesReplaceFailedVotersAndThenCommitNothing) {
  EnrolmentMesh mesh(8);
  const Secret secret = mesh.CreateToken(1);
  const std::vector<Voter> voters = mesh.GetDirectory("office-0").GetLog().GetVoters();
  const std::string& survivor = voters.back().name;
  const MemberLog& log = mesh.GetDirectory(survivor).GetLog();
  for (size_t index = 0; index < 3; ++index) {
    mesh.simulator.Kill(GetIndex(mesh.simulator, voters[index].name));
    mesh.simulator.RunFor(VoterSelector::kReplacementDelay + 1min);
  }
  const LogHead head = log.GetHead();
  mesh.simulator.RunFor(5min);
  EXPECT_EQ(log.GetHead(), head);
  mesh.StartJoin(survivor, secret, "member");
  EXPECT_THAT(mesh.TakeOutcomes(), ElementsAre("granted"));
}

TEST(FailoverTest, JoinSucceedsAtOnceAfterAnyOneOfThreeOfficesFails) {
  for (size_t failed = 0; failed < 3; ++failed) {
    EnrolmentMesh mesh;
    const Secret secret = mesh.CreateToken(1);
    mesh.simulator.Kill(GetIndex(mesh.simulator, mesh.offices[failed]));
    mesh.StartJoin(mesh.offices[(failed + 1) % 3], secret, "member");
    mesh.simulator.RunFor(3s);
    EXPECT_THAT(mesh.outcomes, ElementsAre("granted")) << failed;
  }
}

// The lost disk could have held the only copy of the other office's revocation.
TEST(TwoOfficeTest, WaitsForAnOverrideIfOneLosesItsDiskWhileTheOtherRestarts) {
  EnrolmentMesh mesh(2);
  const Secret secret = mesh.CreateToken(1);
  mesh.StartJoin("office-0", secret, "first");
  ASSERT_THAT(mesh.TakeOutcomes(), ElementsAre("granted"));
  mesh.simulator.GetDisk(GetIndex(mesh.simulator, "office-0")).clear();
  for (const std::string& office : mesh.offices) {
    mesh.simulator.Restart(GetIndex(mesh.simulator, office));
  }
  mesh.simulator.RunFor(1min);
  EXPECT_FALSE(mesh.GetDirectory("office-0").IsReady());
  mesh.GetDirectory("office-1").GetCatchUpMonitor().ForceReady();
  mesh.simulator.RunFor(20s);
  mesh.StartJoin("office-0", secret, "second");
  EXPECT_THAT(mesh.TakeOutcomes(), ElementsAre(HasSubstr("used up")));
}

// The manual's repair for the sequence of the test above.
void RepairMeshOfTwo(EnrolmentMesh& mesh) {
  const auto is_intact = [&](const std::string& office) {
    const ReplicaHealth health = mesh.GetDirectory(office).GetCatchUpMonitor().GetHealth();
    return health.is_intact && !mesh.GetDirectory(office).GetLog().HasLostDisk();
  };
  if (mesh.offices.size() == 2 && std::ranges::count_if(mesh.offices, is_intact) == 1) {
    const std::string& office = *std::ranges::find_if(mesh.offices, is_intact);
    if (!mesh.IsCurrent(office)) {
      mesh.GetDirectory(office).GetCatchUpMonitor().ForceReady();
    }
  }
}

// Changes the partition, or restarts an office. A disk is lost only while every office is current.
void InjectRandomFault(EnrolmentMesh& mesh, std::map<NodeIndex, DiskImage>& backups) {
  const NodeIndex office =
      GetIndex(mesh.simulator, mesh.offices[mesh.random() % mesh.offices.size()]);
  DiskImage& disk = mesh.simulator.GetDisk(office);
  const uint64_t choice = mesh.random() % 8;
  if (choice < 2) {
    mesh.isolated_nodes.insert(office);
  } else if (choice < 5) {
    mesh.isolated_nodes.clear();
    backups[office] = disk;
  } else {
    if (choice > 5 && mesh.AreAllCurrent()) {
      disk = choice == 6 ? backups[office] : DiskImage();
    }
    mesh.simulator.Restart(office);
  }
}

class RandomEnrolmentTest : public testing::TestWithParam<int> {};

TEST_P(RandomEnrolmentTest, NoNameOrUseIsGivenTwice) {
  constexpr size_t kUseCount = 3;
  EnrolmentMesh mesh(2 + (GetParam() % 4), GetParam());
  std::vector<Secret> secrets(20);
  std::ranges::generate(secrets, [&] { return mesh.CreateToken(kUseCount); });
  std::map<NodeIndex, DiskImage> backups;
  for (size_t step = 0; step < 2 * secrets.size(); ++step) {
    std::vector<JoinRequest> requests(5);
    std::ranges::generate(requests, [&] {
      return mesh.CreateRequest(secrets[((step / 2) + (mesh.random() % 2)) % secrets.size()],
                                fmt::format("member-{}", (2 * step) + (mesh.random() % 8)));
    });
    for (uint64_t attempt = 0, fault_attempt = mesh.random() % 3; attempt < 8; ++attempt) {
      mesh.RepeatRequests(requests);
      if (attempt == fault_attempt) {
        InjectRandomFault(mesh, backups);
      }
    }
    RepairMeshOfTwo(mesh);
  }
  std::set<std::string> names;
  for (const auto& [key, request] : mesh.members) {
    EXPECT_TRUE(names.insert(request.name).second) << request.name;
  }
  for (const Secret& secret : secrets) {
    EXPECT_LE(mesh.CountMembers(secret), kUseCount);
  }
  EXPECT_GE(names.size(), secrets.size() / 2);
  mesh.isolated_nodes.clear();
  mesh.simulator.RunFor(40s);
  EXPECT_TRUE(mesh.AreAllCurrent());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomEnrolmentTest, testing::Range(0, 12));

}  // namespace
}  // namespace vantage::testbed
