// A stream that waits for nothing outlasts ten minutes without a route. One that waits does not.

#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

constexpr std::string_view kService = "shell";

// The two ends of one stream, which the test drives by hand.
class Connection final : private StreamListener {
 public:
  explicit Connection(FaultHarness& harness, NodeIndex client = kClient)
      : simulator_(harness.GetSimulator()), client_(client) {
    GetHost(kServer).StopListening(kService);
    EXPECT_TRUE(GetHost(kServer).Listen(kService, *this));
    opener_ = GetHost(client_).Open(simulator_.GetId(kServer), kService, {}).value();
    simulator_.RunFor(1s);
    GetHost(kServer).StopListening(kService);
  }

  void Write(NodeIndex node, size_t size) {
    EXPECT_EQ(GetHost(node).Write(GetHandle(node), Bytes(size)), size);
  }
  void ShutdownWrite(NodeIndex node) { GetHost(node).ShutdownWrite(GetHandle(node)); }
  void Reset(NodeIndex node) { GetHost(node).Reset(GetHandle(node)); }
  // Returns whether `size` bytes from `node` are read within the 3 s of P2.
  bool Transfer(NodeIndex node, size_t size) {
    Write(node, size);
    return Read(node == kServer ? client_ : kServer, size);
  }
  bool Read(NodeIndex node, size_t size) {
    for (Duration time{}; size > 0 && time < 3s; time += 10ms) {
      simulator_.RunFor(10ms);
      const size_t read_size =
          GetHost(node).Peek(GetHandle(node)).value_or(ReadableData()).bytes.size();
      GetHost(node).Consume(GetHandle(node), read_size);
      size -= read_size;
    }
    return size == 0;
  }
  bool Echo() {
    const bool has_echoed = Transfer(client_, 50) && Transfer(kServer, 50);
    simulator_.RunFor(200ms);
    return has_echoed;
  }
  std::optional<ErrorCode> GetError(NodeIndex node) {
    const std::optional<Error> error = GetHost(node).GetError(GetHandle(node));
    return error ? std::optional(error->code) : std::nullopt;
  }

 private:
  void HandleIncomingStream(const IncomingStream& stream) override {
    acceptor_ = stream.handle;
    GetHost(kServer).Accept(acceptor_, {});
  }
  StreamHost& GetHost(NodeIndex node) { return simulator_.WakeNode(node)->GetStreams(); }
  StreamHandle GetHandle(NodeIndex node) const { return node == kServer ? acceptor_ : opener_; }

  Simulator& simulator_;
  NodeIndex client_;
  StreamHandle opener_{};
  StreamHandle acceptor_{};
};

bool IsShownAsStalled(FaultHarness& harness, NodeIndex node, NodeIndex peer) {
  Simulator& simulator = harness.GetSimulator();
  return std::ranges::any_of(simulator.WakeNode(node)->ListSessions(),
                             [&](const SessionMetrics& session) {
                               return session.peer == simulator.GetId(peer) && session.is_stalled;
                             });
}

std::string MakeScenario(bool has_direct_path) {
  std::string text = MakeRelayedScenario(/*loss_percent=*/1);
  text.insert(text.find("role = \"home\""), "nat = \"port-restricted\"\n");
  return text + (has_direct_path ? FormatPath("s0", "s1", 40) : "");
}

// The node that is out, its fault, whether the mesh is large and has a direct path, and the node
// that writes first afterwards.
using OutageCase = std::tuple<NodeIndex, Fault, bool, NodeIndex>;
class IdleStreamOutageTest : public testing::TestWithParam<OutageCase> {};

TEST_P(IdleStreamOutageTest, StreamResumesWithinThreeSeconds) {
  const auto [node, fault, is_large_mesh, writer] = GetParam();
  FaultHarness harness(MakeScenario(is_large_mesh),
                       is_large_mesh ? GetLargeMeshOptions() : FaultHarness::Options{});
  Connection connection(harness);
  for (const Duration outage : {20s, 100s, 600s}) {
    SCOPED_TRACE(ToSeconds(outage));
    ASSERT_TRUE(connection.Echo());
    harness.InjectFault(node, fault, outage);
    if (node == kClient) {
      harness.InjectFault(node, Fault::kChangeAddress, 0s);
    }
    harness.GetSimulator().RunFor(outage - 1s);
    const NodeIndex peer = node == kClient ? kServer : kClient;
    EXPECT_TRUE(IsShownAsStalled(harness, peer, node));
    harness.GetSimulator().RunFor(1s + 1ms);
    ASSERT_TRUE(connection.Transfer(writer, 50));
  }
}

INSTANTIATE_TEST_SUITE_P(Outages, IdleStreamOutageTest,
                         testing::Combine(testing::Values(kClient, kServer),
                                          testing::Values(Fault::kCut, Fault::kPause),
                                          testing::Bool(), testing::Values(kClient, kServer)));

