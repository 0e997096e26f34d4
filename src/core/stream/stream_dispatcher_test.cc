#include "stream/stream_dispatcher.h"

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

// Holds all streams during a restart. Afterwards, the offices of service "full" are overloaded.
struct RestartPolicy final : DestinationPolicy {
  bool NeedsSelection(NodeId /*destination*/) const override { return needs_selection; }
  Result<std::optional<NodeId>> SelectPeer(const DispatchRequest& request,
                                           const std::string& service) override {
    ++selection_count;
    if (!needs_selection && !request.refusals.empty()) {
      return MakeError(ErrorCode::kConnectionRefused, "the only peer has refused the stream");
    }
    // After a refusal, only an office that is down is left.
    if (is_restarting || !request.refusals.empty()) {
      return std::nullopt;
    }
    if (service == "full") {
      return MakeError(ErrorCode::kOverloaded, "stream refused");
    }
    return NodeId{2};
  }
  RestartPhase GetRestartPhase(const DispatchRequest& /*request*/,
                               const std::string& /*service*/) override {
    return restart_phase;
  }
  bool HasReplacement(NodeId /*destination*/, const std::string& /*service*/, NodeId /*peer*/,
                      bool /*has_failed*/) override {
    return false;
  }
  bool HasFailureReport(NodeId /*peer*/) const override { return false; }
  bool IsAwaitingListeners(NodeId /*peer*/) const override { return false; }
  std::optional<Instant> GetSessionRetryTime(NodeId /*peer*/) const override { return {}; }
  void HandleAccept(NodeId /*peer*/, const std::string& /*service*/) override {}
  void HandleFailure(NodeId /*peer*/, const std::string& /*service*/, ErrorCode /*code*/,
                     bool /*is_refusal*/) override {}
  void HandleAbandonment(NodeId /*peer*/, const std::string& /*service*/,
                         Duration /*wait_time*/) override {}
  void HandleDatagramReset(NodeId /*peer*/, const std::string& /*service*/) override {}

  bool needs_selection = true;
  bool is_restarting = true;
  RestartPhase restart_phase = RestartPhase::kStopped;
  int selection_count = 0;
};

TEST(StreamDispatcherTest, PollsOnlyTheOldestOfManyWaitingStreams) {
  constexpr int kStreamCount = 4000;
  for (const bool has_peer : {false, true}) {
    TestStreamPair pair;
    RestartPolicy policy;
    policy.restart_phase = RestartPhase::kNone;
    StreamDispatcher dispatcher(pair.client.host, policy);
    std::vector<StreamHandle> handles(kStreamCount);
    for (StreamHandle& handle : handles) {
      handle = pair.Open("test").handle;
    }
    pair.RunFor(2s);
    policy.is_restarting = !has_peer;
    pair.RunFor(600ms);
    EXPECT_LT(policy.selection_count, 3 * kStreamCount);
    EXPECT_EQ(std::ranges::count_if(
                  handles, [&](StreamHandle handle) { return !pair.client.host.GetError(handle); }),
              has_peer ? kStreamCount : 0);
  }
}

TEST(StreamDispatcherTest, RefusedMessagesDoNotHoldThoseOfAnotherService) {
  TestStreamPair pair;
  RestartPolicy policy;
  StreamDispatcher dispatcher(pair.client.host, policy);
  for (int index = 0; index <= 10; ++index) {
    TestApplication& application = pair.Open(index < 10 ? "full" : "test");
    application.Send(100);
    pair.client.host.Close(application.handle);
  }
  pair.RunFor(1s);
  policy.is_restarting = false;
  pair.RunFor(1s);
  ASSERT_EQ(pair.server.applications.size(), 1);
  EXPECT_EQ(pair.GetAccepted().read, 100);
}

TEST(StreamDispatcherTest, OnlyAClosedMessageWaitsForASlowRestart) {
  TestStreamPair pair;
  RestartPolicy policy;
  StreamDispatcher dispatcher(pair.client.host, policy);
  const TestApplication& open_application = pair.Open("test");
  TestApplication& application = pair.Open("test");
  application.Send(100);
  pair.client.host.Close(application.handle);
  pair.RunFor(3s);
  EXPECT_TRUE(pair.client.host.GetError(open_application.handle));
  pair.RunFor(30s);
  policy.is_restarting = false;
  pair.RunFor(1s);
  ASSERT_EQ(pair.server.applications.size(), 1);
  EXPECT_EQ(pair.GetAccepted().read, 100);
}

TEST(StreamDispatcherTest, OfficeThatIsDownDoesNotEndTheRetriesOfAClosedMessage) {
  TestStreamPair pair;
  RestartPolicy policy;
  StreamDispatcher dispatcher(pair.client.host, policy);
  TestApplication& application = pair.Open("test");
  application.Send(100);
  pair.client.host.Close(application.handle);
  pair.RunFor(1s);
  policy.is_restarting = false;
  pair.client.admission = MakeError(ErrorCode::kOverloaded, "stream refused");
  pair.RunFor(10s);
  policy.is_restarting = true;
  pair.RunFor(5s);
  policy.is_restarting = false;
  ASSERT_TRUE(pair.server.applications.empty());
  pair.client.admission = {};
  pair.RunFor(1s);
  ASSERT_EQ(pair.server.applications.size(), 1);
  EXPECT_EQ(pair.GetAccepted().read, 100);
}

TEST(StreamDispatcherTest, OnlyAStreamToAQueuedServiceOutlastsARefusedSession) {
  TestStreamPair pair;
  RestartPolicy policy;
  policy.needs_selection = false;
  policy.is_restarting = false;
  StreamHost host(pair.runtime, {}, [](NodeId) -> Result<StreamMultiplexer*> {
    return MakeError(ErrorCode::kOverloaded, "session refused");
  });
  StreamDispatcher dispatcher(host, policy);
  EXPECT_FALSE(host.Open(NodeId{2}, "test", {}));
  const StreamHandle handle = host.Open(NodeId{2}, "vantage-share", {}).value();
  pair.RunFor(59s);
  EXPECT_FALSE(host.GetError(handle));
  pair.RunFor(2s);
  EXPECT_TRUE(host.GetError(handle));
}

}  // namespace
}  // namespace vantage
