// Distribution of the policy, and collection of the members' health.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "directory_test_support.h"
#include "enrolment/policy_editor.h"
#include "member_log/log_format.h"

namespace vantage::testbed {
namespace {

using testing::HasSubstr;

// The administration that the daemon adds to a node.
struct AdministeredNode final : Application {
  AdministeredNode(const ProcessContext& context, const Identity* signer) {
    Router& router = context.node.GetRouter();
    if (signer != nullptr) {
      editor.emplace(context.runtime, *signer, router.GetContext().members, router.GetDirectory());
    }
    router.GetDirectory().GetHealthExchange().Start([&router] {
      return HealthReport{.uplink_rate = Bandwidth::FromMbps(5),
                          .downlink_rate = Bandwidth::FromMbps(5),
                          .rtt = 80ms,
                          .loss = 0.03,
                          .policy_version = router.GetDirectory().GetPolicy().GetRank().version};
    });
  }

  std::optional<PolicyEditor> editor;
};

// Every office signs.
class PolicyMesh {
 public:
  explicit PolicyMesh(int home_count, int office_count,
                      std::string_view timing = "settle_s = 10\nduration_s = 20")
      : scenario(MakeMesh(home_count, office_count, "", timing)),
        simulator(scenario, CreateOptions(home_count)) {
    simulator.SetPacketFilter([this](const NetworkPacket& packet) {
      const auto is_blocked = [this](NodeIndex first, NodeIndex second) {
        return isolated_nodes.contains(first) ||
               (relayed_homes.contains(first) && signers.contains(second));
      };
      return !is_blocked(packet.source, packet.destination) &&
             !is_blocked(packet.destination, packet.source);
    });
  }

  SimulatorOptions CreateOptions(int home_count) {
    SimulatorOptions options;
    options.start_spread = home_count * 10ms;
    options.adjust_identity = std::bind_front(&PolicyMesh::AddSigner, this);
    options.make_application = [this](const ProcessContext& context) {
      const auto signer = signers.find(context.index);
      return std::make_unique<AdministeredNode>(
          context, signer != signers.end() ? &signer->second : nullptr);
    };
    return options;
  }
  void AddSigner(NodeIndex index, Identity& identity) {
    if (identity.certificate.role == Role::kOffice) {
      identity.issuer = simulator.GetAuthority().CreateIntermediate(identity.certificate.name);
      signers.emplace(index, identity);
    }
  }
  void StartCommit(std::string_view office, std::string document, PolicyEditor::Callback callback) {
    WakeRouter(simulator, office);
    dynamic_cast<AdministeredNode&>(*simulator.FindApplication(GetIndex(simulator, office)))
        .editor.value()
        .CommitDocument(std::move(document), [] { return true; }, std::move(callback));
  }
  Result<SignedPolicy> Commit(std::string_view office, const std::string& document) {
    return AwaitResult<SignedPolicy>(
        simulator, [&](auto callback) { StartCommit(office, document, callback); });
  }
  // Empty without a policy, and for a node that is not running.
  std::string_view GetDocument(NodeIndex index) {
    Node* node = simulator.WakeNode(index);
    const SignedPolicy* policy =
        node != nullptr ? node->GetRouter().GetDirectory().GetPolicy().Get().get() : nullptr;
    return policy != nullptr ? policy->document : std::string_view();
  }
  std::set<NodeIndex> ListNodes() const {
    const auto indexes = std::views::iota(0U, static_cast<unsigned>(scenario.nodes.size()));
    return {indexes.begin(), indexes.end()};
  }
  // Returns when the last of `nodes` satisfies `condition`, or Duration::max() 10 s after `start`.
  Duration MeasureTime(std::set<NodeIndex> nodes, const std::function<bool(NodeIndex)>& condition,
                       Duration start) {
    while (std::erase_if(nodes, condition), !nodes.empty()) {
      if (simulator.GetNow() >= start + 10s) {
        return Duration::max();
      }
      simulator.RunFor(100ms);
    }
    return simulator.GetNow() - start;
  }
  bool WaitForDocument(std::string_view document) {
    return MeasureTime(
               ListNodes(), [&](NodeIndex node) { return GetDocument(node) == document; },
               simulator.GetNow()) <= 10s;
  }

