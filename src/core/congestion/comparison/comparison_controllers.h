#pragma once

#include <memory>
#include <string_view>

#include "base/error.h"
#include "congestion/circuit_controller.h"

namespace vantage {

// `name` is "bbr", "cubic", "vegas" or "ledbat", as published, or "vegas_delay_only" or
// "ledbat_delay_only", which ignore loss. See journal/comparison_controllers.md.
Result<std::unique_ptr<CircuitController>> CreateComparisonController(std::string_view name);

}  // namespace vantage
