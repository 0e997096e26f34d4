#include "link/gso_fallback.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class GsoFallbackTest : public testing::Test {
 protected:
  // Sends a batch of four packets every 10 ms, and returns the number that used GSO. A batch loses
  // its last `lost_count` packets. Unless `is_outage`, a single datagram arrives after each batch.
  int SendBatches(int batch_count, int lost_count, bool is_outage = false) {
    int gso_count = 0;
    for (int batch = 0; batch < batch_count; ++batch, now_ += 10ms) {
      const bool is_gso = !fallback_.IsActive() || fallback_.TryJoinTrial(now_);
      gso_count += is_gso ? 1 : 0;
      for (int index = 0; index < 4; ++index) {
        fallback_.AddFeedback(now_, 1400, is_gso, is_gso && index >= 4 - lost_count);
      }
      fallback_.AddFeedback(now_ + 1ms, 100, /*is_gso=*/false, is_outage);
    }
    return gso_count;
  }

  Instant now_{1s};
  GsoFallback fallback_;
};

TEST_F(GsoFallbackTest, EndsGsoIfWholeBatchesAreLost) { EXPECT_EQ(SendBatches(20, 4), 3); }

TEST_F(GsoFallbackTest, EndsGsoIfOnlyFirstPacketsArrive) { EXPECT_EQ(SendBatches(20, 3), 3); }

TEST_F(GsoFallbackTest, KeepsGsoThroughPartialLossAndAnOutage) {
  EXPECT_EQ(SendBatches(100, 2), 100);
  EXPECT_EQ(SendBatches(100, 4, /*is_outage=*/true), 100);
  EXPECT_EQ(SendBatches(100, 0), 100);
}

TEST_F(GsoFallbackTest, TrialsBecomeRareAndRestoreGso) {
  SendBatches(6400, 4);
  EXPECT_EQ(SendBatches(6400, 4), 2);
  SendBatches(3300, 0);
  EXPECT_EQ(SendBatches(100, 0), 100);
}

}  // namespace
}  // namespace vantage
