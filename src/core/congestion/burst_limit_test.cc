#include "congestion/burst_limit.h"

#include <gtest/gtest.h>

#include <string_view>

namespace vantage {
namespace {

class BurstLimitTest : public testing::Test {
 protected:
  // Sends a flight back to back, in which each 'x' of `fates` is a lost packet.
  void SendFlights(std::string_view fates, int flight_count = 1) {
    for (int index = 0; index < flight_count; ++index) {
      now_ += 100ms;
      for (const char fate : fates) {
        limit_.AddFeedback({.sample = {.send_time = now_, .size = 1500},
                            .is_lost = fate == 'x',
                            .mark = {.is_interactive = true}},
                           path_);
      }
    }
  }

  // Returns the number of flights without loss after which the limit has doubled.
  int CountFlightsToDouble() {
    int flight_count = 0;
    for (const Bandwidth start = limit_.GetRate(); limit_.GetRate() < start * 2; ++flight_count) {
      SendFlights("........");
    }
    return flight_count;
  }

  BurstLimit limit_;
  PathProperties path_{.base_rtt = 100ms};
  Instant now_{100s};
};

TEST_F(BurstLimitTest, BufferOfOnePacketLimitsBurstsWithoutABottleneckBandwidth) {
  SendFlights(".xxxxxxx", 2);
  EXPECT_NEAR(limit_.GetRate().ToMbps(), 4, 0.01);
}

TEST_F(BurstLimitTest, BurstyLossAndOutagesSetNoLimit) {
  for (int index = 0; index < 10; ++index) {
    SendFlights("..xxxxx.");
    SendFlights("xxxxxxxx", 2);
    SendFlights("...xxx..");
  }
  EXPECT_EQ(limit_.GetRate(), Bandwidth::Unlimited());
}

TEST_F(BurstLimitTest, OccasionalOverflowCostsAtMostPartOfARoundTrip) {
  path_ = {.base_rtt = 9ms, .bandwidth = {.mean = Bandwidth::FromMbps(100)}, .buffer_depth = 3ms};
  SendFlights(".....xxx");
  EXPECT_NEAR(limit_.GetRate().ToMbps(), 32, 0.01);
}

TEST_F(BurstLimitTest, LossBehindAnUnknownBufferLimitsBurstsOnlyToTheBottleneckBandwidth) {
  path_.bandwidth.mean = Bandwidth::FromMbps(50);
  SendFlights(".....xxx");
  EXPECT_EQ(limit_.GetRate(), Bandwidth::FromMbps(50));
}

TEST_F(BurstLimitTest, LimitRisesMoreSlowlyAfterEachEpisodeAndEnds) {
  SendFlights(".xxxxxxx", 2);
  const int first_count = CountFlightsToDouble();
  SendFlights("........", 5);
  SendFlights(".xxxxxxx", 2);
  EXPECT_GT(CountFlightsToDouble(), 3 * first_count);

  SendFlights("........", 200);
  EXPECT_EQ(limit_.GetRate(), Bandwidth::Unlimited());
}

}  // namespace
}  // namespace vantage
