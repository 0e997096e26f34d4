#include "emulator/emulator.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <limits>
#include <span>
#include <stdexcept>
#include <thread>

#include "emulator/ip_packet.h"

namespace vantage::testbed {
namespace {

// Every other epoll token is a node index.
constexpr uint32_t kCallerToken = std::numeric_limits<uint32_t>::max();
// Bounds how long reading can postpone deliveries.
constexpr int kMaxBatchSize = 64;
constexpr int kMaxWriterCount = 8;
constexpr Duration kMaxLateness = 20ms;
constexpr Duration kMaxSleep = 1s;
// A wake-up costs as much as ten packets (up to 60 us in a virtual machine), so timed ones happen
// only at multiples of this.
constexpr Duration kTick = 200us;
// Packets cross the tunnel ahead of their time, so it is polled instead of causing wake-ups.
constexpr Duration kTunnelPollInterval = 1ms;

// Leaves half of the cores to the programs under test.
size_t ChooseWriterCount() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return static_cast<size_t>(std::clamp(CPU_COUNT(&cores) / 2, 1, kMaxWriterCount));
}

}  // namespace

Emulator::Emulator(const Scenario& scenario, MachineOptions machine)
    : scenario_(scenario),
      machine_(std::move(machine)),
      epoll_(AdoptDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  if (machine_.hosts.size() > 1) {
    tunnel_.emplace(machine_.hosts, machine_.host_index, machine_.port);
  } else {
    machine_.placement.assign(scenario.nodes.size(), machine_.host_index);
  }
  if (machine_.placement.size() != scenario.nodes.size() ||
      (tunnel_ && std::ranges::max(machine_.placement) >= machine_.hosts.size())) {
    throw std::runtime_error(fmt::format("placement must give each of {} nodes an index below {}",
                                         scenario.nodes.size(), machine_.hosts.size()));
  }
  for (size_t count = ChooseWriterCount(); count > 0; --count) {
    writers_.emplace_back(timing_error_);
  }
  node_writers_.resize(scenario.nodes.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (machine_.placement[node] == machine_.host_index) {
      const auto entry = namespaces_.emplace(node, GetNodeAddress(node)).first;
      WatchDescriptor(entry->second.GetTunDescriptor(), node);
      node_writers_[node] = &writers_[namespaces_.size() % writers_.size()];
    }
  }
  SetOrigin(ReadMachineClock());
}

Emulator::~Emulator() {
  writers_.clear();
  // Closing a TUN device waits about 60 ms for RCU grace periods, which concurrent closes share.
  std::vector<std::jthread> threads;
  while (!namespaces_.empty()) {
    threads.emplace_back(
        [entry = namespaces_.extract(namespaces_.begin())]() mutable { entry = {}; });
  }
}

void Emulator::RunUntilReadable(int descriptor) {
  WatchDescriptor(descriptor, kCallerToken);
  while (!RunIteration()) {
  }
  CheckSystemCall(epoll_ctl(epoll_.Get(), EPOLL_CTL_DEL, descriptor, nullptr), "epoll_ctl");
}

void Emulator::RunUntilSynchronized(Duration timeout) {
  const Instant deadline = ReadMachineClock() + timeout;
  while (tunnel_ && !tunnel_->IsSynchronized()) {
    if (ReadMachineClock() > deadline) {
      throw std::runtime_error(fmt::format("no clock reply from {} on UDP port {} within {} s",
                                           machine_.hosts[0], machine_.port, ToSeconds(timeout)));
    }
    RunIteration();
  }
}

void Emulator::SetOrigin(Instant origin) {
  std::vector<bool> is_local(scenario_.nodes.size());
  for (const auto& [node, node_namespace] : namespaces_) {
    is_local[node] = true;
  }
  origin_ = origin;
  model_ = std::make_unique<NetworkModel>(scenario_, std::move(is_local));
  results_ = {};
  next_sample_time_ = 0s;
  sampled_byte_counts_.clear();
}

void Emulator::ApplyEvent(EventSpec event) {
  event.time = ReadScenarioTime();
  model_->ApplyEvent(event);
}

uint64_t Emulator::ReadUnintendedDropCount() const {
  uint64_t count = 0;
  for (const PacketWriter& writer : writers_) {
    count += writer.GetDropCount();
  }
  for (const auto& [node, node_namespace] : namespaces_) {
    count += node_namespace.ReadQueueDropCount();
  }
  return count;
}

