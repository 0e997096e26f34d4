// P5 for interactive demand: streams beyond what a link carries are refused quickly, those that are
// accepted stay fast, and demand that fits is never refused.

#include <cmath>
#include <map>
#include <random>
#include <tuple>

#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

constexpr size_t kPayloadSize = 10'000;

// Every home is a client of every server. The first `server_count` offices are the servers.
struct Bottleneck {
  std::string name;
  std::string scenario;
  Bandwidth rate = Bandwidth::FromMbps(10);
  Duration rtt = kRoundTrip;
  size_t server_count = 1;
  checker::Script script = kLookup;
  size_t pull_count = 0;
  Duration packet_cost{};
  // Of the accepted requests' p99.
  double max_floor_ratio = 1.5;
};

void PrintTo(const Bottleneck& bottleneck, std::ostream* out) { *out << bottleneck.name; }

std::string MakeTwoSiteScenario(int home_count, int home_mbit, int office_count, int office_mbit,
                                std::string_view path = "rtt_ms=80") {
  return fmt::format(
      R"(name = "two-sites"
      settle_s = 10
      duration_s = 1
      warmup_s = 0
      node = [
        {{name="home",count={0},role="home",site="a",up_mbit={1},down_mbit={1},buffer_ms=300}},
        {{name="hub",count={2},role="office",site="b",up_mbit={3},down_mbit={3},buffer_ms=300}},
      ]
      path = [{{between=["a", "b"], {4}}}])",
      home_count, home_mbit, office_count, office_mbit, path);
}

// The best route to each server crosses a relay. By default the client's downlink is its
// bottleneck.
std::string MakeDetourScenario(int server_count, int server_mbit = 100, int home_count = 1,
                               int home_mbit = 10) {
  return fmt::format(
      R"(name = "detour"
      settle_s = 10
      duration_s = 1
      warmup_s = 0
      node = [
        {{name="home",{2}role="home",site="a",up_mbit={3},down_mbit={3},buffer_ms=300}},
        {{name="server",count={0},role="office",site="b",up_mbit={1},down_mbit={1},buffer_ms=100}},
        {{name="r1", role="office", site="c", up_mbit=100, down_mbit=100, buffer_ms=100}},
        {{name="r2", role="office", site="d", up_mbit=100, down_mbit=100, buffer_ms=100}},
      ]
      path = [
        {{between=["a", "b"], rtt_ms=240}}, {{between=["a", "c"], rtt_ms=40}},
        {{between=["b", "c"], rtt_ms=50}}, {{between=["a", "d"], rtt_ms=50}},
        {{between=["b", "d"], rtt_ms=60}}, {{between=["c", "d"], rtt_ms=30}},
      ])",
      server_count, server_mbit, home_count > 1 ? fmt::format("count={},", home_count) : "",
      home_mbit);
}

struct Outcome {
  Duration open_time{};
  Duration duration{};
  bool is_refused = false;
};

// The magnitude of the second part seeds the workload. If it is negative, each request draws its
// client before its server.
using OverloadCase = std::tuple<Bottleneck, int>;

std::string GetCaseName(const ::testing::TestParamInfo<OverloadCase>& info) {
  const auto& [bottleneck, seed] = info.param;
  return fmt::format("{}{}Seed{}", bottleneck.name, seed < 0 ? "ClientFirst" : "", std::abs(seed));
}

auto CombineWithSeeds(const std::vector<Bottleneck>& bottlenecks) {
  return ::testing::Combine(::testing::ValuesIn(bottlenecks),
                            ::testing::Values(1, 2, 3, 4, -1, -2, -3, -4));
}

