#include "congestion/circuit_controller.h"

#include "congestion/comparison/comparison_controllers.h"
#include "congestion/delay_controller.h"

namespace vantage {

Result<std::unique_ptr<CircuitController>> CreateCircuitController(std::string_view name) {
  if (name == "delay") {
    return std::make_unique<DelayController>();
  }
  return CreateComparisonController(name);
}

Result<> CheckControllerName(std::string_view name) {
  return CreateCircuitController(name).map([](const auto&) {});
}

}  // namespace vantage
