// SERVICE.any after news of an office was missed or has become outdated.

#include <gtest/gtest-spi.h>

#include <ranges>

#include "anycast_mesh.h"

namespace vantage::testbed {
namespace {

// Two offices offer the service. Six nearer ones take the homes' keepalives.
class MissedFailureTest : public testing::TestWithParam<std::tuple<Fault, Duration>> {
 protected:
  static constexpr NodeIndex kSource = 8;

  FaultHarness harness_{MakeScenario({.rtts = {60ms, 80ms, 10ms, 10ms, 10ms, 10ms, 10ms, 10ms}}),
                        {.configure = [](NodeIndex node, NodeConfig& config) {
                          config.service_names.resize(node <= kMiddle ? 1 : 0);
                        }}};
};

TEST_P(MissedFailureTest, HomeLearnsOfFailureAfterItsOwnOutage) {
  const auto [fault, outage] = GetParam();
  harness_.GetSimulator().RunFor(60s);
  harness_.InjectFault(kSource, fault, outage);
  harness_.InjectFault(kNear, Fault::kCrash, 10min);
  // After a long outage, the home's next attempt to connect ends it.
  harness_.GetSimulator().RunFor(outage + (outage > 5s ? 30s : 1s));
  const StreamOutcome outcome = RunLookup(harness_, kSource);
  EXPECT_EQ(outcome.acceptor, kMiddle) << outcome.error;
}

INSTANTIATE_TEST_SUITE_P(Outages, MissedFailureTest,
                         testing::Combine(testing::Values(Fault::kCut, Fault::kCutInbound),
                                          testing::Values(1s, 4s, 30s)));

TEST(AnycastRecoveryTest, FailureOfOnlyProviderIsReportedBeforeStandbyTakesOver) {
  NodeIndex provider_count = 1;
  FaultHarness harness(MakeScenario({.rtts = {60ms, 80ms, 10ms, 10ms, 10ms, 10ms, 10ms, 10ms}}),
                       {.configure = [&](NodeIndex node, NodeConfig& config) {
                         config.service_names.resize(node < provider_count ? 1 : 0);
                       }});
  Simulator& simulator = harness.GetSimulator();
  simulator.RunFor(60s);
  harness.InjectFault(kNear, Fault::kCrash, 10min);
  simulator.RunFor(2s);
  provider_count = 2;
  simulator.ReloadConfig(kMiddle);
  simulator.RunFor(2s);
  const StreamOutcome outcome = RunLookup(harness, 8);
  EXPECT_EQ(outcome.acceptor, kMiddle) << outcome.error;
}

// After the suspend, the search for another office opens a health check in the session whose unsent
// streams it is visiting.
TEST(AnycastRecoveryTest, HomeResumesFromSuspendThatFollowsAnOutage) {
  for (Duration gap = 400ms; gap <= 1000ms; gap += 50ms) {
    FaultHarness harness(MakeScenario({.rtts = {10ms}}));
    constexpr NodeIndex kSource = 1;
    harness.AddWorkload(kSource, {kAnyNode}, {.requests_per_second = 10, .bulk_stream_count = 0});
    harness.GetSimulator().RunFor(3s);
    harness.InjectFault(kSource, Fault::kCut, gap + 125s);
    harness.GetSimulator().RunFor(gap);
    harness.InjectFault(kSource, Fault::kPause, 125s);
    harness.GetSimulator().RunFor(128s);
    EXPECT_EQ(RunLookup(harness, kSource).error, "") << ToMilliseconds(gap);
  }
}

TEST(AnycastRecoveryTest, DeadOfficesDoNotDelayCheckOfRecoveredOne) {
  constexpr NodeIndex kDeadCount = 10;
  constexpr NodeIndex kSource = kDeadCount + 4;
  // Three offices without the service report the failures.
  MeshOptions options{.rtts = std::vector<Duration>(kDeadCount, 40ms)};
  options.rtts.insert(options.rtts.end(), {80ms, 10ms, 10ms, 10ms});
  FaultHarness harness(MakeScenario(options), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.service_names.resize(node <= kDeadCount ? 1 : 0);
                       }});
  for (NodeIndex office = 0; office < kDeadCount; ++office) {
    harness.GetSimulator().RunFor(2s);
    harness.InjectFault(office, Fault::kCrash, 10min);
  }
  harness.InjectFault(kDeadCount, Fault::kCut, 2s);
  harness.GetSimulator().RunFor(5s);
  const StreamOutcome outcome = RunLookup(harness, kSource);
  EXPECT_EQ(outcome.acceptor, kDeadCount) << outcome.error;
  EXPECT_LT(outcome.duration, 1s);
}

