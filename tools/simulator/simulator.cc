#include "simulator/simulator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "directory/office_state.h"
#include "membership/name.h"
#include "simulator/machine.h"

namespace vantage::testbed {
namespace {

// A public address is 10.0.0.0 + (generation << kIndexBits) + index + 1.
constexpr uint32_t kPublicNetwork = 10U << 24;
constexpr int kIndexBits = 17;
constexpr uint32_t kGenerationCount = 128;
constexpr size_t kMaxSeedCount = 3;
// The cache should hold every member's certificate, record and credential.
constexpr size_t kCacheEntriesPerNode = 16;

// Selects other start times and random numbers for the nodes of the same scenario.
uint64_t GetPlaceboIndex() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  const char* text = std::getenv("VANTAGE_PLACEBO");
  return text == nullptr ? 0 : std::stoull(text);
}

}  // namespace

Simulator::Simulator(const Scenario& scenario, SimulatorOptions options)
    : scenario_(scenario),
      options_(std::move(options)),
      now_(-scenario.settle),
      network_(scenario, options_.shard_nodes),
      events_(scenario, [this](NodeIndex node) { return network_.GetCounters(node); }),
      authority_(scenario.seed),
      verification_cache_(std::make_shared<VerificationCache>(
          1024 + (kCacheEntriesPerNode * scenario.nodes.size()))),
      address_generations_(scenario.nodes.size()),
      machines_(scenario.nodes.size()) {
  network_.SetDropHandler([this](const NetworkPacket& packet, DropReason reason) {
    for (PacketObserver* observer : observers_) {
      observer->HandleDropped(packet, reason);
    }
  });
  FastRandom random(scenario.seed, (6ULL << 56) + GetPlaceboIndex());
  OfficeOrigin next_origin{.is_first_office = true};
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const NodeSpec& spec = scenario.nodes[node];
    Identity identity =
        authority_.CreateIdentity(spec.name, spec.is_office ? Role::kOffice : Role::kHome);
    if (options_.adjust_identity) {
      options_.adjust_identity(node, identity);
    }
    address_indexes_.push_back(static_cast<NodeIndex>(ids_.size()));
    address_owners_.push_back(address_indexes_.back());
    ids_.push_back(GetNodeId(identity.certificate.name));
    if (spec.is_office) {
      offices_.push_back(node);
    }
    const OfficeOrigin origin =
        std::exchange(next_origin, spec.is_office && next_origin.is_first_office
                                       ? OfficeOrigin{.certificates = {identity.certificate}}
                                       : next_origin);
    const Duration spread = spec.is_office ? std::min(options_.start_spread, kDefaultStartSpread)
                                           : options_.start_spread;
    const Duration start_time = now_ + Scale(spread, random.DrawFraction());
    if (IsLocal(node)) {
      machines_[node] = std::make_unique<Machine>(*this, node, std::move(identity));
      if (spec.is_office) {
        InitializeOfficeState(*machines_[node], origin);
      }
      Schedule(start_time, [this, node] { Restart(node); });
    }
  }
  if (!IsShard()) {
    Schedule(now_, [this] { PollEvents(); });
  }
}

Simulator::~Simulator() {
  for (const auto& machine : machines_) {
    if (machine) {
      machine->Kill();
    }
  }
}

UdpEndpoint Simulator::GetPublicEndpoint(NodeIndex node) const {
  const NodeIndex index = address_indexes_[node];
  return {.ip = kPublicNetwork + (uint32_t{address_generations_[index]} << kIndexBits) + index + 1,
          .port = Machine::kPort};
}

std::optional<NodeIndex> Simulator::FindOwner(uint32_t ip) const {
  const NodeIndex index = (ip % (1U << kIndexBits)) - 1;
  return index < machines_.size() && GetPublicEndpoint(address_owners_[index]).ip == ip
             ? std::optional(address_owners_[index])
             : std::nullopt;
}

NodeConfig Simulator::MakeConfig(NodeIndex node) const {
  NodeConfig config{.local_addresses = {machines_[node]->GetLocalAddress()},
                    .tuning = options_.tuning};
  const SiteIndex site = scenario_.nodes[node].site;
  // Consecutive offices from a different one for each node keep the seed graph connected.
  for (size_t step = 1; step <= offices_.size() && config.seeds.size() < kMaxSeedCount; ++step) {
    const NodeIndex office = offices_[(node + step) % offices_.size()];
    if (office != node && scenario_.GetPath(site, scenario_.nodes[office].site).IsReachable()) {
      config.seeds.push_back(GetAddress(office));
    }
  }
  if (options_.configure) {
    options_.configure(node, config);
  }
  return config;
}

void Simulator::PollEvents() {
  while (const std::optional<EventSpec> event = events_.Poll(now_)) {
    event_nodes_[event->index] = event->nodes;
    ApplyEvent(*event);
  }
  if (const Duration deadline = events_.GetNextDeadline(); deadline != kNever) {
    Schedule(deadline, [this] { PollEvents(); });
  }
}

void Simulator::ApplyEvent(EventSpec event) {
  event.time = now_;
  network_.ApplyEvent(event);
  for (const NodeIndex node : event.nodes) {
    if (!IsLocal(node)) {
      continue;
    }
    if (event.action == EventAction::kKill) {
      Kill(node);
    } else if (event.action == EventAction::kRestart) {
      Restart(node);
    } else if (event.action == EventAction::kPause) {
      Pause(node);
    } else if (event.action == EventAction::kResume) {
      Resume(node);
    }
  }
}

