#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "directory/control_context.h"

namespace vantage {

// Members this near to each other are collocated: they probably share their paths to the others,
// and so those paths' faults and bottlenecks.
inline constexpr Duration kMaxCollocatedRtt = 10ms;

// The capacity of a member that has not measured its link: near the low end of its kind.
inline constexpr Bandwidth kAssumedOfficeCapacity = Bandwidth::FromMbps(100);
inline constexpr Bandwidth kAssumedHomeCapacity = Bandwidth::FromMbps(10);

inline Bandwidth GetAssumedCapacity(bool is_office) {
  return is_office ? kAssumedOfficeCapacity : kAssumedHomeCapacity;
}

// The part of the mesh's graph that this node knows: its own measurements, and the reports of its
// neighbours and session peers. Both tables have a fixed bound. A change of a table invalidates
// pointers into it.
class LinkMap {
 public:
  struct Measurement {
    ReportedLink link;
    Instant time;
    bool is_reachable = false;
  };

  struct Report {
    // Sorted by peer.
    std::vector<ReportedLink> links;
    Instant links_time = kDistantPast;
    bool is_at_neighbor_limit = false;
    NodeLoad load;
    Instant load_time = kDistantPast;

    const ReportedLink* FindLink(NodeId peer) const;
  };

  explicit LinkMap(const ControlContext& context) : context_(context) {}

  // Changes whenever a route estimate may have changed.
  uint64_t GetVersion() const { return version_; }

  // `rtt` is std::nullopt if `peer` did not answer.
  void RecordProbe(NodeId peer, std::optional<Duration> rtt);
  // Copies the metrics of the link to `peer`, if one is up.
  void RecordLink(NodeId peer);
  // Calls RecordLink() for every office and a bounded sample of the other neighbours, at most once
  // per second.
  void RecordAllLinks();
  void ForgetMeasurement(NodeId peer);
  const boost::container::flat_map<NodeId, Measurement>& GetMeasurements() const {
    return measurements_;
  }
  const Measurement* FindMeasurement(NodeId peer) const;
  // The reachable members that relay, nearest first. Valid until the next change.
  const std::vector<ReportedLink>& ListOwnRelayLinks();
  // Call when a member's record has changed.
  void HandleRecordChange(NodeId member) { InvalidateOwnLinks(measurements_.contains(member)); }

  void StoreReport(NodeId reporter, const LinkReport& report);
  const boost::container::flat_map<NodeId, Report>& GetReports() const { return reports_; }
  const Report* FindReport(NodeId reporter) const;
  // The lower of the capacities that `member` has reported for its two directions.
  std::optional<Bandwidth> FindCapacity(NodeId member) const;
  // True if `member` has declined this node as a neighbour.
  bool IsAtNeighborLimit(NodeId member) const;
  // True if `first` has reported a link to `second`.
  bool HasReportedLink(NodeId first, NodeId second) const;

  // Reads every link, so the result is reused for a moment.
  const NodeLoad& GetOwnLoad();

 private:
  void StoreMeasurement(const Measurement& measurement);
  void InvalidateOwnLinks(bool has_changed);

  const ControlContext& context_;
  boost::container::flat_map<NodeId, Measurement> measurements_;
  boost::container::flat_map<NodeId, Report> reports_;
  std::optional<std::vector<ReportedLink>> own_relay_links_;
  Instant next_sampling_time_ = kDistantPast;
  NodeLoad own_load_;
  Instant own_load_expiry_ = kDistantPast;
  uint64_t version_ = 1;
};

}  // namespace vantage
