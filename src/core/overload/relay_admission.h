#pragma once

#include <cstdint>
#include <vector>

#include "base/timer.h"
#include "overload/admission_controller.h"
#include "overload/fair_share.h"
#include "overload/recent_openers.h"
#include "overload/service_rate_meter.h"

namespace vantage {

// Admission control for the sessions of a node whose requests and replies leave through the same
// relay. Together they can overload it while no session's own backlog is long. See
// docs/internals/overload.md.
class RelayAdmission {
 public:
  // The state for one session, owned by that session.
  struct Sender {
    RecentOpeners::Opener opener;
    FairShare::Member usage;
    // The last window in which the session reported a delay.
    uint64_t window_number = 0;
    // Its data has passed while that of most sessions waited, and has not waited since. Their
    // queues are therefore in hops that it does not use.
    bool is_exempt = false;
  };

  // Of the link to the relay.
  struct LinkState {
    // Interactive packets wait for it.
    bool is_backlogged = false;
    // The total of all priorities.
    uint64_t sent_bytes = 0;
    Duration queue_delay{};
    // The relay reports a queue at its rate cap or in its downlink, which all sessions share.
    bool is_relay_full = false;
  };

  // See AdmissionController for `uses_queue_time`.
  RelayAdmission(Runtime& runtime, bool uses_queue_time)
      : runtime_(runtime),
        controller_(Bottleneck::kRoute, uses_queue_time),
        update_timer_(runtime, [this] { HandleUpdateTimer(); }) {}

  // These count interactive stream data.
  void ChangeBacklog(double previous_bytes, double backlog_bytes);
  // Negative for lost data that returns to the backlog.
  void AddSentBytes(double byte_count) { sent_bytes_ += byte_count; }
  // `delay` is the excess of the data's round trip over the base, whoever has caused that.
  void HandleAck(Sender& sender, double delivered_bytes, Duration delay);

  // Call once for each new stream. Returns false to refuse it.
  bool TryAdmit(const AdmissionController::Arrival& arrival, Duration rtt, const LinkState& link,
                Sender& sender, bool is_own_stream);
  // Replaces TryAdmit() for a stream of an exempt Sender.
  void AddExemptStream() { ++admitted_count_; }
  const AdmissionController& GetController() const { return controller_; }
  FairShare& GetShare() { return share_; }

 private:
  void FinishWindowIfDue();
  AdmissionController::Sample SampleQueue(const LinkState& link);
  void HandleUpdateTimer();

  Runtime& runtime_;
  Duration mean_rtt_{};
  double admitted_count_ = 0;
  double sent_bytes_ = 0;
  double delivered_bytes_ = 0;
  double backlog_bytes_ = 0;
  int backlogged_session_count_ = 0;
  // Since when every stream has found the link backlogged, and a long delay beyond it.
  Instant link_backlog_time_ = kDistantFuture;
  Instant queue_time_ = kDistantFuture;
  // As of the last stream. See LinkState.
  bool is_relay_full_ = false;

  // One entry per session.
  std::vector<Duration> window_delays_;
  uint64_t window_number_ = 1;
  Instant window_start_time_ = kDistantPast;
  // The median of the last window, or zero if that had too few sessions.
  Duration shared_delay_{};

  ServiceRateMeter delivery_meter_;
  AdmissionController controller_;
  FairShare share_;
  RecentOpeners openers_;
  Timer update_timer_;
};

}  // namespace vantage
