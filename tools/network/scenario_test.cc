#include "network/scenario.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>

#include "network/random_scenario.h"
#include "network/test_scenarios.h"
#include "network/workload.h"

namespace vantage::testbed {
namespace {

std::string FormatPair() {
  return FormatNode("home", 10, 50) + FormatNode("office", 200, 200) +
         FormatPath("home", "office", 40);
}

std::string GetParseError(const std::string& tables) {
  const auto scenario = ParseScenario("name = 'test'\nduration_s = 10\n" + tables, "file.toml");
  return scenario ? "no error" : scenario.error().message;
}

ScenarioOverrides WriteDataFile(const std::string& name, std::string_view text) {
  std::ofstream(std::filesystem::path(testing::TempDir()) / name) << text;
  return {.data_directory = testing::TempDir()};
}

TEST(ScenarioTest, LoadsEveryBenchmarkScenario) {
  size_t file_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(VANTAGE_SCENARIO_DIRECTORY)) {
    if (entry.path().extension() == ".toml") {
      const auto scenario = LoadScenario(entry.path());
      // The files in measured/ name data that is not part of the repository.
      const bool needs_data = entry.path().parent_path().filename() == "measured";
      EXPECT_TRUE(scenario ||
                  (needs_data && scenario.error().message.find("cannot read") != std::string::npos))
          << scenario.error().message;
      ++file_count;
    }
  }
  EXPECT_GE(file_count, 11);
}

TEST(ScenarioTest, ExpandsCountsAndRangesFromTheSeed) {
  const std::string text =
      "[[node]]\nname = 'home'\ncount = 50\nsite = 'city'\nsite_count = 5\nrole = 'home'\n"
      "up_mbit = [5, 200]\ndown_mbit = 8\nbuffer_ms = 500\n";
  const Scenario scenario = MakeTestScenario(text);
  ASSERT_EQ(scenario.nodes.size(), 50);
  EXPECT_EQ(scenario.nodes[49].name, "home-49");
  EXPECT_EQ(scenario.sites[scenario.nodes[49].site], "city-4");
  EXPECT_DOUBLE_EQ(scenario.nodes[0].downlink.buffer_bytes, 500'000);
  std::set<double> rates;
  for (const NodeSpec& node : scenario.nodes) {
    rates.insert(node.uplink.rate.ToMbps());
  }
  EXPECT_EQ(rates.size(), 50);
  EXPECT_GE(*rates.begin(), 5);
  EXPECT_LE(*rates.rbegin(), 200);
  EXPECT_EQ(MakeTestScenario(text).nodes[7].uplink.rate, scenario.nodes[7].uplink.rate);
  EXPECT_NE(MakeTestScenario(text, "duration_s = 1", {.seed = 2}).nodes[7].uplink.rate,
            scenario.nodes[7].uplink.rate);
  EXPECT_EQ(MakeTestScenario(text, "duration_s = 1", {.scale = 0.1}).nodes.size(), 5);
}

TEST(ScenarioTest, LaterPathsReplaceEarlierOnesAndMissingPathsAreUnreachable) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home-a", 1, 1) + FormatNode("home-b", 1, 1) + FormatNode("office", 1, 1) +
      FormatPath("home-*", "office", 40) + FormatPath("office", "home-b", 90));
  EXPECT_EQ(scenario.GetPath(0, 2).rtt, 40ms);
  EXPECT_EQ(scenario.GetPath(1, 2).rtt, 90ms);
  EXPECT_EQ(scenario.GetPath(2, 1).rtt, 90ms);
  EXPECT_EQ(scenario.GetPath(1, 1).rtt, 4ms);
  EXPECT_FALSE(scenario.GetPath(0, 1).IsReachable());
}

TEST(ScenarioTest, ReadsRttMatrix) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("a", 1, 1) + FormatNode("b", 1, 1) + FormatNode("c", 1, 1) +
          "[[path]]\nbetween = ['*', '*']\nrtt_file = 'vantage_rtt.csv'",
      "duration_s = 1", WriteDataFile("vantage_rtt.csv", "0,125,250\n125,0,500\n250,500,0\n"));
  const std::set<Duration> rtts = {scenario.GetPath(0, 1).rtt, scenario.GetPath(0, 2).rtt,
                                   scenario.GetPath(1, 2).rtt};
  EXPECT_EQ(rtts, (std::set<Duration>{125ms, 250ms, 500ms}));
}

