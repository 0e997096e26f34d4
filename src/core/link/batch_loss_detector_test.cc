#include "link/batch_loss_detector.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace vantage {
namespace {

// Sends batches of four packets. `is_lost` takes the index of a packet.
bool DetectBatchLoss(const std::function<bool(int)>& is_lost) {
  BatchLossDetector detector;
  for (int index = 0; index < 20'000; ++index) {
    detector.AddPacket(Instant(index / 4 * 1ms), 1400, is_lost(index));
  }
  return detector.HasDetected();
}

TEST(BatchLossDetectorTest, DetectsOnlyLossesThatAlignWithBatches) {
  EXPECT_TRUE(DetectBatchLoss([](int index) { return index / 4 == 10 || index / 4 == 90; }));
  EXPECT_FALSE(DetectBatchLoss([](int index) { return index / 400 % 2 == 1; }));

  SeededRandom random(1);
  bool is_in_burst = false;
  EXPECT_FALSE(DetectBatchLoss([&](int) {
    is_in_burst = random.DrawFraction() < (is_in_burst ? 0.67 : 0.01);
    return is_in_burst;
  }));
}

}  // namespace
}  // namespace vantage
