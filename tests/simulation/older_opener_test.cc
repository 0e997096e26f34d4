// A starting node awaits its listeners for an opener of release 0.2.0, which does not retry.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "anycast/peer_health.h"
#include "directory/directory.h"
#include "directory_test_support.h"
#include "stream/stream_host.h"

namespace vantage::testbed {
namespace {

struct RecordingListener final : StreamListener {
  void HandleIncomingStream(const IncomingStream& /*stream*/) override { has_stream = true; }
  bool has_stream = false;
};

// office-0 has offered the service "late", and restarts without its listener.
class OlderOpenerRestartTest : public testing::Test {
 protected:
  // Without `is_configured`, only the previous process's record names the service.
  void RestartOffice(bool is_replicated, bool is_configured = true) {
    simulator_.RunUntil(0s);
    SetServices("office-0", {"late"});
    if (is_replicated) {
      SetServices("office-1", {"late"});
    }
    simulator_.RunFor(10min);
    initial_services_.assign(is_configured ? 1 : 0, "late");
    for (const std::string& office : restarted_offices_) {
      simulator_.Restart(GetIndex(simulator_, office));
      // After its first turn, a daemon offers only the services that have a listener.
      SetServices(office, {});
    }
    simulator_.RunFor(800ms);
    ASSERT_TRUE(restarted_offices_.size() > 1 || IsReady(GetNode(simulator_, "office-0")));
  }

  void SetServices(const std::string& name, std::vector<std::string> services) {
    const NodeIndex node = GetIndex(simulator_, name);
    configs_.at(node).service_names = std::move(services);
    simulator_.WakeNode(node)->Reconfigure(configs_.at(node));
  }

  // Only the office's store gets this record, so that the home does not replace it.
  void PresentHomeAsRelease020() {
    RecordContent content = *WakeRouter(simulator_, "home-0").GetDirectory().GetOwnRecord().Get();
    ++content.version;
    content.software_version = "0.2.0";
    ASSERT_TRUE(WakeRouter(simulator_, "office-0")
                    .GetContext()
                    .members.InsertRecord(MemberRecord::Sign(identities_.at("home-0"), content)));
  }

  StreamHost& GetStreams(const std::string& name) {
    return simulator_.WakeNode(GetIndex(simulator_, name))->GetStreams();
  }

  StreamHandle OpenStream(std::string_view service, std::string_view node) {
    return GetStreams("home-0").Open(GetNodeId(node), service, {}).value();
  }

  void StartListener() {
    ASSERT_TRUE(GetStreams("office-0").Listen("late", listener_));
    SetServices("office-0", {"late"});
  }

  const std::vector<std::string>& GetListedServices() {
    return GetNode(simulator_, "home-0").GetMembers().FindRecord("office-0")->services;
  }

  ServingState GetOfficeState() {
    return WakeRouter(simulator_, "home-0").GetPeerHealth().GetState(GetNodeId("office-0"));
  }

