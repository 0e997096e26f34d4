#include "emulator/forwarding_table.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace vantage::testbed {
namespace {

// With fewer, the extra hop costs more datagrams than it saves.
constexpr size_t kMinForwarderCount = 16;
// A more urgent packet has time for only one transit.
constexpr Duration kMinForwardingSlack = 14ms;
constexpr Duration kMaxForwarderSilence = 80ms;
// A longer stall makes forwarded packets late. The hypervisor withholds a machine's cores for many
// seconds on end, so one stall predicts the next.
constexpr Duration kMaxForwarderLateness = 12ms;
constexpr Duration kLatenessHoldTime = 2s;
// A packet with this much time left outlasts a stall.
constexpr Duration kMinStalledForwardingSlack = 500ms;

struct Host {
  std::optional<SiteIndex> site;  // Of one of its nodes.
  bool has_office = false;
  std::optional<size_t> row;  // Empty unless the host forwards.
  size_t column = 0;          // Modulo a row's length.
};

// Every machine computes the same grid.
class Grid {
 public:
  Grid(const Scenario& scenario, const std::vector<uint32_t>& placement, size_t host_count)
      : scenario_(scenario), hosts_(host_count) {
    for (NodeIndex node = 0; node < placement.size(); ++node) {
      hosts_[placement[node]].site = scenario.nodes[node].site;
      hosts_[placement[node]].has_office |= scenario.nodes[node].is_office;
    }
    for (size_t index = 0; index < host_count; ++index) {
      hosts_[index].column = index;
      if (hosts_[index].site && !hosts_[index].has_office) {
        forwarders_.push_back(index);
      }
    }
    if (forwarders_.size() < kMinForwarderCount) {
      return;
    }
    // A power of two, because placement orders the sites by recursive bisection.
    rows_.resize(size_t{1} << std::lround(std::log2(forwarders_.size()) / 2));
    for (size_t rank = 0; const size_t index : forwarders_) {
      const size_t row = rank++ * rows_.size() / forwarders_.size();
      hosts_[index].row = row;
      hosts_[index].column = rows_[row].size();
      rows_[row].push_back(index);
    }
  }

  // A packet moves along a column, then along a row, and then to an office.
  size_t FindNextHop(size_t source_index, size_t destination_index) const {
    const Host& source = hosts_[source_index];
    const Host& destination = hosts_[destination_index];
    if (rows_.empty() || !destination.site) {
      return destination_index;
    }
    size_t next_hop = 0;
    if (destination.row) {
      next_hop = GetHost(*destination.row, source.column);
    } else if (source.row) {
      next_hop = GetHost(*source.row, destination.column);
    } else {
      next_hop = GetHost(FindNearestRow(*destination.site), source.column);
    }
    return next_hop == source_index ? destination_index : next_hop;
  }

 private:
  size_t GetHost(size_t row, size_t column) const { return rows_[row][column % rows_[row].size()]; }

  size_t FindNearestRow(SiteIndex site) const {
    const size_t nearest = std::ranges::min(forwarders_, {}, [&](size_t index) {
      return scenario_.GetPath(site, hosts_[index].site.value_or(site)).rtt;
    });
    return hosts_[nearest].row.value_or(0);
  }

  const Scenario& scenario_;
  std::vector<Host> hosts_;
  std::vector<size_t> forwarders_;
  std::vector<std::vector<size_t>> rows_;
};

}  // namespace

ForwardingTable::ForwardingTable(const Scenario& scenario, const std::vector<uint32_t>& placement,
                                 size_t host_count, size_t host_index, bool is_enabled)
    : last_arrivals_(host_count, kDistantPast), is_stalled_(host_count) {
  const Grid grid(scenario, placement, host_count);
  for (size_t destination = 0; destination < host_count; ++destination) {
    next_hops_.push_back(is_enabled ? grid.FindNextHop(host_index, destination) : destination);
  }
}

void ForwardingTable::RecordLateness(Instant now, Duration lateness) {
  if (lateness > kMaxForwarderLateness) {
    late_until_ = now + kLatenessHoldTime;
  }
}

size_t ForwardingTable::ChooseNextHop(size_t destination, Instant due, Instant now) const {
  const size_t next_hop = next_hops_[destination];
  const Duration min_slack =
      is_stalled_[next_hop] ? kMinStalledForwardingSlack : kMinForwardingSlack;
  const bool can_forward =
      due - now >= min_slack && last_arrivals_[next_hop] >= now - kMaxForwarderSilence;
  return can_forward ? next_hop : destination;
}

}  // namespace vantage::testbed
