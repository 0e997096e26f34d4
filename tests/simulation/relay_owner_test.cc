// What relaying costs the owner of a home node.

#include <gtest/gtest.h>

#include <string>

#include "network/report.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kOwner = 0;
constexpr double kLinkMbit = 20;
constexpr Duration kWarmup = 8s;
constexpr Duration kDuration = 16s;

// The clients reach office-a in 60 ms through the owner, and otherwise in 240 ms at 1 Mbit/s.
Scenario MakeRelayScenario(double owner_up_mbit, double owner_down_mbit, std::string_view traffic,
                           uint64_t seed = 1) {
  return MakeTestScenario(
      FormatNode("home-owner", owner_up_mbit, owner_down_mbit, "buffer_ms = 500") +
          FormatNode("home-client", 100, 100, "buffer_ms = 100\ncount = 3") +
          FormatNode("office-a", 1000, 1000) + FormatNode("office-b", 1000, 1000) +
          FormatPath("home-owner", "home-client", 20) + FormatPath("home-owner", "office-*", 40) +
          FormatPath("office-a", "office-b", 200, "rate_mbit = 1") +
          FormatPath("home-client", "office-*", 240, "rate_mbit = 1") + std::string(traffic),
      fmt::format("settle_s = 15\nwarmup_s = {}\nduration_s = {}", ToSeconds(kWarmup),
                  ToSeconds(kDuration)),
      {.seed = seed});
}

std::string FormatClientPulls(std::string_view pinned_class = "auto") {
  return FormatTraffic("bulk", "home-client-*", "office-a",
                       fmt::format("streams = 4\nclass = '{}'", pinned_class));
}

enum class Streams : uint8_t { kOwners, kClients };

// Returns the total bulk goodput after the warm-up.
double GetGoodputMbit(const WorkloadRunner& runner, Streams streams) {
  double byte_count = 0;
  for (const auto& [index, result] : runner.GetResults().bulk) {
    if ((runner.GetPlan().bulk[index].client == kOwner) == (streams == Streams::kOwners)) {
      const size_t end_bin = std::min<size_t>(result.bin_bytes.size(), kDuration / kBulkBinWidth);
      for (size_t bin = kWarmup / kBulkBinWidth; bin < end_bin; ++bin) {
        byte_count += result.bin_bytes[bin];
      }
    }
  }
  return Bandwidth::FromBytes(byte_count, kDuration - kWarmup).ToMbps();
}

uint64_t GetRelayedBytes(const WorkloadRunner& runner) {
  return runner.GetSimulator().FindNode(kOwner)->GetStatus().counters.relayed_bytes;
}

struct Contention {
  std::string name;
  // Of the owner's bulk stream. The owner's access link is narrow in this direction.
  std::string direction;
  std::string owner_server;
  std::string relayed_class;
};

class RelayOwnerTest : public testing::TestWithParam<Contention> {
 protected:
  // The owner sends lookups throughout.
  static Scenario MakeScenario(std::string_view owner_bulk, uint64_t seed = 1) {
    const bool is_push = GetParam().direction == "push";
    return MakeRelayScenario(
        is_push ? kLinkMbit : 100, is_push ? 100 : kLinkMbit,
        std::string(owner_bulk) + FormatClientPulls(GetParam().relayed_class) +
            FormatTraffic("interactive", "home-owner", GetParam().owner_server,
                          "rate_per_s = 15\nrequest_bytes = 200\nresponse_bytes = 10000"),
        seed);
  }
};

TEST_P(RelayOwnerTest, OwnersRequestsStayFastWhileRelayingFillsTheLink) {
  const Scenario scenario = MakeScenario("");
  WorkloadRunner runner(scenario);
  const Metrics metrics = runner.Run();
  SCOPED_TRACE(FormatTextReport(metrics));

  EXPECT_GT(GetGoodputMbit(runner, Streams::kClients), kLinkMbit / 2);
  EXPECT_EQ(metrics.labels.at(0).failed_count, 0);
  EXPECT_LE(metrics.labels.at(0).rtt_ratio.p99, 1.5);
}