// The relay that carried the stream fails during the outage, and nobody writes afterwards.
TEST(IdleStreamTest, SessionFindsAnotherRouteWithoutAWrite) {
  for (const FaultHarness::Options& options : {FaultHarness::Options{}, GetLargeMeshOptions()}) {
    FaultHarness harness(MakeScenario(/*has_direct_path=*/false), options);
    Connection connection(harness);
    harness.InjectFault(kClient, Fault::kCut, 10min);
    harness.GetSimulator().RunFor(5min);
    harness.InjectFault(kRelays[0], Fault::kCrash, 1h);
    harness.InjectFault(kRelays[1], Fault::kCrash, 1h);
    harness.GetSimulator().RunFor(7min);
    EXPECT_TRUE(connection.Echo());
  }
}

// Cuts the client off, and expects both ends in `nodes` to fail `timeout` later.
void ExpectTimeout(FaultHarness& harness, Connection& connection, Duration timeout,
                   std::initializer_list<NodeIndex> nodes = {kClient, kServer}) {
  harness.InjectFault(kClient, Fault::kCut, 1h);
  harness.GetSimulator().RunFor(timeout - 2s);
  for (const NodeIndex node : nodes) {
    EXPECT_FALSE(connection.GetError(node)) << "node=" << node;
  }
  harness.GetSimulator().RunFor(5s);
  for (const NodeIndex node : nodes) {
    EXPECT_EQ(connection.GetError(node), ErrorCode::kTimeout) << "node=" << node;
  }
}

TEST(IdleStreamTest, BothEndsFailAfterElevenMinutes) {
  FaultHarness harness(MakeRelayedScenario());
  Connection connection(harness);
  ASSERT_TRUE(connection.Echo());
  ExpectTimeout(harness, connection, 11min);
}

TEST(IdleStreamTest, AcceptorLearnsOfAnEndDuringALongOutage) {
  for (const Duration outage : {15s, 300s}) {
    for (const bool has_direct_path : {false, true}) {
      FaultHarness harness(MakeScenario(has_direct_path));
      Connection connection(harness);
      ASSERT_TRUE(connection.Echo());
      harness.InjectFault(kClient, Fault::kCut, outage);
      harness.GetSimulator().RunFor(1s);
      connection.Reset(kClient);
      harness.GetSimulator().RunFor(outage + 15s);
      EXPECT_EQ(connection.GetError(kServer), ErrorCode::kReset) << ToSeconds(outage);
    }
  }
}

TEST(IdleStreamTest, AcceptorLearnsOfAnEndAfterAFailedAttemptToReconnect) {
  FaultHarness harness(MakeScenario(/*has_direct_path=*/false));
  Connection connection(harness);
  ASSERT_TRUE(connection.Echo());
  harness.InjectFault(kClient, Fault::kCut, 170s);
  connection.Write(kClient, 1);
  harness.GetSimulator().RunFor(126s);
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(44s + 15s);
  EXPECT_TRUE(connection.GetError(kServer));
}

TEST(IdleStreamTest, AcceptorLearnsOfAnEndAtTheShorterTimeoutOfItsOpener) {
  FaultHarness harness(MakeScenario(/*has_direct_path=*/true),
                       {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.stall_timeout = node == kClient ? 15s : config.stall_timeout;
                       }});
  Connection connection(harness);
  ASSERT_TRUE(connection.Echo());
  harness.InjectFault(kClient, Fault::kCut, 30s);
  harness.GetSimulator().RunFor(30s + 15s);
  EXPECT_EQ(connection.GetError(kClient), ErrorCode::kTimeout);
  EXPECT_TRUE(connection.GetError(kServer));
}

TEST(IdleStreamTest, HomeLearnsOfItsOpenersRestart) {
  const std::string homes = FormatNode("home-0", 10, 10, "nat = 'symmetric'\nbuffer_ms = 300") +
                            FormatNode("home-1", 10, 10, "nat = 'symmetric'\nbuffer_ms = 300");
  for (const Duration outage : {1s, 60s}) {
    FaultHarness harness("name = 'homes'\nsettle_s = 10\nduration_s = 1\n" + homes +
                             FormatNode("office", 100, 100, "count = 2\nbuffer_ms = 100") +
                             FormatPath("*", "*", 40),
                         {.configure = [](NodeIndex node, NodeConfig& config) {
                           config.service_names.resize(node == kServer ? 1 : 0);
                         }});
    Connection connection(harness);
    ASSERT_TRUE(connection.Echo());
    harness.InjectFault(kClient, Fault::kCrash, outage);
    harness.GetSimulator().RunFor(outage + 20s);
    EXPECT_EQ(connection.GetError(kServer), ErrorCode::kPeerRestarted) << ToSeconds(outage);
  }
}

TEST(IdleStreamTest, ExplicitStallTimeoutApplies) {
  for (const bool is_of_service : {false, true}) {
    FaultHarness harness(MakeRelayedScenario(), {.configure = [&](NodeIndex, NodeConfig& config) {
                           if (is_of_service) {
                             config.service_stall_timeouts[std::string(kService)] = 10s;
                           } else {
                             config.stall_timeout = 10s;
                           }
                         }});
    Connection connection(harness);
    ASSERT_TRUE(connection.Echo());
    ExpectTimeout(harness, connection, 10s);
  }
}

