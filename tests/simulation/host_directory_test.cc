// The offices' host names reach every node, and select the offices that claim them.

#include "anycast/host_directory.h"

#include <gtest/gtest.h>

#include "directory_test_support.h"
#include "stream/stream_host.h"

namespace vantage::testbed {
namespace {

class HostDirectoryTest : public testing::Test, public StreamListener {
 protected:
  HostDirectoryTest() { simulator_.RunUntil(0s); }

  Node& WakeNode(const std::string& name) {
    return *simulator_.WakeNode(GetIndex(simulator_, name));
  }

  void Claim(const std::string& node, const std::string& hostname, const std::string& service) {
    tables_[GetIndex(simulator_, node)] = {{hostname, Protocol::kTcp, {443, 445}, service}};
    simulator_.ReloadConfig(GetIndex(simulator_, node));
    std::ignore = WakeNode(node).GetStreams().Listen(service, *this);
  }

  const HostMap& LoadHosts() {
    WakeNode("home-0").GetHosts().FollowChanges(nullptr);
    simulator_.RunFor(30s);
    return WakeNode("home-0").GetHosts().GetHosts();
  }

  // Returns the node that the stream has gone to.
  NodeId Connect(const std::string& hostname, const std::string& node = "any") {
    const ServiceAddress address = GetHostAddress(hostname, Protocol::kTcp, 444);
    StreamHost& streams = WakeNode("home-0").GetStreams();
    const StreamHandle stream = streams.Open(GetNodeId(node), address.service, {}).value();
    simulator_.RunFor(2s);
    return streams.GetError(stream) ? NodeId{} : streams.GetInfo(stream)->peer;
  }

  void HandleIncomingStream(const IncomingStream& stream) override {
    requests_.push_back(fmt::format("{}:{}", stream.service, stream.port));
  }

  std::vector<std::string> requests_;
  std::map<NodeIndex, HostTable> tables_;
  const Scenario scenario_ = MakeMesh(2, 5);
  Simulator simulator_{scenario_, {.configure = [this](NodeIndex node, NodeConfig& config) {
                         config.host_table = tables_[node];
                       }}};
};

TEST_F(HostDirectoryTest, NameGoesOnlyToOfficesThatClaimItAndSurvivesTheLossOfOne) {
  Claim("office-0", "other.example", "files");
  Claim("office-1", "files.example", "files");
  Claim("office-2", "files.example", "mirror");
  Claim("home-1", "home.example", "files");
  ASSERT_EQ(LoadHosts().size(), 2);

  EXPECT_EQ(Connect("other.example"), GetNodeId("office-0"));
  const bool is_first = Connect("files.example") == GetNodeId("office-1");
  EXPECT_EQ(requests_.back(), is_first ? "files:444" : "mirror:444");
  simulator_.Kill(GetIndex(simulator_, is_first ? "office-1" : "office-2"));
  simulator_.RunFor(5s);
  EXPECT_EQ(Connect("files.example"), GetNodeId(is_first ? "office-2" : "office-1"));
  EXPECT_EQ(Connect("home.example", "home-1"), NodeId{});
}

TEST_F(HostDirectoryTest, OutdatedTableNeverLeadsToTheServerOfAnotherName) {
  Claim("office-0", "old.example", "files");
  ASSERT_TRUE(LoadHosts().contains("old.example"));
  Claim("office-0", "new.example", "files");

  EXPECT_EQ(Connect("old.example"), NodeId{});
  EXPECT_TRUE(requests_.empty());
  EXPECT_FALSE(LoadHosts().contains("old.example"));
  EXPECT_EQ(Connect("new.example"), GetNodeId("office-0"));
}

TEST_F(HostDirectoryTest, AnotherOfficeServesTheTableOfOneThatIsDown) {
  Claim("office-0", "files.example", "files");
  simulator_.RunFor(10s);
  simulator_.Kill(GetIndex(simulator_, "office-0"));
  EXPECT_TRUE(LoadHosts().contains("files.example"));
}

TEST_F(HostDirectoryTest, RestartedNodesKeepTheTableOfAnOfficeThatIsDown) {
  Claim("office-0", "files.example", "files");
  simulator_.RunFor(10s);
  simulator_.Kill(GetIndex(simulator_, "office-0"));
  for (const std::string name : {"office-1", "office-2", "office-3", "office-4"}) {
    simulator_.Restart(GetIndex(simulator_, name));
  }
  EXPECT_TRUE(LoadHosts().contains("files.example"));
}

TEST_F(HostDirectoryTest, RestartedHomeStartsWithItsNamesAndLearnsOfTheirWithdrawal) {
  Claim("office-0", "files.example", "files");
  ASSERT_TRUE(LoadHosts().contains("files.example"));
  simulator_.Kill(GetIndex(simulator_, "home-0"));
  tables_.clear();
  simulator_.ReloadConfig(GetIndex(simulator_, "office-0"));
  // The tables outlast the records.
  simulator_.GetDisk(GetIndex(simulator_, "home-0")).erase("records");
  simulator_.Restart(GetIndex(simulator_, "home-0"));
  HostDirectory& hosts = WakeNode("home-0").GetHosts();
  hosts.FollowChanges(nullptr);
  EXPECT_TRUE(hosts.GetHosts().contains("files.example"));
  simulator_.RunFor(1ms);
  EXPECT_TRUE(hosts.GetHosts().contains("files.example") && hosts.IsLoading());
  EXPECT_TRUE(LoadHosts().empty());
}

TEST_F(HostDirectoryTest, TableThatNoNodeHasIsMissingUntilItsOwnerReturns) {
  Claim("office-0", "files.example", "files");
  simulator_.RunFor(10s);
  simulator_.Kill(GetIndex(simulator_, "office-0"));
  for (const std::string name : {"office-1", "office-2", "office-3", "office-4"}) {
    simulator_.Kill(GetIndex(simulator_, name));
    simulator_.GetDisk(GetIndex(simulator_, name)).erase("host_tables");
    simulator_.Restart(GetIndex(simulator_, name));
  }
  ASSERT_TRUE(LoadHosts().empty());
  simulator_.RunFor(5min);
  EXPECT_TRUE(WakeNode("home-0").GetHosts().IsLoading());
  simulator_.Restart(GetIndex(simulator_, "office-0"));
  simulator_.RunFor(10s);
  EXPECT_TRUE(WakeNode("home-0").GetHosts().GetHosts().contains("files.example"));
}

}  // namespace
}  // namespace vantage::testbed
