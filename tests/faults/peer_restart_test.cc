// A peer restarts, or its address passes to another member.

#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

TEST(PeerRestartTest, AcceptorLearnsThatTheOpenerHasRestarted) {
  FaultHarness harness(MakeRelayedScenario());
  const uint64_t stream = harness.OpenStream(kClient, kServer, kPull);
  harness.GetSimulator().RunFor(2s);
  harness.InjectFault(kClient, Fault::kCrash, 100ms);
  harness.GetSimulator().RunFor(1s);
  harness.OpenStream(kClient, kServer, kLookup);
  ExpectNoViolation(harness);
  const checker::Event error = FindEvent(harness, stream, kAcceptor, kError).value();
  EXPECT_EQ(error.error, "peer_restarted");
  EXPECT_LT(error.time, 5s);
}

TEST(PeerRestartTest, RestartsDoNotExhaustTheSessionLimit) {
  FaultHarness harness(MakeRelayedScenario());
  for (int index = 0; index < 66; ++index) {
    harness.InjectFault(kClient, Fault::kCrash, 10ms);
    harness.GetSimulator().RunFor(1s);
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(1s);
  }
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 66);
}

TEST(PeerRestartTest, RelayedOpenerHoldsANewStreamDuringAGracefulRestart) {
  FaultHarness harness(MakeRelayedScenario());
  harness.OpenStream(kServer, kClient, kLookup);
  harness.GetSimulator().RunFor(5s);
  harness.InjectFault(kClient, Fault::kShutdown, 500ms);
  harness.GetSimulator().RunFor(FaultHarness::kShutdownTime + 100ms);
  harness.OpenStream(kServer, kClient, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 2);
}

// The server's process has just started, and the program of service "late" has yet to listen.
class LateListenerTest : public testing::Test, public StreamListener {
 protected:
  void SetUp() override {
    harness_.InjectFault(kServer, Fault::kShutdown, 100ms);
    simulator_.RunFor(FaultHarness::kShutdownTime + 100ms);
    stream_ = GetStreams(kClient).Open(simulator_.GetId(kServer), "late", {}).value();
  }

  StreamHost& GetStreams(NodeIndex node) { return simulator_.WakeNode(node)->GetStreams(); }
  void HandleIncomingStream(const IncomingStream& stream) override {
    GetStreams(kServer).Accept(stream.handle, {});
  }

  FaultHarness harness_{MakeRelayedScenario()};
  Simulator& simulator_ = harness_.GetSimulator();
  StreamHandle stream_{};
};

TEST_F(LateListenerTest, StreamWaitsForListenerThatReturnsAfterItsDaemon) {
  simulator_.RunFor(1900ms);
  ASSERT_TRUE(GetStreams(kServer).Listen("late", *this));
  simulator_.RunFor(200ms);
  EXPECT_TRUE(GetStreams(kClient).GetInfo(stream_).value().is_accepted);
}

TEST_F(LateListenerTest, StreamIsRefusedIfNoListenerReturns) {
  simulator_.RunFor(2300ms);
  const Error error = GetStreams(kClient).GetError(stream_).value();
  EXPECT_EQ(error.code, ErrorCode::kUnknownService);
  EXPECT_FALSE(error.peer_may_have_data);
}

// A daemon removes its listeners before it exits.
TEST(PeerRestartTest, StoppingProcessDoesNotDenyItsService) {
  FaultHarness harness(MakeRelayedScenario());
  harness.InjectFault(kClient, Fault::kShutdown, 100ms);
  harness.GetSimulator().RunFor(FaultHarness::kShutdownTime - 400ms);
  harness.GetSimulator().WakeNode(kClient)->GetStreams().StopListening(
      ScriptedApplication::kService);
  harness.OpenStream(kServer, kClient, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
}

// A daemon refuses its listeners' backlogs before it exits.
TEST(PeerRestartTest, BacklogOfStoppingProcessWaitsForTheNextOne) {
  struct IdleListener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& stream) override { handle = stream.handle; }
    StreamHandle handle{};
  } listener;
  FaultHarness harness(MakeRelayedScenario() + FormatPath("s0", "s1", 60));
  Simulator& simulator = harness.GetSimulator();
  StreamHost& host = simulator.WakeNode(kServer)->GetStreams();
  host.StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(host.Listen(ScriptedApplication::kService, listener));
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(5s);
  harness.InjectFault(kServer, Fault::kShutdown, 2s);
  simulator.RunFor(FaultHarness::kShutdownTime - 400ms);
  simulator.WakeNode(kServer)->GetStreams().Refuse(listener.handle,
                                                   {ErrorCode::kConnectionRefused});
  simulator.RunFor(5s);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kEnd));
}

TEST(PeerRestartTest, ReturnedBacklogThatOverloadsTheNextProcessLosesNoMessage) {
  constexpr NodeIndex kHomeCount = 10;
  constexpr size_t kMessageCount = 50;
  struct Listener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& stream) override {
      handles.push_back(stream.handle);
    }
    std::vector<StreamHandle> handles;
  } listener;
  std::string text = "name = 'backlog'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n" +
                     FormatNode("office", 5, 5);
  for (NodeIndex home = 1; home <= kHomeCount; ++home) {
    text += FormatNode(fmt::format("home-{}", home), 50, 50);
  }
  FaultHarness harness(text + FormatPath("*", "*", 40));
  Simulator& simulator = harness.GetSimulator();
  ASSERT_TRUE(simulator.WakeNode(0)->GetStreams().Listen("inbox", listener));
  for (size_t index = 0; index < kHomeCount * kMessageCount; ++index) {
    StreamHost& host = simulator.WakeNode(1 + (index % kHomeCount))->GetStreams();
    const StreamHandle handle = host.Open(simulator.GetId(0), "inbox", {}).value();
    ASSERT_TRUE(host.Write(handle, Bytes(10'000)));
    host.Close(handle);
    simulator.RunFor(50ms);
  }
  ASSERT_EQ(listener.handles.size(), kHomeCount * kMessageCount);
  harness.InjectFault(0, Fault::kShutdown, 100ms);
  simulator.RunFor(FaultHarness::kShutdownTime - 300ms);
  for (const StreamHandle handle : std::exchange(listener.handles, {})) {
    simulator.WakeNode(0)->GetStreams().Refuse(handle, {ErrorCode::kConnectionRefused});
  }
  simulator.RunFor(401ms);
  ASSERT_TRUE(simulator.WakeNode(0)->GetStreams().Listen("inbox", listener));
  simulator.RunFor(60s);
  EXPECT_EQ(listener.handles.size(), kHomeCount * kMessageCount);
  for (const StreamHandle handle : listener.handles) {
    ASSERT_FALSE(simulator.WakeNode(0)->GetStreams().GetError(handle));
  }
}

TEST(AddressReuseTest, UploadResumesAfterAnotherMemberTakesOverThePeersAddress) {
  FaultHarness harness("name = 'reuse'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n" +
                       FormatNode("home-a", 10, 10) + FormatNode("office", 10, 10) +
                       FormatNode("home-b", 10, 10) + FormatPath("home-*", "office", 40));
  harness.OpenStream(kServer, kClient, {.request_size = 6'000'000, .response_size = 100});
  harness.GetSimulator().RunFor(2s);
  harness.GetSimulator().SwapAddresses(kClient, harness.GetIndex("home-b"));
  harness.InjectFault(kClient, Fault::kCut, 200ms);
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 2s);
}

}  // namespace
}  // namespace vantage::testbed
