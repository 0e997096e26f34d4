#include "congestion/token_bucket_model.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Bandwidth kCapacity = Bandwidth::FromMbps(20);
constexpr Bandwidth kLineRate = Bandwidth::FromMbps(1000);

class TokenBucketModelTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 5ms;

  void AddSample(Bandwidth rate, Bandwidth assumed_capacity, Bandwidth train_rate) {
    now += kStep;
    model.AddSample(now, {.byte_count = rate.GetBytesIn(kStep), .interval = kStep},
                    assumed_capacity, train_rate);
  }

  // Raises the rate linearly from `assumed_capacity` until a full bucket of `depth` bytes is empty.
  void EmptyBucket(double depth, Bandwidth assumed_capacity, Bandwidth train_rate) {
    double tokens = depth;
    for (Bandwidth rate = assumed_capacity; tokens > 0; rate += kCapacity / 400) {
      tokens = std::min(depth, tokens + (kCapacity - rate).GetBytesIn(kStep));
      AddSample(rate, assumed_capacity, train_rate);
    }
    model.HandleEmptyBucket(kCapacity, kCapacity * kMinBurstRatio, assumed_capacity == kCapacity);
  }

  double MeasureTokensAfterIdleTime(Bandwidth train_rate) {
    for (const Instant end = now + 20s; now < end;) {
      AddSample({}, kCapacity, train_rate);
    }
    return model.GetTokens();
  }

  Instant now{1h};
  TokenBucketModel model;
};

TEST_F(TokenBucketModelTest, FirstOvershootBoundsTheDepth) {
  EmptyBucket(1e6, kCapacity / 10, kLineRate);
  const double tokens = MeasureTokensAfterIdleTime(kLineRate);
  EXPECT_GT(tokens, 1e6);
  EXPECT_LT(tokens, 2.5e6);
}

TEST_F(TokenBucketModelTest, LongBurstShowsABucketThatTrainsDoNot) {
  EmptyBucket(500'000, kCapacity, kCapacity / 2);
  EXPECT_GT(MeasureTokensAfterIdleTime(kCapacity / 2), 500'000);
}

TEST_F(TokenBucketModelTest, PlainLinkHasNoDepth) {
  EmptyBucket(3000, kCapacity, kCapacity);
  EXPECT_FALSE(model.HasDepth());
}

TEST_F(TokenBucketModelTest, OnlyTheStartOfAQueueShowsAStep) {
  const PathSample step{.send_rate = kCapacity * 3, .arrival_rate = kCapacity};
  AddSample(kCapacity, kCapacity, kLineRate);
  model.AddQueuedSample(now, {.send_rate = kCapacity * 1.2, .arrival_rate = kCapacity});
  model.AddQueuedSample(now, step);
  EXPECT_FALSE(model.HasRunEmptyAbruptly());

  AddSample(kCapacity, kCapacity, kLineRate);
  model.AddQueuedSample(now, step);
  EXPECT_TRUE(model.HasRunEmptyAbruptly());
}

TEST_F(TokenBucketModelTest, PolicerOverflowsWithoutALongQueue) {
  EmptyBucket(100'000, kCapacity, kLineRate);
  EXPECT_FALSE(model.IsPolicer(/*assumes_overflow=*/false));
  model.HandleOverflow();
  EXPECT_TRUE(model.IsPolicer(/*assumes_overflow=*/false));
  model.AddQueuedSample(now, {.standing_delay = 50ms});
  EXPECT_FALSE(model.IsPolicer(/*assumes_overflow=*/true));
}

}  // namespace
}  // namespace vantage
