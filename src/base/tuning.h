#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

// Selects the alternatives that the simulator and the benchmarks compare with the default design.
// Users never set these.
struct Tuning {
  // The end-to-end controller: "delay", "vegas", "ledbat", "bbr" or "cubic". The last four expect
  // link_control=false.
  std::string controller = "delay";
  // The per-link rate controller, the uplink shaper and the downlink allocator.
  bool link_control = true;
  bool egress_shaping = true;
  bool ingress_ceiling = true;
  // Interactive loss repair: erasure-coded flights and duplicated small packets.
  bool erasure_coding = true;
  // Sends every interactive packet on the standby circuit too.
  bool standby_copy = false;
  // "default", or an alternative route policy such as "direct" or "naive".
  std::string routing = "default";

  // Sets the field called `name` from its text form.
  Result<> Set(std::string_view name, std::string_view value);
};

}  // namespace vantage
