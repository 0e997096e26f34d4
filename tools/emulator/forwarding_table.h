#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "network/scenario.h"

namespace vantage::testbed {

// Chooses the machine to which a packet for another machine is sent next. A machine that sends
// directly to hundreds of others has few packets for each datagram. So the machines without an
// office form a grid and forward for the others: each exchanges datagrams only within its row and
// its column, and an office's machine only with one column. A row has consecutive host indices,
// which placement gives to nearby sites, so the packets for it have similar deadlines.
class ForwardingTable {
 public:
  // `placement` has each node's host index, below `host_count`. Without `is_enabled`, or with few
  // machines, every packet is sent directly.
  ForwardingTable(const Scenario& scenario, const std::vector<uint32_t>& placement,
                  size_t host_count, size_t host_index, bool is_enabled);

  // Records that a datagram arrived from the host. Only a host that was heard recently forwards, so
  // the loss of a machine takes few packets of other machines' nodes with it.
  // `can_forward` is that host's CanForward().
  void RecordArrival(size_t host_index, Instant now, bool can_forward = true) {
    last_arrivals_[host_index] = now;
    is_stalled_[host_index] = !can_forward;
  }
  // Call for each iteration of this machine's emulator, with how late it ended.
  void RecordLateness(Instant now, Duration lateness);
  // False after a stall, so that a starved machine delays only the packets of its own nodes.
  bool CanForward(Instant now) const { return now >= late_until_; }
  // `due` is when the packet must be at the host `destination`.
  size_t ChooseNextHop(size_t destination, Instant due, Instant now) const;

 private:
  std::vector<size_t> next_hops_;  // By destination.
  std::vector<Instant> last_arrivals_;
  std::vector<bool> is_stalled_;
  Instant late_until_ = kDistantPast;
};

}  // namespace vantage::testbed
