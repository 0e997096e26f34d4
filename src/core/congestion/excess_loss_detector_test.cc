// The estimators that work on losses.

#include "congestion/excess_loss_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "base/token_bucket.h"
#include "congestion/buffer_depth_estimator.h"
#include "congestion/loss_estimator.h"

namespace vantage {
namespace {

constexpr size_t kPacketSize = 1500;

// Produces the feedback of a paced sender on a Gilbert channel.
class LossyPath {
 public:
  LossyPath(double loss_rate, double burst_length)
      : entry_probability_(loss_rate / (burst_length * (1 - loss_rate))),
        continuation_(burst_length > 1 ? 1 - (1 / burst_length) : loss_rate) {}

  PacketFeedback Send(Bandwidth rate) {
    time_ += rate.GetTransferTime(kPacketSize);
    is_lost_ = random_.DrawFraction() < (is_lost_ ? continuation_ : entry_probability_);
    sent_bytes_ += kPacketSize;
    return {.sample = {time_, 20ms, kPacketSize},
            .is_lost = is_lost_,
            .preceding_bytes = sent_bytes_ - kPacketSize};
  }

 private:
  SeededRandom random_{1};
  double entry_probability_;
  double continuation_;
  Instant time_;
  uint64_t sent_bytes_ = 0;
  bool is_lost_ = false;
};

constexpr Bandwidth kRate = Bandwidth::FromMbps(24);
// At kRate.
constexpr int kPacketsPerSecond = 2000;

// Rises to `peak` and returns to zero every 100 packets.
Duration GetSawtoothDelay(int packet_index, Duration peak) {
  return peak * (packet_index % 100) / 100;
}

// The parameter is the loss rate and the mean burst length.
class RandomLossTest : public testing::TestWithParam<std::pair<double, double>> {
 protected:
  LossyPath path{GetParam().first, GetParam().second};
};

TEST_P(RandomLossTest, GuardRarelyReacts) {
  ExcessLossDetector guard;
  int reaction_count = 0;
  for (int index = 0; index < 300 * kPacketsPerSecond; ++index) {
    const PacketFeedback feedback = path.Send(kRate);
    reaction_count += guard.AddFeedback(feedback.sample.send_time + 40ms, feedback) ? 1 : 0;
  }
  EXPECT_LE(reaction_count, 5);
}

TEST_P(RandomLossTest, GuardFindsAPolicersRateWithinASecond) {
  ExcessLossDetector guard;
  TokenBucket policer;
  const auto send = [&](Bandwidth rate) {
    PacketFeedback feedback = path.Send(rate);
    policer.Refill(feedback.sample.send_time, kRate, 4 * kPacketSize);
    if (policer.GetTokens() < kPacketSize) {
      feedback.is_lost = true;
    } else {
      policer.Consume(kPacketSize);
    }
    return guard.AddFeedback(feedback.sample.send_time + 40ms, feedback);
  };
  for (int index = 0; index < 10 * kPacketsPerSecond; ++index) {
    send(kRate * 0.95);
  }

  std::optional<Bandwidth> estimate;
  for (int index = 0; index < kPacketsPerSecond && !estimate; ++index) {
    estimate = send(kRate * 1.5);
  }
  ASSERT_TRUE(estimate);
  EXPECT_NEAR(*estimate / kRate, 1, 0.25);
}

TEST_P(RandomLossTest, BufferIsNotTakenForShallow) {
  BufferDepthEstimator estimator;
  int shallow_count = 0;
  for (int index = 0; index < 60 * kPacketsPerSecond; ++index) {
    PacketFeedback feedback = path.Send(kRate);
    feedback.queue_delay = GetSawtoothDelay(index, 4ms);
    estimator.AddFeedback(feedback);
    shallow_count += estimator.GetDepth() ? 1 : 0;
  }
  EXPECT_EQ(shallow_count, 0);
}

TEST_P(RandomLossTest, OverflowShowsAShallowBufferButNotADeepOne) {
  for (const Duration depth : {3ms, 300ms}) {
    BufferDepthEstimator estimator;
    for (int index = 0; index < 10 * kPacketsPerSecond; ++index) {
      PacketFeedback feedback = path.Send(kRate);
      feedback.queue_delay = std::min(depth, GetSawtoothDelay(index, Scale(depth, 1.5)));
      feedback.is_lost = feedback.is_lost || (feedback.queue_delay == depth && index % 3 == 0);
      estimator.AddFeedback(feedback);
    }
    EXPECT_NEAR(ToMilliseconds(estimator.GetDepth().value_or(0ms)), depth == 3ms ? 3 : 0, 1);
  }
}

TEST_P(RandomLossTest, EstimatorFitsTheChannelAndIgnoresAnOutage) {
  const auto [loss_rate, burst_length] = GetParam();
  LossEstimator estimator;
  for (int index = 0; index < 30 * kPacketsPerSecond; ++index) {
    estimator.AddPacket(path.Send(kRate).is_lost);
  }
  const LossStatistics statistics = estimator.GetStatistics();
  EXPECT_NEAR(statistics.rate, loss_rate, 0.002 + (0.4 * loss_rate));
  EXPECT_NEAR(statistics.continuation, 1 - (1 / burst_length), 0.15);

  for (int index = 0; index < kPacketsPerSecond; ++index) {
    estimator.AddPacket(true);
  }
  EXPECT_LT(estimator.GetStatistics().rate, statistics.rate + 0.01);
}

INSTANTIATE_TEST_SUITE_P(Channel, RandomLossTest,
                         testing::Values(std::pair(0, 1), std::pair(0.005, 1), std::pair(0.03, 1),
                                         std::pair(0.03, 4)));

}  // namespace
}  // namespace vantage
