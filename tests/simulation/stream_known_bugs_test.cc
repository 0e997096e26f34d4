// Open bugs of streams that share a session. Each test fails once its bug no longer shows.

#include <gtest/gtest-spi.h>

#include <deque>

#include "routing_test_support.h"
#include "simulator/workload_runner.h"
#include "stream/test_stream_pair.h"

namespace vantage::testbed {
namespace {

// The office sends on streams to a home with 20 Mbit/s.
class StreamKnownBugTest : public testing::Test, private StreamListener {
 protected:
  StreamKnownBugTest() {
    simulator_.RunUntil(0s);
    EXPECT_TRUE(WakeStreams("home").Listen("test", *this));
  }

  void OpenStreams(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      TestApplication& sender = senders_.emplace_back(WakeStreams("office"));
      sender.handle = sender.host.Open(GetNodeId("home"), "test", {&sender}).value();
      EXPECT_TRUE(simulator_.RunUntil([&] { return sender.is_accepted; }, 5s));
    }
  }

  void Send(size_t index, uint64_t size) {
    WakeStreams("office");
    senders_[index].Send(size);
  }

  StreamHost& WakeStreams(std::string_view node) {
    return simulator_.WakeNode(GetIndex(simulator_, node))->GetStreams();
  }

  const Scenario scenario_ =
      MakeTestScenario(FormatNode("home", 20, 20) + FormatNode("office", 200, 200) +
                           FormatPath("home", "office", 60),
                       "settle_s = 8\nduration_s = 20");
  // They outlive the nodes that call them.
  std::deque<TestApplication> senders_;
  std::deque<TestApplication> receivers_;
  WorkloadRunner runner_{scenario_};
  Simulator& simulator_ = runner_.GetSimulator();

 private:
  void HandleIncomingStream(const IncomingStream& stream) override {
    TestApplication& receiver = receivers_.emplace_back(WakeStreams("home"));
    receiver.handle = stream.handle;
    receiver.host.Accept(stream.handle, {&receiver});
  }
};

// Known bug: a first burst makes a stream without input bulk until it is idle, which one pull's
// share prevents.
TEST_F(StreamKnownBugTest, PipelinedRepliesRecoverFromABurstBesidePulls) {
  constexpr size_t kPullCount = 8;
  OpenStreams(kPullCount + 1);
  for (size_t index = 0; index < kPullCount; ++index) {
    Send(index, 1'000'000'000);
  }
  simulator_.RunFor(3s);
  Send(kPullCount, 2'000'000);
  // 4 Mbit/s for 15 s.
  for (int count = 0; count < 750; ++count) {
    Send(kPullCount, 10'000);
    simulator_.RunFor(20ms);
  }
  const uint64_t backlog = senders_.back().send_target - receivers_.back().read;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(backlog, 500'000), "backlog");
}

}  // namespace
}  // namespace vantage::testbed