  std::map<NodeIndex, Identity> signers;
  std::set<NodeIndex> isolated_nodes;
  // They exchange no packet with an office.
  std::set<NodeIndex> relayed_homes;
  const Scenario scenario;
  Simulator simulator;
};

// A twentieth of the homes each is stopped, cut off, or without a path to an office.
class SpreadTest {
 public:
  SpreadTest(int home_count, int office_count, std::string_view timing)
      : mesh_(home_count, office_count, timing) {
    mesh_.simulator.RunUntil(0s);
    for (int home = 0; home + 2 < home_count; home += 20) {
      stopped_.insert(home);
      mesh_.simulator.Kill(home);
      mesh_.isolated_nodes.insert(home + 1);
      mesh_.relayed_homes.insert(home + 2);
    }
    // Their links time out.
    mesh_.simulator.RunFor(40s);
  }

  void Run() {
    std::set<NodeIndex> direct = mesh_.ListNodes();
    std::erase_if(direct, [this](NodeIndex node) {
      return stopped_.contains(node) || mesh_.isolated_nodes.contains(node) ||
             mesh_.relayed_homes.contains(node);
    });
    Duration start = mesh_.simulator.GetNow();
    SubmitChanges();
    ExpectChanges("direct_s", direct, start);
    ExpectChanges("relayed_s", mesh_.relayed_homes, start);
    // The announcements end.
    mesh_.simulator.RunFor(30s);

    start = mesh_.simulator.GetNow();
    const std::set<NodeIndex> reconnected = std::exchange(mesh_.isolated_nodes, {});
    for (const NodeIndex home : stopped_) {
      mesh_.simulator.Restart(home);
    }
    ExpectChanges("restarted_s", stopped_, start);
    ExpectChanges("reconnected_s", reconnected, start);
    mesh_.simulator.RunFor(15s);
    ExpectLittleControlTraffic();
    ExpectHealthOfEveryMember();
  }

 private:
  void SubmitChanges() {
    mesh_.StartCommit("office-1", document_, [](const Result<SignedPolicy>&) {});
    const Issuer& signer = mesh_.signers.at(GetIndex(mesh_.simulator, "office-1")).issuer.value();
    const Revocation change =
        Revocation::Sign(signer, {.name = "home-7", .group_change = {{"leads", 1, true}}}).value();
    // Only the log gets it, as if the office failed at the commit.
    WakeRouter(mesh_.simulator, "office-1")
        .GetDirectory()
        .GetLog()
        .Submit(ChangeGroup{{change}}, [](const Result<>&) {});
  }

  void ExpectChanges(const std::string& label, const std::set<NodeIndex>& nodes, Duration start) {
    const auto has_changes = [this](NodeIndex node) {
      const RevocationSet& set = mesh_.simulator.FindNode(node)->GetMembers().GetRevocations();
      return set.GetGroups({.name = "home-7"}).size() == 1 && mesh_.GetDocument(node) == document_;
    };
    const Duration time = mesh_.MeasureTime(nodes, has_changes, start);
    EXPECT_LE(time, 10s) << label;
    fmt::print("{}={:.1f}\n", label, ToSeconds(time));
  }

  // Of the busiest office and direction, with the health reports.
  void ExpectLittleControlTraffic() {
    constexpr Duration kInterval = HealthExchange::kReportInterval;
    const auto get_counters = [this](NodeIndex office) {
      return mesh_.simulator.FindNode(office)->GetStatus().counters;
    };
    std::map<NodeIndex, vantage::NodeCounters> earlier;
    for (const auto& [office, identity] : mesh_.signers) {
      earlier[office] = get_counters(office);
    }
    mesh_.simulator.RunFor(kInterval);
    uint64_t max_size = 0;
    for (const auto& [office, counters] : earlier) {
      max_size = std::max({max_size, get_counters(office).bytes_sent - counters.bytes_sent,
                           get_counters(office).bytes_received - counters.bytes_received});
    }
    const double percent = 100 * max_size / Bandwidth::FromMbps(200).GetBytesIn(kInterval);
    fmt::print("control_percent={:.3f}\n", percent);
    EXPECT_LT(percent, 1);
  }

