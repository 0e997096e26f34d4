// P3: early data is delivered at most once.

#include "fault_simulation/packet_replayer.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

class EarlyDataTest : public testing::Test {
 protected:
  // Replays every datagram so far, from the handshakes of the links onwards.
  void ReplayAll() {
    const size_t setup_count = replayer_.GetReplayedSetupCount();
    replayer_.ReplayPackets(/*probability=*/1, /*duration=*/500ms);
    simulator_.RunFor(2s);
    EXPECT_GT(replayer_.GetReplayedSetupCount(), setup_count);
  }

  void SuspendAll(Duration duration) {
    for (NodeIndex node = 0; node <= kRelays.back(); ++node) {
      harness_.InjectFault(node, Fault::kPause, duration);
    }
    simulator_.RunFor(duration + 5s);
  }

  FaultHarness harness_{MakeRelayedScenario()};
  Simulator& simulator_ = harness_.GetSimulator();
  PacketReplayer replayer_{simulator_, {}, /*seed=*/1};
};

TEST_F(EarlyDataTest, ReplayDeliversNothingAtAnyStageOfSession) {
  harness_.OpenStream(kClient, kServer, kLookup);
  simulator_.RunFor(kRoundTrip * 3 / 4);
  ReplayAll();
  // The session closes.
  simulator_.RunFor(15min);
  ReplayAll();
  // The setup key becomes the previous one, then retires.
  for (int rotation = 0; rotation < 2; ++rotation) {
    SuspendAll(8h);
    ReplayAll();
  }
  harness_.OpenStream(kClient, kServer, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness_).completed_count, 2);
}

TEST_F(EarlyDataTest, RequestThatReachedProcessBeforeGracefulExitIsNotSentToNextOne) {
  const uint64_t stream = harness_.OpenStream(kServer, kClient, kLookup);
  // The opener must learn neither of the arrival nor of the stop.
  harness_.InjectFault(kClient, Fault::kCutOutbound, 100ms + FaultHarness::kShutdownTime);
  simulator_.RunFor(100ms);
  ASSERT_TRUE(FindEvent(harness_, stream, kAcceptor, kAccept));
  harness_.InjectFault(kClient, Fault::kShutdown, 10ms);
  simulator_.RunFor(4s);
  ReplayAll();
  ExpectNoViolation(harness_);
  EXPECT_EQ(FindEvent(harness_, stream, kOpener, kError).value().error, "outcome_unknown");
}

class RestartTest : public EarlyDataTest,
                    public testing::WithParamInterface<std::tuple<Fault, int, bool>> {
 protected:
  void SetUp() override {
    harness_.SnapshotDisks();
    if (const bool has_session = std::get<2>(GetParam()); has_session) {
      harness_.OpenStream(kClient, kServer, kLookup);
      simulator_.RunFor(2s);
    }
  }

  void RestartServer() {
    harness_.InjectFault(kServer, std::get<0>(GetParam()), 10ms);
    simulator_.StepWallClock(kServer, std::chrono::days(std::get<1>(GetParam())));
  }
};

TEST_P(RestartTest, RequestThatReachedOldProcessIsNotSentToNewOne) {
  const uint64_t stream = harness_.OpenStream(kClient, kServer, kLookup);
  // The opener must not learn that the request arrived.
  harness_.InjectFault(kServer, Fault::kCutOutbound, 100ms);
  simulator_.RunFor(100ms);
  ASSERT_TRUE(FindEvent(harness_, stream, kAcceptor, kAccept));
  RestartServer();
  simulator_.RunFor(4s);
  ReplayAll();
  ExpectNoViolation(harness_);
  EXPECT_EQ(FindEvent(harness_, stream, kOpener, kError).value().error, "outcome_unknown");
}

TEST_P(RestartTest, RequestThatFollowsRestartSucceeds) {
  RestartServer();
  simulator_.RunFor(1s);
  const uint64_t stream = harness_.OpenStream(kClient, kServer, kLookup);
  simulator_.RunFor(3s);
  ReplayAll();
  ExpectNoViolation(harness_);
  EXPECT_TRUE(FindEvent(harness_, stream, kOpener, kClose));
}

// A session without a working circuit holds new streams back.
TEST_P(RestartTest, RequestThatWaitedUnsentForTheRestartSucceeds) {
  harness_.InjectFault(kServer, std::get<0>(GetParam()), 4s);
  harness_.OpenStream(kClient, kServer, kLookup);
  simulator_.RunFor(3700ms);
  const uint64_t stream = harness_.OpenStream(kClient, kServer, kLookup);
  ExpectNoViolation(harness_);
  EXPECT_TRUE(FindEvent(harness_, stream, kOpener, kClose));
}

INSTANTIATE_TEST_SUITE_P(DisksAndClocks, RestartTest,
                         testing::Combine(testing::Values(Fault::kCrash, Fault::kCrashOldDisk),
                                          /*step_days=*/testing::Values(-400, 0, 400),
                                          /*has_session=*/testing::Bool()));

}  // namespace
}  // namespace vantage::testbed