TEST(AnycastRecoveryTest, RefusedStreamMovesToOfficeThatHasJustGainedRoom) {
  FaultHarness harness(MakeScenario());
  for (const NodeIndex office : {kNear, kMiddle, kFar}) {
    SetStreamLimit(harness, office, 0);
  }
  Simulator& simulator = harness.GetSimulator();
  simulator.Schedule(10s, [&] { SetStreamLimit(harness, kFar, 100); });
  const std::vector<StreamOutcome> outcomes = RunLookups(harness, kAnyNode, 30, 500ms);
  for (size_t index = 20; index < outcomes.size(); ++index) {
    EXPECT_EQ(outcomes[index].acceptor, kFar) << "index=" << index;
  }
}

// The first stream spends its three moves on them.
TEST(AnycastRecoveryTest, StreamsPassFourFullOffices) {
  constexpr NodeIndex kFullCount = 4;
  FaultHarness harness(MakeScenario({.rtts = {40ms, 50ms, 60ms, 70ms, 100ms}}));
  for (NodeIndex office = 0; office < kFullCount; ++office) {
    SetStreamLimit(harness, office, 0);
  }
  const std::vector<StreamOutcome> outcomes = RunLookups(harness, kAnyNode, 10, 5s, kFullCount + 1);
  for (const StreamOutcome& outcome : outcomes | std::views::drop(1)) {
    EXPECT_EQ(outcome.acceptor, kFullCount) << outcome.error;
  }
}

struct RecordingListener final : StreamListener {
  void HandleIncomingStream(const IncomingStream& stream) override {
    streams.push_back(stream.handle);
  }
  std::vector<StreamHandle> streams;
};

TEST(AnycastRecoveryTest, ClientsWithAShortTimeoutLeaveAnOfficeThatAcceptsNothing) {
  RecordingListener listener;
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  simulator.WakeNode(kNear)->GetStreams().StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(
      simulator.WakeNode(kNear)->GetStreams().Listen(ScriptedApplication::kService, listener));
  for (int attempt = 0; attempt < 10; ++attempt) {
    const Result<StreamHandle> stream = simulator.WakeNode(kHome)->GetStreams().Open(
        GetNodeId(kAnycastName), ScriptedApplication::kService, {});
    simulator.RunFor(2s);
    simulator.WakeNode(kHome)->GetStreams().Reset(stream.value());
  }
  EXPECT_LE(listener.streams.size(), 5);
}

TEST(AnycastRecoveryTest, RefusedClosedStreamWaitsForAnOfficeThatIsPaused) {
  RecordingListener listener;
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  SetStreamLimit(harness, kNear, 0);
  SetStreamLimit(harness, kFar, 0);
  StreamHost& acceptor = simulator.WakeNode(kMiddle)->GetStreams();
  acceptor.StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(acceptor.Listen(ScriptedApplication::kService, listener));
  harness.InjectFault(kMiddle, Fault::kPause, 2s);
  simulator.RunFor(1s);

  StreamHost& opener = simulator.WakeNode(kHome)->GetStreams();
  const StreamHandle stream =
      opener.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  ASSERT_TRUE(opener.Write(stream, Bytes(100)));
  opener.Close(stream);
  simulator.RunFor(4s);
  EXPECT_EQ(listener.streams.size(), 1);
}

