// Datagrams that exceed a link, beside an open stream of the same session.

#include <deque>

#include "routing_test_support.h"
#include "simulator/workload_runner.h"
#include "stream/test_stream_pair.h"

namespace vantage::testbed {
namespace {

// The parameter is the number of flows.
class DatagramOverloadTest : public testing::TestWithParam<size_t>, private StreamListener {
 protected:
  DatagramOverloadTest() {
    simulator_.RunUntil(0s);
    EXPECT_TRUE(WakeStreams("office").Listen("test", *this));
    for (size_t index = 0; index <= GetParam(); ++index) {
      TestApplication& client = clients_.emplace_back(WakeStreams("home"));
      client.handle = client.host.Open(GetNodeId("office"), "test", {&client}).value();
      simulator_.RunFor(index == 0 ? 1s : 2ms);
    }
  }

  // Sends 7 Mbit/s of small datagrams for 1 s, on each flow in turn.
  void SendDatagrams() {
    for (int count = 0; count < 2500; ++count) {
      const StreamHandle flow = clients_[1 + (datagram_count_++ % GetParam())].handle;
      EXPECT_TRUE(WakeStreams("home").SendDatagram(flow, Bytes(350)));
      simulator_.RunFor(400us);
    }
  }

  StreamHost& WakeStreams(std::string_view node) {
    return simulator_.WakeNode(GetIndex(simulator_, node))->GetStreams();
  }

  const Scenario scenario_ = MakeTestScenario(
      FormatNode("home", 5, 5) + FormatNode("office", 200, 200) + FormatPath("home", "office", 40),
      "settle_s = 8\nduration_s = 20");
  // They outlive the nodes that call them. The first of each is the open stream.
  std::deque<TestApplication> clients_;
  std::deque<TestApplication> servers_;
  WorkloadRunner runner_{scenario_};
  Simulator& simulator_ = runner_.GetSimulator();
  size_t datagram_count_ = 0;

 private:
  void HandleIncomingStream(const IncomingStream& stream) override {
    TestApplication& server = servers_.emplace_back(WakeStreams("office"));
    server.handle = stream.handle;
    server.host.Accept(stream.handle, {&server});
  }
};

TEST_P(DatagramOverloadTest, SmallDatagramsDelayAnOpenStreamByUnderASecond) {
  for (int second = 1; second <= 12; ++second) {
    WakeStreams("home");
    clients_.front().Send(second % 2 == 0 ? 20'000 : 2000);
    SendDatagrams();

    ASSERT_EQ(servers_.front().read, clients_.front().send_target) << "second=" << second;
  }
  size_t delivered_count = 0;
  for (const TestApplication& server : servers_) {
    delivered_count += server.datagrams.size();
  }
  EXPECT_GT(delivered_count, datagram_count_ * 2 / 5);
}

INSTANTIATE_TEST_SUITE_P(FlowCounts, DatagramOverloadTest, testing::Values(200, 900));

}  // namespace
}  // namespace vantage::testbed
