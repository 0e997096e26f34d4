#include "routing/routing_options.h"

namespace vantage {

Result<RoutingOptions> RoutingOptions::Parse(std::string_view text) {
  if (text == "default") {
    return RoutingOptions{};
  }
  if (text == "direct") {
    return RoutingOptions{.use_relays = false};
  }
  if (text == "single_path") {
    return RoutingOptions{.use_multipath = false};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "routing=\"{}\": expected default, direct or single_path", text);
}

}  // namespace vantage
