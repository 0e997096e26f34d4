#include "link/gso_policy.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class GsoPolicyTest : public testing::Test {
 protected:
  // Sends a batch of four packets every 10 ms, and returns the number that used GSO.
  int SendBatches(int batch_count, bool is_gso_spaced) {
    const Duration gap = pacer_.GetController().GetRate().GetTransferTime(1500);
    int gso_count = 0;
    for (int batch = 0; batch < batch_count; ++batch, now_ += 10ms) {
      const bool is_gso = policy_.TryUseGso(now_);
      gso_count += is_gso ? 1 : 0;
      for (int index = 0; index < 4; ++index) {
        const Duration delay = 20ms + (is_gso && !is_gso_spaced ? 3 * gap : index * gap);
        policy_.AddFeedback({.sample = {now_, delay, 1500}}, is_gso, pacer_);
      }
    }
    return gso_count;
  }

  SeededRandom random_{1};
  Instant now_{1s};
  Runtime runtime_{random_, now_, {}};
  LinkPacer pacer_{runtime_};
  GsoPolicy policy_;
};

TEST_F(GsoPolicyTest, UsesGsoOnceTrialsArriveSpaced) {
  EXPECT_LT(SendBatches(100, /*is_gso_spaced=*/true), 100);
  EXPECT_EQ(SendBatches(100, /*is_gso_spaced=*/true), 100);
}

TEST_F(GsoPolicyTest, SendsTwoTrialsAMinuteBehindALocalShaper) {
  EXPECT_EQ(SendBatches(6000, /*is_gso_spaced=*/false), 2);
}

TEST_F(GsoPolicyTest, IgnoresAStalledHostAndStopsForANewShaper) {
  SendBatches(100, /*is_gso_spaced=*/true);
  SendBatches(8, /*is_gso_spaced=*/false);
  EXPECT_EQ(SendBatches(100, /*is_gso_spaced=*/true), 100);
  EXPECT_LT(SendBatches(1000, /*is_gso_spaced=*/false), 20);
}

}  // namespace
}  // namespace vantage
