// Large replies, displays and multiplexed downloads on whole nodes.

#include "benchmark_test_support.h"
#include "routing_test_support.h"
#include "stream/test_stream_pair.h"

namespace vantage::testbed {
namespace {

constexpr Duration kOneWayDelay = 30ms;

std::string FormatDirectPath(double down_mbit) {
  return FormatNode("home", 20, down_mbit) + FormatNode("office", 200, 200) +
         FormatPath("home", "office", 60) + "loss_percent = 1\n";
}

std::string FormatPulls(std::string_view server = "office") {
  return FormatTraffic("bulk", "home", server, "streams = 4");
}

std::string FormatReplies(std::string_view label, double rate_per_s, int size) {
  return FormatTraffic(
      "interactive", "home", "office",
      fmt::format("label = \"{}\"\nrate_per_s = {}\nrequest_bytes = 200\nresponse_bytes = {}",
                  label, rate_per_s, size));
}

const LabelMetrics& GetLabel(const Metrics& metrics, std::string_view label) {
  return *std::ranges::find(metrics.labels, label, &LabelMetrics::label);
}

// One stream from the home to the office, beside a scenario's own traffic.
class SessionStream final : private StreamListener {
 public:
  explicit SessionStream(Simulator& simulator) : simulator_(simulator) {
    simulator.RunUntil(0s);
    client_ = std::make_unique<TestApplication>(WakeStreams("home"));
    server_ = std::make_unique<TestApplication>(WakeStreams("office"));
    EXPECT_TRUE(server_->host.Listen("session", *this));
    client_->handle = client_->host.Open(GetNodeId("office"), "session", {client_.get()}).value();
    simulator.RunUntil([this] { return server_->handle != StreamHandle(); }, 1s);
  }

  TestApplication& WakeClient() {
    WakeStreams("home");
    return *client_;
  }
  TestApplication& WakeServer() {
    WakeStreams("office");
    return *server_;
  }

  // Calls `write` every `interval` for 25 s. It returns an offset of the server's data. The result
  // is the fraction of those offsets, after the first 10 s, that took over `max_delay` to arrive.
  double MeasureLateFraction(Duration interval, Duration max_delay,
                             const std::function<uint64_t()>& write) {
    double sample_count = 0;
    double late_count = 0;
    for (; simulator_.GetNow() < 25s; simulator_.RunFor(interval)) {
      if (const uint64_t offset = write(); simulator_.GetNow() > 10s) {
        ++sample_count;
        simulator_.Schedule(simulator_.GetNow() + max_delay,
                            [&, offset] { late_count += client_->read < offset ? 1 : 0; });
      }
    }
    simulator_.RunFor(max_delay);
    return late_count / sample_count;
  }

 private:
  StreamHost& WakeStreams(std::string_view node) {
    return simulator_.WakeNode(GetIndex(simulator_, node))->GetStreams();
  }
  void HandleIncomingStream(const IncomingStream& stream) override {
    server_->handle = stream.handle;
    server_->host.Accept(stream.handle, {server_.get()});
  }

