#include "network/network_stages.h"

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr Duration kReorderDelay = 10ms;
// Disjoint ranges of FastRandom streams.
constexpr uint64_t kUplinkStream = 1ULL << 40;
constexpr uint64_t kDownlinkStream = 2ULL << 40;
constexpr uint64_t kCoreStream = 3ULL << 40;
constexpr uint64_t kBatchStream = 1ULL << 52;

// The Gilbert model: every packet is lost in the bad state and none in the good one.
bool DrawLoss(const PathSpec& path, FastRandom& random, bool& is_in_burst) {
  if (path.burst_length <= 1 || path.loss <= 0 || path.loss >= 1) {
    return random.DrawBernoulli(path.loss);
  }
  const double exit_probability = 1 / path.burst_length;
  const double entry_probability = exit_probability * path.loss / (1 - path.loss);
  is_in_burst = random.DrawBernoulli(is_in_burst ? 1 - exit_probability : entry_probability);
  return is_in_burst;
}

}  // namespace

NetworkStages::NetworkStages(const Scenario& scenario)
    : scenario_(scenario), paths_(scenario.paths), counters_(scenario.nodes.size()) {
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const NodeSpec& spec = scenario.nodes[node];
    uplinks_.push_back({.fifo = Bottleneck(spec.uplink),
                        .random = FastRandom(scenario.seed, kUplinkStream + node),
                        .mtu = spec.mtu});
    downlinks_.push_back({.fifo = Bottleneck(spec.downlink),
                          .random = FastRandom(scenario.seed, kDownlinkStream + node),
                          .mtu = spec.mtu});
  }
  // Known in advance, a rate change also reaches the packets that are queued when it happens.
  for (const EventSpec& event : scenario.events) {
    ApplyRates(event);
  }
}

StageResult NetworkStages::CrossUplink(NodeIndex node, Duration arrival, uint32_t size) {
  return CrossAccessLink(scenario_.nodes[node], uplinks_[node], counters_[node].uplink, arrival,
                         size);
}

StageResult NetworkStages::CrossDownlink(NodeIndex node, Duration arrival, uint32_t size) {
  return CrossAccessLink(scenario_.nodes[node], downlinks_[node], counters_[node].downlink, arrival,
                         size);
}

StageResult NetworkStages::CrossAccessLink(const NodeSpec& spec, AccessLink& link,
                                           AccessCounters& counters, Duration arrival,
                                           uint32_t size) {
  if (link.is_blocked) {
    return {.drop = DropReason::kIsolated};
  }
  if (size > link.mtu) {
    return {.drop = DropReason::kTooLarge};
  }
  const auto passage = link.fifo.Enqueue(arrival, size);
  if (!passage) {
    ++counters.overflow_count;
    return {.drop = DropReason::kOverflow};
  }
  ++counters.packet_count;
  counters.byte_count += size;
  counters.total_queue_delay += passage->queue_delay;
  if (link.random.DrawBernoulli(spec.loss)) {
    return {.drop = DropReason::kRandomLoss};
  }
  Duration departure = passage->departure + spec.access_delay;
  if (spec.jitter > 0s) {
    departure += Scale(spec.jitter, link.random.DrawFraction());
  }
  link.last_departure = spec.jitter_reorders ? departure : std::max(link.last_departure, departure);
  return {.departure = link.last_departure, .queue_delay = passage->queue_delay};
}

NetworkStages::CoreLink& NetworkStages::GetCoreLink(size_t path_index) {
  if (const auto found = core_links_.find(path_index); found != core_links_.end()) {
    return found->second;
  }
  CoreLink link{.random = FastRandom(scenario_.seed, kCoreStream + path_index)};
  if (const PathSpec& path = paths_[path_index]; path.HasBottleneck()) {
    link.fifo.emplace(path.GetBottleneck());
  }
  return core_links_.emplace(path_index, std::move(link)).first->second;
}

