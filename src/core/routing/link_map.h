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

// Homes whose round trips differ by less on average form a site, and are interchangeable as relays.
inline constexpr Duration kSiteRadius = 4ms;

// The capacity of a member that has not measured its link: near the low end of its kind.
inline constexpr Bandwidth kAssumedOfficeCapacity = Bandwidth::FromMbps(100);
inline constexpr Bandwidth kAssumedHomeCapacity = Bandwidth::FromMbps(10);

inline Bandwidth GetAssumedCapacity(bool is_office) {
  return is_office ? kAssumedOfficeCapacity : kAssumedHomeCapacity;
}

// Once a home has settled, it asks its offices for their reports and rows this often.
inline constexpr Duration kMapRefreshInterval = 10min;

// The lower of the capacities of the two directions, if known.
std::optional<Bandwidth> GetCapacity(const NodeLoad& load);
// Returns a number in [0, 1) that looks random, and is fixed for the two arguments.
double HashToFraction(uint64_t salt, NodeId member);

// `links` is sorted by peer.
const ReportedLink* FindLink(const std::vector<ReportedLink>& links, NodeId peer);

// Calls `visit` with each pair of links to the same peer. Both inputs are sorted by peer.
void JoinLinks(const std::vector<ReportedLink>& left, const std::vector<ReportedLink>& right,
               const auto& visit) {
  auto other = right.begin();
  for (const ReportedLink& link : left) {
    while (other != right.end() && other->peer < link.peer) {
      ++other;
    }
    if (other != right.end() && other->peer == link.peer) {
      visit(link, *other);
    }
  }
}

// The mean difference of the round trips to the offices that both have. Both are sorted by peer.
std::optional<Duration> ComputeRowDistance(const std::vector<ReportedLink>& first,
                                           const std::vector<ReportedLink>& second);

// The part of the mesh's graph that this node knows: its own measurements, the reports of its
// neighbours and session peers, and rows of the latency map. Both tables have a fixed bound. A
// change of a table invalidates pointers into it.
class LinkMap {
 public:
  struct Measurement {
    ReportedLink link;
    Instant time;
    bool is_reachable = false;
    // From its record.
    bool is_relay = false;
  };

  struct Report {
    // Sorted by peer.
    std::vector<ReportedLink> links;
    // When the member itself last reported them, and when an office last gave its row.
    Instant links_time = kDistantPast;
    Instant row_time = kDistantPast;
    NodeLoad load;
    Instant load_time = kDistantPast;
  };

  explicit LinkMap(const ControlContext& context) : context_(context) {}

  // Changes whenever a route estimate may have changed.
  uint64_t GetVersion() const { return version_; }
  // Changes when a measured member stops or resumes answering.
  uint64_t GetReachabilityVersion() const { return reachability_version_; }
  Instant GetStartTime() const { return start_time_; }

  // `rtt` is std::nullopt if `peer` did not answer.
  void RecordProbe(NodeId peer, std::optional<Duration> rtt);
  // Copies the metrics of the link to `peer`, if one is up.
  void RecordLink(NodeId peer);
  // Calls RecordLink() for every office and a bounded sample of the other neighbours, at most once
  // per second.
  void RecordAllLinks();
  void ForgetMeasurement(NodeId peer);
  // Of the homes that neither the map nor a link has renewed, unless they are `is_needed`.
  void ForgetOldMeasurements(const std::function<bool(NodeId)>& is_needed);
  const boost::container::flat_map<NodeId, Measurement>& GetMeasurements() const {
    return measurements_;
  }
  const Measurement* FindMeasurement(NodeId peer) const;
  // True if the two are equally far from this node and, as far as known, from each office.
  bool ShareSite(NodeId first, NodeId second) const;
  // The reachable members that relay, sorted by peer.
  std::vector<ReportedLink> ListOwnRelayLinks() const;
  void HandleRecordChange(NodeId member);

  void StoreReport(NodeId reporter, const LinkReport& report);
  // `links` is sorted by peer. What `relay` has recently reported itself takes precedence.
  void StoreRow(NodeId relay, Bandwidth capacity, std::vector<ReportedLink> links);
  const boost::container::flat_map<NodeId, Report>& GetReports() const { return reports_; }
  const Report* FindReport(NodeId reporter) const;
  // The lower of the capacities that `member` has reported for its two directions.
  std::optional<Bandwidth> FindCapacity(NodeId member) const;

  // Reads every link, so the result is reused for a moment.
  const NodeLoad& GetOwnLoad();

 private:
  void StoreMeasurement(const Measurement& measurement);
  Report& AcquireReport(NodeId reporter);

  const ControlContext& context_;
  boost::container::flat_map<NodeId, Measurement> measurements_;
  boost::container::flat_map<NodeId, Report> reports_;
  Instant next_sampling_time_ = kDistantPast;
  NodeLoad own_load_;
  Instant own_load_expiry_ = kDistantPast;
  uint64_t version_ = 1;
  uint64_t reachability_version_ = 0;
  Instant start_time_ = context_.GetNow();
};

}  // namespace vantage