class OverloadRun {
 public:
  explicit OverloadRun(const OverloadCase& overload_case)
      : bottleneck_(std::get<Bottleneck>(overload_case)),
        random_(std::abs(std::get<int>(overload_case))) {
    draws_client_first_ = std::get<int>(overload_case) < 0;
    const Scenario scenario = ParseScenario(bottleneck_.scenario, "scenario").value();
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      (scenario.nodes[node].is_office ? servers_ : clients_).push_back(node);
    }
    servers_.resize(bottleneck_.server_count);
    for (size_t index = 0; index < bottleneck_.pull_count; ++index) {
      harness_.OpenStream(clients_[index % clients_.size()], servers_[index % servers_.size()],
                          {.request_size = 200, .response_size = checker::Script::kMaxSize});
    }
  }

  Duration GetNow() { return harness_.GetSimulator().GetNow(); }

  void OpenRequest() {
    // Separate statements, because compilers evaluate arguments in different orders.
    auto server_draw = random_();
    auto client_draw = random_();
    if (draws_client_first_) {
      std::swap(server_draw, client_draw);
    }
    harness_.OpenStream(clients_[client_draw % clients_.size()],
                        servers_[server_draw % servers_.size()], bottleneck_.script);
  }

  // Opens requests as a Poisson process whose payload is `load` times the bottleneck's rate.
  void OfferLoad(double load, Duration duration) {
    const Duration mean_gap = (bottleneck_.rate * load).GetTransferTime(kPayloadSize);
    for (const Duration end = GetNow() + duration; GetNow() < end;) {
      OpenRequest();
      harness_.GetSimulator().RunFor(
          Scale(mean_gap, -std::log(1 - std::generate_canonical<double, 32>(random_))));
    }
  }

  // Of the requests, in order of completion.
  std::vector<Outcome> ListOutcomes() const {
    std::map<uint64_t, Duration> open_times;
    std::vector<Outcome> outcomes;
    for (const checker::Event& event : harness_.GetHistory()) {
      if (event.side != checker::Side::kOpener || checker::Script::Decode(event.stream).IsBulk()) {
        continue;
      }
      if (event.type == checker::EventType::kOpen) {
        open_times[event.stream] = event.time;
      } else if (event.type == checker::EventType::kClose ||
                 event.type == checker::EventType::kError) {
        const Duration open_time = open_times.at(event.stream);
        outcomes.push_back(
            {open_time, event.time - open_time, event.type == checker::EventType::kError});
      }
    }
    return outcomes;
  }

  // Offers `initial_load`, twice the bottleneck's rate for `duration`, and then half of it. The
  // requests of the first `onset` are queued, because they could have been a burst.
  void ExpectQuickRefusals(double initial_load, Duration initial_duration, Duration duration,
                           Duration onset, double min_utilization) {
    for (const NodeIndex server : servers_) {
      harness_.DeclareOverload(server);
    }
    OfferLoad(initial_load, initial_duration);
    const Duration begin = GetNow();
    OfferLoad(2, duration);
    const Duration end = GetNow();
    OfferLoad(0.5, 6s);
    ExpectNoViolation(harness_, {.refusal_time = bottleneck_.rtt + 100ms});

    std::vector<Duration> times;
    for (const Outcome& outcome : ListOutcomes()) {
      if (outcome.is_refused) {
        ASSERT_GT(outcome.open_time, begin);
        ASSERT_LT(outcome.open_time, end + 3s);
      } else if (outcome.open_time > begin + onset && outcome.open_time < end) {
        times.push_back(outcome.duration);
      }
    }
    ASSERT_GT(times.size() * kPayloadSize,
              bottleneck_.rate.GetBytesIn(duration - onset) * min_utilization);
    ExpectFastRequests(times);
  }

  void ExpectFastRequests(std::vector<Duration> times) const {
    std::ranges::sort(times);
    const Duration floor = bottleneck_.rtt + bottleneck_.rate.GetTransferTime(kPayloadSize);
    EXPECT_LT(times[times.size() * 99 / 100], Scale(floor, bottleneck_.max_floor_ratio));
  }

  void ExpectNoRefusalOfDemandThatFits() {
    OfferLoad(0.6, 6s);
    OfferLoad(0.3, 1s);
    const double burst_size = bottleneck_.rate.GetBytesIn(500ms);
    for (size_t size = 0; static_cast<double>(size) < burst_size; size += kPayloadSize) {
      OpenRequest();
    }
    OfferLoad(0.3, 3s);
    ExpectNoViolation(harness_);
    EXPECT_EQ(std::ranges::count_if(ListOutcomes(), &Outcome::is_refused), 0);
  }

 protected:
  const Bottleneck bottleneck_;
  FaultHarness harness_{bottleneck_.scenario, {.packet_cost = bottleneck_.packet_cost}};
  std::vector<NodeIndex> clients_;
  std::vector<NodeIndex> servers_;
  bool draws_client_first_ = false;
  std::mt19937_64 random_;
};

