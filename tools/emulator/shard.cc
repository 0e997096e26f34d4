#include "emulator/shard.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "emulator/ip_packet.h"
#include "network/workload.h"

namespace vantage::testbed {
namespace {

// Bounds how long reading can postpone deliveries.
constexpr int kMaxReadNodeCount = 256;
// The kernel samples CPU use at its own tick. At a constant phase to that, the samples would miss
// the emulator and the programs that it wakes.
constexpr Duration kTickSkew = 1us;
constexpr Duration kMaxLateness = 20ms;
// Packets are read well ahead of their delivery, so inputs are polled instead of causing wake-ups.
constexpr Duration kMaxPollInterval = 1ms;
constexpr Duration kMinStallDuration = 1ms;

}  // namespace

Shard::Shard(ShardContext& context, uint32_t index, Instant origin)
    : context_(context),
      scenario_(context.scenario),
      index_(index),
      tunnel_(index == 0 ? context.tunnel.get() : nullptr),
      poll_interval_(kMaxPollInterval),
      devices_(scenario_.nodes.size()),
      epoll_(AdoptDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      outputs_(context.plan.shard_count) {
  for (const PathSpec& path : scenario_.paths) {
    LimitPollInterval(path.rtt);
  }
  for (const auto& [node, devices] : context.devices) {
    if (context.plan.node_shards[node] == index) {
      nodes_.push_back(node);
      devices_[node] = &devices;
      epoll_event event{.events = EPOLLIN, .data = {.u32 = node}};
      CheckSystemCall(
          epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, devices.capture.GetDescriptor(), &event),
          "epoll_ctl");
    }
  }
  SetOrigin(origin);
}

void Shard::Run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const Instant wake_time = ComputeWakeTime();
    context_.mailboxes[index_].TakeContents(wake_time, input_);
    const Duration start_time = ReadScenarioTime();
    RunIteration();
    const Duration end_time = ReadScenarioTime();
    CheckLateness(wake_time - origin_, end_time);
    busy_time_ += end_time - start_time;
    SampleStatistics();
    for (std::packaged_task<void()>& task : input_.tasks) {
      task();
    }
  }
}

void Shard::SetOrigin(Instant origin) {
  std::vector<bool> is_local(scenario_.nodes.size());
  for (const NodeIndex node : nodes_) {
    is_local[node] = true;
  }
  origin_ = origin;
  model_ = std::make_unique<NetworkModel>(scenario_, std::move(is_local));
  model_time_ = ReadScenarioTime();
  stalls_.clear();
  results_ = {};
  next_sample_time_ = 0s;
  sampled_byte_counts_.assign(scenario_.nodes.size(), 0);
}

void Shard::ApplyEvent(EventSpec event) {
  event.time = model_time_;
  LimitPollInterval(event.rtt.value_or(kNever));
  model_->ApplyEvent(event);
}

std::map<NodeIndex, NodeCounters> Shard::ListCounters() const {
  std::map<NodeIndex, NodeCounters> counters;
  for (const NodeIndex node : nodes_) {
    counters[node] = model_->GetCounters(node);
  }
  return counters;
}

Instant Shard::ComputeWakeTime() const {
  const Duration tick = context_.tick - kTickSkew;
  const Duration next_poll = model_time_ + std::max(poll_interval_ - tick, 0ns);
  const Instant deadline =
      origin_ +
      std::max(model_time_, std::min({model_->GetNextDeadline(), next_sample_time_, next_poll}));
  // Each shard has its own phase, so that they do not all wake their programs at once.
  const Duration phase = tick * index_ / std::ssize(outputs_);
  return deadline + tick - ((deadline.time_since_epoch() + phase) % tick);
}

void Shard::RunIteration() {
  for (NetworkPacket& packet : input_.packets) {
    RoutePacket(std::move(packet));
  }
  if (tunnel_ != nullptr) {
    tunnel_->ReceivePackets([this](NetworkPacket packet) {
      timing_.transit_lateness.AddSample(
          std::max<Duration>(ReadMachineClock() - Instant(packet.time), 0s));
      RoutePacket(std::move(packet));
    });
  }
  // The model does not pass a time before which packets may still be unread.
  const Duration now = ReadScenarioTime();
  for (NetworkPacket& packet : ReadFromNodes()) {
    AdvanceModel(packet.time);
    model_->Send(std::move(packet), model_time_);
  }
  AdvanceModel(now);
  for (size_t shard = 0; shard < outputs_.size(); ++shard) {
    context_.mailboxes[shard].PostPackets(outputs_[shard]);
  }
  if (tunnel_ != nullptr) {
    tunnel_->SendDueDatagrams(ReadMachineClock());
  }
}

