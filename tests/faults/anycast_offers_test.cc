// SERVICE.any while the records do not show which offices offer the service.

#include <gtest/gtest-spi.h>

#include <set>

#include "anycast_mesh.h"

namespace vantage::testbed {
namespace {

struct RefusingListener final : StreamListener {
  explicit RefusingListener(StreamHost& stream_host) : host(stream_host) {}
  void HandleIncomingStream(const IncomingStream& stream) override {
    ++refusal_count;
    host.Refuse(stream.handle, {ErrorCode::kUnknownService});
  }

  StreamHost& host;
  size_t refusal_count = 0;
};

class OffersTest : public testing::Test {
 protected:
  static constexpr NodeIndex kOfficeCount = 8;
  static constexpr NodeIndex kSource = kOfficeCount;

  // Each office lists `other_service_count` names before the service, which `providers` offer.
  void StartMesh(std::set<NodeIndex> providers, size_t other_service_count, int seed = 1) {
    providers_ = std::move(providers);
    MeshOptions options{.rtts = {}};
    for (NodeIndex office = 0; office < kOfficeCount; ++office) {
      options.rtts.push_back(GetRtt(office));
    }
    const auto configure = [this, other_service_count](NodeIndex node, NodeConfig& config) {
      config.service_names.clear();
      for (size_t index = 0; node < kOfficeCount && index < other_service_count; ++index) {
        config.service_names.push_back(fmt::format("desktop-{:03}", index));
      }
      if (providers_.contains(node)) {
        config.service_names.emplace_back(ScriptedApplication::kService);
      }
    };
    harness_.emplace(fmt::format("seed = {}\n", seed) + MakeScenario(options),
                     FaultHarness::Options{.configure = configure});
    for (NodeIndex office = 0; office < kOfficeCount; ++office) {
      if (!providers_.contains(office) && other_service_count > 0) {
        GetStreams(office).StopListening(ScriptedApplication::kService);
      }
    }
  }

  static Duration GetRtt(NodeIndex office) { return 40ms + (office * 10ms); }
  Simulator& GetSimulator() { return harness_->GetSimulator(); }
  StreamHost& GetStreams(NodeIndex node) { return GetSimulator().WakeNode(node)->GetStreams(); }
  StreamOutcome RunLookup() { return testbed::RunLookup(*harness_, kSource); }

  void SetOffer(NodeIndex office, bool is_offered) {
    if (is_offered) {
      providers_.insert(office);
    } else {
      providers_.erase(office);
    }
    GetSimulator().ReloadConfig(office);
  }

