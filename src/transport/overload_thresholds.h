#pragma once

#include <cstdint>

#include "base/units.h"

// What tells an overload from a burst and from the fluctuation of a demand that fits, at any
// bottleneck.
namespace vantage {

// Poisson arrivals of 10 KB replies at 70% utilization queue this much once in a million.
inline constexpr uint64_t kOverloadQueueBytes = 200'000;
// A shorter wait is no overload, however many bytes it is on a fast link.
inline constexpr Duration kLongQueueWait = 50ms;
// A burst that is shorter than one interval grows the queue in at most two.
inline constexpr Duration kGrowthInterval = 100ms;
inline constexpr int kOverloadGrowthCount = 3;

}  // namespace vantage
