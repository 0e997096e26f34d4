#include "routing/neighbor_selector.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kOfficeMeshSize = 64;
constexpr size_t kNearOfficeCount = 6;
constexpr size_t kNearHomeCount = 6;

constexpr Duration kMinRoundInterval = 400ms;
constexpr Duration kMaxRoundInterval = 60s;
constexpr Duration kSelectionDelay = 100ms;
// A home that starts has then measured its row.
constexpr Duration kFirstMapQueryDelay = 1s;
constexpr Duration kMinQuerySpacing = 30ms;
constexpr Duration kRemeasurementDelay = 11s;
// After a move, which may change several addresses in turn.
constexpr Duration kMoveSettlingTime = 1s;
// Bounds the queries of a node whose address keeps changing.
constexpr Duration kMinRemeasurementInterval = 30s;
// Even 1.5 times these intervals keeps a NAT mapping of 30 s open.
constexpr Duration kOfficeKeepaliveInterval = 8s;
constexpr Duration kCandidateKeepaliveInterval = 15s;
// After its address changes, an office or a home that offers a service is unreachable until it next
// sends.
constexpr Duration kServerKeepaliveInterval = 1500ms;

// A current neighbour is replaced only by a member that is clearly nearer.
Duration ApplyIncumbentBonus(Duration rtt, bool is_incumbent) {
  return is_incumbent ? Scale(rtt, 0.8) - 2ms : rtt;
}

std::vector<NodeId> SelectNearest(std::vector<ReportedLink> links, size_t count,
                                  const std::function<bool(NodeId)>& is_incumbent) {
  for (ReportedLink& link : links) {
    link.rtt = ApplyIncumbentBonus(link.rtt, is_incumbent(link.peer));
  }
  std::ranges::stable_sort(links, {}, &ReportedLink::rtt);
  std::vector<NodeId> nearest;
  for (size_t index = 0; index < std::min(count, links.size()); ++index) {
    nearest.push_back(links[index].peer);
  }
  return nearest;
}

}  // namespace

NeighborSelector::NeighborSelector(const ControlContext& context, Directory& directory,
                                   LinkMap& links, RttProber& prober, LinkExchange& exchange,
                                   MapExchange& map)
    : context_(context),
      directory_(directory),
      links_(links),
      prober_(prober),
      exchange_(exchange),
      map_(map),
      round_timer_(context.runtime, kMinRoundInterval, kMaxRoundInterval, [this] { RunRound(); }),
      selection_timer_(context.runtime, [this] { SelectNeighbors(); }),
      query_timer_(context.runtime, [this] { QueryOldestReport(); }),
      remeasurement_timer_(context.runtime, [this] { RemeasureOffices(); }) {}

void NeighborSelector::Start() {
  ProbeOffices();
  remeasurement_timer_.ArmAfter(
      context_.runtime.GetRandom().DrawInterval(kRemeasurementDelay, 0.3));
  round_timer_.Restart();
  QueryOldestReport();
}

void NeighborSelector::HandleRecordChange(const MemberRecordPtr& previous,
                                          const MemberRecordPtr& current) {
  if (!current) {
    links_.ForgetMeasurement(previous->GetId());
    ScheduleSelection();
    return;
  }
  links_.HandleRecordChange(current->GetId());
  const bool has_moved = previous && (previous->incarnation != current->incarnation ||
                                      previous->addresses != current->addresses);
  if (has_moved) {
    const LinkMap::Measurement* measurement = links_.FindMeasurement(current->GetId());
    if (measurement != nullptr && !measurement->is_reachable) {
      links_.ForgetMeasurement(current->GetId());
    }
  }
  if (current->IsOffice() && (!previous || has_moved)) {
    ScheduleSelection();
  }
}

void NeighborSelector::HandleLinkUp(NodeId peer) {
  const bool is_office = context_.IsOffice(peer);
  if (is_office || !context_.is_office) {
    links_.RecordLink(peer);
  }
  // Thousands of homes reconnect to a restarted office at once, and its old report is still good.
  if (const auto found = neighbors_.find(peer);
      found != neighbors_.end() && links_.FindReport(peer) == nullptr) {
    QueryReport(peer, found->second);
  }
  if (!is_office) {
    RequestMissingRecord(peer);
    return;
  }
  if (directory_.GetReplica().ListLinkedOffices().size() == 1) {
    // The node has started or regained its network, unless only the offices were away.
    if (context_.neighbors.ListNeighbors().size() <= kMaxRendezvousOfficeCount) {
      round_timer_.Restart();
      query_timer_.ArmNoLaterThan(context_.GetNow() + kMinRoundInterval);
    }
    SelectNeighbors();
  }
  ScheduleSelection();
}

