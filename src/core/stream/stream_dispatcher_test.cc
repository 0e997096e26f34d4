#include "stream/stream_dispatcher.h"

#include <gtest/gtest-spi.h>

#include "stream/test_stream_pair.h"

namespace vantage {
namespace {

// Holds all streams during a restart. Afterwards, the offices of service "full" are overloaded.
struct RestartPolicy final : DestinationPolicy {
  bool NeedsSelection(NodeId /*destination*/) const override { return true; }
  Result<std::optional<NodeId>> SelectPeer(const DispatchRequest& /*request*/,
                                           const std::string& service) override {
    if (is_restarting) {
      return std::nullopt;
    }
    if (service == "full") {
      return MakeError(ErrorCode::kOverloaded, "stream refused");
    }
    return NodeId{2};
  }
  RestartPhase GetRestartPhase(const DispatchRequest& /*request*/,
                               const std::string& /*service*/) override {
    return RestartPhase::kStopped;
  }
  bool HasReplacement(NodeId /*destination*/, const std::string& /*service*/, NodeId /*peer*/,
                      bool /*has_failed*/) override {
    return false;
  }
  bool HasFailureReport(NodeId /*peer*/) const override { return false; }
  bool IsAwaitingListeners(NodeId /*peer*/) const override { return false; }
  void HandleAccept(NodeId /*peer*/, const std::string& /*service*/) override {}
  void HandleFailure(NodeId /*peer*/, const std::string& /*service*/, ErrorCode /*code*/,
                     bool /*is_refusal*/) override {}
  void HandleDatagramReset(NodeId /*peer*/, const std::string& /*service*/) override {}

  bool is_restarting = true;
};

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

// An expected failure. Release 0.2.0 discards the message with its session until it knows of the
// close, which the opener withholds for as long as a refusal could move the stream.
TEST(StreamDispatcherTest, OlderAcceptorKeepsTheAnycastMessageOfAnOpenerThatDies) {
  TestStreamPair pair;
  pair.accepts_streams = false;
  pair.client.peer_keeps_complete_streams = false;
  RestartPolicy policy;
  policy.is_restarting = false;
  StreamDispatcher dispatcher(pair.client.host, policy);
  TestApplication& application = pair.Open();
  application.Send(100);
  pair.client.host.Close(application.handle);
  const auto is_close_known = [&] { return pair.server.multiplexer->GetStreamCount() == 0; };
  pair.RunFor(5s);
  ASSERT_EQ(pair.server.applications.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_close_known()), "is_close_known");
  pair.RunFor(2s);
  EXPECT_TRUE(is_close_known());
}

}  // namespace
}  // namespace vantage
