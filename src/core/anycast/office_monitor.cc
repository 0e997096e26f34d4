#include "anycast/office_monitor.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A failure is detected unless all of them fail at the same moment.
constexpr size_t kMonitorCount = 3;
constexpr Duration kSelectionInterval = 500ms;
constexpr Duration kHeartbeatInterval = 100ms;
// A monitor requests heartbeats after this much silence, so that loss alone causes no report.
constexpr Duration kRequestDelay = 160ms;
constexpr Duration kRequestInterval = 40ms;
// It reports the office once the requests have taken the longer of these two.
constexpr Duration kMinRequestTime = 240ms;
constexpr Duration kRttMargin = 120ms;
// An office that is short of CPU time sends its heartbeats late too.
constexpr Duration kLateOfficeMargin = 400ms;
// From a failure to its report. The rest of a second is for the notice's way to the homes.
constexpr Duration kMaxDetectionTime = 820ms;
// Added with each request.
constexpr size_t kReferencePeerCount = 3;

// Lateness and queues extend the timeout only within kMaxDetectionTime. A false report costs a
// health check, and a late one fails streams.
Duration ComputeRequestTimeout(const LinkMetrics& link, bool is_late) {
  const Duration heartbeat_delay = (link.outbound.base_rtt / 2) + link.inbound_queue_delay;
  const Duration extended_timeout = std::max(kMinRequestTime, link.smoothed_rtt + kRttMargin) +
                                    (is_late ? kLateOfficeMargin : Duration());
  return std::max(
      {kMinRequestTime, link.outbound.base_rtt + kRttMargin,
       std::min(extended_timeout, kMaxDetectionTime - heartbeat_delay - kRequestDelay)});
}

}  // namespace

OfficeMonitor::OfficeMonitor(const ControlContext& context, const Directory& directory,
                             std::function<void(NodeId)> failure_callback)
    : context_(context),
      directory_(directory),
      failure_callback_(std::move(failure_callback)),
      selection_timer_(context.runtime, [this] { SelectMonitors(); }),
      heartbeat_timer_(context.runtime, [this] { SendHeartbeats(); }) {}

void OfficeMonitor::Start() {
  if (context_.is_office) {
    selection_timer_.ArmAfter(kSelectionInterval);
  }
}

void OfficeMonitor::SelectMonitors() {
  selection_timer_.ArmCoarselyAfter(kSelectionInterval);
  std::erase_if(monitored_, [](const auto& entry) { return !entry.second.timer.IsArmed(); });
  std::vector<std::pair<Duration, NodeId>> offices;
  // Another office may begin to offer the same service only after this one has failed.
  if (directory_.GetOwnRecord().Get()->HasServices()) {
    for (const NodeId office : directory_.GetReplica().GetOffices()) {
      if (const auto link = context_.FindLink(office); link && !link->is_peer_silent) {
        // Only a much nearer office replaces a monitor.
        offices.emplace_back(link->outbound.base_rtt / (Contains(monitors_, office) ? 2 : 1),
                             office);
      }
    }
  }
  std::ranges::sort(offices);
  offices.resize(std::min(offices.size(), kMonitorCount));
  const std::vector<NodeId> previous = std::exchange(monitors_, {});
  for (const auto& [rtt, office] : offices) {
    monitors_.push_back(office);
  }
  for (const NodeId office : previous) {
    if (!Contains(monitors_, office) && IsAnswering(office)) {
      context_.Send(office, Heartbeat{.is_last = true});
    }
  }
  if (!heartbeat_timer_.IsArmed()) {
    SendHeartbeats();
  }
}

bool OfficeMonitor::IsAnswering(NodeId office) const {
  const std::optional<LinkMetrics> link = context_.FindLink(office);
  return link && !link->is_peer_silent;
}

// An office that can only send is of no use, so it falls silent too.
void OfficeMonitor::SendHeartbeats() {
  for (const NodeId monitor : monitors_) {
    if (IsAnswering(monitor)) {
      context_.Send(monitor, Heartbeat{});
    }
  }
  if (!monitors_.empty()) {
    heartbeat_timer_.ArmAfter(context_.runtime.GetRandom().DrawInterval(kHeartbeatInterval, 0.2));
  }
}

void OfficeMonitor::Handle(NodeId peer, const HeartbeatRequest& /*request*/) {
  if (context_.is_office && context_.IsOffice(peer)) {
    context_.Send(peer, Heartbeat{.is_last = !Contains(monitors_, peer)});
  }
}

void OfficeMonitor::Handle(NodeId peer, const Heartbeat& heartbeat) {
  const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer);
  if (heartbeat.is_last || !link || !context_.is_office || !context_.IsOffice(peer)) {
    monitored_.erase(peer);
    return;
  }
  MonitoredOffice& office =
      monitored_.try_emplace(peer, context_.runtime, [this, peer] { HandleMissingHeartbeat(peer); })
          .first->second;
  office.request_count = 0;
  office.request_timeout = ComputeRequestTimeout(*link, context_.neighbors.IsPeerLate(peer));
  office.reference_peers = monitors_;
  office.timer.ArmAfter(kRequestDelay);
}

void OfficeMonitor::HandleMissingHeartbeat(NodeId office) {
  MonitoredOffice& monitored = monitored_.at(office);
  const Duration request_time = monitored.request_count++ * kRequestInterval;
  const bool is_receiving = HasInboundTraffic(monitored);
  // After an outage of this node, the office's answer may take longer than the first other packet.
  if (!is_receiving) {
    monitored.min_report_time = context_.GetNow() + kRequestDelay;
  }
  if (request_time >= monitored.request_timeout && context_.GetNow() >= monitored.min_report_time) {
    failure_callback_(office);
    return;
  }
  if (request_time >= 2 * monitored.request_timeout && !is_receiving) {
    return;
  }
  monitored.timer.ArmAfter(kRequestInterval);
  context_.Send(office, HeartbeatRequest{});
  // The fault may be this node's own. Any message makes the link's other end answer.
  if (!is_receiving && monitored.request_count > 2) {
    std::vector<NodeId> peers = context_.neighbors.ListNeighbors();
    context_.KeepRandom(peers, kReferencePeerCount);
    for (const NodeId peer : peers) {
      context_.Send(peer, HeartbeatRequest{});
      monitored.reference_peers.push_back(peer);
    }
  }
}

bool OfficeMonitor::HasInboundTraffic(const MonitoredOffice& monitored) const {
  return std::ranges::any_of(monitored.reference_peers, [this](NodeId peer) {
    const std::optional<LinkMetrics> link = context_.FindLink(peer);
    return link && context_.GetNow() - link->last_receive_time < kMinRequestTime;
  });
}

}  // namespace vantage
