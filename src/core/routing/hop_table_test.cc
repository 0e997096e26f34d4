#include "routing/hop_table.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr NodeId kSelf{1};
constexpr NodeId kRelay{2};
constexpr NodeId kPeer{3};
constexpr Hop kFirstHop{kSelf, kRelay};
constexpr Hop kLastHop{kRelay, kPeer};

class HopTableTest : public testing::Test {
 protected:
  Duration GetBackoff(const Hop& hop) const { return table_.GetState(hop).retry_time - now_; }
  // Records a fault at the end of each backoff, for `duration`.
  void RepeatFault(const Hop& hop, HopFault fault, Duration duration) {
    const Instant end_time = now_ + duration;
    table_.RecordFault(now_, hop, fault);
    while (now_ < end_time) {
      now_ = table_.GetState(hop).retry_time;
      table_.RecordFault(now_, hop, fault);
    }
  }

  SeededRandom random_{1};
  HopTable table_{random_};
  Instant now_{1h};
};

TEST_F(HopTableTest, ListsTheHopsOfARoute) {
  EXPECT_EQ(ListHops(kSelf, {kRelay}, kPeer), (RouteHops{kFirstHop, kLastHop}));
  EXPECT_EQ(ListHops(kSelf, {}, kRelay), RouteHops{kFirstHop});
}

TEST_F(HopTableTest, BackoffGrowsWithTheFaultsAgeAndNotWithTheNumberOfReports) {
  for (int session_index = 0; session_index < 40; ++session_index) {
    table_.RecordFault(now_, kFirstHop, HopFault::kDelay);
  }
  EXPECT_LT(GetBackoff(kFirstHop), 5s);
  RepeatFault(kFirstHop, HopFault::kDelay, 1h);
  EXPECT_GE(GetBackoff(kFirstHop), 20s);
  EXPECT_LE(GetBackoff(kFirstHop), 60s);
}

TEST_F(HopTableTest, BackoffRestartsAfterAPause) {
  RepeatFault(kFirstHop, HopFault::kDelay, 10min);
  now_ += 2min;
  table_.RecordFault(now_, kFirstHop, HopFault::kDelay);
  EXPECT_LT(GetBackoff(kFirstHop), 5s);
}

TEST_F(HopTableTest, PenaltyOutlastsTheBackoffAndAWorkingCircuit) {
  table_.ChargePenalty(now_, kLastHop, 100ms);
  table_.RecordFault(now_, kLastHop, HopFault::kFailure);
  table_.ClearFailure(kLastHop);
  EXPECT_EQ(table_.GetState(kLastHop).GetPenalty(now_ + 5min), 50ms);
  EXPECT_EQ(table_.GetState(kLastHop).GetPenalty(now_ + 1h), 0s);
  table_.ClearPenalty(kLastHop);
  EXPECT_EQ(table_.GetState(kLastHop).GetPenalty(now_), 0s);
}

TEST_F(HopTableTest, BulkLimitDoesNotPostponeTheTestOfAPenalty) {
  table_.ChargePenalty(now_, kLastHop, 100ms);
  table_.RecordBulkLimit(now_, kLastHop);
  EXPECT_LT(GetBackoff(kLastHop), 5s);
  EXPECT_GE(table_.GetState(kLastHop).bulk_retry_time, now_ + 1min);
}

TEST_F(HopTableTest, NewLinkClearsOnlyTheFailuresOfItsRoutes) {
  constexpr Hop kDirectHop{kSelf, kPeer};
  for (const Hop& hop : {kFirstHop, kLastHop, kDirectHop}) {
    table_.RecordFault(now_, hop, HopFault::kFailure);
  }
  table_.ClearFailures(kSelf, kRelay);
  EXPECT_FALSE(table_.GetState(kFirstHop).IsBackingOff(now_, HopFault::kFailure));
  EXPECT_FALSE(table_.GetState(kLastHop).IsBackingOff(now_, HopFault::kFailure));
  EXPECT_TRUE(table_.GetState(kDirectHop).IsBackingOff(now_, HopFault::kFailure));
}

TEST_F(HopTableTest, FullTableForgetsTheOldestFault) {
  table_.RecordFault(now_, kFirstHop, HopFault::kFailure);
  for (uint64_t index = 0; index < 1000; ++index) {
    table_.RecordFault(now_ += 1ms, {kPeer, NodeId{index}}, HopFault::kFailure);
  }
  EXPECT_EQ(table_.GetState(kFirstHop).fault, HopFault::kNone);
  EXPECT_EQ(table_.GetState({kPeer, NodeId{999}}).fault, HopFault::kFailure);
}

}  // namespace
}  // namespace vantage
