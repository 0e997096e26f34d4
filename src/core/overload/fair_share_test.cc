#include "overload/fair_share.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <span>

namespace vantage {
namespace {

constexpr double kStreamSize = 10'000;

class FairShareTest : public ::testing::Test {
 protected:
  // For 5 s, member i opens one stream in `periods[i]` steps of 10 ms.
  void RunStreams(std::span<const int> periods) {
    while (members_.size() < periods.size()) {
      members_.emplace_back(demands_.emplace_back());
    }
    for (int step = 0; step < 500; ++step, now_ += 10ms) {
      for (size_t index = 0; index < periods.size(); ++index) {
        if (step % periods[index] == 0) {
          AddStream(index);
          share_.AddBytes(now_, members_[index], kStreamSize);
        }
      }
    }
  }

  void AddStream(size_t index) {
    demands_[index].AddAdmission(now_);
    share_.AddStream(now_, members_[index]);
  }

  uint64_t CountSpareStreams(size_t index) {
    return share_.CountSpareStreams(now_, members_[index]);
  }

  Instant now_ = Instant() + 1h;
  FairShare share_;
  std::deque<DemandMeter> demands_;
  std::deque<FairShare::Member> members_;
};

TEST_F(FairShareTest, OnlyMemberHasNoSpareStream) {
  RunStreams(std::array{1});
  EXPECT_EQ(CountSpareStreams(0), 0);
}

TEST_F(FairShareTest, EqualMembersHaveNoSpareStream) {
  RunStreams(std::array{4, 4, 4, 4});
  EXPECT_EQ(CountSpareStreams(0), 0);
  EXPECT_EQ(CountSpareStreams(3), 0);
}

TEST_F(FairShareTest, LightMemberMayGrowToTheMaxMinShare) {
  RunStreams(std::array{1, 1, 10});
  EXPECT_EQ(CountSpareStreams(0), 0);
  // Half of what 0.9 of 210 streams leaves beside its own 10, less those 10.
  EXPECT_NEAR(static_cast<double>(CountSpareStreams(2)), 80, 8);
  EXPECT_GT(share_.CountSpareStreams(now_, FairShare::Member(DemandMeter())), 0);
}

TEST_F(FairShareTest, BytesOfOpenStreamsAndBacklogCount) {
  RunStreams(std::array{10, 10, 10});
  share_.AddBytes(now_, members_[0], 1'000'000);
  members_[1].SetBacklog(1'000'000);
  EXPECT_EQ(CountSpareStreams(0), 0);
  EXPECT_EQ(CountSpareStreams(1), 0);
  EXPECT_GT(CountSpareStreams(2), 0);
}

TEST_F(FairShareTest, StreamsCountBeforeTheirBytes) {
  RunStreams(std::array{1, 10});
  int stream_count = 0;
  for (; stream_count < 10'000 && CountSpareStreams(1) > 0; ++stream_count) {
    AddStream(1);
  }
  EXPECT_LT(stream_count, 100);
}

TEST(DemandMeterTest, RefusalsAtMostDoubleTheUsageAfterTheOnset) {
  DemandMeter demand;
  Instant now = Instant() + 1h;
  // Per second, 100 streams are refused and 10 are admitted.
  const auto offer_streams = [&](int step_count) {
    for (int step = 0; step < step_count; ++step, now += 10ms) {
      demand.AddRefusals(now, 1);
      if (step % 10 == 0) {
        demand.AddAdmission(now);
      }
    }
    return demand.GetChargedRefusalCount(now);
  };
  EXPECT_GT(offer_streams(200), 80);
  EXPECT_NEAR(offer_streams(700), 10, 1);
  now += 4s;
  EXPECT_GT(offer_streams(200), 80);
}

}  // namespace
}  // namespace vantage