TEST(AnycastRecoveryTest, OneStreamAtATimeTriesAnOfficeWhoseServerWasUnreachable) {
  RecordingListener listener;
  FaultHarness harness(MakeScenario());
  const auto get_host = [&](NodeIndex node) -> StreamHost& {
    return harness.GetSimulator().WakeNode(node)->GetStreams();
  };
  // Returns how many of them reach kNear.
  const auto open_streams = [&](int count) {
    listener.streams.clear();
    for (int index = 0; index < count; ++index) {
      EXPECT_TRUE(get_host(kHome).Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}));
      harness.GetSimulator().RunFor(200ms);
    }
    return listener.streams.size();
  };
  get_host(kNear).StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(get_host(kNear).Listen(ScriptedApplication::kService, listener));
  ASSERT_EQ(open_streams(1), 1);
  for (int trial = 0; trial < 2; ++trial) {
    get_host(kNear).Refuse(listener.streams.front(), {ErrorCode::kUnreachable});
    harness.GetSimulator().RunFor(200ms);
    ASSERT_EQ(open_streams(20), 1);
  }
  get_host(kNear).Accept(listener.streams.front(), {});
  harness.GetSimulator().RunFor(200ms);
  EXPECT_EQ(open_streams(5), 5);
}

// Accepts each stream, as the daemon does for a UDP service, and resets it if its server is down.
struct DatagramListener final : StreamListener {
  void HandleIncomingStream(const IncomingStream& stream) override {
    ++stream_count;
    host->Accept(stream.handle, {});
    if (!is_server_up) {
      host->Reset(stream.handle);
    }
  }

  StreamHost* host = nullptr;
  bool is_server_up = true;
  size_t stream_count = 0;
};

class DatagramServerTest : public testing::Test {
 protected:
  DatagramServerTest() {
    for (const NodeIndex office : {kNear, kMiddle, kFar}) {
      DatagramListener& listener = listeners_.at(office);
      listener.host = &harness_.GetSimulator().WakeNode(office)->GetStreams();
      listener.host->StopListening(ScriptedApplication::kService);
      EXPECT_TRUE(listener.host->Listen(ScriptedApplication::kService, listener));
    }
  }

  // Sends one datagram on each of `count` streams, one a second. Returns how many were reset.
  size_t RunFlows(size_t count) {
    size_t reset_count = 0;
    Simulator& simulator = harness_.GetSimulator();
    for (size_t index = 0; index < count; ++index) {
      StreamHost& host = simulator.WakeNode(kHome)->GetStreams();
      const StreamHandle stream =
          host.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
      EXPECT_TRUE(host.SendDatagram(stream, AsBytes("query")));
      simulator.RunFor(1s);
      reset_count += host.GetError(stream) ? 1 : 0;
      simulator.WakeNode(kHome)->GetStreams().Reset(stream);
    }
    return reset_count;
  }

  std::array<DatagramListener, 3> listeners_;
  FaultHarness harness_{MakeScenario()};
};

TEST_F(DatagramServerTest, FlowsAvoidServerThatIsDownAndReturnToIt) {
  listeners_[kNear].is_server_up = false;
  // After 0, 10 and 30 s.
  EXPECT_EQ(RunFlows(60), 3);
  EXPECT_EQ(listeners_[kMiddle].stream_count, 57);
  listeners_[kNear].is_server_up = true;
  EXPECT_EQ(RunFlows(30), 0);
  EXPECT_GT(listeners_[kNear].stream_count, 3 + 15);
}

TEST_F(DatagramServerTest, FlowLeavesDeadOfficeForOneWhoseServerWasDown) {
  listeners_[kNear].is_server_up = false;
  listeners_[kMiddle].is_server_up = false;
  ASSERT_EQ(RunFlows(2), 2);
  Simulator& simulator = harness_.GetSimulator();
  StreamHost& host = simulator.WakeNode(kHome)->GetStreams();
  const StreamHandle stream =
      host.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  simulator.RunFor(1s);
  ASSERT_EQ(listeners_[kFar].stream_count, 1);
  harness_.InjectFault(kFar, Fault::kCrash, 1min);
  simulator.RunFor(1500ms);
  EXPECT_TRUE(simulator.WakeNode(kHome)->GetStreams().HasReplacement(stream));
}

