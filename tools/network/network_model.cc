#include "network/network_model.h"

#include <utility>

namespace vantage::testbed {

NetworkModel::NetworkModel(const Scenario& scenario, std::vector<bool> is_local)
    : stages_(scenario), is_local_(std::move(is_local)) {
  is_local_.resize(scenario.nodes.size(), true);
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
  steps_.push({.time = time, .sequence = next_sequence_++, .slot = slot, .stage = stage});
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
  const StageResult result = stages_.CrossUplink(packet.source, now, packet.size);
  // Without a shared FIFO the core path can be crossed ahead of time, which saves a heap operation.
  const bool must_wait = stages_.HasCoreBottleneck(packet.source, packet.destination);
  const uint32_t slot = StorePacket(std::move(packet));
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
  const StageResult result =
      stages_.CrossCore(packet.source, packet.destination, packet.time, packet.size);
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

void NetworkModel::Receive(NetworkPacket packet) {
  const Duration arrival = packet.time;
  Schedule(StorePacket(std::move(packet)), Stage::kDownlink, arrival);
}

std::optional<NetworkPacket> NetworkModel::Poll(Duration now) {
  while (GetNextDeadline() <= now) {
    const Step step = steps_.top();
    steps_.pop();
    if (step.stage == Stage::kExit) {
      return TakePacket(step.slot);
    }
    if (step.stage == Stage::kCore) {
      CrossCore(step.slot, step.time);
      continue;
    }
    const NetworkPacket& packet = packets_[step.slot];
    if (ApplyResult(step.slot, stages_.CrossDownlink(packet.destination, step.time, packet.size))) {
      Schedule(step.slot, Stage::kExit, packet.time);
    }
  }
  return std::nullopt;
}

}  // namespace vantage::testbed
