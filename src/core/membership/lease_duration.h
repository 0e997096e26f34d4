#pragma once

#include "base/units.h"

namespace vantage {

// How long an office that is cut off from most others keeps admitting members.
// journal/membership_readiness.md gives the reasoning.
inline constexpr Duration kDefaultMaxIsolation = std::chrono::hours(12);

}  // namespace vantage
