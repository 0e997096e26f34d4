#include "daemon/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>

#include "link/mtu_discovery.h"

namespace vantage {
namespace {

// Links that carry less are idle, and their measurements slow nobody down.
constexpr Bandwidth kMinActiveRate = Bandwidth::FromMbps(0.2);
// Several times what the rate controllers maintain, so other traffic causes it.
constexpr Duration kHighQueueDelay = 20ms;
constexpr double kHighLossRate = 0.05;
// A link that carries this share of a hop's allowed rate is limited by that hop.
constexpr double kSaturatedShare = 0.8;
constexpr uint64_t kMinBacklogSize = 64 << 10;

class Diagnosis {
 public:
  Diagnosis(const TrafficSnapshot& traffic, const std::function<std::string(NodeId)>& get_name)
      : traffic_(traffic), get_name_(get_name) {}

  std::vector<Finding> Run() && {
    ExamineAccess(traffic_.access);
    std::ranges::for_each(traffic_.sessions,
                          [this](const auto& session) { ExamineSession(session); });
    std::ranges::for_each(traffic_.links, [this](const auto& link) { ExamineLink(link); });
    std::ranges::for_each(traffic_.streams, [this](const auto& stream) { ExamineStream(stream); });
    return std::move(findings_);
  }

 private:
  template <typename... Arguments>
  void AddFinding(std::string_view cause, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
    if (std::ranges::find(findings_, cause, &Finding::cause) == findings_.end()) {
      findings_.push_back(
          {std::string(cause), fmt::format(format, std::forward<Arguments>(arguments)...)});
    }
  }

  // Links that each have a bottleneck of their own look like a saturated access link, unless packet
  // trains have shown that it is faster.
  static bool IsFull(bool is_saturated, Bandwidth rate, Bandwidth bottleneck_bandwidth) {
    return is_saturated && rate >= bottleneck_bandwidth * kSaturatedShare;
  }
  bool IsDownlinkFull() const {
    const AccessMetrics& access = traffic_.access;
    return IsFull(access.is_downlink_saturated, access.receive_rate,
                  access.downlink_bottleneck_bandwidth);
  }

  void ExamineAccess(const AccessMetrics& access) {
    if (access.cpu.bulk_limit) {
      AddFinding("cpu", "this node waits {:.1f} ms for the CPU, and limits bulk to {:.1f} Mbit/s",
                 ToMilliseconds(access.cpu.delay), access.cpu.bulk_limit->ToMbps());
    }
    if (IsFull(access.is_uplink_saturated, access.send_rate, access.uplink_bottleneck_bandwidth)) {
      AddFinding("uplink", "this node's uplink is full at {:.1f} Mbit/s",
                 access.send_rate.ToMbps());
    }
    if (IsDownlinkFull()) {
      AddFinding("downlink", "this node's downlink is full at {:.1f} Mbit/s",
                 access.receive_rate.ToMbps());
    }
  }

  void ExamineSession(const SessionMetrics& session) {
    if (session.is_stalled) {
      AddFinding("stalled", "no route to {} works", get_name_(session.peer));
    }
    for (const CircuitMetrics& circuit : session.circuits) {
      // Only the opener knows which circuits are meant for bulk.
      if (session.is_opener ? session.roles.CarriesBulk(circuit.number)
                            : session.stream_count > 0 &&
                                  circuit.bulk_bytes_received + circuit.bulk_bytes_delivered > 0) {
        ExamineBulkRoute(session, circuit);
      }
    }
  }

