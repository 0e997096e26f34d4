// A stream that one office has refused, or that waits, while another office can still serve it.

#include "anycast_mesh.h"

namespace vantage::testbed {
namespace {

// The nearest office's server is down, and only the middle one also offers the service.
class RefusingOfficeTest : public testing::Test, private StreamListener {
 protected:
  void SetUp() override {
    StreamHost& host = harness_.GetSimulator().WakeNode(kNear)->GetStreams();
    host.StopListening(ScriptedApplication::kService);
    ASSERT_TRUE(host.Listen(ScriptedApplication::kService, *this));
    ASSERT_EQ(RunLookup(harness_).acceptor, kMiddle);
  }

  FaultHarness harness_{MakeScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                          config.service_names.resize(node == kNear || node == kMiddle ? 1 : 0);
                        }}};

 private:
  void HandleIncomingStream(const IncomingStream& stream) override {
    harness_.GetSimulator().WakeNode(kNear)->GetStreams().Refuse(stream.handle,
                                                                 {ErrorCode::kConnectionRefused});
  }
};

TEST_F(RefusingOfficeTest, RefusalIsNotFinalJustAfterTheOpenersOutage) {
  harness_.GetSimulator().Schedule(1s, [&] { harness_.InjectFault(kHome, Fault::kCut, 5s); });
  const std::vector<StreamOutcome> outcomes = RunLookups(harness_, kAnyNode, 450);
  EXPECT_EQ(std::ranges::count(outcomes, "connection_refused", &StreamOutcome::error), 0);
  EXPECT_EQ(outcomes.back().acceptor, kMiddle);
}

TEST_F(RefusingOfficeTest, RefusedStreamWaitsForTheOtherOfficesRestart) {
  harness_.GetSimulator().Schedule(1s,
                                   [&] { harness_.InjectFault(kMiddle, Fault::kShutdown, 1s); });
  for (const StreamOutcome& outcome : RunLookups(harness_, kAnyNode, 100, 50ms)) {
    ASSERT_EQ(outcome.acceptor, kMiddle) << outcome.error;
  }
}

TEST_F(RefusingOfficeTest, RefusalIsPromptWhileTheOtherOfficeIsDown) {
  harness_.InjectFault(kMiddle, Fault::kCrash, 60s);
  RunLookups(harness_, kAnyNode, 50, 100ms);
  for (const StreamOutcome& outcome : RunLookups(harness_, kAnyNode, 50, 100ms)) {
    ASSERT_EQ(outcome.error, "connection_refused");
    ASSERT_LT(outcome.duration, 500ms);
  }
}

TEST(AnycastTest, StreamThatFillsMaxStreamsStillMoves) {
  FaultHarness harness(MakeScenario());
  SetStreamLimit(harness, kNear, 0);
  SetStreamLimit(harness, kHome, 1);
  EXPECT_EQ(RunLookup(harness).acceptor, kMiddle);
}

}  // namespace
}  // namespace vantage::testbed
