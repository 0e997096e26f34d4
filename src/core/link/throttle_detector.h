#pragma once

#include <cstddef>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace vantage {

// Decides whether a network throttles a home's UDP, so that bulk belongs on TCP.
//
// A policer drops heavily, without a queue, at a rate far below that of packet trains. It may limit
// TCP as well, which only a trial can show. Requests are faster on UDP, so they return there when
// the bulk ends, and a long transfer tries UDP again now and then, unless the requests alone
// would suffer from the policer.
class ThrottleDetector {
 public:
  explicit ThrottleDetector(Instant now) : window_start_(now) {}

  // Call for each datagram to or from any peer.
  void AddDatagram(Instant now, ByteView datagram, bool is_outbound, bool is_tcp);
  // `count` UDP packets were lost without a queue, in a direction whose trains show `bandwidth`.
  void AddLosses(size_t count, Bandwidth bandwidth);

  bool PrefersTcp() const { return policed_rate_ && tcp_start_time_; }

 private:
  // The totals of one direction and transport.
  struct Flow {
    size_t byte_count = 0;
    size_t datagram_count = 0;
    size_t large_count = 0;
    size_t interactive_byte_count = 0;
  };

  void FinishWindow(Instant now);
  void JudgeUdp(Instant now, Bandwidth rate, double loss_rate);
  void StartTrial(Instant now, Bandwidth udp_rate, bool is_confirmed);
  void JudgeTcp(Instant now, Bandwidth rate, Bandwidth interactive_rate);
  void RejectTcp(Instant now);

  Instant window_start_;
  Flow inbound_;
  Flow outbound_;
  bool has_tcp_ = false;
  size_t lost_count_ = 0;
  Bandwidth bandwidth_;

  // Until then, a steady low rate counts as a policer's.
  Instant suspicion_end_ = kDistantPast;
  Instant extreme_loss_end_ = kDistantPast;
  bool was_lossy_ = false;
  int bulk_window_count_ = 0;
  int severe_window_count_ = 0;
  Bandwidth severe_rate_sum_;
  Bandwidth previous_rate_;
  Instant last_tcp_time_ = kDistantPast;
  // What UDP has carried, until it carries much more or a trial fails.
  std::optional<Bandwidth> policed_rate_;
  std::optional<Instant> tcp_start_time_;
  // The loss was extreme, or lasted until the trial and was steady or repeated. Otherwise there
  // may be no policer, and UDP is tried again under any load.
  bool is_policer_confirmed_ = false;
  Instant trial_end_ = kDistantFuture;
  // When TCP last carried much more than `policed_rate_`.
  Instant tcp_gain_time_ = kDistantPast;
  // When requests last took a large part of it.
  Instant interactive_load_time_ = kDistantPast;
  Duration udp_retry_interval_{};
  Instant next_trial_time_ = kDistantPast;
  Duration trial_backoff_{};
};

}  // namespace vantage