  std::set<NodeIndex> providers_;
  std::optional<FaultHarness> harness_;
};

TEST_F(OffersTest, UnlistedServiceIsFoundAndThenTakesOneRoundTrip) {
  StartMesh({6, 7}, 300);
  const StreamOutcome first = RunLookup();
  EXPECT_EQ(first.acceptor, 6) << first.error;
  EXPECT_LT(first.duration, 5 * GetRtt(6));
  for (const StreamOutcome& outcome : RunLookups(*harness_, kAnyNode, 20, 2s, kSource)) {
    ASSERT_EQ(outcome.acceptor, 6) << outcome.error;
    EXPECT_LT(outcome.duration, GetRtt(6) + GetRtt(0));
  }
}

// An office whose list cannot be fetched is tried anyway.
TEST_F(OffersTest, UnlistedServiceIsFoundWithoutLists) {
  StartMesh({7}, 100);
  for (NodeIndex office = 0; office < kOfficeCount; ++office) {
    GetStreams(office).StopListening("_services");
  }
  for (const StreamOutcome& outcome : RunLookups(*harness_, kAnyNode, 20, 500ms, kSource)) {
    EXPECT_EQ(outcome.acceptor, 7) << outcome.error;
  }
}

TEST_F(OffersTest, UnlistedServiceIsUnknownOnlyIfEveryOfficeLacksIt) {
  StartMesh({}, 100);
  EXPECT_EQ(RunLookup().error, "unknown_service");
  harness_->InjectFault(7, Fault::kCut, 20s);
  GetSimulator().RunFor(1s);
  const StreamOutcome outcome = testbed::RunLookup(*harness_, kSource + 1);
  EXPECT_EQ(outcome.error, "unreachable");
  EXPECT_TRUE(outcome.is_retry_safe);
}

// A UDP forward asks this before each datagram.
TEST_F(OffersTest, StreamToUnlistedServiceHasReplacementOneSecondAfterFailure) {
  StartMesh({0, 7}, 100);
  StreamHost& opener = GetStreams(kSource);
  const StreamHandle stream =
      opener.Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  GetSimulator().RunFor(1s);
  EXPECT_FALSE(GetStreams(kSource).HasReplacement(stream));
  harness_->InjectFault(0, Fault::kCrash, 20s);
  GetSimulator().RunFor(1s);
  EXPECT_TRUE(GetStreams(kSource).HasReplacement(stream));
}

TEST_F(OffersTest, ServiceIsReachedAsSoonAsItIsOfferedAgain) {
  StartMesh({5}, 0);
  SetOffer(5, false);
  GetSimulator().RunFor(300ms);
  SetOffer(5, true);
  const StreamOutcome outcome = RunLookup();
  EXPECT_EQ(outcome.acceptor, 5) << outcome.error;
}

TEST_F(OffersTest, NewServiceIsReachedAlthoughItsRecordWasLost) {
  StartMesh({}, 0);
  harness_->InjectFault(kSource, Fault::kCutInbound, 500ms);
  SetOffer(5, true);
  GetSimulator().RunFor(600ms);
  const StreamOutcome outcome = RunLookup();
  EXPECT_EQ(outcome.acceptor, 5) << outcome.error;
}

TEST_F(OffersTest, ReplacementOfAStoppedOfficeIsReachedAlthoughItsRecordWasLost) {
  std::string error;
  for (int seed = 1; seed <= 5; ++seed) {
    StartMesh({4}, 0, seed);
    harness_->InjectFault(4, Fault::kCrash, 1min);
    GetSimulator().RunFor(3s);
    harness_->InjectFault(kSource, Fault::kCutInbound, 500ms);
    SetOffer(5, true);
    GetSimulator().RunFor(500ms);
    error += RunLookup().error;
  }
  EXPECT_EQ(error, "");
}

TEST_F(OffersTest, NewServiceOfAnOfficeThatIsCutFromTheOthersIsReached) {
  for (const Duration cut_age : {0s, 2s, 30s}) {
    constexpr NodeIndex kProvider = kOfficeCount - 1;
    StartMesh({}, 0);
    for (NodeIndex office = 0; office < kProvider; ++office) {
      harness_->CutPath(office, kProvider, 1min);
    }
    GetSimulator().RunFor(cut_age);
    SetOffer(kProvider, true);
    const StreamOutcome outcome = RunLookup();
    EXPECT_EQ(outcome.acceptor, kProvider) << outcome.error << ToSeconds(cut_age);
  }
}

TEST_F(OffersTest, ServiceIsDeniedOnlyWhileEveryOfficeAnswers) {
  StartMesh({}, 0);
  EXPECT_EQ(RunLookup().error, "unknown_service");
  harness_->InjectFault(7, Fault::kCut, 20s);
  for (const NodeIndex source : {kSource, NodeIndex{0}}) {
    const StreamOutcome outcome = testbed::RunLookup(*harness_, source);
    EXPECT_EQ(outcome.error, "unreachable");
    EXPECT_TRUE(outcome.is_retry_safe);
    EXPECT_LT(outcome.duration, 3s);
  }
  GetSimulator().RunFor(25s);
  EXPECT_EQ(RunLookup().error, "unknown_service");
}

TEST_F(OffersTest, DenialsAreTimelyAndNeedNoSessionToEachOffice) {
  StartMesh({}, 0);
  for (const StreamOutcome& outcome : RunLookups(*harness_, kAnyNode, 100, 70ms, kSource)) {
    EXPECT_EQ(outcome.error, "unknown_service");
    EXPECT_LT(outcome.duration, 2s);
  }
  EXPECT_LT(GetSimulator().WakeNode(kSource)->ListSessions().size(), kOfficeCount / 2);
}

TEST_F(OffersTest, HomeThatIsOfflineDoesNotDenyService) {
  StartMesh({}, 0);
  harness_->InjectFault(kSource, Fault::kCut, 20s);
  SetOffer(5, true);
  EXPECT_EQ(RunLookup().error, "unreachable");
}

TEST_F(OffersTest, OfficeThatLackedServiceIsAskedAgainAfterNewRecord) {
  StartMesh({5}, 0);
  RefusingListener listener(GetStreams(5));
  listener.host.StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(listener.host.Listen(ScriptedApplication::kService, listener));
  SetOffer(5, false);
  harness_->OpenStream(kSource, kAnyNode, kLookup);
  GetSimulator().RunFor(300ms);
  ASSERT_EQ(listener.refusal_count, 1);
  SetOffer(5, true);
  GetSimulator().RunFor(3s);
  EXPECT_EQ(listener.refusal_count, 2);
}

TEST_F(OffersTest, ServiceIsNotDeniedWhileItsOfficeRestarts) {
  StartMesh({5}, 0);
  harness_->InjectFault(5, Fault::kShutdown, 900ms);
  const Duration exit_time = GetSimulator().GetNow() + FaultHarness::kShutdownTime;
  GetSimulator().Schedule(exit_time, [this] { providers_.clear(); });
  GetSimulator().Schedule(exit_time + 1200ms, [this] { SetOffer(5, true); });
  for (const StreamOutcome& outcome : RunLookups(*harness_, kAnyNode, 80, 50ms, kSource)) {
    EXPECT_NE(outcome.error, "unknown_service");
    EXPECT_TRUE(outcome.error.empty() || outcome.is_retry_safe);
  }
}

TEST_F(OffersTest, DatagramsMoveWithStreamFromOfficesThatLackService) {
  struct AcceptingListener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& stream) override {
      handle = stream.handle;
      host->Accept(handle, {});
    }
    StreamHost* host = nullptr;
    StreamHandle handle{};
  } listener;
  StartMesh({7}, 100);
  listener.host = &GetStreams(7);
  listener.host->StopListening(ScriptedApplication::kService);
  ASSERT_TRUE(listener.host->Listen(ScriptedApplication::kService, listener));
  const StreamHandle stream =
      GetStreams(kSource).Open(GetNodeId(kAnycastName), ScriptedApplication::kService, {}).value();
  std::vector<Bytes> expected;
  for (uint8_t index = 0; index < 30; ++index) {
    ASSERT_TRUE(GetStreams(kSource).SendDatagram(stream, expected.emplace_back(100, index)));
    GetSimulator().RunFor(20ms);
  }
  GetSimulator().RunFor(1s);
  std::vector<Bytes> received;
  while (std::optional<Bytes> datagram = GetStreams(7).ReceiveDatagram(listener.handle)) {
    received.push_back(std::move(*datagram));
  }
  std::ranges::sort(received);
  EXPECT_TRUE(received == expected) << "received_count=" << received.size();
}

// The next process has no service until its programs listen again.
TEST_F(OffersTest, OfficeThatRestartsWithoutServicesIsUsedAgain) {
  StartMesh({5}, 0);
  ASSERT_EQ(RunLookup().acceptor, 5);
  harness_->InjectFault(5, Fault::kCrash, 1500ms);
  providers_.clear();
  GetSimulator().Schedule(GetSimulator().GetNow() + 6s, [this] { SetOffer(5, true); });
  RunLookups(*harness_, kAnyNode, 50, 100ms, kSource);
  const StreamOutcome outcome = RunLookup();
  EXPECT_EQ(outcome.acceptor, 5) << outcome.error;
}

}  // namespace
}  // namespace vantage::testbed