void Shard::LimitPollInterval(Duration rtt) {
  // A packet between two shards waits for a poll in each.
  poll_interval_ = std::min(poll_interval_, rtt / (outputs_.size() > 1 ? 4 : 2));
}

std::vector<NetworkPacket> Shard::ReadFromNodes() {
  std::array<epoll_event, kMaxReadNodeCount> events;
  const int event_count = std::max(0, epoll_wait(epoll_.Get(), events.data(), events.size(), 0));
  std::vector<NetworkPacket> packets;
  for (const epoll_event event : std::span(events).first(static_cast<size_t>(event_count))) {
    const NodeIndex source = event.data.u32;
    Duration time = model_time_;
    devices_[source]->capture.ReadPackets([&](MutableByteView packet, Instant send_time) {
      // When Linux translates a UDP GSO batch for a device without checksum offload, it leaves the
      // segments with wrong checksums. A separate NAT router would not.
      if (scenario_.nodes[source].nat != NatKind::kNone) {
        ClearUdpChecksum(packet);
      }
      if (const auto destination = FindDestinationNode(packet, scenario_.nodes.size())) {
        // Neither a step of the wall clock nor an error of its conversion may reorder packets.
        time = std::clamp(send_time - origin_, time, ReadScenarioTime());
        packets.push_back({.source = source,
                           .destination = *destination,
                           .size = static_cast<uint32_t>(packet.size()),
                           .data = CopyBytes(packet),
                           .time = time});
      }
    });
  }
  std::ranges::stable_sort(packets, {}, &NetworkPacket::time);
  return packets;
}

void Shard::RoutePacket(NetworkPacket packet) {
  const std::optional<uint32_t> shard = context_.plan.node_shards[packet.destination];
  if (shard.value_or(0) != index_) {
    outputs_[shard.value_or(0)].push_back(std::move(packet));
    return;
  }
  if (!shard) {
    tunnel_->QueuePacket(packet, origin_ + model_time_);
    return;
  }
  packet.time -= origin_.time_since_epoch();
  // The model would drop a packet that is later than its downlink's buffer is deep.
  if (const Duration lateness = model_time_ - packet.time; lateness > kMaxLateness) {
    timing_.error.AddSample(lateness);
    packet.time += lateness - kMaxLateness;
  }
  model_->Receive(std::move(packet));
}

void Shard::AdvanceModel(Duration time) {
  model_time_ = std::max(model_time_, time);
  while (std::optional<NetworkPacket> packet = model_->Poll(model_time_)) {
    if (devices_[packet->destination] != nullptr) {
      DeliverPacket(*packet);
    } else {
      packet->time += origin_.time_since_epoch();
      RoutePacket(*std::move(packet));
    }
  }
}

void Shard::DeliverPacket(NetworkPacket& packet) {
  if (packet.corruption != 0) {
    CorruptPayload(packet.data, packet.corruption);
  }
  timing_.error.AddSample(ReadScenarioTime() - packet.time);
  // This runs the destination's network stack and wakes its program, which is most of the work.
  const int tun = devices_[packet.destination]->node_namespace.GetTunDescriptor();
  if (write(tun, packet.data.data(), packet.data.size()) < 0) {
    ++failed_write_count_;
  }
}

void Shard::CheckLateness(Duration due_time, Duration now) {
  if (tunnel_ != nullptr) {
    tunnel_->RecordLateness(origin_ + now, now - due_time);
  }
  if (now - due_time > std::max(kMinStallDuration, 2 * context_.tick) && now > scenario_.warmup &&
      due_time < scenario_.duration + kDrainTimeout) {
    AppendStall({.begin = due_time, .end = now}, stalls_);
  }
}

void Shard::SampleStatistics() {
  if (ReadScenarioTime() < next_sample_time_) {
    return;
  }
  timing_.busy_fraction = std::max(timing_.busy_fraction, ToSeconds(std::exchange(busy_time_, 0s)));
  if (next_sample_time_ <= scenario_.warmup) {
    timing_ = {};
  }
  for (const NodeIndex node : nodes_) {
    const uint64_t byte_count = model_->GetCounters(node).uplink.byte_count;
    const uint64_t previous_count = std::exchange(sampled_byte_counts_[node], byte_count);
    if (next_sample_time_ > 0s) {
      results_.sent_bytes[node].push_back(byte_count - previous_count);
    }
  }
  next_sample_time_ = next_sample_time_ < scenario_.duration ? next_sample_time_ + 1s : kNever;
}

}  // namespace vantage::testbed
