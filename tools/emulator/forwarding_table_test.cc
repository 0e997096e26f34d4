#include "emulator/forwarding_table.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

constexpr Instant kNow(100s);
constexpr size_t kOfficeCount = 40;

// Returns the tables of machines with one node each, offices first, that have all just heard from
// each other.
std::vector<ForwardingTable> MakeTables(size_t home_count) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("office", 200, 200,
                 fmt::format("buffer_ms = 100\ncount = {0}\nsite_count = {0}", kOfficeCount)) +
      FormatNode("home", 50, 50,
                 fmt::format("buffer_ms = 100\ncount = {0}\nsite_count = {0}", home_count)) +
      FormatPath("*", "*", 100));
  std::vector<uint32_t> placement(scenario.nodes.size());
  std::iota(placement.begin(), placement.end(), 0);
  std::vector<ForwardingTable> tables;
  for (const uint32_t host_index : placement) {
    tables.emplace_back(scenario, placement, placement.size(), host_index, /*is_enabled=*/true);
    for (const uint32_t peer : placement) {
      tables.back().RecordArrival(peer, kNow);
    }
  }
  return tables;
}

size_t CountNextHops(const std::vector<ForwardingTable>& tables, size_t source, Duration slack,
                     Instant now = kNow) {
  std::set<size_t> next_hops;
  for (size_t destination = 0; destination < tables.size(); ++destination) {
    next_hops.insert(tables[source].ChooseNextHop(destination, now + slack, now));
  }
  return next_hops.size();
}

TEST(ForwardingTableTest, EveryPacketArrivesInThreeHopsAndNoOfficeForwards) {
  for (const size_t home_count : {1, 16, 37, 210}) {
    const std::vector<ForwardingTable> tables = MakeTables(home_count);
    for (size_t pair = 0; pair < tables.size() * tables.size(); ++pair) {
      const size_t destination = pair % tables.size();
      int hop_count = 0;
      for (size_t host = pair / tables.size(); host != destination;) {
        host = tables[host].ChooseNextHop(destination, kNow + 50ms, kNow);
        ASSERT_LE(++hop_count, 3);
        ASSERT_TRUE(host == destination || host >= kOfficeCount);
      }
    }
  }
}

TEST(ForwardingTableTest, MachineSendsOnlyToItsColumnItsRowAndItsOffices) {
  const std::vector<ForwardingTable> tables = MakeTables(210);
  for (size_t source = 0; source < tables.size(); ++source) {
    EXPECT_LE(CountNextHops(tables, source, 50ms), source < kOfficeCount ? 16 : 16 + 14 + 4);
  }
}

TEST(ForwardingTableTest, UrgentPacketIsSentDirectly) {
  const std::vector<ForwardingTable> tables = MakeTables(210);
  EXPECT_EQ(CountNextHops(tables, 0, 10ms), tables.size());
}

TEST(ForwardingTableTest, SilentMachineDoesNotForward) {
  const std::vector<ForwardingTable> tables = MakeTables(210);
  EXPECT_EQ(CountNextHops(tables, 0, 50ms, kNow + 100ms), tables.size());
}

TEST(ForwardingTableTest, StalledMachineIsBypassedUntilItHasRunOnTime) {
  std::vector<ForwardingTable> tables = MakeTables(210);
  const size_t destination = tables.size() - 1;
  const size_t forwarder = tables[0].ChooseNextHop(destination, kNow + 50ms, kNow);
  ASSERT_NE(forwarder, destination);
  const auto choose_next_hop = [&](Instant now, Duration lateness) {
    tables[forwarder].RecordLateness(now, lateness);
    tables[0].RecordArrival(forwarder, now, tables[forwarder].CanForward(now));
    return tables[0].ChooseNextHop(destination, now + 50ms, now);
  };
  EXPECT_EQ(choose_next_hop(kNow, 2ms), forwarder);
  EXPECT_EQ(choose_next_hop(kNow + 10ms, 30ms), destination);
  EXPECT_EQ(tables[0].ChooseNextHop(destination, kNow + 1s, kNow + 10ms), forwarder);
  EXPECT_EQ(choose_next_hop(kNow + 1s, 0ms), destination);
  EXPECT_EQ(choose_next_hop(kNow + 3s, 0ms), forwarder);
}

}  // namespace
}  // namespace vantage::testbed