class InteractiveOverloadTest : public ::testing::TestWithParam<OverloadCase>, public OverloadRun {
 protected:
  InteractiveOverloadTest() : OverloadRun(GetParam()) {}
};

TEST_P(InteractiveOverloadTest, ExcessIsRefusedQuicklyUntilOverloadEnds) {
  ExpectQuickRefusals(0.1, 4s, 8s, /*onset=*/2s, /*min_utilization=*/1.0 / 2);
}

TEST_P(InteractiveOverloadTest, DemandThatFitsIsNotRefused) { ExpectNoRefusalOfDemandThatFits(); }

// Several peers fill one downlink. Their packets arrive unevenly, so less of it can be used.
class SharedDownlinkOverloadTest : public InteractiveOverloadTest {};

TEST_P(SharedDownlinkOverloadTest, ExcessIsRefusedQuicklyUntilOverloadEnds) {
  ExpectQuickRefusals(0.6, 6s, 12s, /*onset=*/4s, /*min_utilization=*/1.0 / 3);
}

TEST_P(SharedDownlinkOverloadTest, DemandThatFitsIsNotRefused) {
  ExpectNoRefusalOfDemandThatFits();
}

// The server's CPU serves 0.7 of its uplink's rate, and could not refuse all of the excess too.
class CpuOverloadTest : public InteractiveOverloadTest {};

TEST_P(CpuOverloadTest, ExcessIsRefusedQuicklyUntilOverloadEnds) {
  ExpectQuickRefusals(0.1, 2s, 5s, /*onset=*/2s, /*min_utilization=*/1.0 / 2);
}

// Its socket overflows, which hides how many streams arrive.
TEST_P(CpuOverloadTest, TenfoldOverloadLeavesMostOfTheCapacityAndThenEnds) {
  OfferLoad(0.1, 2s);
  const Duration begin = GetNow() + 4s;
  OfferLoad(7, 6s);
  const Duration end = GetNow();
  OfferLoad(0.3, 4s);
  size_t served_bytes = 0;
  for (const Outcome& outcome : ListOutcomes()) {
    ASSERT_FALSE(outcome.is_refused && outcome.open_time > end + 3s);
    const bool is_served = !outcome.is_refused && outcome.duration < 500ms;
    served_bytes +=
        is_served && outcome.open_time > begin && outcome.open_time < end ? kPayloadSize : 0;
  }
  EXPECT_GT(served_bytes, bottleneck_.rate.GetBytesIn(end - begin) * 0.7 * 0.8);
}

INSTANTIATE_TEST_SUITE_P(Servers, CpuOverloadTest,
                         ::testing::Values(OverloadCase({.name = "Slow",
                                                         .scenario = MakeTwoSiteScenario(19, 50, 1,
                                                                                         100),
                                                         .rate = Bandwidth::FromMbps(100),
                                                         .packet_cost = 70us,
                                                         .max_floor_ratio = 2},
                                                        1)),
                         GetCaseName);

