// Pulls that pace themselves or use short streams, beside four ordinary pulls on whole nodes.

#include <deque>

#include "benchmark_test_support.h"
#include "routing_test_support.h"
#include "stream/test_stream_pair.h"

namespace vantage::testbed {
namespace {

// The payload that the 50 Mbit/s downlink carries.
constexpr double kTotalMbps = 46.8;

// The home fetches from a service at the office.
class PullShareTest : public testing::Test, private StreamListener {
 protected:
  // `bulk_server` serves the four pulls, unless it is empty.
  void StartMesh(std::string_view bulk_server = "office") {
    scenario_ = MakeTestScenario(
        FormatNode("home", 20, 50) + FormatNode("office", 200, 200) +
            FormatNode("office-b", 200, 200) + FormatPath("*", "*", 40) + "loss_percent = 0.5\n" +
            (bulk_server.empty() ? "" : FormatTraffic("bulk", "home", bulk_server, "streams = 4")),
        "settle_s = 8\nduration_s = 60\nwarmup_s = 10");
    runner_.emplace(scenario_);
    GetSimulator().RunUntil(3s);
    EXPECT_TRUE(WakeStreams("office").Listen("files", *this));
  }

  // Fetches replies of `size` bytes on new streams, each `pause` after the previous one has ended.
  void StartRequestLoop(uint64_t size, Duration pause) {
    OpenStream(size).after_events = [=, this](TestApplication& client) {
      if (client.has_read_end) {
        client.host.Close(client.handle);
        ScheduleAfter(pause, [=, this] { StartRequestLoop(size, pause); });
      }
    };
  }

  // Opens a stream on which the server writes 60 times a second. Returns its client.
  const TestApplication& StartPacedStream(double rate_mbps) {
    const TestApplication& client = OpenStream(0);
    GetSimulator().RunFor(205ms);
    WriteFrames(servers_.back(), Bandwidth::FromMbps(rate_mbps));
    return client;
  }

  // Returns the Mbit/s of all those streams together, once the shares have settled.
  double MeasureRate() {
    GetSimulator().RunUntil(30s);
    const double old_bytes = CountBytes();
    GetSimulator().RunFor(15s);
    return Bandwidth::FromBytes(CountBytes() - old_bytes, 15s).ToMbps();
  }

 private:
  Simulator& GetSimulator() { return runner_.value().GetSimulator(); }
  StreamHost& WakeStreams(std::string_view node) {
    return GetSimulator().WakeNode(GetIndex(GetSimulator(), node))->GetStreams();
  }
  void ScheduleAfter(Duration delay, std::function<void()> callback) {
    GetSimulator().Schedule(GetSimulator().GetNow() + delay, std::move(callback));
  }

  TestApplication& OpenStream(uint64_t reply_size) {
    reply_size_ = reply_size;
    TestApplication& client = clients_.emplace_back(WakeStreams("home"));
    client.handle = client.host.Open(GetNodeId("office"), "files", {&client}).value();
    client.Send(200);
    return client;
  }
  void HandleIncomingStream(const IncomingStream& stream) override {
    TestApplication& server = servers_.emplace_back(WakeStreams("office"));
    server.handle = stream.handle;
    server.host.Accept(stream.handle, {&server});
    server.Send(reply_size_, /*shuts_down=*/reply_size_ > 0);
  }
  void WriteFrames(TestApplication& server, Bandwidth rate) {
    WakeStreams("office");
    server.Send(static_cast<uint64_t>(rate.GetBytesIn(16ms)));
    ScheduleAfter(16ms, [this, &server, rate] { WriteFrames(server, rate); });
  }
  double CountBytes() const {
    double byte_count = 0;
    for (const TestApplication& client : clients_) {
      byte_count += static_cast<double>(client.read);
    }
    return byte_count;
  }

  Scenario scenario_;
  std::deque<TestApplication> clients_;
  std::deque<TestApplication> servers_;
  std::optional<WorkloadRunner> runner_;
  uint64_t reply_size_ = 0;
};

TEST_F(PullShareTest, RequestLoopGetsTheShareOfOneStream) {
  StartMesh();
  StartRequestLoop(250'000, 10ms);
  EXPECT_NEAR(MeasureRate(), kTotalMbps / 5, 1.5);
}

TEST_F(PullShareTest, RequestLoopCannotKeepPreemptingAnotherOffice) {
  StartMesh("office-b");
  StartRequestLoop(1'000'000, 0ms);
  EXPECT_NEAR(MeasureRate(), kTotalMbps / 5, 2);
}

TEST_F(PullShareTest, RequestLoopIsNotLimitedWithoutBulk) {
  StartMesh("");
  StartRequestLoop(250'000, 10ms);
  EXPECT_GT(MeasureRate(), 20);
}

TEST_F(PullShareTest, PullThatIsPacedAboveTheLimitGetsTheShareOfOneStream) {
  StartMesh();
  StartPacedStream(32);
  EXPECT_NEAR(MeasureRate(), kTotalMbps / 5, 1);
}

TEST_F(PullShareTest, PacedPullsBesideADisplayGetOnlyTheirShares) {
  StartMesh();
  const TestApplication& display = StartPacedStream(20);
  StartPacedStream(14);
  StartPacedStream(14);
  EXPECT_NEAR(MeasureRate(), 20 + ((kTotalMbps - 20) * 2 / 6), 2);
  // It has run for 41.8 s.
  EXPECT_GT(display.read, Bandwidth::FromMbps(20).GetBytesIn(41'700ms));
}

}  // namespace
}  // namespace vantage::testbed
