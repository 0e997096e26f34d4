#pragma once

#include <string_view>

#include "base/error.h"

namespace vantage {

// The alternatives that Tuning::routing selects, for comparison in the simulator and benchmarks.
struct RoutingOptions {
  // "direct" turns this off, to measure the transport's gain apart from routing's.
  bool use_relays = true;
  // "single_path" turns this off: bulk then follows interactive traffic.
  bool use_multipath = true;

  static Result<RoutingOptions> Parse(std::string_view text);
};

}  // namespace vantage