  Simulator& simulator_;
  std::unique_ptr<TestApplication> client_;
  std::unique_ptr<TestApplication> server_;
};

TEST(LargeReplyTest, BenchmarkMeetsItsTargets) {
  const Metrics metrics = RunScenarioFile("large_replies");
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LE(metrics.p99_latency_ratio, 1.5);
  EXPECT_LE(GetLabel(metrics, "10k").floor_ratio.p99, 1.2);
  EXPECT_GE(metrics.bulk.goodput_ratio, 0.85);
}

TEST(LargeReplyTest, BenchmarkIsMissedWithoutThePriority) {
  const Metrics metrics = RunScenarioFile("large_replies", {.duration_s = 15},
                                          {.tuning = {.large_message_priority = false}});
  EXPECT_GT(metrics.p99_latency_ratio, 2.5);
}

TEST(LargeReplyTest, RepliesPreemptThePullsOfAnotherOffice) {
  const Metrics metrics = RunScenarioFile("cases/preemption", {.duration_s = 30});
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LE(GetLabel(metrics, "250k").floor_ratio.p95, 1.5);
  EXPECT_LE(GetLabel(metrics, "10k").floor_ratio.p99, 1.2);
  EXPECT_GE(metrics.bulk.goodput_ratio, 0.85);
}

TEST(LargeReplyTest, RepliesAreSlowWithoutPreemption) {
  const Metrics metrics =
      RunScenarioFile("cases/preemption", {.duration_s = 20}, {.tuning = {.preemption = false}});
  EXPECT_GT(GetLabel(metrics, "250k").floor_ratio.p95, 1.5);
}

double GetLargeReplyRatio(const Metrics& metrics) {
  return GetLabel(metrics, "large").floor_ratio.p95;
}

TEST(LargeReplyTest, DistantPullsMoveToTheOfficeThatSendsTheReplies) {
  const std::vector<Metrics> runs = RunScenarioSeeds(
      FormatDirectPath(50) + FormatNode("office-b", 200, 200) + FormatPath("*", "office-b", 150) +
          FormatPulls("office-b") + FormatReplies("lookup", 15, 10'000) +
          FormatReplies("large", 2, 250'000) + "arrivals = \"periodic\"\n",
      "settle_s = 8\nduration_s = 35\nwarmup_s = 15");
  for (const Metrics& metrics : runs) {
    SCOPED_TRACE(FormatTextReport(metrics));
    EXPECT_LE(GetLargeReplyRatio(metrics), 1.3);
    EXPECT_GE(metrics.bulk.goodput_ratio, 0.85);
  }
}

TEST(LargeReplyTest, RepliesFindTheRateOfAnIdlePathThatReorders) {
  const std::vector<Metrics> runs =
      RunScenarioSeeds(FormatNode("home", 20, 50) + "jitter_ms = 5\njitter_reorders = true\n" +
                           FormatNode("office", 200, 200) + FormatPath("home", "office", 60) +
                           FormatReplies("lookup", 15, 10'000) +
                           FormatReplies("large", 1, 1'000'000) + "arrivals = \"periodic\"\n",
                       "settle_s = 8\nduration_s = 30\nwarmup_s = 5");
  EXPECT_LE(GetMedian(runs, GetLargeReplyRatio), 1.3);
  EXPECT_LE(
      GetMedian(runs, [](const Metrics& run) { return GetLabel(run, "lookup").floor_ratio.p95; }),
      1.3);
  EXPECT_LE(GetLargeReplyRatio(runs.front()), 1.3);
  EXPECT_LE(GetLabel(runs.front(), "lookup").floor_ratio.p95, 1.3);
}

struct Topology {
  std::string name;
  std::string text;
  // The median for replies of 1 MB.
  double max_floor_ratio = 1.5;
  // The 95th percentile for lookups beside them.
  double max_lookup_ratio = 1.2;
  double max_late_frame_fraction = 0.01;
};

void PrintTo(const Topology& topology, std::ostream* out) { *out << topology.name; }

class SessionTest : public testing::TestWithParam<Topology> {
 protected:
  static Scenario MakeScenario(const std::string& traffic = "") {
    return MakeTestScenario(GetParam().text + FormatReplies("lookup", 15, 10'000) + traffic,
                            "settle_s = 8\nduration_s = 26\nwarmup_s = 10");
  }
};

TEST_P(SessionTest, RepliesOfOneMegabyteAreFastAndDelayNoLookup) {
  const Scenario scenario =
      MakeScenario(FormatReplies("large", 0.8, 1'000'000) + "arrivals = \"periodic\"\n");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LE(GetLabel(metrics, "large").floor_ratio.p50, GetParam().max_floor_ratio);
  EXPECT_LE(GetLabel(metrics, "lookup").floor_ratio.p95, GetParam().max_lookup_ratio);
}

TEST_P(SessionTest, DisplayNeedsNoPinAndDelaysNoLookup) {
  const Scenario scenario = MakeScenario();
  WorkloadRunner runner(scenario);
  SessionStream display(runner.GetSimulator());
  const double late_fraction = display.MeasureLateFraction(16ms, kOneWayDelay + 20ms, [&] {
    display.WakeServer().Send(40'000);
    return display.WakeServer().send_target;
  });
  const Metrics metrics = runner.Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(late_fraction, GetParam().max_late_frame_fraction);
  EXPECT_LE(GetLabel(metrics, "lookup").floor_ratio.p95, 1.2);
}

INSTANTIATE_TEST_SUITE_P(
    Routes, SessionTest,
    testing::Values(Topology{"Direct", FormatDirectPath(50)},
                    Topology{"DirectBesidePulls", FormatDirectPath(50) + FormatPulls()},
                    Topology{"Relayed", FormatDetour(50)},
                    Topology{"RelayedBesidePulls", FormatDetour(50) + FormatPulls()},
                    Topology{
                        "BesideAnotherOffice",
                        FormatDirectPath(50) + FormatNode("office-b", 200, 200) +
                            FormatPath("*", "office-b", 60) + FormatPulls("office-b"),
                    }),
    [](const auto& info) { return info.param.name; });

// Returns the fraction of a download's data that waits for a retransmission.
double MeasureBlockedFraction(bool has_requests) {
  const Scenario scenario = MakeTestScenario(FormatDirectPath(50), kTiming);
  Simulator simulator(scenario);
  SessionStream download(simulator);
  download.WakeServer().Send(uint64_t{1} << 40);
  return download.MeasureLateFraction(50ms, kOneWayDelay + 30ms, [&] {
    download.WakeClient().Send(has_requests ? 50 : 0);
    return download.WakeServer().written;
  });
}

TEST(MultiplexedDownloadTest, GetsRepairPacketsOnlyWhileItCarriesRequests) {
  EXPECT_LT(MeasureBlockedFraction(true), 0.15);
  EXPECT_GT(MeasureBlockedFraction(false), 0.7);
}

}  // namespace
}  // namespace vantage::testbed
