#include "congestion/comparison/comparison_controllers.h"

#include "congestion/comparison/bbr_controller.h"
#include "congestion/comparison/cubic_controller.h"
#include "congestion/comparison/ledbat_controller.h"
#include "congestion/comparison/vegas_controller.h"

namespace vantage {
namespace {

// RFC 6817 allows up to 100 ms; its drafts specified 25 ms.
constexpr Duration kLedbatTarget = 25ms;
// Low enough to keep a request within 1.5 round trips on a 20 ms path.
constexpr Duration kLedbatDelayOnlyTarget = 5ms;

}  // namespace

Result<std::unique_ptr<CircuitController>> CreateComparisonController(std::string_view name) {
  if (name == "bbr") {
    return std::make_unique<BbrController>();
  }
  if (name == "cubic") {
    return std::make_unique<CubicController>();
  }
  if (name == "vegas") {
    return std::make_unique<VegasController>(LossResponse::kReduceWindow);
  }
  if (name == "vegas_delay_only") {
    return std::make_unique<VegasController>(LossResponse::kIgnore);
  }
  if (name == "ledbat") {
    return std::make_unique<LedbatController>(kLedbatTarget, LossResponse::kReduceWindow);
  }
  if (name == "ledbat_delay_only") {
    return std::make_unique<LedbatController>(kLedbatDelayOnlyTarget, LossResponse::kIgnore);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "unknown controller \"{}\": the comparison controllers are bbr, cubic, vegas, "
                   "vegas_delay_only, ledbat and ledbat_delay_only",
                   name);
}

}  // namespace vantage
