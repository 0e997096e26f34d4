#include "congestion/capacity_model.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Bandwidth kCapacity = Bandwidth::FromMbps(20);
constexpr Bandwidth kLineRate = Bandwidth::FromMbps(1000);

class CapacityModelTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 5ms;

  void AddSample(Bandwidth rate, Bandwidth assumed_capacity, Bandwidth train_rate) {
    now += kStep;
    model.AddSample(now, {.byte_count = rate.GetBytesIn(kStep), .interval = kStep},
                    assumed_capacity,
                    {.mean = train_rate, .upper_bound = std::max(train_rate, max_train_rate)});
  }

  // Raises the rate linearly from the capacity until a full bucket of `depth` bytes is empty.
  void SpendTokens(double depth, Bandwidth train_rate) {
    for (Bandwidth rate = kCapacity; depth > 0; rate += kCapacity / 400) {
      depth -= (rate - kCapacity).GetBytesIn(kStep);
      AddSample(rate, kCapacity, train_rate);
    }
  }

  void EmptyBucket(double depth, Bandwidth train_rate) {
    SpendTokens(depth, train_rate);
    model.HandleEmptyBucket(kCapacity * kMinBurstRatio, 0);
  }

  double MeasureTokensAfterIdleTime(Bandwidth train_rate) {
    for (const Instant end = now + 20s; now < end;) {
      AddSample({}, kCapacity, train_rate);
    }
    return model.GetTokens();
  }

  Instant now{1h};
  CapacityModel model{kCapacity};
  // What jitter may hide.
  Bandwidth max_train_rate;
};

TEST_F(CapacityModelTest, OneCompressedTrainShowsNoBucket) {
  AddSample(kCapacity, kCapacity, kLineRate);
  EmptyBucket(100'000, kCapacity);
  EXPECT_FALSE(model.HasDepth());
}

TEST_F(CapacityModelTest, FirstBurstBoundsTheDepth) {
  model.HandleEmptyBucket(kCapacity * kMinBurstRatio, 1e6);
  const double tokens = MeasureTokensAfterIdleTime(kLineRate);
  EXPECT_GT(tokens, 1e6);
  EXPECT_LT(tokens, 2.5e6);
}

TEST_F(CapacityModelTest, SpentTokensShowABucketThatTrainsDoNot) {
  max_train_rate = kLineRate;
  SpendTokens(500'000, kCapacity / 2);
  model.HandleEmptyBucket(kCapacity * kMinBurstRatio, model.GetSpentTokens());
  EXPECT_GT(MeasureTokensAfterIdleTime(kCapacity / 2), 500'000);
}

TEST_F(CapacityModelTest, SlowTrainsDisproveABurst) {
  model.HandleEmptyBucket(kCapacity * kMinBurstRatio, 1e6);
  EXPECT_EQ(MeasureTokensAfterIdleTime(kCapacity), 0);
  EXPECT_FALSE(model.HasDepth());
}

TEST_F(CapacityModelTest, PlainLinkHasNoDepth) {
  EmptyBucket(3000, kCapacity);
  EXPECT_EQ(MeasureTokensAfterIdleTime(kCapacity), 0);
  EXPECT_FALSE(model.HasDepth());
}

TEST_F(CapacityModelTest, PolicerOverflowsWithoutALongQueue) {
  EmptyBucket(100'000, kLineRate);
  EXPECT_FALSE(model.IsPolicer());
  model.HandleOverflow();
  EXPECT_TRUE(model.IsPolicer());
  model.AddQueuedSample({.standing_delay = 50ms});
  EXPECT_FALSE(model.IsPolicer());
}

}  // namespace
}  // namespace vantage
