#include "routing/link_map.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Offices and homes are bounded separately, so that neither displaces the other.
constexpr size_t kMaxMeasuredOfficeCount = 96;
constexpr size_t kMaxMeasuredHomeCount = 160;
// An office reports the nearest of a changing sample, so that thousands of its clients do not all
// probe the same few homes.
constexpr size_t kSampledHomeCount = 128;
constexpr Duration kMinSamplingInterval = 1s;
constexpr size_t kMaxReportCount = 96;
constexpr size_t kMaxStoredLinkCount = kMaxReportedLinkCount + 16;
constexpr double kCapacityFraction = 0.8;
constexpr double kPeakRateFraction = 0.6;

// Several links that each have a queue of their own look like a full access link, so packet trains
// must confirm it.
AccessLoad CreateAccessLoad(std::optional<Bandwidth> capacity, Bandwidth peak_rate, Bandwidth rate,
                            bool is_saturated) {
  const bool is_full = is_saturated || (capacity && rate > *capacity * kCapacityFraction);
  return {std::max(capacity.value_or(Bandwidth()), peak_rate), rate,
          is_full && rate > peak_rate * kPeakRateFraction};
}

}  // namespace

const ReportedLink* LinkMap::Report::FindLink(NodeId peer) const {
  const auto found = std::ranges::lower_bound(links, peer, {}, &ReportedLink::peer);
  return found != links.end() && found->peer == peer ? &*found : nullptr;
}

void LinkMap::RecordProbe(NodeId peer, std::optional<Duration> rtt) {
  StoreMeasurement({.link = {.peer = peer,
                             .rtt = rtt.value_or(Duration::zero()),
                             .is_office = context_.IsOffice(peer)},
                    .time = context_.GetNow(),
                    .is_reachable = rtt.has_value()});
}

void LinkMap::RecordLink(NodeId peer) {
  const std::optional<LinkMetrics> link = context_.FindLink(peer);
  if (!link || link->outbound.base_rtt <= Duration::zero()) {
    return;
  }
  const auto loss = static_cast<float>((link->outbound.loss.rate + link->inbound_loss.rate) / 2);
  StoreMeasurement({.link = {peer, link->outbound.base_rtt, loss, context_.IsOffice(peer)},
                    .time = context_.GetNow(),
                    .is_reachable = true});
}

void LinkMap::RecordAllLinks() {
  if (context_.GetNow() < next_sampling_time_) {
    return;
  }
  next_sampling_time_ = context_.GetNow() + kMinSamplingInterval;
  std::vector<NodeId> homes;
  for (const NodeId peer : context_.neighbors.ListNeighbors()) {
    if (context_.IsOffice(peer)) {
      RecordLink(peer);
    } else {
      homes.push_back(peer);
    }
  }
  context_.KeepRandom(homes, kSampledHomeCount);
  for (const NodeId home : homes) {
    RecordLink(home);
  }
}

void LinkMap::StoreMeasurement(const Measurement& measurement) {
  ++version_;
  if (!measurements_.insert_or_assign(measurement.link.peer, measurement).second) {
    return;
  }
  const bool is_office = measurement.link.is_office;
  const Measurement* oldest = &measurement;
  size_t count = 0;
  for (const auto& [peer, other] : measurements_) {
    if (other.link.is_office == is_office) {
      ++count;
      oldest = other.time < oldest->time ? &other : oldest;
    }
  }
  if (count > (is_office ? kMaxMeasuredOfficeCount : kMaxMeasuredHomeCount)) {
    measurements_.erase(NodeId{oldest->link.peer});
  }
}

void LinkMap::ForgetMeasurement(NodeId peer) { version_ += measurements_.erase(peer); }

const LinkMap::Measurement* LinkMap::FindMeasurement(NodeId peer) const {
  const auto found = measurements_.find(peer);
  return found == measurements_.end() ? nullptr : &found->second;
}

std::vector<ReportedLink> LinkMap::ListOwnRelayLinks() const {
  std::vector<ReportedLink> links;
  for (const auto& [peer, measurement] : measurements_) {
    const MemberRecordPtr record = context_.members.FindRecord(peer);
    if (measurement.is_reachable && record && record->relay_enabled) {
      links.push_back(measurement.link);
      links.back().is_office = record->IsOffice();
    }
  }
  std::ranges::stable_sort(links, {}, &ReportedLink::rtt);
  return links;
}

void LinkMap::StoreReport(NodeId reporter, const LinkReport& report) {
  if (reports_.size() >= kMaxReportCount && !reports_.contains(reporter)) {
    reports_.erase(std::ranges::min_element(
        reports_, {}, [](const auto& entry) { return entry.second.load_time; }));
  }
  Report& stored = reports_[reporter];
  stored.load = report.load;
  stored.load_time = context_.GetNow();
  if (report.is_complete) {
    stored.links.clear();
    stored.links_time = context_.GetNow();
  } else if (report.links.empty()) {
    return;
  }
  ++version_;
  // New links come first, so they survive both the truncation and the removal of duplicates.
  stored.links.insert(stored.links.begin(), report.links.begin(), report.links.end());
  stored.links.resize(std::min(stored.links.size(), kMaxStoredLinkCount));
  std::ranges::stable_sort(stored.links, {}, &ReportedLink::peer);
  stored.links.erase(std::ranges::unique(stored.links, {}, &ReportedLink::peer).begin(),
                     stored.links.end());
  stored.links.shrink_to_fit();
}

const LinkMap::Report* LinkMap::FindReport(NodeId reporter) const {
  const auto found = reports_.find(reporter);
  return found == reports_.end() ? nullptr : &found->second;
}

const ReportedLink* LinkMap::FindReportedLink(NodeId first, NodeId second) const {
  const ReportedLink* newest = nullptr;
  Instant newest_time = kDistantPast;
  for (const auto& [reporter, peer] : {std::pair(first, second), std::pair(second, first)}) {
    const Report* report = FindReport(reporter);
    const ReportedLink* link = report != nullptr ? report->FindLink(peer) : nullptr;
    if (link != nullptr && report->links_time >= newest_time) {
      newest = link;
      newest_time = report->links_time;
    }
  }
  return newest;
}

NodeLoad LinkMap::GetOwnLoad() const {
  const AccessMetrics access = context_.neighbors.GetAccessMetrics();
  return {CreateAccessLoad(access.uplink_capacity, access.uplink_peak_rate, access.send_rate,
                           access.is_uplink_saturated),
          CreateAccessLoad(access.downlink_capacity, access.downlink_peak_rate, access.receive_rate,
                           access.is_downlink_saturated)};
}

}  // namespace vantage
