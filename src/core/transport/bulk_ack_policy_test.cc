#include "transport/bulk_ack_policy.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class BulkAckPolicyTest : public testing::Test {
 protected:
  // Sends full packets for `duration`, and returns the fraction that is lazy.
  double SendPackets(Duration interval, Duration duration) {
    int lazy_count = 0;
    for (int index = 0; index < duration / interval; ++index) {
      now_ += interval;
      lazy_count += policy_.SelectUrgency(now_, 1400) == ReportUrgency::kLazy ? 1 : 0;
    }
    return lazy_count / static_cast<double>(duration / interval);
  }

  BulkAckPolicy policy_;
  Instant now_{1h};
};

TEST_F(BulkAckPolicyTest, FastCircuitIsNeverLazy) {
  EXPECT_EQ(SendPackets(2ms, 10s), 0);
  EXPECT_EQ(policy_.GetMaxAckDelay(now_), kBulkAckDelay);
}

TEST_F(BulkAckPolicyTest, SlowCircuitAsksForOnePromptAnswerInThreePackets) {
  EXPECT_EQ(SendPackets(25ms, 3s), 0);
  SendPackets(25ms, 1s);
  EXPECT_NEAR(SendPackets(25ms, 3s), 2.0 / 3, 0.02);
  EXPECT_EQ(policy_.GetMaxAckDelay(now_), kLazyBulkAckDelay);
}

TEST_F(BulkAckPolicyTest, CircuitIsPromptAgainAfterAPause) {
  SendPackets(25ms, 5s);
  now_ += 2s;
  EXPECT_EQ(SendPackets(25ms, 2s), 0);
  EXPECT_EQ(policy_.GetMaxAckDelay(now_), kBulkAckDelay);
}

}  // namespace
}  // namespace vantage
