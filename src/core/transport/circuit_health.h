#pragma once

#include <algorithm>

#include "base/units.h"
#include "wire/priority.h"

namespace vantage {

// Judges from acknowledgments whether a circuit's sending direction works. A route may drop only
// the packets above some size, so a large packet is answered only by the acknowledgment of one of
// about its size.
//
// The first timeout only raises doubt, since one lost acknowledgment causes it too. The circuit
// fails if the probes sent then go unanswered as well.
class CircuitHealth {
 public:
  // MTU discovery handles the loss of packets larger than `padded_probe_size`.
  explicit CircuitHealth(size_t padded_probe_size) : padded_probe_size_(padded_probe_size) {}

  // From now on only the acknowledgment of a large packet confirms the circuit.
  void RequireLargeAck(Instant now) {
    needs_large_ack_ = true;
    HandlePacketSent(now, padded_probe_size_);
  }

  void HandlePacketSent(Instant now, size_t size) {
    unanswered_since_ = std::min(unanswered_since_, now);
    const size_t rounded_size =
        size >= padded_probe_size_ ? padded_probe_size_ : size - (size % kSizeStep);
    if (size >= kDataPacketSize && rounded_size > unanswered_size_) {
      unanswered_size_ = rounded_size;
      // The padded probe of a timeout must not make the silence look shorter.
      large_unanswered_since_ = IsSuspected() ? std::min(large_unanswered_since_, now) : now;
    }
  }

  void HandleAck(Instant now, size_t max_acked_size, bool has_packet_in_flight,
                 bool has_large_packet_in_flight) {
    const bool is_large =
        max_acked_size >=
        std::max(unanswered_size_, NeedsLargeProbe() ? kLargePacketSize : kDataPacketSize);
    needs_large_ack_ = needs_large_ack_ && !is_large;
    is_confirmed_ = !needs_large_ack_;
    unanswered_since_ = has_packet_in_flight ? now : kDistantFuture;
    if (is_large) {
      large_unanswered_since_ = has_large_packet_in_flight ? now : kDistantFuture;
      unanswered_size_ = has_large_packet_in_flight ? kDataPacketSize : 0;
    }
    if (is_large || large_unanswered_since_ == kDistantFuture) {
      timeout_count_ = 0;
    }
  }

  // Call at GetDeadline(), and send a probe.
  void HandleTimeout(Instant now) {
    ++timeout_count_;
    last_timeout_time_ = now;
  }

  // `timeout` is the time within which a packet is normally acknowledged.
  Instant GetDeadline(Duration timeout) const {
    if (timeout_count_ == 0) {
      return GetUnansweredSince() + timeout;
    }
    const Duration backoff = IsFailing() ? std::min(timeout_count_, 10) * kMaxBackoff / 10 : 0ms;
    return last_timeout_time_ + std::max(timeout, backoff);
  }

  Instant GetUnansweredSince() const {
    return std::min(unanswered_since_, large_unanswered_since_);
  }
  bool IsConfirmed() const { return is_confirmed_; }
  bool IsAwaitingAck() const { return unanswered_since_ != kDistantFuture; }
  bool IsSuspected() const { return timeout_count_ > 0; }
  // A new circuit gets one more timeout, because its round trip is a guess.
  bool IsFailing() const { return timeout_count_ >= (is_confirmed_ ? 2 : 3); }
  bool NeedsLargeAck() const { return needs_large_ack_; }
  bool NeedsLargeProbe() const {
    return needs_large_ack_ || (IsSuspected() && large_unanswered_since_ != kDistantFuture);
  }

 private:
  // The longest that a failing circuit waits between probes.
  static constexpr Duration kMaxBackoff = 1s;
  static constexpr size_t kSizeStep = 100;

  size_t padded_probe_size_;
  bool needs_large_ack_ = false;
  bool is_confirmed_ = false;
  Instant unanswered_since_ = kDistantFuture;
  Instant large_unanswered_since_ = kDistantFuture;
  // Of the packet sent at `large_unanswered_since_`, rounded down; zero if there is none.
  size_t unanswered_size_ = 0;
  int timeout_count_ = 0;
  Instant last_timeout_time_;
};

}  // namespace vantage
