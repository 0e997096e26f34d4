#include "fec/repair_count.h"

#include <algorithm>
#include <array>

#include "fec/erasure_code.h"

namespace vantage {

size_t GetRepairCount(size_t source_count, double loss_rate, double burst_continuation_probability,
                      double residual_target) {
  if (source_count == 0 || loss_rate <= 0) {
    return 0;
  }
  if (loss_rate >= 1) {
    return kMaxRepairCount;
  }
  source_count = std::min(source_count, kMaxSourceCount);
  const double loss_after_loss = std::clamp(burst_continuation_probability, loss_rate, 1.0);
  const double loss_after_delivery = loss_rate * (1 - loss_after_loss) / (1 - loss_rate);

  // At most m of k + m packets are lost exactly if at most m losses precede the k-th delivery. Each
  // pass adds one loss and advances the distribution over the number of deliveries, so the cost is
  // O(k * m). lost[d] is the probability of reaching the state "d deliveries, m losses, last packet
  // lost"; `delivered` is its counterpart for "last packet delivered". The packet that precedes the
  // block is drawn from the stationary distribution.
  std::array<double, kMaxSourceCount> lost{loss_rate};
  for (size_t repair_count = 0; repair_count < kMaxRepairCount; ++repair_count) {
    double delivered = repair_count == 0 ? 1 - loss_rate : 0;
    double failure_probability = 0;
    for (size_t delivery_count = 0; delivery_count < source_count; ++delivery_count) {
      const double reached = delivered + lost[delivery_count];
      lost[delivery_count] =
          (delivered * loss_after_delivery) + (lost[delivery_count] * loss_after_loss);
      delivered = reached - lost[delivery_count];
      failure_probability += lost[delivery_count];
    }
    if (failure_probability < residual_target) {
      return repair_count;
    }
  }
  return kMaxRepairCount;
}

}  // namespace vantage