TEST_P(RelayOwnerTest, OwnersBulkTakesTheLinkBackFromTwelveRelayedStreams) {
  std::vector<double> goodputs_mbit;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Scenario scenario = MakeScenario(
        FormatTraffic("bulk", "home-owner", GetParam().owner_server,
                      fmt::format("direction = '{}'\nstart_s = 4", GetParam().direction)),
        seed);
    WorkloadRunner runner(scenario);
    runner.GetSimulator().RunUntil(4s);
    ASSERT_GT(GetRelayedBytes(runner), Bandwidth::FromMbps(kLinkMbit).GetBytesIn(1s));
    const Metrics metrics = runner.Run();
    SCOPED_TRACE(FormatTextReport(metrics));

    goodputs_mbit.push_back(GetGoodputMbit(runner, Streams::kOwners));
    EXPECT_EQ(metrics.bulk.failed_count, 0);
    EXPECT_EQ(metrics.labels.at(0).failed_count, 0);
    EXPECT_LE(metrics.labels.at(0).rtt_ratio.p99, 1.5);
  }
  std::ranges::sort(goodputs_mbit);
  EXPECT_GT(goodputs_mbit[1], 0.6 * kLinkMbit);
}

INSTANTIATE_TEST_SUITE_P(
    Contention, RelayOwnerTest,
    testing::Values(Contention{"Uplink", "push", "office-b", "auto"},
                    Contention{"UplinkMarkedInteractive", "push", "office-b", "interactive"},
                    Contention{"Downlink", "pull", "office-b", "auto"},
                    Contention{"DownlinkFromOneOffice", "pull", "office-a", "auto"},
                    Contention{"DownlinkMarkedInteractive", "pull", "office-b", "interactive"}),
    [](const auto& info) { return info.param.name; });

// The parameter is the class of the relayed streams.
class RelayLimitTest : public testing::TestWithParam<std::string> {};

TEST_P(RelayLimitTest, RateCapHoldsInEverySecond) {
  constexpr Bandwidth kCap = Bandwidth::FromMbps(5);
  const Scenario scenario = MakeRelayScenario(100, 100, FormatClientPulls(GetParam()));
  WorkloadRunner runner(scenario, {.configure = [&](NodeIndex /*node*/, NodeConfig& config) {
                          config.relay_max_rate = kCap;
                        }});
  runner.GetSimulator().RunUntil(0s);
  for (Duration time = 0s; time < kDuration; time += 1s) {
    const uint64_t previous_bytes = GetRelayedBytes(runner);
    runner.GetSimulator().RunUntil(time + 1s);
    EXPECT_LT(GetRelayedBytes(runner) - previous_bytes, kCap.GetBytesIn(1150ms));
  }

  EXPECT_LT(GetRelayedBytes(runner), 1.02 * kCap.GetBytesIn(kDuration));
  EXPECT_GT(GetRelayedBytes(runner), 0.7 * kCap.GetBytesIn(kDuration));
  EXPECT_EQ(runner.Run().bulk.failed_count, 0);
}

TEST_P(RelayLimitTest, QuotaHoldsAcrossACrashAndStreamsMoveAway) {
  constexpr uint64_t kQuota = 5'000'000;
  const Scenario scenario = MakeRelayScenario(kLinkMbit, 100, FormatClientPulls(GetParam()));
  WorkloadRunner runner(scenario, {.configure = [&](NodeIndex /*node*/, NodeConfig& config) {
                          config.relay_monthly_quota = kQuota;
                        }});
  runner.GetSimulator().RunUntil(10s);
  EXPECT_GE(GetRelayedBytes(runner), kQuota);
  EXPECT_LT(GetRelayedBytes(runner), 1.1 * kQuota);

  runner.GetSimulator().Restart(kOwner);

  EXPECT_EQ(runner.Run().bulk.failed_count, 0);
  EXPECT_EQ(GetRelayedBytes(runner), 0);
  EXPECT_GT(GetGoodputMbit(runner, Streams::kClients), 0);
}

INSTANTIATE_TEST_SUITE_P(Class, RelayLimitTest, testing::Values("auto", "interactive"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace vantage::testbed
