#include "emulator/clock_estimator.h"

#include <algorithm>
#include <utility>

namespace vantage::testbed {
namespace {

constexpr size_t kBlockSize = 16;
// About five minutes, over which a crystal's frequency is constant.
constexpr size_t kMaxBlockCount = 200;
// Added to the variance of the blocks' times. Over a shorter baseline than about this, transit
// noise exceeds the drift that it would reveal.
constexpr double kDriftDampingSquareSeconds = 2;
// Bounds a block's weight.
constexpr Duration kMinUncertainty = 100us;

}  // namespace

void ClockEstimator::AddExchange(Instant sent, Instant reference, Instant received) {
  Block& block = open_block_;
  block.first_time = block.exchange_count++ == 0 ? sent : block.first_time;
  block.last_time = received;
  block.lower_bound = std::max(block.lower_bound, reference - received);
  block.upper_bound = std::min(block.upper_bound, reference - sent);
  if (block.exchange_count < kBlockSize) {
    return;
  }
  blocks_.push_back(std::exchange(block, {}));
  if (blocks_.size() > kMaxBlockCount) {
    blocks_.pop_front();
  }
  FitLine();
}

void ClockEstimator::FitLine() {
  // Times and offsets are in seconds, relative to the newest block.
  const Block& newest = blocks_.back();
  double weight_sum = 0;
  double time_sum = 0;
  double offset_sum = 0;
  double square_sum = 0;
  double product_sum = 0;
  error_bound_ = Duration::max();
  for (const Block& block : blocks_) {
    const Duration uncertainty =
        std::max((block.upper_bound - block.lower_bound) / 2, kMinUncertainty);
    const double weight = 1 / (ToSeconds(uncertainty) * ToSeconds(uncertainty));
    const double time = ToSeconds(block.GetTime() - newest.GetTime());
    const double offset = ToSeconds(block.GetOffset() - newest.GetOffset());
    weight_sum += weight;
    time_sum += weight * time;
    offset_sum += weight * offset;
    square_sum += weight * time * time;
    product_sum += weight * time * offset;
    error_bound_ = std::min(error_bound_, uncertainty);
  }
  const double mean_time = time_sum / weight_sum;
  const double mean_offset = offset_sum / weight_sum;
  drift_ = ((product_sum / weight_sum) - (mean_time * mean_offset)) /
           ((square_sum / weight_sum) - (mean_time * mean_time) + kDriftDampingSquareSeconds);
  anchor_time_ = newest.GetTime() + FromSeconds(mean_time);
  anchor_offset_ = newest.GetOffset() + FromSeconds(mean_offset);
}

Duration ClockEstimator::GetOffset(Instant now) const {
  return anchor_offset_ + Scale(now - anchor_time_, drift_);
}

}  // namespace vantage::testbed