  RecordingListener listener_;
  std::vector<std::string> restarted_offices_ = {"office-0"};
  std::vector<std::string> initial_services_;
  std::map<NodeIndex, NodeConfig> configs_;
  std::map<std::string, Identity> identities_;
  const Scenario scenario_ = MakeMesh(1, 2);
  Simulator simulator_{scenario_,
                       {.configure =
                            [this](NodeIndex node, NodeConfig& config) {
                              config.service_names = initial_services_;
                              configs_[node] = config;
                            },
                        .adjust_identity =
                            [this](NodeIndex, Identity& identity) {
                              identities_.emplace(identity.certificate.name, identity);
                            }}};
};

TEST_F(OlderOpenerRestartTest, StreamWaitsForTheOnlyListenerOfItsService) {
  RestartOffice(/*is_replicated=*/false);
  PresentHomeAsRelease020();
  // No record or configuration names this service.
  OpenStream("new", "office-0");
  simulator_.RunUntil([&] { return GetNode(simulator_, "office-0").GetStatus().stream_count > 0; },
                      500ms);
  // So it cannot retry.
  simulator_.Pause(GetIndex(simulator_, "home-0"));
  simulator_.RunFor(500ms);
  ASSERT_TRUE(GetStreams("office-0").Listen("new", listener_));
  simulator_.RunFor(100ms);
  EXPECT_TRUE(listener_.has_stream);
}

// Release 0.2.0 keeps a refused stream to SERVICE.NODE only for a node that it takes for stopping.
TEST_F(OlderOpenerRestartTest, StreamWaitsForTheListenerOfAReplicatedService) {
  RestartOffice(/*is_replicated=*/true, /*is_configured=*/false);
  PresentHomeAsRelease020();
  OpenStream("late", "office-0");
  simulator_.RunFor(1s);
  EXPECT_EQ(GetOfficeState(), ServingState::kStopping);
  EXPECT_EQ(GetStreams("home-0").GetStatistics().moved_count, 0U);
  EXPECT_THAT(GetListedServices(), testing::ElementsAre("vantage-starting"));

  StartListener();
  simulator_.RunFor(500ms);
  EXPECT_TRUE(listener_.has_stream);
}

TEST_F(OlderOpenerRestartTest, ListenerThatStaysAwayFailsNoStreamOfAnotherService) {
  RestartOffice(/*is_replicated=*/true);
  PresentHomeAsRelease020();
  ASSERT_TRUE(GetStreams("office-0").Listen("other", listener_));
  const StreamHandle stream = OpenStream("late", "office-0");
  simulator_.RunFor(400ms);
  ASSERT_EQ(GetOfficeState(), ServingState::kStopping);
  OpenStream("other", "office-0");
  simulator_.RunFor(6s);
  EXPECT_TRUE(listener_.has_stream);
  EXPECT_EQ(GetStreams("home-0").GetError(stream).value().code, ErrorCode::kUnknownService);
  EXPECT_THAT(GetListedServices(), testing::IsEmpty());
}

TEST_F(OlderOpenerRestartTest, HeldStreamMovesToAnOfficeThatBeginsToOfferItsService) {
  RestartOffice(/*is_replicated=*/false);
  OpenStream("late", "any");
  simulator_.RunFor(400ms);
  ASSERT_EQ(GetNode(simulator_, "office-0").GetStatus().stream_count, 1U);
  ASSERT_TRUE(GetStreams("office-1").Listen("late", listener_));
  SetServices("office-1", {"late"});
  simulator_.RunFor(1s);
  EXPECT_TRUE(listener_.has_stream);
}

TEST_F(OlderOpenerRestartTest, OfficeWithoutAnyListenerListsItsConfiguredServices) {
  RestartOffice(/*is_replicated=*/true);
  EXPECT_THAT(GetListedServices(), testing::ElementsAre("late", "vantage-starting"));
}

// A known issue, which journal/bug_older_sender_lost_closed_messages.md explains.
TEST_F(OlderOpenerRestartTest, ServiceStaysListedIfAllItsOfficesRestart) {
  restarted_offices_.emplace_back("office-1");
  RestartOffice(/*is_replicated=*/true, /*is_configured=*/false);
  simulator_.RunFor(1500ms);
  const MemberStore& members = GetNode(simulator_, "home-0").GetMembers();
  const bool is_listed = Contains(GetListedServices(), "late") ||
                         Contains(members.FindRecord("office-1")->services, "late");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed), "is_listed");
}

// The parameter is `is_configured`.
class OnlyListenerTest : public OlderOpenerRestartTest, public testing::WithParamInterface<bool> {};

// Release 0.2.0 fails a stream to SERVICE.any at once if no record lists the service.
TEST_P(OnlyListenerTest, RecordListsAServiceWhileItsOnlyListenerMayReturn) {
  RestartOffice(/*is_replicated=*/false, GetParam());
  EXPECT_THAT(GetListedServices(), testing::ElementsAre("late"));
  EXPECT_FALSE(simulator_.RunUntil([&] { return GetListedServices().empty(); }, 4s));
  simulator_.RunFor(2s);
  EXPECT_THAT(GetListedServices(), testing::IsEmpty());
}

TEST_P(OnlyListenerTest, AnycastStreamOfThisReleaseReachesIt) {
  RestartOffice(/*is_replicated=*/false, GetParam());
  OpenStream("late", "any");
  simulator_.RunFor(1200ms);
  StartListener();
  simulator_.RunFor(1s);
  EXPECT_TRUE(listener_.has_stream);
}

INSTANTIATE_TEST_SUITE_P(Configurations, OnlyListenerTest, testing::Bool());

}  // namespace
}  // namespace vantage::testbed
