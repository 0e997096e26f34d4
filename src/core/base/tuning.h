#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

// The remedies for herding that routing="naive" adds, to measure each alone. The default policy has
// all of them. See journal/herding.md.
struct HerdingRemedies {
  bool own_probes = false;
  bool random_choice = false;
  bool hysteresis = false;
  bool admission = false;
  bool random_timers = false;

  bool operator==(const HerdingRemedies&) const = default;
};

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
  // Bulk senders leave a gap for each reply that a requester expects.
  bool reply_reservation = true;
  // Interactive loss repair: erasure-coded flights and duplicated small packets.
  bool erasure_coding = true;
  // Large replies and application-limited streams pass bulk. Needs link_control, which paces them.
  // See journal/stream_scheduling.md.
  bool large_message_priority = true;
  // Large messages also pass the bulk of other senders to the same downlink.
  bool preemption = true;
  // Links also resend the lost interactive packets of relayed circuits.
  bool hop_repair = true;
  // Sends every interactive packet on the standby circuit too, which also hides a relay's failure.
  // Off because it doubles interactive traffic and helps only where the standby is nearly as fast;
  // turn it on for such a pair of routes. See journal/loss_repair.md.
  bool standby_copy = false;
  // Refuses streams only while a queue has stood for a while, as CoDel drops, without a rate limit.
  // Off because accepted requests then take 4 to 20 times their floor; turn it on where the up to
  // 38% more that are served matter more. See journal/queue_time_admission.md.
  bool queue_time_admission = false;
  // A node that is short of CPU time makes new sessions wait instead of refusing them, if their
  // handshakes fit into the 3 s of P2. See journal/cold_start.md.
  bool defer_sessions = true;
  // Extends that wait to 10 s, which saves the 5% of streams that a cold start fails at an office
  // with no CPU time to spare. Off because refusals then come that late, against P5; turn it on for
  // all nodes where clients do not retry. See journal/cold_start.md.
  bool long_deferral = false;
  // Makes the node shared (CpuLoad) whatever its load, so that small tests cover that behavior.
  bool large_mesh = false;
  // "default"; "direct" uses no relay; "single_path" sends bulk on the interactive route; "naive"
  // sends it through the relay that looked best in shared, stale reports.
  std::string routing = "default";
  HerdingRemedies remedies;

  // Sets the field called `name` from its text form.
  Result<> Set(std::string_view name, std::string_view value);
  bool operator==(const Tuning&) const = default;
};

}  // namespace vantage