class OpenFlowTest : public DatagramServerTest {
 protected:
  // Sends a datagram every 50 ms, as a forward does. Returns true once that would move the flow.
  bool RunFlow(Duration duration) {
    for (Duration time{}; time < duration; time += 50ms) {
      if (GetHost().HasReplacement(stream_)) {
        return true;
      }
      EXPECT_TRUE(GetHost().SendDatagram(stream_, AsBytes("query")));
      harness_.GetSimulator().RunFor(50ms);
    }
    return false;
  }

  StreamHost& GetHost() { return harness_.GetSimulator().WakeNode(kHome)->GetStreams(); }

  const StreamHandle stream_ =
      GetHost().Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
};

TEST_F(OpenFlowTest, LeavesAnOfficeWhoseFailureNoMonitorReports) {
  ASSERT_FALSE(RunFlow(2s));
  harness_.InjectFault(kNear, Fault::kCrash, 1min);
  for (const NodeIndex monitor : {kMiddle, kFar}) {
    harness_.InjectFault(monitor, Fault::kCrash, 10ms);
  }
  EXPECT_TRUE(RunFlow(4s));
}

TEST_F(OpenFlowTest, StaysAtItsOfficeThroughOutagesOfItsHome) {
  for (const Duration outage : {1200ms, 2000ms, 3500ms, 5000ms, 6500ms}) {
    ASSERT_FALSE(RunFlow(5s));
    harness_.InjectFault(kHome, Fault::kCut, outage);
    ASSERT_FALSE(RunFlow(outage + 5s)) << "outage_s=" << ToSeconds(outage);
  }
}

TEST_F(DatagramServerTest, IdleStreamFailsAtTheStallTimeoutOnlyIfItsOfficeIsReportedAsDown) {
  Simulator& simulator = harness_.GetSimulator();
  StreamHost& host = simulator.WakeNode(kHome)->GetStreams();
  const StreamHandle stream =
      host.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  simulator.RunFor(1s);
  harness_.InjectFault(kHome, Fault::kCut, 1min);
  simulator.RunFor(80s);
  ASSERT_FALSE(host.GetError(stream));
  harness_.InjectFault(kNear, Fault::kCrash, 1min);
  simulator.RunFor(13s);
  EXPECT_EQ(host.GetError(stream).value().code, ErrorCode::kTimeout);
}

TEST_F(DatagramServerTest, IdleStreamForgetsAReportOnceItsOfficeHasRecovered) {
  Simulator& simulator = harness_.GetSimulator();
  StreamHost& host = simulator.WakeNode(kHome)->GetStreams();
  const StreamHandle stream =
      host.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  simulator.RunFor(1s);
  harness_.InjectFault(kNear, Fault::kCut, 6500ms);
  simulator.RunFor(40s);
  ASSERT_FALSE(host.GetError(stream));
  harness_.InjectFault(kHome, Fault::kCut, 30s);
  simulator.RunFor(45s);
  EXPECT_FALSE(host.GetError(stream));
}

TEST_F(DatagramServerTest, FlowsFindFirstServerToReturn) {
  for (DatagramListener& listener : listeners_) {
    listener.is_server_up = false;
  }
  ASSERT_EQ(RunFlows(40), 40);
  listeners_[kFar].is_server_up = true;
  EXPECT_LE(RunFlows(20), 2);
}

// The office has acknowledged the request, which waits in a listener's backlog.
TEST(AnycastRecoveryTest, RestartedOfficeWithoutItsListenerHoldsNoStream) {
  FaultHarness harness(MakeScenario());
  harness.InjectFault(kNear, Fault::kCrash, 10ms);
  harness.GetSimulator().RunFor(11ms);
  harness.GetSimulator().WakeNode(kNear)->GetStreams().StopListening(ScriptedApplication::kService);
  harness.GetSimulator().RunFor(100ms);
  for (const StreamOutcome& outcome : RunLookups(harness, kAnyNode, 20, 100ms)) {
    EXPECT_EQ(outcome.acceptor, kMiddle) << outcome.error;
    EXPECT_LT(ToMilliseconds(outcome.duration), 1000);
  }
}

