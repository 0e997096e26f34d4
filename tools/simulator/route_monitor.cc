#include "simulator/route_monitor.h"

#include <fmt/format.h>

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr Duration kSampleInterval = 250ms;

}  // namespace

RouteMonitor::RouteMonitor(Simulator& simulator, std::vector<NodeIndex> logged_nodes)
    : simulator_(simulator),
      scenario_(simulator.GetScenario()),
      logged_nodes_(std::move(logged_nodes)) {
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    indexes_[simulator.GetId(node)] = node;
  }
  simulator_.Schedule(Duration::zero(), [this] { Sample(); });
}

void RouteMonitor::Sample() {
  for (NodeIndex index = 0; index < scenario_.nodes.size(); ++index) {
    const Node* node = simulator_.FindNode(index);
    for (const SessionMetrics& session :
         node ? node->ListSessions() : std::vector<SessionMetrics>()) {
      if (session.is_opener && session.is_established && session.stream_count > 0) {
        RecordSession(index, session);
      }
    }
  }
  if (simulator_.GetNow() < scenario_.duration) {
    simulator_.Schedule(simulator_.GetNow() + kSampleInterval, [this] { Sample(); });
  }
}

void RouteMonitor::RecordSession(NodeIndex node, const SessionMetrics& session) {
  const auto circuit =
      std::ranges::find(session.circuits, session.roles.interactive, &CircuitMetrics::number);
  if (circuit == session.circuits.end()) {
    return;
  }
  const NodeIndex peer = indexes_.at(session.peer);
  SessionHistory& history =
      sessions_.try_emplace({node, peer}, SessionHistory{circuit->route}).first->second;
  if (std::exchange(history.route, circuit->route) != circuit->route &&
      simulator_.GetNow() > scenario_.warmup) {
    ++history.change_count;
  }
  if (std::ranges::count(logged_nodes_, node) == 0) {
    return;
  }
  const std::string description = DescribeCircuits(session);
  if (std::exchange(history.description, description) != description) {
    log_ += fmt::format("{:6.2f} {} -> {}:{}\n", ToSeconds(simulator_.GetNow()),
                        scenario_.nodes[node].name, scenario_.nodes[peer].name, description);
  }
}

std::string RouteMonitor::DescribeCircuits(const SessionMetrics& session) const {
  constexpr std::array<std::string_view, 4> kStates = {" connecting", "", " failing", " refused"};
  const CircuitRoles& roles = session.roles;
  std::string text;
  for (const CircuitMetrics& circuit : session.circuits) {
    std::vector<std::string_view> relays;
    for (const NodeId relay : circuit.route) {
      relays.push_back(scenario_.nodes[indexes_.at(relay)].name);
    }
    text += fmt::format(" [{}{}{}{}{}{}{}]", relays.empty() ? "direct" : "", fmt::join(relays, "+"),
                        circuit.number == roles.interactive ? " interactive" : "",
                        circuit.number == roles.standby ? " standby" : "",
                        std::ranges::count(roles.pull, circuit.number) > 0 ? " pull" : "",
                        std::ranges::count(roles.push, circuit.number) > 0 ? " push" : "",
                        kStates.at(static_cast<size_t>(circuit.state)));
  }
  return text;
}

// Returns kNever if a hop has no path.
Duration RouteMonitor::ComputeRtt(NodeIndex source, const std::vector<NodeIndex>& relays,
                                  NodeIndex destination) const {
  Duration rtt{};
  for (size_t hop = 0; hop <= relays.size(); ++hop) {
    const NodeSpec& from = scenario_.nodes[hop == 0 ? source : relays[hop - 1]];
    const NodeSpec& to = scenario_.nodes[hop == relays.size() ? destination : relays[hop]];
    rtt = std::min(kNever, rtt + scenario_.GetPath(from.site, to.site).rtt +
                               2 * (from.access_delay + to.access_delay));
  }
  return rtt;
}

RouteQuality RouteMonitor::ComputeQuality() const {
  RouteQuality quality{.session_count = sessions_.size()};
  Duration saving{};
  Duration best_saving{};
  for (const auto& [pair, history] : sessions_) {
    const auto [source, destination] = pair;
    ++quality.route_counts.at(history.route.size());
    quality.change_count += history.change_count;
    quality.max_session_change_count =
        std::max(quality.max_session_change_count, history.change_count);
    const Duration direct_rtt = ComputeRtt(source, {}, destination);
    if (direct_rtt == kNever) {
      continue;
    }
    std::vector<NodeIndex> relays;
    for (const NodeId relay : history.route) {
      relays.push_back(indexes_.at(relay));
    }
    const Duration rtt = ComputeRtt(source, relays, destination);
    Duration best_rtt = direct_rtt;
    relays.resize(1);
    for (relays[0] = 0; relays[0] < scenario_.nodes.size(); ++relays[0]) {
      best_rtt = std::min(best_rtt, ComputeRtt(source, relays, destination));
    }
    saving += direct_rtt - rtt;
    best_saving += direct_rtt - best_rtt;
    quality.worst_direct_ratio =
        std::max(quality.worst_direct_ratio, ToSeconds(rtt) / ToSeconds(direct_rtt));
  }
  quality.captured_gain =
      best_saving > Duration::zero() ? ToSeconds(saving) / ToSeconds(best_saving) : 1;
  return quality;
}

std::string RouteMonitor::FormatQuality() const {
  const RouteQuality quality = ComputeQuality();
  return fmt::format(
      "routes: {} sessions ({} with 0/1/2 relays), captured gain {:.3f}, worst {:.3f} of direct, "
      "{} changes (at most {} per session)\n",
      quality.session_count, fmt::join(quality.route_counts, "/"), quality.captured_gain,
      quality.worst_direct_ratio, quality.change_count, quality.max_session_change_count);
}

}  // namespace vantage::testbed