// The link to a member that is not selected expires when idle, which says nothing about the path.
// One that still exists has failed, and a home's other sessions should not try that home as a
// relay.
void NeighborSelector::HandleLinkDown(NodeId peer) {
  if (IsSelected(peer) || (!context_.is_office && !context_.IsOffice(peer) &&
                           context_.neighbors.GetLinkMetrics(peer))) {
    links_.RecordProbe(peer, std::nullopt);
    prober_.Probe(peer);
  }
}

void NeighborSelector::HandleMove() {
  remeasurement_timer_.ArmNoLaterThan(
      std::max(context_.GetNow() + context_.DrawInterval(kMoveSettlingTime),
               remeasurement_time_ + kMinRemeasurementInterval));
}

void NeighborSelector::ScheduleSelection() {
  selection_timer_.ArmNoLaterThan(context_.GetNow() + kSelectionDelay);
}

void NeighborSelector::RunRound() {
  links_.RecordAllLinks();
  SelectNeighbors();
  ProbeOldestMeasurement();
  if (!context_.is_office) {
    ProbeReportedMember();
    for (const NodeId peer : context_.neighbors.ListNeighbors()) {
      RequestMissingRecord(peer);
    }
  }
}

// A member that opened a link to this home can serve as its relay only once its record is held.
void NeighborSelector::RequestMissingRecord(NodeId peer) {
  if (!context_.is_office && !context_.members.FindRecord(peer)) {
    context_.TrySendInBackground(peer, LookupMessage{peer});
  }
}

void NeighborSelector::ProbeOffices() {
  std::vector<NodeId> unmeasured;
  size_t measured_count = 0;
  for (const NodeId office : directory_.GetReplica().GetOffices()) {
    if (links_.FindMeasurement(office) != nullptr || prober_.IsProbing(office)) {
      ++measured_count;
    } else {
      unmeasured.push_back(office);
    }
  }
  context_.KeepRandom(unmeasured,
                      kMaxMapOfficeCount - std::min(measured_count, kMaxMapOfficeCount));
  for (const NodeId office : unmeasured) {
    prober_.Probe(office);
  }
}

// A home that reaches no office gets no rows, and finds relays only in its neighbours' reports.
void NeighborSelector::ProbeReportedMember() {
  std::vector<std::pair<NodeId, NodeId>> unmeasured;
  for (const auto& [reporter, report] : links_.GetReports()) {
    for (const ReportedLink& link : report.links) {
      if (IsSelected(reporter) && link.peer != context_.self &&
          links_.FindMeasurement(link.peer) == nullptr) {
        unmeasured.emplace_back(link.peer, reporter);
      }
    }
  }
  context_.KeepRandom(unmeasured, 1);
  for (const auto& [member, reporter] : unmeasured) {
    prober_.Probe(member, reporter);
  }
}

// The first samples are inflated if this machine, or the whole mesh, was starting at the time.
void NeighborSelector::RemeasureOffices() {
  remeasurement_time_ = context_.GetNow();
  for (const auto& [peer, measurement] : links_.GetMeasurements()) {
    if (measurement.link.is_office) {
      prober_.Probe(peer);
    }
  }
}

void NeighborSelector::ProbeOldestMeasurement() {
  const LinkMap::Measurement* oldest = nullptr;
  for (const auto& [peer, measurement] : links_.GetMeasurements()) {
    if (measurement.link.is_office && measurement.is_reachable &&
        (oldest == nullptr || measurement.time < oldest->time)) {
      oldest = &measurement;
    }
  }
  if (oldest != nullptr && oldest->time + kMapRefreshInterval < context_.GetNow()) {
    prober_.Probe(oldest->link.peer);
  }
}

// An office that stopped answering stays selected until another can replace it.
std::vector<NodeId> NeighborSelector::SelectRendezvousOffices() const {
  const std::vector<NodeId>& current = directory_.GetRendezvousOffices();
  std::vector<ReportedLink> offices;
  for (const auto& [peer, measurement] : links_.GetMeasurements()) {
    const MemberRecordPtr record = context_.members.FindRecord(peer);
    if (record && record->IsOffice() && (measurement.is_reachable || Contains(current, peer))) {
      const Duration penalty = !measurement.is_reachable ? 1h : record->relay_enabled ? 0s : 10s;
      offices.push_back({.peer = peer, .rtt = measurement.link.rtt + penalty});
    }
  }
  std::vector<NodeId> selected = SelectNearest(
      offices, kMaxRendezvousOfficeCount, [&](NodeId office) { return Contains(current, office); });
  // A new order alone is not worth a new record, unless the primary office is down.
  const bool is_reordered = std::ranges::is_permutation(selected, current) && !current.empty() &&
                            context_.FindLink(current.front());
  return is_reordered ? current : selected;
}