// Only two packets from the middle of the request arrive before the office's input is cut.
TEST(AnycastRecoveryTest, RequestWhoseStartWasLostFailsWithinThreeSecondsOfItsOpening) {
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  RunLookups(harness, kAnyNode, 20);
  int large_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    if (packet.source != kHome || packet.data.size() < 600) {
      return true;
    }
    large_count += packet.destination == kNear ? 1 : 0;
    return packet.destination == kNear && (large_count == 4 || large_count == 5);
  });
  const uint64_t stream = harness.OpenStream(kHome, kAnyNode, {.request_size = 15'000});
  simulator.RunFor(kOfficeRtts[kNear]);
  harness.InjectFault(kNear, Fault::kCutInbound, 1min);
  simulator.RunFor(15s);
  const StreamOutcome outcome = GetOutcome(harness, stream);
  EXPECT_EQ(outcome.error, "unreachable");
  EXPECT_LT(ToSeconds(outcome.duration), 3);
}

// Large packets pass again for a moment before the office fails.
TEST(AnycastRecoveryTest, BriefRecoveryDoesNotExtendTheTimeoutOfYoungRequests) {
  FaultHarness harness(MakeScenario());
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kHome, kAnyNode, kPull);
  simulator.RunFor(1s);
  int allowed_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    return packet.source != kHome || packet.data.size() < 600 || allowed_count-- > 0;
  });
  std::vector<uint64_t> streams(10);
  for (uint64_t& stream : streams) {
    stream = harness.OpenStream(kHome, kAnyNode, {.request_size = 15'000});
  }
  simulator.RunFor(500ms);
  allowed_count = 20;
  for (int step = 0; allowed_count > 0 && step < 400; ++step) {
    simulator.RunFor(1ms);
  }
  simulator.RunFor(kOfficeRtts[kNear]);
  harness.InjectFault(kNear, Fault::kCutInbound, 1min);
  simulator.SetPacketFilter([](const NetworkPacket&) { return true; });
  simulator.RunFor(15s);
  int failure_count = 0;
  for (const uint64_t stream : streams) {
    if (const StreamOutcome outcome = GetOutcome(harness, stream); outcome.acceptor == kAnyNode) {
      ++failure_count;
      EXPECT_LT(ToSeconds(outcome.duration), 3) << outcome.error;
    }
  }
  EXPECT_GT(failure_count, 0);
}

// When the outage begins, most of the uploads have waited in the home's queue for over 2.8 s.
TEST(AnycastRecoveryTest, QueuedUploadsSurviveShortOutage) {
  constexpr std::string_view kUplinkKey = "up_mbit = 20";
  std::string scenario = MakeScenario();
  scenario.replace(scenario.rfind(kUplinkKey), kUplinkKey.size(), "up_mbit = 5");
  for (const Duration outage : {700ms, 1500ms}) {
    SCOPED_TRACE(ToMilliseconds(outage));
    FaultHarness harness(scenario);
    ASSERT_EQ(RunLookup(harness).error, "");
    std::vector<uint64_t> streams(400);
    for (uint64_t& stream : streams) {
      stream = harness.OpenStream(kHome, kAnyNode, {.request_size = 10'000});
    }
    harness.GetSimulator().RunFor(3500ms);
    harness.InjectFault(kHome, Fault::kCut, outage);
    harness.GetSimulator().RunFor(20s);
    const auto count_outcomes = [&](std::string_view error) {
      return std::ranges::count_if(streams, [&](uint64_t stream) {
        const StreamOutcome outcome = GetOutcome(harness, stream);
        return outcome.duration != kNever && outcome.error == error;
      });
    };
    // The burst overloads the uplink, so its last streams may be refused.
    EXPECT_EQ(count_outcomes("") + count_outcomes("overloaded"), std::ssize(streams));
    EXPECT_GT(count_outcomes(""), 300);
  }
}

// A home whose uplink needs 7 s for its uploads. Parameter: the number of offices.
class AnycastBacklogTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_EQ(RunLookup(harness_, home_).error, "");
    for (uint64_t& stream : streams_) {
      stream = harness_.OpenStream(home_, kAnyNode, {.request_size = 2000});
    }
    harness_.GetSimulator().RunFor(3500ms);
  }

  static std::string MakeSlowScenario() {
    constexpr std::string_view kUplinkKey = "up_mbit = 20";
    std::string scenario = MakeScenario({.rtts = std::vector<Duration>(GetParam(), 40ms)});
    return scenario.replace(scenario.rfind(kUplinkKey), kUplinkKey.size(), "up_mbit = 1");
  }

  // Returns the durations of the streams that have failed although they are safe to retry.
  std::vector<Duration> ListUnsentFailures() {
    std::vector<Duration> durations;
    for (const uint64_t stream : streams_) {
      const StreamOutcome outcome = GetOutcome(harness_, stream);
      EXPECT_NE(outcome.duration, kNever);
      if (!outcome.error.empty() && outcome.error != "overloaded" && outcome.is_retry_safe) {
        durations.push_back(outcome.duration);
      }
    }
    return durations;
  }

  FaultHarness harness_{MakeSlowScenario()};
  NodeIndex home_ = static_cast<NodeIndex>(GetParam());
  std::vector<uint64_t> streams_ = std::vector<uint64_t>(400);
};

TEST_P(AnycastBacklogTest, UnsentUploadsSurviveAnOutageOfTwoSeconds) {
  harness_.InjectFault(home_, Fault::kCut, 2s);
  harness_.GetSimulator().RunFor(30s);
  EXPECT_EQ(ListUnsentFailures().size(), 0);
}

TEST_P(AnycastBacklogTest, UnsentUploadsSurviveAnOutageOfSixSeconds) {
  harness_.InjectFault(home_, Fault::kCut, 6s);
  harness_.GetSimulator().RunFor(30s);
  EXPECT_EQ(ListUnsentFailures().size(), 0);
}

TEST_P(AnycastBacklogTest, UnsentUploadsFailAtTheStallTimeout) {
  harness_.InjectFault(home_, Fault::kCut, 1min);
  harness_.GetSimulator().RunFor(30s);
  const std::vector<Duration> durations = ListUnsentFailures();
  // With several offices, each upload may have left as early data for another.
  EXPECT_TRUE(GetParam() > 1 || !durations.empty());
  for (const Duration duration : durations) {
    EXPECT_LT(ToSeconds(duration), 3.5 + 10.1);
  }
}

INSTANTIATE_TEST_SUITE_P(OfficeCounts, AnycastBacklogTest, testing::Values(1, 3));

// The listener of kNear accepts no stream.
class UnacceptedAnycastTest : public testing::Test, public StreamListener {
 protected:
  void SetUp() override {
    StreamHost& host = simulator_.WakeNode(kNear)->GetStreams();
    host.StopListening(ScriptedApplication::kService);
    ASSERT_TRUE(host.Listen(ScriptedApplication::kService, *this));
    stream_ = harness_.OpenStream(kHome, kAnyNode, kLookup);
    simulator_.RunFor(500ms);
    ASSERT_EQ(stream_count_, 1);
  }

  void HandleIncomingStream(const IncomingStream& /*stream*/) override { ++stream_count_; }

  FaultHarness harness_{MakeScenario()};
  Simulator& simulator_ = harness_.GetSimulator();
  uint64_t stream_ = 0;
  size_t stream_count_ = 0;
};

TEST_F(UnacceptedAnycastTest, StreamFailsWithinThreeSecondsOfOfficeFailure) {
  harness_.InjectFault(kNear, Fault::kCrash, 1min);
  simulator_.RunFor(15s);
  const StreamOutcome outcome = GetOutcome(harness_, stream_);
  EXPECT_EQ(outcome.error, "unreachable");
  EXPECT_FALSE(outcome.is_retry_safe);
  EXPECT_LT(ToMilliseconds(outcome.duration - 500ms), 3000);
}

TEST_F(UnacceptedAnycastTest, StreamSurvivesOutagesOfItsOpener) {
  for (const Duration outage : {1500ms, 2200ms, 6000ms}) {
    simulator_.RunFor(8s);
    harness_.InjectFault(kHome, Fault::kCut, outage);
    simulator_.RunFor(outage + 3s);
    ASSERT_EQ(GetOutcome(harness_, stream_).error, "") << ToMilliseconds(outage);
  }
}

}  // namespace
}  // namespace vantage::testbed