StageResult NetworkStages::CrossCore(NodeIndex source, NodeIndex destination, Duration arrival,
                                     uint32_t size, uint32_t batch_id) {
  const size_t path_index =
      scenario_.GetPathIndex(scenario_.nodes[source].site, scenario_.nodes[destination].site);
  const PathSpec& path = paths_[path_index];
  if (!path.IsReachable()) {
    return {.drop = DropReason::kUnreachable};
  }
  CoreLink& link = GetCoreLink(path_index);
  StageResult result{.departure = arrival};
  if (link.fifo) {
    const auto passage = link.fifo->Enqueue(arrival, size);
    if (!passage) {
      return {.drop = DropReason::kOverflow};
    }
    result = {.departure = passage->departure, .queue_delay = passage->queue_delay};
  }
  // Other packets may come between those of a batch, so its decision depends on its ID alone.
  const bool is_lost =
      path.has_batch_loss && batch_id != 0
          ? FastRandom(scenario_.seed, kBatchStream + (uint64_t{source} << 32) + batch_id)
                .DrawBernoulli(path.loss)
          : DrawLoss(path, link.random, link.is_in_loss_burst);
  if (is_lost) {
    return {.drop = DropReason::kRandomLoss};
  }
  result.departure += path.rtt / 2;
  if (link.random.DrawBernoulli(path.reorder)) {
    result.departure += kReorderDelay;
  }
  result.is_duplicated = link.random.DrawBernoulli(path.duplicate);
  if (link.random.DrawBernoulli(path.corrupt)) {
    result.corruption = 1 + static_cast<uint32_t>(link.random.DrawIndex(1U << 30));
  }
  return result;
}

bool NetworkStages::HasCoreBottleneck(NodeIndex source, NodeIndex destination) const {
  return paths_[scenario_.GetPathIndex(scenario_.nodes[source].site,
                                       scenario_.nodes[destination].site)]
      .HasBottleneck();
}

const CapacityCurve& NetworkStages::GetUplinkCapacity(NodeIndex node) const {
  return uplinks_[node].fifo.GetCapacity();
}

const CapacityCurve& NetworkStages::GetDownlinkCapacity(NodeIndex node) const {
  return downlinks_[node].fifo.GetCapacity();
}

void NetworkStages::ApplyRates(const EventSpec& event) {
  for (const NodeIndex node : event.nodes) {
    ApplyRateEvent(event, uplinks_[node].fifo.GetCapacity(), downlinks_[node].fifo.GetCapacity());
  }
}

void NetworkStages::ApplyPath(const EventSpec& event, SiteIndex from, SiteIndex to) {
  const size_t path_index = scenario_.GetPathIndex(from, to);
  CoreLink& link = GetCoreLink(path_index);
  PathSpec& path = paths_[path_index];
  path.ApplyEvent(event);
  if (!path.HasBottleneck()) {
    link.fifo.reset();
  } else if (!link.fifo || event.path_buffer) {
    link.fifo.emplace(path.GetBottleneck());
  } else if (event.path_rate) {
    link.fifo->GetCapacity().SetRate(event.time, path.rate);
  }
}

void NetworkStages::ApplyEvent(const EventSpec& event) {
  ApplyRates(event);
  for (const auto& [first, second] : event.site_pairs) {
    ApplyPath(event, first, second);
    ApplyPath(event, second, first);
  }
  for (const NodeIndex node : event.nodes) {
    AccessLink& uplink = uplinks_[node];
    AccessLink& downlink = downlinks_[node];
    if (event.action == EventAction::kSetMtu) {
      uplink.mtu = event.blocks_outbound ? event.mtu : uplink.mtu;
      downlink.mtu = event.blocks_inbound ? event.mtu : downlink.mtu;
    } else if (event.action == EventAction::kIsolate) {
      uplink.is_blocked |= event.blocks_outbound;
      downlink.is_blocked |= event.blocks_inbound;
    } else if (event.action == EventAction::kHeal) {
      uplink.is_blocked = downlink.is_blocked = false;
    }
  }
}

}  // namespace vantage::testbed
