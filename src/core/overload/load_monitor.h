#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "base/units.h"
#include "overload/bulk_throttle.h"
#include "wire/cpu_load.h"

namespace vantage {

// Measures the queue in front of a node's CPU: how long datagrams and timers wait for the event
// loop, whether behind the node's own work or behind other processes. As in CoDel (RFC 8289), only
// a standing queue counts, not a burst or a single stall. See docs/internals/overload.md.
class LoadMonitor {
 public:
  // Twice the longest delay that the BulkThrottle allows.
  static constexpr Duration kMinLateness = 10ms;
  // What a node on the BatchGrid announces at least. Peers extend timeouts by three times as much.
  static constexpr Duration kBatchLateness = (BatchGrid::kMaxFeedbackDelay + 2ms) / 3;
  // The same while it limits bulk. This is the next value that CpuLoad can encode.
  static constexpr Duration kLimitLateness = 7300us;

  // An event that was due at `due_time` is handled at `now`.
  void AddEvent(Instant now, Instant due_time);
  // `bulk_size` is 0 unless the datagram is bulk.
  void AddDatagram(Instant now, Instant receive_time, size_t bulk_size);
  // Streams are being refused for lack of CPU time. That keeps the delay short, but the node stays
  // late, so that bulk and background work do not take the time that the refusals have freed.
  void HandleRefusals(Instant now) { refusal_time_ = now; }
  // New handshakes would `wait` for the background threads. Their senders must not time out.
  void HandleBackgroundWait(Instant now, Duration wait);
  void SetLinkCount(size_t link_count);
  // Makes the node shared whatever it measures.
  void ForceShared() { shared_until_ = kDistantFuture; }

  bool HasManyLinks() const { return has_many_links_; }
  // How long the event that is being handled has waited.
  Duration GetLatestDelay() const { return latest_delay_; }
  // The standing queue now.
  Duration GetDelay(Instant now) const;
  // The recent peak of GetDelay(), or zero if that is below kMinLateness.
  Duration GetLateness(Instant now) const { return now < late_until_ ? lateness_ : Duration(); }
  bool IsLate(Instant now) const { return now < late_until_; }
  // Work that can wait should.
  bool IsCpuLimited(Instant now) const { return IsLate(now) || bulk_throttle_.IsLimiting(); }
  CpuLoad GetLoad(Instant now) const;
  BulkThrottle& GetBulkThrottle() { return bulk_throttle_; }

 private:
  struct DelaySum {
    Duration sum{};
    int count = 0;

    void Add(Duration delay) {
      sum += delay;
      ++count;
    }
    // Returns zero without a sample.
    Duration TakeMean() { return std::exchange(sum, {}) / std::max(1, std::exchange(count, 0)); }
  };

  void FinishWindow(Instant now);

  Instant window_start_time_ = kDistantPast;
  Duration latest_delay_{};
  DelaySum window_events_;
  // A turn consists of the events that were due when its first one was handled.
  Instant turn_start_time_ = kDistantPast;
  DelaySum turn_events_;
  DelaySum window_turns_;
  // The mean delay of recent turns. A stall delays many events, but only one turn.
  Duration turn_delay_{};
  // The mean delays of the last window and the one before, and the first delay of the present one.
  std::array<Duration, 3> delays_{};
  // Events that were due before this time waited for a stall that has been counted.
  Instant stall_end_time_ = kDistantPast;
  Instant last_stall_time_ = kDistantPast;
  Instant last_event_time_ = kDistantPast;

  Duration lateness_{};
  Instant refusal_time_ = kDistantPast;
  Instant late_until_ = kDistantPast;
  Instant shared_until_ = kDistantPast;
  bool has_many_links_ = false;
  BulkThrottle bulk_throttle_;
};

}  // namespace vantage
