#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "wire/link_packet.h"
#include "wire/priority.h"

namespace vantage {

// Finds the largest datagram that a link carries, and notices when that shrinks (after RFC 8899).
class MtuDiscovery {
 public:
  // Never below kBaseDatagramSize.
  size_t GetMaxDatagramSize() const { return max_datagram_size_; }
  // Datagrams of kBaseDatagramSize are lost, while smaller ones arrive.
  bool IsBelowBase() const { return is_below_base_; }
  // True if the path's MTU explains the loss of such a datagram.
  bool IsTooLarge(size_t datagram_size) const {
    return datagram_size >
           (is_below_base_ ? std::max(max_delivered_size_, kLargePacketSize) : max_datagram_size_);
  }
  // If either direction does not carry kBaseDatagramSize, returns the largest size that it has.
  std::optional<size_t> GetInsufficientSize() const;

  // When TakeProbeSizes() is next due.
  Instant GetProbeTime() const { return probe_time_; }
  // Makes the next round due if the path is below kBaseDatagramSize.
  void RetryBaseSize(Instant now) { probe_time_ = is_below_base_ ? now : probe_time_; }
  // Returns the datagram sizes to probe now, back to back. `upper_limit` is the largest size that
  // fits a 1,500-byte IP packet; `timeout` is the time until their report is overdue.
  std::vector<size_t> TakeProbeSizes(Instant now, size_t upper_limit, Duration timeout);

  // For every reported packet, probe or not.
  void HandleFeedback(Instant now, Instant send_time, size_t datagram_size, bool is_lost);
  // The peer sends probes below kBaseDatagramSize only while its own IsBelowBase() is true.
  void HandlePacketReceived(size_t datagram_size, bool is_probe) {
    if (datagram_size >= kBaseDatagramSize) {
      insufficient_inbound_size_ = 0;
    } else if (is_probe) {
      insufficient_inbound_size_ = std::max(insufficient_inbound_size_, datagram_size);
    }
  }

 private:
  std::vector<size_t> ListSearchSizes(size_t upper_limit) const;
  void HandleBlackHole();

  size_t max_datagram_size_ = kInitialDatagramSize;
  // Since the last black hole.
  size_t max_delivered_size_ = 0;
  // Zero if the inbound direction is not known to be below kBaseDatagramSize.
  size_t insufficient_inbound_size_ = 0;
  Instant probe_time_ = kDistantPast;
  int round_count_ = 0;
  // Consecutive losses among packets above kBaseDatagramSize or, at that size, kLargePacketSize.
  int large_loss_count_ = 0;
  size_t min_lost_size_ = 0;
  // The largest size that has arrived since the first of those losses.
  size_t fallback_size_ = kBaseDatagramSize;
  // The send time of the last full-sized packet that arrived. Others that left with it and were
  // lost have overflowed a buffer, as further probes would.
  Instant last_delivered_time_ = kDistantPast;
  bool is_below_base_ = false;
};

// Explains to a user that `path` has carried no datagram larger than `datagram_size`.
std::string DescribeInsufficientMtu(std::string_view path, size_t datagram_size);

}  // namespace vantage