void Simulator::Schedule(Duration time, std::function<void()> callback) {
  callbacks_.emplace(std::max(time, now_), std::move(callback));
}

bool Simulator::RunStep(Duration limit) {
  const Duration callback_time = callbacks_.empty() ? kNever : callbacks_.begin()->first;
  const Duration wakeup_time = wakeups_.empty() ? kNever : wakeups_.top().first;
  const Duration next_time = std::min(
      {callback_time, wakeup_time, std::max(network_.GetNextDeadline(), network_resume_time_)});
  now_ = std::max(now_, std::min(next_time, limit));
  if (next_time > limit) {
    return false;
  }
  if (next_time == callback_time) {
    callbacks_.extract(callbacks_.begin()).mapped()();
  } else if (next_time == wakeup_time) {
    const NodeIndex node = wakeups_.top().second;
    wakeups_.pop();
    machines_[node]->HandleWakeup();
  } else if (const Duration resume_time = network_stalls_.GetResumeTime(now_); resume_time > now_) {
    network_resume_time_ = resume_time;
  } else if (std::optional<NetworkPacket> packet = network_.Poll(now_)) {
    if (!IsLocal(packet->destination)) {
      exported_packets_.push_back(*std::move(packet));
    } else if (!filter_ || filter_(*packet)) {
      Deliver(*std::move(packet));
    }
    if (options_.network_timing_error > 0s && network_.GetNextDeadline() > now_) {
      // Log-logistic, with the exponent that makes p99 / p50 = 20.
      const double fraction = timing_error_random_.DrawFraction() * 0.9985;
      network_resume_time_ =
          now_ + Scale(options_.network_timing_error, std::pow(fraction / (1 - fraction), 0.65));
    }
  }
  return true;
}

void Simulator::RunUntil(Duration time) {
  while (RunStep(time)) {
  }
}

bool Simulator::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const Duration limit = now_ + timeout;
  while (!condition()) {
    if (!RunStep(limit)) {
      return condition();
    }
  }
  return true;
}

void Simulator::Transmit(NetworkPacket packet) {
  for (PacketObserver* observer : observers_) {
    observer->HandleSent(packet);
  }
  if (const Duration resume_time = network_stalls_.GetResumeTime(now_); resume_time > now_) {
    Schedule(resume_time, [this, packet = std::move(packet)]() mutable {
      network_.Send(std::move(packet), now_);
    });
  } else {
    network_.Send(std::move(packet), now_);
  }
}

void Simulator::Deliver(NetworkPacket packet) {
  packet.time = now_;
  for (PacketObserver* observer : observers_) {
    observer->HandleDelivered(packet);
  }
  if (!packet.data.empty()) {
    Machine& machine = *machines_[packet.destination];
    machine.Receive(std::move(packet));
  }
}

NetworkPacket Simulator::MakePacket(NodeIndex source, NodeIndex destination, Bytes data) const {
  return {
      .source = source,
      .destination = destination,
      .size = static_cast<uint32_t>(data.size()),
      .tag = Machine::PackAddresses(GetPublicEndpoint(source), GetPublicEndpoint(destination).port),
      .data = std::move(data)};
}

void Simulator::InjectPacket(Duration time, NetworkPacket packet) {
  Schedule(time, [this, packet = std::move(packet)]() mutable { Deliver(std::move(packet)); });
}

Node* Simulator::WakeNode(NodeIndex node) { return machines_[node]->Wake(); }
const Node* Simulator::FindNode(NodeIndex node) const { return machines_[node]->GetNode(); }
Application* Simulator::FindApplication(NodeIndex node) const {
  return machines_[node]->GetApplication();
}
Duration Simulator::GetCpuTime(NodeIndex node) const { return machines_[node]->GetCpuTime(); }
DiskImage& Simulator::GetDisk(NodeIndex node) { return machines_[node]->GetDisk(); }

SocketAddress Simulator::GetAddress(NodeIndex node) const {
  const UdpEndpoint endpoint = GetPublicEndpoint(node);
  return SocketAddress::FromIpv4(endpoint.ip, endpoint.port);
}

void Simulator::Kill(NodeIndex node) { machines_[node]->Kill(); }
void Simulator::Pause(NodeIndex node) { machines_[node]->SetPaused(true); }
void Simulator::Resume(NodeIndex node) { machines_[node]->SetPaused(false); }

void Simulator::Restart(NodeIndex node) {
  machines_[node]->Kill();
  machines_[node]->Start();
}

void Simulator::ChangeAddress(NodeIndex node) {
  CheckInvariant(!IsShard(), "an address changes only in a single-threaded run");
  uint8_t& generation = address_generations_[address_indexes_[node]];
  generation = (generation + 1) % kGenerationCount;
  machines_[node]->ClearNatMappings();
  if (scenario_.nodes[node].is_office) {
    for (const auto& machine : machines_) {
      machine->Reconfigure();
    }
  }
}

void Simulator::SwapAddresses(NodeIndex first, NodeIndex second) {
  CheckInvariant(!IsShard(), "an address changes only in a single-threaded run");
  std::swap(address_owners_[address_indexes_[first]], address_owners_[address_indexes_[second]]);
  std::swap(address_indexes_[first], address_indexes_[second]);
}

void Simulator::ReloadConfig(NodeIndex node) { machines_[node]->Reconfigure(); }

void Simulator::StepWallClock(NodeIndex node, std::chrono::seconds step) {
  machines_[node]->GetClock().StepWallClock(step);
}

}  // namespace vantage::testbed