void Emulator::WatchDescriptor(int descriptor, uint32_t token) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = token}};
  CheckSystemCall(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

bool Emulator::RunIteration() {
  Instant deadline = origin_ + std::min(model_->GetNextDeadline(), next_sample_time_);
  if (tunnel_) {
    deadline = std::min(deadline, last_tunnel_poll_time_ + kTunnelPollInterval);
  }
  const Instant now = ReadMachineClock();
  const Duration rounding = kTick - deadline.time_since_epoch() % kTick;
  const Duration sleep = deadline <= now ? 0ns : std::min(deadline + rounding - now, kMaxSleep);
  const timespec timeout{.tv_sec = sleep / 1s, .tv_nsec = (sleep % 1s).count()};
  std::array<epoll_event, kMaxBatchSize> events{};
  // The only failure is EINTR, after this process was stopped and continued.
  const int event_count =
      std::max(0, epoll_pwait2(epoll_.Get(), events.data(), kMaxBatchSize, &timeout, nullptr));

  bool is_caller_readable = false;
  for (const epoll_event event : std::span(events).first(static_cast<size_t>(event_count))) {
    if (event.data.u32 == kCallerToken) {
      is_caller_readable = true;
    } else {
      ReadFromNode(event.data.u32);
    }
  }
  DeliverDuePackets();
  if (const Instant time = ReadMachineClock(); tunnel_ && time >= last_tunnel_poll_time_ + kTick) {
    last_tunnel_poll_time_ = time;
    ReadFromTunnel();
    tunnel_->SendDueDatagrams(time);
  }
  SampleStatistics();
  return is_caller_readable;
}

void Emulator::ReadFromNode(NodeIndex source) {
  const int tun = namespaces_.at(source).GetTunDescriptor();
  std::array<uint8_t, kEmulatedMtu> buffer{};
  for (int index = 0; index < kMaxBatchSize; ++index) {
    const ssize_t size = read(tun, buffer.data(), buffer.size());
    if (size < 0) {
      return;
    }
    const MutableByteView packet = MutableByteView(buffer).first(static_cast<size_t>(size));
    // When Linux translates a UDP GSO batch for a device without checksum offload, it leaves the
    // segments with wrong checksums. A separate NAT router would not.
    if (scenario_.nodes[source].nat != NatKind::kNone) {
      ClearUdpChecksum(packet);
    }
    if (const auto destination = FindDestinationNode(packet, scenario_.nodes.size())) {
      model_->Send({.source = source,
                    .destination = *destination,
                    .size = static_cast<uint32_t>(size),
                    .data = CopyBytes(packet)},
                   ReadScenarioTime());
    }
  }
}

void Emulator::ReadFromTunnel() {
  tunnel_->ReceivePackets([this](NetworkPacket packet) {
    if (packet.source < scenario_.nodes.size() && namespaces_.contains(packet.destination)) {
      packet.time -= origin_.time_since_epoch();
      const Duration lateness = std::max<Duration>(ReadScenarioTime() - packet.time, 0s);
      transit_lateness_.AddSample(lateness);
      // The model would drop a packet that is later than its downlink's buffer is deep.
      if (lateness > kMaxLateness) {
        timing_error_.AddSample(lateness);
        packet.time += lateness - kMaxLateness;
      }
      model_->Receive(std::move(packet));
    }
  });
}

void Emulator::DeliverDuePackets() {
  const Duration now = ReadScenarioTime();
  while (std::optional<NetworkPacket> packet = model_->Poll(now)) {
    const auto destination = namespaces_.find(packet->destination);
    if (destination == namespaces_.end()) {
      packet->time += origin_.time_since_epoch();
      tunnel_->QueuePacket(machine_.placement[packet->destination], *packet, origin_ + now);
      continue;
    }
    if (packet->corruption != 0) {
      CorruptPayload(packet->data, packet->corruption);
    }
    const int tun = destination->second.GetTunDescriptor();
    node_writers_[packet->destination]->Deliver(
        {.descriptor = tun, .packet = std::move(packet->data), .due = origin_ + packet->time},
        ReadMachineClock());
  }
  for (PacketWriter& writer : writers_) {
    writer.Flush();
  }
}

void Emulator::SampleStatistics() {
  if (ReadScenarioTime() < next_sample_time_) {
    return;
  }
  if (next_sample_time_ <= scenario_.warmup) {
    timing_error_.Clear();
    transit_lateness_.Clear();
  }
  for (const auto& [node, node_namespace] : namespaces_) {
    const uint64_t byte_count = model_->GetCounters(node).uplink.byte_count;
    const uint64_t previous_count = std::exchange(sampled_byte_counts_[node], byte_count);
    if (next_sample_time_ > 0s) {
      results_.sent_bytes[node].push_back(byte_count - previous_count);
    }
  }
  next_sample_time_ = next_sample_time_ < scenario_.duration ? next_sample_time_ + 1s : kNever;
}

}  // namespace vantage::testbed
