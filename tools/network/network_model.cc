#include "network/network_model.h"

#include <utility>

namespace vantage::testbed {
namespace {

// Disjoint from the FastRandom streams of NetworkStages.
constexpr uint64_t kWifiStream = 4ULL << 40;
constexpr int kSequenceBits = 44;

}  // namespace

NetworkModel::NetworkModel(const Scenario& scenario, std::vector<bool> is_local)
    : stages_(scenario), is_local_(std::move(is_local)) {
  is_local_.resize(scenario.nodes.size(), true);
  for (const NodeSpec& node : scenario.nodes) {
    const FastRandom random(scenario.seed, kWifiStream + wifi_media_.size());
    wifi_media_.push_back(node.wifi ? std::make_unique<WifiMedium>(*node.wifi, random) : nullptr);
  }
}

uint32_t NetworkModel::StorePacket(NetworkPacket packet) {
  if (free_slots_.empty()) {
    packets_.push_back(std::move(packet));
    return static_cast<uint32_t>(packets_.size() - 1);
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  packets_[slot] = std::move(packet);
  return slot;
}

NetworkPacket NetworkModel::TakePacket(uint32_t slot) {
  free_slots_.push_back(slot);
  return std::move(packets_[slot]);
}

void NetworkModel::Schedule(uint32_t slot, Stage stage, Duration time) {
  // Simultaneous arrivals are ordered by source, which does not depend on the division into shards.
  const uint64_t source_rank = stage == Stage::kDownlink ? packets_[slot].source + 1 : 0;
  steps_.push({.time = time,
               .sequence = (source_rank << kSequenceBits) + next_sequence_++,
               .slot = slot,
               .stage = stage});
}

bool NetworkModel::ApplyResult(uint32_t slot, const StageResult& result) {
  if (result.drop) {
    const NetworkPacket packet = TakePacket(slot);
    if (drop_handler_) {
      drop_handler_(packet, *result.drop);
    }
    return false;
  }
  packets_[slot].time = result.departure;
  packets_[slot].queue_delay += result.queue_delay;
  return true;
}

void NetworkModel::Send(NetworkPacket packet, Duration now) {
  const NodeIndex source = packet.source;
  packet.time = now;
  const uint32_t slot = StorePacket(std::move(packet));
  if (wifi_media_[source]) {
    EnqueueOnWifi(source, slot, /*is_upstream=*/true);
  } else {
    CrossUplink(slot, now);
  }
}

void NetworkModel::EnqueueOnWifi(NodeIndex node, uint32_t slot, bool is_upstream) {
  WifiMedium& medium = *wifi_media_[node];
  const NetworkPacket& packet = packets_[slot];
  const bool was_idle = medium.GetNextDeadline() == kNever;
  if (!medium.Enqueue(packet.time,
                      {.slot = slot, .size = packet.size, .is_upstream = is_upstream})) {
    ApplyResult(slot, {.drop = DropReason::kOverflow});
  } else if (was_idle) {
    Schedule(node, Stage::kWifiDeadline, medium.GetNextDeadline());
  }
}

void NetworkModel::HandleWifiDeadline(NodeIndex node, Duration now) {
  WifiMedium& medium = *wifi_media_[node];
  const std::optional<WifiMedium::Frame> frame = medium.HandleDeadline();
  if (medium.GetNextDeadline() != kNever) {
    Schedule(node, Stage::kWifiDeadline, medium.GetNextDeadline());
  }
  if (!frame) {
    return;
  }
  ApplyResult(frame->slot,
              {.departure = now,
               .queue_delay = now - packets_[frame->slot].time - medium.GetAirtime(*frame)});
  if (frame->is_upstream) {
    CrossUplink(frame->slot, now);
  } else {
    Schedule(frame->slot, Stage::kExit, now);
  }
}

void NetworkModel::CrossUplink(uint32_t slot, Duration now) {
  const NetworkPacket& packet = packets_[slot];
  const StageResult result = stages_.CrossUplink(packet.source, now, packet.size);
  // Without a shared FIFO the core path can be crossed ahead of time, which saves a heap operation.
  const bool must_wait = stages_.HasCoreBottleneck(packet.source, packet.destination);
  if (!ApplyResult(slot, result)) {
    return;
  }
  if (must_wait) {
    Schedule(slot, Stage::kCore, result.departure);
  } else {
    CrossCore(slot, now);
  }
}

void NetworkModel::CrossCore(uint32_t slot, Duration now) {
  NetworkPacket& packet = packets_[slot];
  const StageResult result = stages_.CrossCore(packet.source, packet.destination, packet.time,
                                               packet.size, packet.batch_id);
  if (!ApplyResult(slot, result)) {
    return;
  }
  packet.corruption = result.corruption;
  const bool is_local = is_local_[packet.destination];
  const Stage next_stage = is_local ? Stage::kDownlink : Stage::kExit;
  const Duration next_time = is_local ? packet.time : now;
  Schedule(slot, next_stage, next_time);
  if (result.is_duplicated) {
    Schedule(StorePacket(packet), next_stage, next_time);
  }
}

void NetworkModel::CrossDownlink(uint32_t slot, Duration now) {
  const NetworkPacket& packet = packets_[slot];
  if (ApplyResult(slot, stages_.CrossDownlink(packet.destination, now, packet.size))) {
    Schedule(slot, wifi_media_[packet.destination] ? Stage::kWifiDownstream : Stage::kExit,
             packet.time);
  }
}

void NetworkModel::Receive(NetworkPacket packet) {
  const Duration arrival = packet.time;
  Schedule(StorePacket(std::move(packet)), Stage::kDownlink, arrival);
}

std::optional<NetworkPacket> NetworkModel::Poll(Duration now) {
  while (GetNextDeadline() <= now) {
    const Step step = steps_.top();
    steps_.pop();
    switch (step.stage) {
      case Stage::kCore:
        CrossCore(step.slot, step.time);
        break;
      case Stage::kDownlink:
        CrossDownlink(step.slot, step.time);
        break;
      case Stage::kWifiDownstream:
        EnqueueOnWifi(packets_[step.slot].destination, step.slot, /*is_upstream=*/false);
        break;
      case Stage::kWifiDeadline:
        HandleWifiDeadline(step.slot, step.time);
        break;
      case Stage::kExit:
        return TakePacket(step.slot);
    }
  }
  return std::nullopt;
}

}  // namespace vantage::testbed
