#pragma once

#include <cstdint>

#include "base/prefetch.h"
#include "base/ring_queue.h"
#include "congestion/reorder_window.h"
#include "wire/link_packet.h"

namespace vantage {

// Collects the delays of received packets until they are reported, and detects losses. A report
// stops at a gap that is younger than the reordering window, so the peer learns of each packet
// once, in sequence order, and a late packet is reported with its delay.
class ReportBuilder {
 public:
  // Returns true if a loss was detected since the previous call. A packet that arrives after it was
  // reported missing only widens the reordering window.
  bool AddPacket(Instant receive_time, uint64_t sequence, Duration delay);
  // Declares the gaps lost whose reordering window has expired.
  void DetectLosses(Instant now);
  // When DetectLosses() is next due, or kDistantFuture.
  Instant GetLossDeadline() const;

  bool IsEmpty() const { return entries_.empty(); }
  // The size of the next report, missing packets included.
  size_t GetPacketCount() const { return reportable_count_; }
  // GetPacketCount() must be positive. Leaves `rate_limit` at its default.
  DelayReport TakeReport(Instant now);
  void PrefetchState() const { PrefetchFront(entries_); }

 private:
  // A missing packet has the `receive_time` of the first packet that passed it.
  struct Entry {
    Instant receive_time;
    Duration delay = kMissing;
  };
  static constexpr Duration kMissing = Duration::max();

  void DropOldestEntries(uint64_t count);

  uint64_t first_sequence_ = 0;
  RingQueue<Entry> entries_;
  // Prefixes of `entries_`: the packets that were received or lost, and those up to the last
  // received one among them.
  size_t resolved_count_ = 0;
  size_t reportable_count_ = 0;
  bool has_received_ = false;
  bool has_detected_loss_ = false;
  Duration highest_packet_delay_{};
  ReorderWindow reorder_window_;
};

}  // namespace vantage