  // Finds a hop that holds a transfer back although this node's own link has room.
  void ExamineBulkRoute(const SessionMetrics& session, const CircuitMetrics& circuit) {
    std::vector<NodeId> nodes(circuit.route.begin(), circuit.route.end());
    if (!session.is_opener) {
      std::ranges::reverse(nodes);
    }
    nodes.push_back(session.peer);
    const NodeId neighbor = nodes.front();
    const auto link = std::ranges::find(traffic_.links, neighbor, &LinkMetrics::peer);
    if (link == traffic_.links.end()) {
      return;
    }
    const bool is_pull = link->receive_rate > link->send_rate;
    const RouteMetrics& hops = is_pull ? circuit.inbound_hops : circuit.outbound_hops;
    const Bandwidth rate = std::max(link->receive_rate, link->send_rate);
    if (hops.size() != nodes.size() || rate < kMinActiveRate) {
      return;
    }
    const auto narrowest = std::ranges::min_element(hops, {}, &HopMetrics::allowed_rate);
    // `rate` includes the neighbour's other circuits, so it alone does not show that the hop is
    // full.
    if (const Bandwidth full_rate = narrowest->allowed_rate * kSaturatedShare;
        rate < full_rate || narrowest->available_rate >= full_rate) {
      return;
    }
    // Counted from this node, whichever way the data travels.
    const size_t index = is_pull ? hops.end() - narrowest - 1 : narrowest - hops.begin();
    if (index > 0) {
      AddFinding("relay", "the hop between relay {} and {} carries at most {:.1f} Mbit/s",
                 get_name_(nodes[index - 1]), get_name_(nodes[index]),
                 narrowest->allowed_rate.ToMbps());
    } else if (is_pull && !IsDownlinkFull()) {
      AddFinding("path",
                 "the path from {} (its uplink{}, this node's downlink or the network between) is "
                 "full at {:.1f} Mbit/s",
                 get_name_(neighbor), circuit.route.empty() ? "" : " or max_rate_mbit",
                 rate.ToMbps());
    }
  }

  void ExamineLink(const LinkMetrics& link) {
    if (link.outbound.max_datagram_size > 0 &&
        link.outbound.max_datagram_size < kBaseDatagramSize) {
      AddFinding("mtu", "{}",
                 DescribeInsufficientMtu("the path to " + get_name_(link.peer),
                                         link.outbound.max_datagram_size));
    }
    if (link.send_rate + link.receive_rate < kMinActiveRate) {
      return;
    }
    const std::string peer = get_name_(link.peer);
    const double send_mbit = link.send_rate.ToMbps();
    if (link.receives_batches) {
      AddFinding("peer_cpu", "{}, or a node that it relays for, is short of CPU time", peer);
    }
    if (link.send_limit == SendLimit::kCompetingTraffic) {
      AddFinding("other_traffic", "other programs' traffic fills a queue on the path to {}", peer);
    } else if (link.send_limit == SendLimit::kPeerDownlink) {
      AddFinding("peer_downlink",
                 "the downlink of {} is full, and takes {:.1f} Mbit/s from this node", peer,
                 send_mbit);
    } else if (link.send_limit == SendLimit::kPath) {
      AddFinding("path", "the path to {} is full at {:.1f} Mbit/s", peer, send_mbit);
    }
    if (std::max(link.outbound.queue_delay, link.inbound_queue_delay) >= kHighQueueDelay) {
      AddFinding("queueing",
                 "packets wait {:.0f} ms on the way to {} and {:.0f} ms on the way back, "
                 "probably behind other programs' traffic",
                 ToMilliseconds(link.outbound.queue_delay), peer,
                 ToMilliseconds(link.inbound_queue_delay));
    }
    if (std::max(link.outbound.loss.rate, link.inbound_loss.rate) >= kHighLossRate) {
      AddFinding("loss", "{:.1f}% of packets to {} and {:.1f}% of packets from it are lost",
                 100 * link.outbound.loss.rate, peer, 100 * link.inbound_loss.rate);
    }
  }

  void ExamineStream(const StreamInfo& stream) {
    if (stream.is_flow_blocked) {
      AddFinding("application", "the application on {} reads a stream of service {} slowly",
                 get_name_(stream.peer), stream.service);
    } else if (stream.unread_bytes >= std::max(kMinBacklogSize, stream.receive_window * 3 / 4)) {
      AddFinding("application", "the local application reads a stream of service {} from {} slowly",
                 stream.service, get_name_(stream.peer));
    }
  }

  const TrafficSnapshot& traffic_;
  const std::function<std::string(NodeId)>& get_name_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> DiagnoseTraffic(const TrafficSnapshot& traffic,
                                     const std::function<std::string(NodeId)>& get_name) {
  return Diagnosis(traffic, get_name).Run();
}

}  // namespace vantage