constexpr checker::Script kUpload = {.request_size = 10'000, .response_size = 200};

std::vector<Bottleneck> ListUploadRoutes() {
  return {{.name = "Direct", .scenario = MakeTwoSiteScenario(19, 50, 1, 10), .script = kUpload},
          {.name = "BehindRelay",
           .scenario = MakeDetourScenario(1, 10, 19, 50),
           .rtt = 90ms,
           .script = kUpload}};
}

class SixfoldOverloadTest : public InteractiveOverloadTest {};

TEST_P(SixfoldOverloadTest, UploadsAreBoundedAndThenServedQuickly) {
  OfferLoad(0.3, 6s);
  const Duration begin = GetNow();
  OfferLoad(6, 9s);
  OfferLoad(0.3, 4s);
  std::vector<Duration> times;
  size_t steady_bytes = 0;
  for (const Outcome& outcome : ListOutcomes()) {
    const Duration offset = outcome.open_time - begin;
    ASSERT_LT(outcome.duration, 3s);
    ASSERT_FALSE(outcome.is_refused && (offset < 0s || offset > 12s));
    if (!outcome.is_refused && offset > 1s && offset < 9s) {
      times.push_back(outcome.duration);
      steady_bytes += offset > 4s ? kPayloadSize : 0;
    }
  }
  ASSERT_GT(steady_bytes, bottleneck_.rate.GetBytesIn(5s) * 0.55);
  ExpectFastRequests(times);
}

INSTANTIATE_TEST_SUITE_P(Routes, SixfoldOverloadTest,
                         ::testing::Combine(::testing::ValuesIn(ListUploadRoutes()),
                                            ::testing::Values(1, 2, 3, 4)),
                         GetCaseName);

class UploadOverloadTest : public InteractiveOverloadTest {};

TEST_P(UploadOverloadTest, DemandThatFitsIsNotRefused) { ExpectNoRefusalOfDemandThatFits(); }

INSTANTIATE_TEST_SUITE_P(Routes, UploadOverloadTest, CombineWithSeeds(ListUploadRoutes()),
                         GetCaseName);

INSTANTIATE_TEST_SUITE_P(
    Peers, SharedDownlinkOverloadTest,
    CombineWithSeeds(
        {{.name = "Two", .scenario = MakeTwoSiteScenario(1, 10, 2, 100), .server_count = 2},
         {.name = "Four", .scenario = MakeTwoSiteScenario(1, 10, 4, 100), .server_count = 4},
         {.name = "EightWithBulk",
          .scenario = MakeTwoSiteScenario(1, 10, 8, 100),
          .server_count = 8,
          .pull_count = 1},
         {.name = "EightLongPath",
          .scenario = MakeTwoSiteScenario(1, 10, 8, 100, "rtt_ms=250"),
          .rtt = 250ms,
          .server_count = 8},
         {.name = "FourBehindRelay",
          .scenario = MakeDetourScenario(4),
          .rtt = 90ms,
          .server_count = 4},
         {.name = "Uploads", .scenario = MakeTwoSiteScenario(19, 50, 1, 10), .script = kUpload}}),
    GetCaseName);

INSTANTIATE_TEST_SUITE_P(
    Bottlenecks, InteractiveOverloadTest,
    CombineWithSeeds(
        {{"Uplink", MakeTwoSiteScenario(19, 50, 1, 10)},
         {.name = "UplinkWithBulk",
          .scenario = MakeTwoSiteScenario(19, 50, 1, 10),
          .pull_count = 2},
         {.name = "UplinkLongPath",
          .scenario = MakeTwoSiteScenario(19, 50, 1, 10, "rtt_ms=250"),
          .rtt = 250ms},
         {"Downlink", MakeTwoSiteScenario(1, 10, 1, 100)},
         {.name = "DownlinkWithBulk",
          .scenario = MakeTwoSiteScenario(1, 10, 1, 100),
          .pull_count = 1},
         {.name = "DownlinkLongPath",
          .scenario = MakeTwoSiteScenario(1, 10, 1, 100, "rtt_ms=250"),
          .rtt = 250ms},
         {.name = "DownlinkBehindRelay", .scenario = MakeDetourScenario(1), .rtt = 90ms},
         {"Core", MakeTwoSiteScenario(4, 50, 1, 100, "rtt_ms=80, rate_mbit=10, buffer_ms=300")},
         {.name = "Upload", .scenario = MakeTwoSiteScenario(1, 10, 1, 100), .script = kUpload}}),
    GetCaseName);

}  // namespace
}  // namespace vantage::testbed