TEST(ScenarioTest, RepeatsCapacityTrace) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("a", 1, 1, "buffer_ms = 10\ndown_trace = 'vantage_trace.csv'"), "duration_s = 2",
      WriteDataFile("vantage_trace.csv", "time_ms,rate_kbit\n0,8000\n500,0\n"));
  const std::vector<RateChange>& trace = scenario.nodes[0].downlink.trace;
  ASSERT_GE(trace.size(), 4);
  EXPECT_EQ(trace[2].time, 1s);
  EXPECT_EQ(trace[2].rate, Bandwidth::FromMbps(8));
  EXPECT_EQ(trace[3].rate, Bandwidth());
}

TEST(ScenarioTest, ErrorsNameFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {FormatNode("a", 1, 1, "buffer_ms = 1\njiter_ms = 1"),
       "file.toml:10: key 'jiter_ms': unknown here"},
      {FormatNode("a", -1, 1), "file.toml:7: key 'up_mbit': -1 is outside"},
      {FormatNode("a", 1, 1, ""), "file.toml:3: key 'buffer_ms': is required"},
      {FormatNode("a", 1, 1, "buffer_ms = 'x'"), "expected a number"},
      {FormatNode("a", 1, 1, "buffer_ms = [5, 2]"), "2 is outside [5,"},
      {FormatNode("../a", 1, 1), "key 'name'"},
      {FormatNode("a", 1, 1) + FormatNode("a", 1, 1), "defined twice"},
      {FormatPair() + FormatPath("home", "mars", 1), "'mars' matches no site"},
      {FormatPair() + FormatTraffic("bulk", "home", "x*"), "'x*' matches no node"},
      {FormatPair() + FormatTraffic("bulk", "home", "home"), "also a client"},
      {FormatPair() + FormatEvent(1, "explode", "node = 'home'"), "is not one of set_rate"},
      {FormatPair() + FormatEvent(1, "kill", "node = 'previous'"), "needs a preceding event"},
      {"[[node", "file.toml:3:"},
      {"", "at least one [[node]]"},
  };
  for (const auto& [tables, expected] : cases) {
    const std::string message = GetParseError(tables);
    EXPECT_NE(message.find(expected), std::string::npos) << message;
  }
}

TEST(ScenarioTest, RandomScenariosAreValidAndKeepInteractiveLoadFeasible) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    const auto scenario = ParseScenario(GenerateRandomScenario(seed), "random");
    ASSERT_TRUE(scenario) << scenario.error().message;
    std::vector<double> response_bytes(scenario->nodes.size());
    for (const PlannedRequest& request : PlanWorkload(*scenario).requests) {
      response_bytes[request.client] += request.response_bytes;
    }
    for (size_t node = 0; node < response_bytes.size(); ++node) {
      EXPECT_LT(response_bytes[node],
                0.15 * scenario->nodes[node].downlink.rate.GetBytesIn(scenario->duration));
    }
  }
}

TEST(WorkloadTest, ArrivalsFollowRateAndZipfRank) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 1, 1) + FormatNode("office", 1, 1, "buffer_ms = 1\ncount = 2") +
      FormatTraffic("interactive", "home", "office-*",
                    "zipf = 1\nrate_per_s = 5000\nrequest_bytes = 100\nresponse_bytes = [1000, "
                    "100000]\nstart_s = 2\nstop_s = 8"));
  const std::vector<PlannedRequest> requests = PlanWorkload(scenario).requests;
  const auto get_share = [&](auto predicate) {
    return static_cast<double>(std::ranges::count_if(requests, predicate)) /
           static_cast<double>(requests.size());
  };
  EXPECT_NEAR(requests.size(), 30'000, 600);
  EXPECT_NEAR(get_share([](const PlannedRequest& request) { return request.server == 1; }), 2.0 / 3,
              0.01);
  EXPECT_NEAR(
      get_share([](const PlannedRequest& request) { return request.response_bytes < 10'000; }), 0.5,
      0.01);
  EXPECT_GE(requests.front().start, 2s);
  EXPECT_LT(requests.back().start, 8s);
}

TEST(WorkloadTest, PeriodicArrivalsAreEvenlySpaced) {
  const Scenario scenario = MakeTestScenario(
      FormatPair() +
      FormatTraffic(
          "interactive", "home", "office",
          "arrivals = 'periodic'\nrate_per_s = 8\nrequest_bytes = 100\nresponse_bytes = 100"));
  const std::vector<PlannedRequest> requests = PlanWorkload(scenario).requests;
  ASSERT_EQ(requests.size(), 80);
  EXPECT_EQ(requests[41].start - requests[40].start, 125ms);
}

}  // namespace
}  // namespace vantage::testbed
