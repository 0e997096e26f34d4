#include "routing/link_map.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Offices and homes are bounded separately, so that neither displaces the other.
constexpr size_t kMaxMeasuredOfficeCount = 96;
constexpr size_t kMaxMeasuredHomeCount = 128;
// An office reports the nearest of a changing sample, so that thousands of its clients do not all
// probe the same few homes.
constexpr size_t kSampledHomeCount = 96;
// Both bound how often an office reads its thousands of links.
constexpr Duration kMinSamplingInterval = 1s;
constexpr Duration kOwnLoadLifetime = 250ms;
// Spans the first probe of an office and its repetition after the start.
constexpr Duration kMaxCombinedSampleAge = 30s;
// The rows, the neighbours and the session peers of a home.
constexpr size_t kMaxReportCount = 128;
// A link measurement that moves less than this keeps its old values, and the rankings stay valid.
constexpr double kMinRttChange = 0.01;
constexpr float kMinLossChange = 0.01F;
// The shaper and the allocator leave up to 6% of a full link unused, and loss takes a few more.
constexpr double kMinFullFraction = 0.85;
// A measured capacity is kept current only by traffic that comes near it.
constexpr double kMinTrackedFraction = 0.5;

AccessLoad CreateAccessLoad(std::optional<Bandwidth> measured_capacity,
                            Bandwidth bottleneck_bandwidth, Bandwidth rate, Bandwidth fair_rate) {
  const Bandwidth capacity = measured_capacity.value_or(Bandwidth());
  if (!measured_capacity || rate < capacity * kMinTrackedFraction) {
    return {std::max(capacity, bottleneck_bandwidth), rate};
  }
  return {capacity, rate, rate > capacity * kMinFullFraction ? fair_rate : Bandwidth()};
}

bool IsSimilar(const LinkMap::Measurement& first, const LinkMap::Measurement& second) {
  return first.is_reachable == second.is_reachable &&
         first.link.is_office == second.link.is_office &&
         std::chrono::abs(first.link.rtt - second.link.rtt) <=
             Scale(first.link.rtt, kMinRttChange) &&
         std::abs(first.link.loss - second.link.loss) <= kMinLossChange;
}

}  // namespace

std::optional<Bandwidth> GetCapacity(const NodeLoad& load) {
  const Bandwidth downlink = load.downlink.capacity;
  if (load.uplink.capacity <= Bandwidth()) {
    return std::nullopt;
  }
  return std::min(load.uplink.capacity, downlink > Bandwidth() ? downlink : Bandwidth::Unlimited());
}

double HashToFraction(uint64_t salt, NodeId member) {
  return SeededRandom(SeededRandom(salt)() ^ static_cast<uint64_t>(member)).DrawFraction();
}

const ReportedLink* FindLink(const std::vector<ReportedLink>& links, NodeId peer) {
  const auto found = std::ranges::lower_bound(links, peer, {}, &ReportedLink::peer);
  return found != links.end() && found->peer == peer ? &*found : nullptr;
}

std::optional<Duration> ComputeRowDistance(const std::vector<ReportedLink>& first,
                                           const std::vector<ReportedLink>& second) {
  Duration sum{};
  int64_t count = 0;
  JoinLinks(first, second, [&](const ReportedLink& left, const ReportedLink& right) {
    if (left.is_office) {
      sum += std::chrono::abs(left.rtt - right.rtt);
      ++count;
    }
  });
  return count > 0 ? std::optional(sum / count) : std::nullopt;
}