  void ExpectHealthOfEveryMember() {
    const Duration start = mesh_.simulator.GetNow();
    HealthExchange::HealthMap reports;
    WakeRouter(mesh_.simulator, "office-0")
        .GetDirectory()
        .GetHealthExchange()
        .ListReports([&](HealthExchange::HealthMap result) { reports = std::move(result); });
    ASSERT_TRUE(mesh_.simulator.RunUntil([&] { return !reports.empty(); }, 10s));
    const Duration time = mesh_.simulator.GetNow() - start;
    fmt::print("health_s={:.1f}\n", ToSeconds(time));
    EXPECT_LT(time, 3s);
    EXPECT_EQ(
        std::ranges::count_if(
            reports, [](const auto& entry) { return entry.second.report.policy_version == 1; }),
        mesh_.scenario.nodes.size());
    for (const NodeIndex home : mesh_.relayed_homes) {
      const auto entry = reports.find(mesh_.simulator.GetId(home));
      EXPECT_TRUE(entry != reports.end() && entry->second.is_relayed) << home;
    }
  }

  const std::string document_ = std::string(16'384, '#');
  PolicyMesh mesh_;
  std::set<NodeIndex> stopped_;
};

TEST(PolicyTest, FirstReportOverARelayIsMarkedAsRelayed) {
  PolicyMesh mesh(16, 2, "settle_s = 10\nduration_s = 200");
  mesh.simulator.RunUntil(30s);
  mesh.relayed_homes = {0, 1, 2, 3};
  const Duration block_time = mesh.simulator.GetNow();
  int new_report_count = 0;
  while (mesh.simulator.GetNow() < block_time + 90s) {
    mesh.simulator.RunFor(5s);
    const Duration blocked_duration = mesh.simulator.GetNow() - block_time;
    HealthExchange::HealthMap reports;
    WakeRouter(mesh.simulator, "office-0")
        .GetDirectory()
        .GetHealthExchange()
        .ListReports([&](HealthExchange::HealthMap result) { reports = std::move(result); });
    ASSERT_TRUE(mesh.simulator.RunUntil([&] { return !reports.empty(); }, 10s));
    for (NodeIndex home = 0; home < 16; ++home) {
      const ListedHealth& entry = reports.at(mesh.simulator.GetId(home));
      if ((entry.age_seconds + 2) * 1s < blocked_duration) {
        EXPECT_EQ(entry.is_relayed, mesh.relayed_homes.contains(home)) << home;
        new_report_count += mesh.relayed_homes.contains(home) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(new_report_count, 0);
}

TEST(PolicyTest, PolicyAndGroupChangeReachEveryNodeWithinTenSeconds) {
  SpreadTest(43, 7, "settle_s = 10\nduration_s = 200").Run();
}

// Takes minutes and gigabytes.
TEST(PolicyTest, DISABLED_PolicyAndGroupChangeReachSixThousandHomesWithinTenSeconds) {
  SpreadTest(6000, 40, "settle_s = 75\nduration_s = 200").Run();
}

TEST(PolicyTest, RestartedOfficeAdmitsNobodyBeforeItHasTheLatestPolicy) {
  for (const bool has_path_to_offices : {true, false}) {
    PolicyMesh mesh(1, 3);
    mesh.simulator.RunUntil(0s);
    const NodeIndex office = GetIndex(mesh.simulator, "office-0");
    mesh.simulator.Kill(office);
    const std::string document(60'000, '#');
    ASSERT_TRUE(mesh.Commit("office-1", document));
    mesh.simulator.RunFor(12s);
    if (!has_path_to_offices) {
      mesh.relayed_homes.insert(office);
    }
    mesh.simulator.Restart(office);
    ASSERT_TRUE(
        mesh.simulator.RunUntil([&] { return IsReady(*mesh.simulator.FindNode(office)); }, 10s));
    EXPECT_TRUE(mesh.GetDocument(office) == document) << has_path_to_offices;
  }
}

// office-2 signs the removals of home-2 from `count` groups.
std::vector<Bytes> SignRemovals(PolicyMesh& mesh, int count) {
  const Issuer& signer = mesh.signers.at(GetIndex(mesh.simulator, "office-2")).issuer.value();
  std::vector<Bytes> removals;
  for (int index = 0; index < count; ++index) {
    const GroupChange change{fmt::format("group-{}", index), 1, false};
    removals.push_back(
        Revocation::Sign(signer, {.name = "home-2", .group_change = change})->Encode());
  }
  return removals;
}

TEST(RevokedSignerTest, HomeWithoutAPathToAnOfficeGetsItsRemovalsAndALease) {
  PolicyMesh mesh(3, 3);
  mesh.simulator.RunUntil(0s);
  ASSERT_TRUE(RunPing(mesh.simulator, "home-0", "home-1"));
  const NodeIndex home = GetIndex(mesh.simulator, "home-0");
  mesh.isolated_nodes.insert(home);
  for (const Bytes& removal : SignRemovals(mesh, 8)) {
    ASSERT_TRUE(Revoke(mesh.simulator, "office-0", removal));
  }
  const Bytes revocation = SignRevocation(mesh.simulator, "office-2");
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", revocation));
  ASSERT_TRUE(WakeRouter(mesh.simulator, "home-0").GetDirectory().AddRevocation(revocation));
  mesh.simulator.RunFor(30s);
  mesh.relayed_homes = std::exchange(mesh.isolated_nodes, {});
  mesh.simulator.RunFor(1min);
  EXPECT_EQ(GetNode(mesh.simulator, "home-0").GetMembers().GetRevocations().GetSize(), 9);
  EXPECT_TRUE(WakeRouter(mesh.simulator, "home-0").CheckRequester(GetNodeId("home-1")));
}

TEST(RevokedSignerTest, RemovalThatItSignsAfterItsRevocationReachesNoOtherNode) {
  PolicyMesh mesh(3, 3);
  mesh.simulator.RunUntil(0s);
  ASSERT_TRUE(RunPing(mesh.simulator, "home-0", "home-1"));
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "office-2")));
  mesh.simulator.RunFor(5s);
  mesh.relayed_homes.insert(GetIndex(mesh.simulator, "home-0"));
  ASSERT_TRUE(WakeRouter(mesh.simulator, "home-1")
                  .GetContext()
                  .members.AddRevocation(SignRemovals(mesh, 1).front(),
                                         RevocationSet::Source::kOfficeOrDisk));
  mesh.simulator.RunFor(1min);
  for (const std::string_view node : {"home-0", "home-2", "office-0", "office-1"}) {
    EXPECT_EQ(GetNode(mesh.simulator, node).GetMembers().GetRevocations().GetSize(), 1) << node;
  }
}

TEST(PolicyTest, ConcurrentDocumentsNeverShareAVersion) {
  PolicyMesh mesh(2, 5);
  mesh.simulator.RunUntil(0s);
  std::map<uint64_t, std::string> committed;
  size_t refusal_count = 0;
  for (const std::string office : {"office-0", "office-1", "office-2", "office-3", "office-4"}) {
    mesh.StartCommit(office, office, [&](const Result<SignedPolicy>& policy) {
      if (policy) {
        EXPECT_TRUE(committed.emplace(policy->version, policy->document).second);
      } else {
        EXPECT_THAT(policy.error().message, HasSubstr("meanwhile"));
        ++refusal_count;
      }
    });
  }
  ASSERT_TRUE(mesh.simulator.RunUntil([&] { return committed.size() + refusal_count == 5; }, 15s));
  EXPECT_GT(refusal_count, 0);
  EXPECT_TRUE(mesh.WaitForDocument(committed.rbegin()->second));
}

TEST(PolicyTest, DocumentWithoutAQuorumReachesNoNode) {
  PolicyMesh mesh(2, 3);
  mesh.simulator.RunUntil(0s);
  mesh.simulator.Kill(GetIndex(mesh.simulator, "office-1"));
  mesh.simulator.Kill(GetIndex(mesh.simulator, "office-2"));
  EXPECT_THAT(mesh.Commit("office-0", "a").error().message, HasSubstr("no quorum"));
  mesh.simulator.RunFor(10s);
  EXPECT_TRUE(mesh.WaitForDocument(""));
}

TEST(PolicyTest, OlderPolicyNeverReplacesANewerOneAndTheLogKeepsOnlyTheLatest) {
  PolicyMesh mesh(3, 1);
  mesh.simulator.RunUntil(0s);
  const NodeIndex office = GetIndex(mesh.simulator, "office-0");
  const SignedPolicy first = mesh.Commit("office-0", std::string(60'000, 'a')).value();
  mesh.simulator.RunFor(2s);
  const DiskImage old_disk = mesh.simulator.GetDisk(office);
  for (const char character : std::string_view("bcdefgh")) {
    ASSERT_TRUE(mesh.Commit("office-0", std::string(60'000, character)));
  }
  const std::string latest(60'000, 'h');
  EXPECT_EQ(mesh.Commit("office-0", latest)->version, 8);
  ASSERT_TRUE(mesh.WaitForDocument(latest));
  // The file also holds the vote for the latest entry.
  EXPECT_LT(mesh.simulator.GetDisk(office).at(std::string(kLogStateName)).size(), 130'000);

  PolicyReplica& replica = WakeRouter(mesh.simulator, "home-0").GetDirectory().GetPolicy();
  EXPECT_TRUE(replica.Add(first, RevocationSet::Source::kOfficeOrDisk));
  EXPECT_EQ(replica.GetRank().version, 8);

  mesh.simulator.GetDisk(office) = old_disk;
  mesh.simulator.Restart(office);
  mesh.simulator.RunFor(20s);
  EXPECT_TRUE(mesh.WaitForDocument(latest));
  EXPECT_EQ(mesh.Commit("office-0", "next")->version, 9);
  EXPECT_TRUE(mesh.WaitForDocument("next"));
}

TEST(PolicyTest, RefusesAPolicyOfAnotherCaOrFromAHomeOneOfARevokedSigner) {
  PolicyMesh mesh(1, 3);
  mesh.simulator.RunUntil(0s);
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "office-2")));
  const auto add_policy = [&](const Issuer& issuer, RevocationSet::Source source) {
    return WakeRouter(mesh.simulator, "office-0")
        .GetDirectory()
        .GetPolicy()
        .Add(SignedPolicy::Sign(issuer, 1, {}, "a").value(), source);
  };
  EXPECT_FALSE(add_policy(TestAuthority(99).CreateIntermediate("office-1"),
                          RevocationSet::Source::kOfficeOrDisk));
  EXPECT_FALSE(add_policy(mesh.signers.at(GetIndex(mesh.simulator, "office-2")).issuer.value(),
                          RevocationSet::Source::kAnyMember));
  EXPECT_TRUE(mesh.WaitForDocument(""));
}

TEST(PolicyTest, TakesFromAHomeTheRevokedSignersPolicyThatAnOfficeHasReported) {
  PolicyMesh mesh(1, 3);
  mesh.simulator.RunUntil(0s);
  ASSERT_TRUE(Revoke(mesh.simulator, "office-0", SignRevocation(mesh.simulator, "office-2")));
  const Issuer& issuer = mesh.signers.at(GetIndex(mesh.simulator, "office-2")).issuer.value();
  const SignedPolicy reported = SignedPolicy::Sign(issuer, 1, {}, "a").value();
  const SignedPolicy forged = SignedPolicy::Sign(issuer, 1, {}, "b").value();
  PolicyReplica& policy = WakeRouter(mesh.simulator, "office-0").GetDirectory().GetPolicy();
  policy.HandlePeerRank(GetNodeId("office-1"), reported.GetRank());
  for (const std::string_view peer : {"home-0", "office-2"}) {
    policy.HandlePeerRank(GetNodeId(peer), forged.GetRank());
  }
  EXPECT_FALSE(policy.Add(forged, RevocationSet::Source::kAnyMember));
  EXPECT_TRUE(policy.Add(reported, RevocationSet::Source::kAnyMember));
}

}  // namespace
}  // namespace vantage::testbed
