#include "fault_simulation/state_tracer.h"

#include <algorithm>
#include <array>

namespace vantage::testbed {

StateTracer::StateTracer(Simulator& simulator, bool prints_rates)
    : simulator_(simulator),
      prints_rates_(prints_rates),
      descriptions_(simulator.GetScenario().nodes.size()) {
  for (NodeIndex node = 0; node < descriptions_.size(); ++node) {
    indexes_[simulator.GetId(node)] = node;
  }
  PrintChanges();
}

void StateTracer::PrintChanges() {
  for (NodeIndex index = 0; index < descriptions_.size(); ++index) {
    const Node* node = simulator_.FindNode(index);
    std::string description = node != nullptr ? DescribeNode(*node) : "killed";
    if (description != descriptions_[index]) {
      fmt::print("{:.3f}s node {}: {}\n", ToSeconds(simulator_.GetNow()), index, description);
      descriptions_[index] = std::move(description);
    }
  }
  if (prints_rates_) {
    PrintRates();
  }
  simulator_.Schedule(simulator_.GetNow() + 50ms, [this] { PrintChanges(); });
}

void StateTracer::PrintRates() const {
  static constexpr std::array kLimitNames = {"none", "path", "uplink", "downlink", "competition"};
  for (NodeIndex index = 0; index < descriptions_.size(); ++index) {
    const Node* node = simulator_.FindNode(index);
    for (const auto& [id, peer] : indexes_) {
      if (const auto link =
              node != nullptr ? node->GetNeighbors().GetLinkMetrics(id) : std::nullopt) {
        fmt::print(
            "{:.3f}s link {}-{}: allowed_mbit={:.2f} sent_mbit={:.2f} limit={} queue_ms={:.0f} "
            "loss={:.2f} mtu={}\n",
            ToSeconds(simulator_.GetNow()), index, peer, link->outbound.allowed_rate.ToMbps(),
            link->send_rate.ToMbps(), kLimitNames[static_cast<size_t>(link->send_limit)],
            ToMilliseconds(link->outbound.queue_delay), link->outbound.loss.rate,
            link->outbound.max_datagram_size);
      }
    }
  }
}

std::string StateTracer::DescribeNode(const Node& node) const {
  std::string text = "links=";
  for (const auto& [id, index] : indexes_) {
    const auto link = node.GetNeighbors().GetLinkMetrics(id);
    if (link && link->is_up) {
      const bool is_slow = link->outbound.allowed_rate < Bandwidth::FromMbps(0.3);
      text += fmt::format("{}{},", index, is_slow ? "(slow)" : "");
    }
  }
  for (const SessionMetrics& session : node.ListSessions()) {
    if (session.stream_count == 0) {
      continue;
    }
    text += fmt::format(" | {} {}{}{}:", session.is_opener ? "to" : "from",
                        indexes_.at(session.peer), session.is_established ? "" : " (no keys)",
                        node.GetNeighbors().IsPeerLate(session.peer) ? " (late)" : "");
    for (const CircuitMetrics& circuit : session.circuits) {
      text += DescribeCircuit(circuit, session.roles);
    }
  }
  return text;
}

// Returns, for example, " 2[4,5]ib=working": the number, relays, roles and state.
std::string StateTracer::DescribeCircuit(const CircuitMetrics& circuit,
                                         const CircuitRoles& roles) const {
  static constexpr std::array kStateNames = {"connecting", "working", "failing", "refused"};
  std::string relays;
  for (const NodeId relay : circuit.route) {
    relays += fmt::format("{}{}", relays.empty() ? "" : ",", indexes_.at(relay));
  }
  return fmt::format(
      " {}[{}]{}{}{}={}", circuit.number, relays, roles.interactive == circuit.number ? "i" : "",
      roles.standby == circuit.number ? "s" : "", roles.HasBulkRole(circuit.number) ? "b" : "",
      circuit.is_suspected && circuit.state == CircuitState::kWorking
          ? "suspected"
          : kStateNames[static_cast<size_t>(circuit.state)]);
}

std::unique_ptr<StateTracer> StartTracer(Simulator& simulator, Trace trace) {
  return trace == Trace::kNone
             ? nullptr
             : std::make_unique<StateTracer>(simulator, trace == Trace::kStatesAndRates);
}

}  // namespace vantage::testbed
