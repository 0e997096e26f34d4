#pragma once

#include <cstddef>
#include <vector>

#include "base/units.h"
#include "wire/link_packet.h"

namespace vantage {

// Finds the largest datagram that a link carries, and notices when that shrinks (after RFC 8899).
class MtuDiscovery {
 public:
  size_t GetMaxDatagramSize() const { return max_datagram_size_; }

  // When TakeProbeSizes() is next due.
  Instant GetProbeTime() const { return probe_time_; }
  // Returns the datagram sizes to probe now, back to back. `upper_limit` is the largest size that
  // fits a 1,500-byte IP packet; `timeout` is the time until their report is overdue.
  std::vector<size_t> TakeProbeSizes(Instant now, size_t upper_limit, Duration timeout);

  // For every reported packet, probe or not.
  void HandleFeedback(Instant now, Instant send_time, size_t datagram_size, bool is_lost);

 private:
  size_t max_datagram_size_ = kBaseDatagramSize;
  Instant probe_time_ = kDistantPast;
  int round_count_ = 0;
  // Consecutive losses among packets that exceed the base size.
  int large_loss_count_ = 0;
  // The send time of the last full-sized packet that arrived. Others that left with it and were
  // lost have overflowed a buffer, as further probes would.
  Instant last_delivered_time_ = kDistantPast;
};

}  // namespace vantage
