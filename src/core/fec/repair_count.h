#pragma once

#include <cstddef>

namespace vantage {

// Returns the smallest m for which more than m of `source_count` + m consecutive packets are lost
// with probability below `residual_target`, or kMaxRepairCount if there is none. With one source
// packet, m is the number of extra copies.
//
// The channel is a Gilbert model with mean `loss_rate`, in which a packet that follows a lost one
// is lost with `burst_continuation_probability`. Values below `loss_rate`, such as 0, mean
// independent loss. `source_count` is limited to kMaxSourceCount.
size_t GetRepairCount(size_t source_count, double loss_rate, double burst_continuation_probability,
                      double residual_target);

}  // namespace vantage
