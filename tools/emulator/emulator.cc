#include "emulator/emulator.h"

#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>
#include <stdexcept>
#include <thread>

#include "emulator/ip_packet.h"

namespace vantage::testbed {
namespace {

// Bounds how long reading can postpone deliveries.
constexpr int kMaxReadNodeCount = 256;
constexpr int kMaxWriterCount = 8;
// With fewer, a writer thread would take the only other core from the programs under test.
constexpr int kMinCoreCountForWriterThreads = 4;
// A packet that is this much later than its tick shows that the main thread has fallen behind.
constexpr Duration kMaxInlineLateness = 100us;
// The kernel samples CPU use at its own tick. At a constant phase to that, the samples would miss
// the emulator and the programs that it wakes.
constexpr Duration kTickSkew = 1us;
constexpr Duration kMaxLateness = 20ms;
// Packets are read well ahead of their delivery, so inputs are polled instead of causing wake-ups.
constexpr Duration kMaxPollInterval = 1ms;

int CountCores() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

}  // namespace

Emulator::Emulator(const Scenario& scenario, MachineOptions machine, Duration tick)
    : scenario_(scenario),
      machine_(std::move(machine)),
      tick_(tick - kTickSkew),
      poll_interval_(kMaxPollInterval),
      epoll_(AdoptDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  const bool is_distributed = machine_.hosts.size() > 1;
  if (!is_distributed) {
    machine_.placement.assign(scenario.nodes.size(), machine_.host_index);
  }
  if (machine_.placement.size() != scenario.nodes.size() ||
      (is_distributed && std::ranges::max(machine_.placement) >= machine_.hosts.size())) {
    throw std::runtime_error(fmt::format("placement must give each of {} nodes an index below {}",
                                         scenario.nodes.size(), machine_.hosts.size()));
  }
  if (is_distributed) {
    tunnel_.emplace(scenario, machine_);
  }
  for (const PathSpec& path : scenario.paths) {
    LimitPollInterval(path.rtt);
  }
  // The writers leave half of the cores to the programs under test.
  const int core_count = CountCores();
  for (int count = std::clamp(core_count / 2, 1, kMaxWriterCount); count > 0; --count) {
    writers_.emplace_back(timing_error_, core_count < kMinCoreCountForWriterThreads
                                             ? kNever
                                             : tick + kMaxInlineLateness);
  }
  node_writers_.resize(scenario.nodes.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (machine_.placement[node] == machine_.host_index) {
      const auto entry = namespaces_.emplace(node, GetNodeAddress(node)).first;
      const int capture = captures_.emplace(node, entry->second).first->second.GetDescriptor();
      epoll_event event{.events = EPOLLIN, .data = {.u32 = node}};
      CheckSystemCall(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, capture, &event), "epoll_ctl");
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
    threads.emplace_back([capture = captures_.extract(captures_.begin()),
                          node_namespace = namespaces_.extract(namespaces_.begin())]() mutable {
      capture = {};
      node_namespace = {};
    });
  }
}

void Emulator::RunUntilReadable(int descriptor) {
  while (!RunIteration(descriptor)) {
  }
}

void Emulator::RunUntilSynchronized(Duration timeout) {
  const Instant deadline = ReadMachineClock() + timeout;
  while (tunnel_ && !tunnel_->IsSynchronized()) {
    if (ReadMachineClock() > deadline) {
      throw std::runtime_error(fmt::format("no clock reply from {} on UDP port {} within {} s",
                                           machine_.hosts.back(), machine_.port,
                                           ToSeconds(timeout)));
    }
    RunIteration(/*descriptor=*/-1);
  }
}

void Emulator::SetOrigin(Instant origin) {
  std::vector<bool> is_local(scenario_.nodes.size());
  for (const auto& [node, node_namespace] : namespaces_) {
    is_local[node] = true;
  }
  origin_ = origin;
  model_ = std::make_unique<NetworkModel>(scenario_, std::move(is_local));
  model_time_ = ReadScenarioTime();
  results_ = {};
  next_sample_time_ = 0s;
  sampled_byte_counts_.clear();
}

void Emulator::ApplyEvent(EventSpec event) {
  event.time = model_time_;
  LimitPollInterval(event.rtt.value_or(kNever));
  model_->ApplyEvent(event);
}

uint64_t Emulator::ReadUnintendedDropCount() const {
  uint64_t count = 0;
  for (const PacketWriter& writer : writers_) {
    count += writer.GetDropCount();
  }
  for (const auto& [node, capture] : captures_) {
    count += capture.ReadDropCount();
  }
  return count;
}

bool Emulator::RunIteration(int descriptor) {
  const bool is_readable = SleepUntilNextDeadline(descriptor);
  if (tunnel_) {
    ReadFromTunnel();
  }
  // The model does not pass a time before which packets may still be unread.
  const Duration now = ReadScenarioTime();
  for (NetworkPacket& packet : ReadFromNodes()) {
    AdvanceModel(packet.time);
    model_->Send(std::move(packet), model_time_);
  }
  AdvanceModel(now);
  for (PacketWriter& writer : writers_) {
    writer.Flush();
  }
  if (tunnel_) {
    tunnel_->SendDueDatagrams(ReadMachineClock());
  }
  SampleStatistics();
  return is_readable;
}

bool Emulator::SleepUntilNextDeadline(int descriptor) const {
  const Duration next_poll = model_time_ + std::max(poll_interval_ - tick_, 0ns);
  Instant deadline = origin_ + std::min({model_->GetNextDeadline(), next_sample_time_, next_poll});
  deadline += tick_ - deadline.time_since_epoch() % tick_;
  const Duration sleep = std::max(deadline - ReadMachineClock(), 0ns);
  const timespec timeout{.tv_sec = sleep / 1s, .tv_nsec = (sleep % 1s).count()};
  pollfd input{.fd = descriptor, .events = POLLIN};
  // The only failure is EINTR, after this process was stopped and continued.
  return ppoll(&input, 1, &timeout, nullptr) > 0;
}

void Emulator::LimitPollInterval(Duration rtt) {
  poll_interval_ = std::min(poll_interval_, rtt / 2);
}

std::vector<NetworkPacket> Emulator::ReadFromNodes() {
  static std::array<epoll_event, kMaxReadNodeCount> events;
  const int event_count = std::max(0, epoll_wait(epoll_.Get(), events.data(), events.size(), 0));
  std::vector<NetworkPacket> packets;
  for (const epoll_event event : std::span(events).first(static_cast<size_t>(event_count))) {
    const NodeIndex source = event.data.u32;
    Duration time = model_time_;
    captures_.at(source).ReadPackets([&](MutableByteView packet, Instant send_time) {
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

void Emulator::ReadFromTunnel() {
  tunnel_->ReceivePackets([this](NetworkPacket packet) {
    packet.time -= origin_.time_since_epoch();
    const Duration lateness = std::max<Duration>(ReadScenarioTime() - packet.time, 0s);
    transit_lateness_.AddSample(lateness);
    // The model would drop a packet that is later than its downlink's buffer is deep.
    if (lateness > kMaxLateness) {
      timing_error_.AddSample(lateness);
      packet.time += lateness - kMaxLateness;
    }
    model_->Receive(std::move(packet));
  });
}

void Emulator::AdvanceModel(Duration time) {
  model_time_ = std::max(model_time_, time);
  while (std::optional<NetworkPacket> packet = model_->Poll(model_time_)) {
    const auto destination = namespaces_.find(packet->destination);
    if (destination == namespaces_.end()) {
      packet->time += origin_.time_since_epoch();
      tunnel_->QueuePacket(*packet, origin_ + model_time_);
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