void LinkMap::RecordProbe(NodeId peer, std::optional<Duration> rtt) {
  // Queues only add to a sample, so the lowest of those taken close together is the best.
  if (const Measurement* previous = FindMeasurement(peer);
      rtt && previous != nullptr && previous->is_reachable &&
      context_.GetNow() < previous->time + kMaxCombinedSampleAge) {
    rtt = std::min(*rtt, previous->link.rtt);
  }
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
  const auto [entry, is_new] = measurements_.try_emplace(measurement.link.peer, measurement);
  if (!is_new && IsSimilar(entry->second, measurement)) {
    entry->second.time = measurement.time;
    return;
  }
  reachability_version_ += entry->second.is_reachable != measurement.is_reachable ? 1 : 0;
  entry->second = measurement;
  HandleRecordChange(measurement.link.peer);
  if (!is_new) {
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

void LinkMap::ForgetOldMeasurements(const std::function<bool(NodeId)>& is_needed) {
  const auto old =
      std::remove_if(measurements_.begin(), measurements_.end(), [&](const auto& entry) {
        return entry.second.time + (3 * kMapRefreshInterval) < context_.GetNow() &&
               !entry.second.link.is_office && !is_needed(entry.first);
      });
  version_ += old != measurements_.end() ? 1 : 0;
  measurements_.erase(old, measurements_.end());
}

void LinkMap::HandleRecordChange(NodeId member) {
  if (const auto found = measurements_.find(member); found != measurements_.end()) {
    const MemberRecordPtr record = context_.members.FindRecord(member);
    found->second.is_relay = record && record->relay_enabled;
    found->second.link.is_office = record && record->IsOffice();
    ++version_;
  }
}

const LinkMap::Measurement* LinkMap::FindMeasurement(NodeId peer) const {
  const auto found = measurements_.find(peer);
  return found == measurements_.end() ? nullptr : &found->second;
}

bool LinkMap::ShareSite(NodeId first, NodeId second) const {
  const Measurement* left = FindMeasurement(first);
  const Measurement* right = FindMeasurement(second);
  if (left == nullptr || right == nullptr ||
      std::chrono::abs(left->link.rtt - right->link.rtt) >= kSiteRadius) {
    return false;
  }
  const Report* left_row = FindReport(first);
  const Report* right_row = FindReport(second);
  return left_row == nullptr || right_row == nullptr ||
         ComputeRowDistance(left_row->links, right_row->links) < kSiteRadius;
}

std::vector<ReportedLink> LinkMap::ListOwnRelayLinks() const {
  std::vector<ReportedLink> links;
  links.reserve(measurements_.size());
  for (const auto& [peer, measurement] : measurements_) {
    if (measurement.is_reachable && measurement.is_relay) {
      links.push_back(measurement.link);
    }
  }
  return links;
}

LinkMap::Report& LinkMap::AcquireReport(NodeId reporter) {
  if (reports_.size() >= kMaxReportCount && !reports_.contains(reporter)) {
    reports_.erase(std::ranges::min_element(reports_, {}, [](const auto& entry) {
      return std::max(entry.second.load_time, entry.second.row_time);
    }));
  }
  return reports_[reporter];
}

void LinkMap::StoreReport(NodeId reporter, const LinkReport& report) {
  Report& stored = AcquireReport(reporter);
  stored.load = report.load;
  stored.load_time = context_.GetNow();
  if (report.has_links && report.links.size() <= kMaxReportedLinkCount) {
    stored.links = report.links;
    stored.links_time = context_.GetNow();
    std::ranges::stable_sort(stored.links, {}, &ReportedLink::peer);
    ++version_;
  }
}

void LinkMap::StoreRow(NodeId relay, Bandwidth capacity, std::vector<ReportedLink> links) {
  Report& stored = AcquireReport(relay);
  stored.row_time = context_.GetNow();
  if (stored.load_time + kMapRefreshInterval < stored.row_time) {
    stored.load = {.uplink = {capacity}};
  }
  if (stored.links_time + kMapRefreshInterval < stored.row_time && stored.links != links) {
    stored.links = std::move(links);
    ++version_;
  }
}

const LinkMap::Report* LinkMap::FindReport(NodeId reporter) const {
  const auto found = reports_.find(reporter);
  return found == reports_.end() ? nullptr : &found->second;
}

std::optional<Bandwidth> LinkMap::FindCapacity(NodeId member) const {
  const Report* report = FindReport(member);
  return report != nullptr ? GetCapacity(report->load) : std::nullopt;
}

const NodeLoad& LinkMap::GetOwnLoad() {
  if (context_.GetNow() < own_load_expiry_) {
    return own_load_;
  }
  own_load_expiry_ = context_.GetNow() + kOwnLoadLifetime;
  const AccessMetrics access = context_.neighbors.GetAccessMetrics();
  own_load_ = {CreateAccessLoad(access.uplink_capacity, access.uplink_bottleneck_bandwidth,
                                access.send_rate, access.uplink_fair_rate),
               CreateAccessLoad(access.downlink_capacity, access.downlink_bottleneck_bandwidth,
                                access.receive_rate, access.downlink_fair_rate)};
  // Every route passes the CPU, as it does the uplink. More routes would only split the batches.
  if (access.cpu.is_send_limited) {
    own_load_.uplink = {access.send_rate, access.send_rate, access.uplink_fair_rate};
  }
  return own_load_;
}

}  // namespace vantage