TEST(IdleStreamTest, AwaitedReplyKeepsTheStallTimeout) {
  for (const bool is_half_closed : {false, true}) {
    FaultHarness harness(MakeRelayedScenario());
    Connection connection(harness);
    ASSERT_TRUE(connection.Transfer(kClient, 50));
    if (is_half_closed) {
      connection.ShutdownWrite(kClient);
    }
    harness.GetSimulator().RunFor(is_half_closed ? 5min : 50s);
    ExpectTimeout(harness, connection, 10s);
  }
}

TEST(IdleStreamTest, ReaderOfADownloadKeepsTheStallTimeoutUntilItsEnd) {
  for (const bool has_ended : {false, true}) {
    FaultHarness harness(MakeRelayedScenario());
    Connection connection(harness);
    ASSERT_TRUE(connection.Transfer(kClient, 50));
    ASSERT_TRUE(connection.Transfer(kServer, 20'000));
    ASSERT_TRUE(connection.Transfer(kServer, 50));
    harness.GetSimulator().RunFor(has_ended ? 5s : 1s);
    ExpectTimeout(harness, connection, has_ended ? 11min : 10s, {kClient});
  }
}

TEST(IdleStreamTest, FirstWriteOfAnOutageStartsTheStallTimeout) {
  for (const NodeIndex node : {kClient, kServer}) {
    FaultHarness harness(MakeRelayedScenario());
    Connection connection(harness);
    harness.InjectFault(kClient, Fault::kCut, 1h);
    harness.GetSimulator().RunFor(100s);
    for (int second = 0; second < 10; ++second) {
      connection.Write(node, 50);
      harness.GetSimulator().RunFor(999ms);
    }
    EXPECT_FALSE(connection.GetError(node));
    harness.GetSimulator().RunFor(100ms);
    EXPECT_EQ(connection.GetError(node), ErrorCode::kTimeout);
  }
}

// Only the writer sees that its packets are lost, and the other stream keeps the session open.
TEST(IdleStreamTest, IdleReaderLearnsOfItsWritersTimeoutIfOnlySmallPacketsArrive) {
  for (const auto& [reader, writer] : {std::pair(kClient, kServer), {kServer, kClient}}) {
    FaultHarness harness(MakeRelayedScenario());
    Connection other(harness);
    Connection connection(harness);
    harness.InjectFault(reader, Fault::kDropLargeInbound, 1h);
    connection.Write(writer, 20'000);
    harness.GetSimulator().RunFor(15s);
    EXPECT_EQ(connection.GetError(writer), ErrorCode::kTimeout);
    EXPECT_EQ(connection.GetError(reader), ErrorCode::kTimeout) << "reader=" << reader;
    EXPECT_FALSE(other.GetError(reader));
  }
}

// Returns the packets per second and home that the mesh sends in the second to fourth minute of a
// pause of all 20 homes or of their server.
double MeasurePacketRate(bool are_homes_out, bool has_streams) {
  constexpr NodeIndex kHomeCount = 20;
  constexpr NodeIndex kFirstHome = 4;
  std::string text = "name = 'sleep'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n";
  for (NodeIndex node = 0; node < kFirstHome + kHomeCount; ++node) {
    text += FormatNode(fmt::format("{}-{}", node < kFirstHome ? "office" : "home", node), 50, 50);
  }
  FaultHarness harness(text + FormatPath("*", "*", 40), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  std::list<Connection> connections;
  for (NodeIndex home = kFirstHome; has_streams && home < kFirstHome + kHomeCount; ++home) {
    connections.emplace_back(harness, home);
    // Its reset stays unacknowledged throughout the pause.
    connections.emplace_back(harness, home).ShutdownWrite(home);
  }
  const auto is_out = [&](NodeIndex node) {
    return are_homes_out ? node >= kFirstHome : node == kServer;
  };
  for (NodeIndex node = 0; node < kFirstHome + kHomeCount; ++node) {
    if (is_out(node)) {
      harness.InjectFault(node, Fault::kPause, 1h);
    }
  }
  simulator.RunFor(1min);
  size_t packet_count = 0;
  simulator.SetPacketFilter([&](const NetworkPacket&) { return ++packet_count > 0; });
  simulator.RunFor(3min);
  return static_cast<double>(packet_count) / 180 / kHomeCount;
}

TEST(IdleStreamTest, DormantSessionsSendLittle) {
  for (const auto& [are_homes_out, max_rate] : {std::pair(true, 0.1), {false, 8}}) {
    EXPECT_LT(MeasurePacketRate(are_homes_out, /*has_streams=*/true),
              MeasurePacketRate(are_homes_out, /*has_streams=*/false) + max_rate);
  }
}

}  // namespace
}  // namespace vantage::testbed
