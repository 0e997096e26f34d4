#include "routing/site_table.h"

#include <gtest/gtest.h>

#include <set>

namespace vantage {
namespace {

constexpr NodeId kHome{1'000'000};

class SiteTableTest : public testing::Test {
 protected:
  // The member's ID is 1000 * `site` + `index`.
  void Store(uint64_t site, uint64_t index, double capacity_mbit, bool is_behind_nat = false) {
    const Duration rtt = (20ms * static_cast<int64_t>(site)) + (1ms * static_cast<int>(index % 3));
    table_.Store({NodeId{(1000 * site) + index},
                  Bandwidth::FromMbps(capacity_mbit),
                  is_behind_nat,
                  {{.peer = NodeId{1}, .rtt = rtt, .is_office = true},
                   {.peer = NodeId{2}, .rtt = 1s - rtt, .is_office = true}}});
  }

  std::vector<uint64_t> SelectIds(NodeId home, size_t max_count) const {
    std::vector<uint64_t> ids;
    for (const SiteTable::Relay* relay : table_.SelectRelays(home, max_count)) {
      ids.push_back(static_cast<uint64_t>(relay->member));
    }
    return ids;
  }

  // How many of `home_count` homes get each relay.
  std::map<uint64_t, int> CountListings(uint64_t home_count, size_t max_count) const {
    std::map<uint64_t, int> counts;
    for (uint64_t index = 0; index < home_count; ++index) {
      for (const uint64_t id : SelectIds(NodeId{5'000'000 + index}, max_count)) {
        ++counts[id];
      }
    }
    return counts;
  }

  SiteTable table_;
};

TEST_F(SiteTableTest, LargeSiteDisplacesNoSmallOne) {
  for (uint64_t index = 0; index < 100; ++index) {
    Store(1, index, 200);
  }
  for (uint64_t site = 2; site <= 8; ++site) {
    Store(site, 0, 10);
  }
  std::set<uint64_t> sites;
  for (const uint64_t id : SelectIds(kHome, 8)) {
    sites.insert(id / 1000);
  }
  EXPECT_EQ(sites.size(), 8);
}

TEST_F(SiteTableTest, HomesSpreadOverTheFastestQuarterOfASite) {
  for (uint64_t index = 0; index < 40; ++index) {
    Store(1, index, 100 + static_cast<double>(index));
  }
  const std::map<uint64_t, int> counts = CountListings(1000, 1);
  ASSERT_EQ(counts.size(), 10);
  for (const auto& [id, count] : counts) {
    EXPECT_GE(id, 1030);
    EXPECT_NEAR(count, 100, 40);
  }
}

TEST_F(SiteTableTest, SlowRelayIsGivenToFewHomesEvenIfItIsAloneInItsSite) {
  for (uint64_t index = 0; index < 999; ++index) {
    Store(1, index, 100);
  }
  Store(2, 0, 5);
  EXPECT_NEAR(CountListings(1000, 4)[2000], 100, 40);
}

TEST_F(SiteTableTest, RelayBehindNatComesLastAndNoHomeGetsItself) {
  Store(1, 0, 200, /*is_behind_nat=*/true);
  Store(2, 0, 10);
  Store(2, 1, 10);
  EXPECT_EQ(SelectIds(NodeId{2001}, 8), (std::vector<uint64_t>{2000, 1000}));
  EXPECT_FALSE(CountListings(100, 2).contains(1000));
}

TEST_F(SiteTableTest, MemberHasOneRowHoweverOftenItReports) {
  for (int rtt_ms = 1; rtt_ms < 3000; rtt_ms += 10) {
    table_.Store({NodeId{7},
                  Bandwidth::FromMbps(1e5),
                  false,
                  {{.peer = NodeId{1}, .rtt = 1ms * rtt_ms, .is_office = true}}});
  }
  Store(1, 0, 10);
  EXPECT_EQ(SelectIds(kHome, 8).size(), 2);
  table_.Remove(NodeId{7});
  EXPECT_EQ(SelectIds(kHome, 8), std::vector<uint64_t>{1000});
}

}  // namespace
}  // namespace vantage