void NeighborSelector::SelectNeighbors() {
  ProbeOffices();
  std::vector<ReportedLink> offices;
  std::vector<ReportedLink> homes;
  for (const ReportedLink& link : links_.ListOwnRelayLinks()) {
    (link.is_office ? offices : homes).push_back(link);
  }
  std::map<NodeId, Duration> intervals;
  const auto select = [&](const auto& members, Duration interval) {
    for (const NodeId member : members) {
      if (context_.members.FindRecord(member)) {
        intervals.try_emplace(member, interval);
      }
    }
  };
  const auto is_selected = [this](NodeId member) { return IsSelected(member); };
  if (context_.is_office) {
    select(SelectNearest(offices, kMaxRendezvousOfficeCount, is_selected),
           kServerKeepaliveInterval);
    const std::set<NodeId>& known = directory_.GetReplica().GetOffices();
    if (known.size() <= kOfficeMeshSize) {
      select(known, kOfficeKeepaliveInterval);
    }
    select(SelectNearest(offices, kOfficeMeshSize, is_selected), kOfficeKeepaliveInterval);
  } else {
    directory_.SetRendezvousOffices(SelectRendezvousOffices());
    const bool is_server = directory_.GetOwnRecord().Get()->HasServices();
    select(directory_.GetRendezvousOffices(),
           is_server ? kServerKeepaliveInterval : kOfficeKeepaliveInterval);
    select(SelectNearest(offices, kNearOfficeCount, is_selected), kCandidateKeepaliveInterval);
    // The offices limit how many homes they give a relay to, so the others are a last resort.
    for (ReportedLink& home : homes) {
      const LinkMap::Report* report = links_.FindReport(home.peer);
      const bool is_in_map =
          report != nullptr && context_.GetNow() < report->row_time + (2 * kMapRefreshInterval);
      home.rtt += is_in_map ? 0s : 10s;
    }
    select(SelectNearest(homes, kNearHomeCount, is_selected), kCandidateKeepaliveInterval);
  }
  ApplySelection(intervals);
}

void NeighborSelector::ApplySelection(const std::map<NodeId, Duration>& intervals) {
  std::erase_if(neighbors_, [&](const auto& entry) {
    const bool is_dropped = !intervals.contains(entry.first);
    if (is_dropped) {
      context_.neighbors.SetKeepalive(entry.first, std::nullopt);
    }
    return is_dropped;
  });
  for (const auto& [member, interval] : intervals) {
    const auto [entry, is_new] = neighbors_.try_emplace(
        member, Neighbor{.next_map_query_time = context_.GetNow() + kFirstMapQueryDelay});
    if (std::exchange(entry->second.keepalive_interval, interval) != interval) {
      context_.neighbors.SetKeepalive(member, interval);
    }
    if (is_new && context_.FindLink(member)) {
      QueryReport(member, entry->second);
    } else if (is_new) {
      context_.neighbors.Connect(member, std::nullopt);
    }
  }
}

void NeighborSelector::QueryReport(NodeId peer, Neighbor& neighbor) {
  const bool is_first_query = std::exchange(neighbor.query_time, context_.GetNow()) == kDistantPast;
  context_.Send(peer, LinkQuery{});
  const std::vector<NodeId>& offices = directory_.GetRendezvousOffices();
  // At the first query, the homes of a mesh that starts would all send their trains together.
  if (is_first_query || !Contains(offices, peer)) {
    return;
  }
  exchange_.MeasureCapacity(peer, /*is_renewal=*/peer == offices.front() &&
                                      round_timer_.GetInterval() == kMaxRoundInterval);
  // While a mesh starts, each answer names other relays to probe, so few are requested.
  if (context_.GetNow() >= neighbor.next_map_query_time) {
    neighbor.next_map_query_time = context_.GetNow() + (4 * round_timer_.GetInterval());
    map_.Query(peer);
  }
}

// Queries are spread evenly, so that their answers never queue on a narrow downlink. Each neighbour
// is queried about once in two rounds.
void NeighborSelector::QueryOldestReport() {
  const Duration cycle = 2 * round_timer_.GetInterval();
  const auto count = static_cast<int64_t>(std::max<size_t>(neighbors_.size(), 2));
  query_timer_.ArmAfter(context_.DrawInterval(std::max(cycle / count, kMinQuerySpacing)));
  const auto oldest = std::ranges::min_element(
      neighbors_, {}, [](const auto& entry) { return entry.second.query_time; });
  if (oldest == neighbors_.end()) {
    return;
  }
  oldest->second.query_time = context_.GetNow();
  const LinkMap::Report* report = links_.FindReport(oldest->first);
  const bool is_current = round_timer_.GetInterval() == kMaxRoundInterval &&
                          context_.IsOffice(oldest->first) && report != nullptr &&
                          context_.GetNow() < report->links_time + kMapRefreshInterval;
  if (!is_current && context_.FindLink(oldest->first) &&
      context_.neighbors.TryChargeBackgroundWork(oldest->first)) {
    QueryReport(oldest->first, oldest->second);
  }
}

}  // namespace vantage
