// A starting node awaits the listeners of programs that use a client library.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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
class AwaitedListenersTest : public testing::Test {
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

  RecordingListener listener_;
  std::vector<std::string> restarted_offices_ = {"office-0"};
  std::vector<std::string> initial_services_;
  std::map<NodeIndex, NodeConfig> configs_;
  const Scenario scenario_ = MakeMesh(1, 2);
  Simulator simulator_{scenario_, {.configure = [this](NodeIndex node, NodeConfig& config) {
                         config.service_names = initial_services_;
                         configs_[node] = config;
                       }}};
};

TEST_F(AwaitedListenersTest, StreamWaitsForAListenerThatNoRecordNames) {
  RestartOffice(/*is_replicated=*/false);
  OpenStream("new", "office-0");
  simulator_.RunFor(500ms);
  ASSERT_TRUE(GetStreams("office-0").Listen("new", listener_));
  simulator_.RunFor(1s);
  EXPECT_TRUE(listener_.has_stream);
}

TEST_F(AwaitedListenersTest, StreamWaitsForTheListenerOfAReplicatedService) {
  RestartOffice(/*is_replicated=*/true, /*is_configured=*/false);
  OpenStream("late", "office-0");
  simulator_.RunFor(1s);
  StartListener();
  simulator_.RunFor(500ms);
  EXPECT_TRUE(listener_.has_stream);
}

TEST_F(AwaitedListenersTest, ListenerThatStaysAwayFailsNoStreamOfAnotherService) {
  RestartOffice(/*is_replicated=*/true);
  ASSERT_TRUE(GetStreams("office-0").Listen("other", listener_));
  const StreamHandle stream = OpenStream("late", "office-0");
  simulator_.RunFor(400ms);
  OpenStream("other", "office-0");
  simulator_.RunFor(6s);
  EXPECT_TRUE(listener_.has_stream);
  EXPECT_EQ(GetStreams("home-0").GetError(stream).value().code, ErrorCode::kUnknownService);
  EXPECT_THAT(GetListedServices(), testing::IsEmpty());
}

TEST_F(AwaitedListenersTest, HeldStreamMovesToAnOfficeThatBeginsToOfferItsService) {
  RestartOffice(/*is_replicated=*/false);
  OpenStream("late", "any");
  simulator_.RunFor(400ms);
  ASSERT_EQ(GetNode(simulator_, "office-0").GetStatus().stream_count, 1U);
  ASSERT_TRUE(GetStreams("office-1").Listen("late", listener_));
  SetServices("office-1", {"late"});
  simulator_.RunFor(1s);
  EXPECT_TRUE(listener_.has_stream);
}

TEST_F(AwaitedListenersTest, AnycastStreamWaitsIfAllOfficesOfItsServiceRestart) {
  restarted_offices_.emplace_back("office-1");
  RestartOffice(/*is_replicated=*/true, /*is_configured=*/false);
  OpenStream("late", "any");
  simulator_.RunFor(1200ms);
  StartListener();
  simulator_.RunFor(1500ms);
  EXPECT_TRUE(listener_.has_stream);
}

// The parameter is `is_configured`.
class OnlyListenerTest : public AwaitedListenersTest, public testing::WithParamInterface<bool> {};

TEST_P(OnlyListenerTest, RecordListsAServiceWhileItsOnlyListenerMayReturn) {
  RestartOffice(/*is_replicated=*/false, GetParam());
  EXPECT_THAT(GetListedServices(), testing::ElementsAre("late"));
  EXPECT_FALSE(simulator_.RunUntil([&] { return GetListedServices().empty(); }, 4s));
  simulator_.RunFor(2s);
  EXPECT_THAT(GetListedServices(), testing::IsEmpty());
}

TEST_P(OnlyListenerTest, AnycastStreamReachesIt) {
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
