#include "simulator/machine.h"

#include <algorithm>
#include <utility>

#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

// Each NAT has a private network of its own, in 172.16.0.0/12.
constexpr uint32_t kPrivateNetwork = 0xac100000;
constexpr uint32_t kIpAndUdpHeaderSize = 28;
// About 3 MB of full datagrams.
constexpr size_t kSocketQueueLimit = 2048;
// Reading and dropping this many stale datagrams costs as much as handling one.
constexpr uint64_t kDropsPerPacket = 6;
// About as in MeshSocket.
constexpr size_t kMaxDatagramsPerTurn = 512;
// MeshSocket reads the clock once for each batch of DatagramReader.
constexpr size_t kDatagramsPerBatch = 64;
// As RequestShortTimeSlices() asks for.
constexpr Duration kTimeSlice = 500us;
constexpr size_t kMaxFreeBufferCount = 1024;

NodeClock DrawClock(FastRandom& random, double max_drift_ppm) {
  // The offset exceeds any settling time, so instants are positive as on a real machine.
  const Duration offset = 48h + Scale(240h, random.DrawFraction());
  return {offset, max_drift_ppm * 1e-6 * ((2 * random.DrawFraction()) - 1)};
}

}  // namespace

Simulator::Machine::Machine(Simulator& simulator, NodeIndex index, Identity identity)
    : simulator_(simulator),
      index_(index),
      identity_(std::move(identity)),
      random_(simulator.scenario_.seed, (5ULL << 56) + index),
      clock_(DrawClock(random_, simulator.options_.max_drift_ppm)),
      cpu_(simulator.options_.packet_cost),
      stalls_(simulator.options_.process_stalls, {simulator.scenario_.seed, (13ULL << 56) + index},
              simulator.now_),
      process_random_(random_.DrawInteger()) {
  if (const NatKind kind = simulator.scenario_.nodes[index].nat; kind != NatKind::kNone) {
    nat_.emplace(kind);
  }
}

uint64_t Simulator::Machine::PackAddresses(UdpEndpoint source, uint16_t destination_port) {
  return (uint64_t{source.ip} << 32) | (uint64_t{source.port} << 16) | destination_port;
}

SocketAddress Simulator::Machine::GetLocalAddress() const {
  return SocketAddress::FromIpv4(
      nat_ ? kPrivateNetwork + index_ + 1 : simulator_.GetPublicEndpoint(index_).ip, kPort);
}

void Simulator::Machine::Start() {
  const Duration now = simulator_.now_;
  runtime_.emplace(process_random_, clock_.ToInstant(now), clock_.ToWallTime(now));
  if (simulator_.options_.shared_core_count > 0) {
    socket_.emplace(*runtime_);
    runtime_->SetTimerSlack(BatchGrid::kReadPeriod);
  }
  executor_.emplace(*runtime_,
                    simulator_.options_.is_single_core ? cpu_.GetSingleCoreTaskInterval() : 0s);
  node_ = std::make_unique<Node>(*runtime_, *this, *this, *this, identity_,
                                 simulator_.verification_cache_, simulator_.MakeConfig(index_));
  if (const auto& make_application = simulator_.options_.make_application) {
    application_ = make_application({.index = index_, .node = *node_, .runtime = *runtime_});
  }
  RequestRun(now);
}

void Simulator::Machine::Kill() {
  // Pausing first keeps the destructors from sending or saving anything.
  is_paused_ = true;
  application_.reset();
  executor_.reset();
  node_.reset();
  socket_.reset();
  runtime_.reset();
  receive_queue_.clear();
  ClearLoadErrors();
  ReleaseSharedCore();
  is_paused_ = false;
}

void Simulator::Machine::SetPaused(bool is_paused) {
  is_paused_ = is_paused && node_;
  if (is_paused_) {
    ReleaseSharedCore();
  }
  Wake();
}

void Simulator::Machine::UpdateClock() {
  process_time_ = std::max(process_time_, simulator_.now_);
  runtime_->SetTime(clock_.ToInstant(process_time_), clock_.ToWallTime(process_time_));
}

void Simulator::Machine::FinishBurst() {
  batches_.FinishBatch();
  ApplyPendingCost();
}

void Simulator::Machine::ApplyPendingCost() {
  if (cpu_.IsEnabled()) {
    process_time_ = std::max(process_time_, simulator_.now_ + cpu_.GetPendingCost());
    UpdateClock();
  }
}

Node* Simulator::Machine::Wake() {
  if (!IsRunning()) {
    return nullptr;
  }
  UpdateClock();
  RequestRun(simulator_.now_);
  return node_.get();
}

void Simulator::Machine::ClearNatMappings() {
  if (nat_) {
    nat_->Clear();
  }
}

void Simulator::Machine::Reconfigure() {
  needs_reconfiguration_ = true;
  Wake();
}

Duration Simulator::Machine::DrawWakeupLatency() {
  const Duration mean = simulator_.options_.wakeup_latency;
  return mean > 0s ? Scale(mean, random_.DrawExponential(1)) : 0s;
}

void Simulator::Machine::RequestRun(Duration time) {
  run_time_ = std::min(run_time_, time);
  if (run_time_ < wakeup_time_) {
    wakeup_time_ = run_time_;
    simulator_.wakeups_.emplace(wakeup_time_, index_);
  }
}

void Simulator::Machine::HandleWakeup() {
  if (simulator_.now_ != wakeup_time_) {
    return;
  }
  wakeup_time_ = kNever;
  if (!IsRunning()) {
    run_time_ = kNever;
  } else if (run_time_ <= simulator_.now_) {
    Run();
  } else {
    RequestRun(run_time_);
  }
}

void Simulator::Machine::RequestSharedCore() {
  if (core_state_ != CoreState::kSleeping) {
    return;
  }
  core_state_ = CoreState::kQueued;
  simulator_.shared_cores_.AcquireCore([this] {
    core_state_ = CoreState::kRunning;
    slice_end_time_ = simulator_.now_ + kTimeSlice;
    cpu_.RunWork(simulator_.now_, [this] { cpu_.AddWakeup(); });
    if (IsRunning()) {
      RequestRun(cpu_.GetIdleTime());
    } else {
      ReleaseSharedCore();
    }
  });
}

void Simulator::Machine::ReleaseSharedCore() {
  if (core_state_ == CoreState::kRunning) {
    core_state_ = CoreState::kSleeping;
    simulator_.Schedule(cpu_.GetIdleTime(), [this] { simulator_.shared_cores_.ReleaseCore(); });
  }
}

void Simulator::Machine::ReadDatagrams() {
  const size_t count =
      std::min(receive_queue_.size(), cpu_.IsEnabled() ? kMaxDatagramsPerTurn : kSocketQueueLimit);
  for (size_t index = 0; index < count; ++index) {
    if (index % kDatagramsPerBatch == 0) {
      ApplyPendingCost();
    }
    NetworkPacket& packet = receive_queue_[index];
    const AddressPair address{
        .remote = SocketAddress::FromIpv4(static_cast<uint32_t>(packet.tag >> 32),
                                          static_cast<uint16_t>(packet.tag >> 16)),
        .local = GetLocalAddress().ip};
    if (socket_) {
      socket_->HandleRead(packet.data);
    }
    const uint64_t stale_count = node_->GetCounters().stale_datagrams;
    node_->HandleDatagram(clock_.ToInstant(packet.time), address, packet.data);
    if (node_->GetCounters().stale_datagrams == stale_count || stale_count % kDropsPerPacket == 0) {
      cpu_.AddPacket();
    }
    if (simulator_.free_buffers_.size() < kMaxFreeBufferCount) {
      simulator_.free_buffers_.push_back(std::move(packet.data));
    }
  }
  receive_queue_.erase(receive_queue_.begin(),
                       receive_queue_.begin() + static_cast<ptrdiff_t>(count));
  if (socket_) {
    socket_->FinishRead(/*has_backlog=*/!receive_queue_.empty());
  }
}

void Simulator::Machine::Run() {
  const Duration now = simulator_.now_;
  run_time_ = kNever;
  if (const Duration resume_time = stalls_.GetResumeTime(now); resume_time > now) {
    RequestRun(resume_time);
    return;
  }
  if (socket_ && core_state_ != CoreState::kRunning) {
    if (cpu_.GetIdleTime() > now) {
      RequestRun(cpu_.GetIdleTime());
    } else {
      RequestSharedCore();
    }
    return;
  }
  UpdateClock();
  if (std::exchange(needs_reconfiguration_, false)) {
    node_->Reconfigure(simulator_.MakeConfig(index_));
  }
  if (cpu_.GetIdleTime() <= now && !std::exchange(has_read_datagrams_, true)) {
    cpu_.RunWork(now, [this] { ReadDatagrams(); });
  }
  if (cpu_.GetIdleTime() > now) {
    RequestRun(cpu_.GetIdleTime());
    return;
  }
  has_read_datagrams_ = false;
  cpu_.RunWork(now, [this] { node_->Poll(); });
  // A deadline in the past still costs time, so a busy loop cannot freeze the simulation.
  const Duration deadline = std::max(clock_.ToSimulationTime(node_->GetNextDeadline()), now + 1us);
  const bool is_readable = socket_ ? socket_->IsReadable() : !receive_queue_.empty();
  RequestRun(is_readable ? cpu_.GetIdleTime() : deadline + DrawWakeupLatency());
  // A process that does not sleep keeps its core for a time slice.
  if (run_time_ > cpu_.GetIdleTime() || cpu_.GetIdleTime() > slice_end_time_) {
    ReleaseSharedCore();
  }
}

void Simulator::Machine::Receive(NetworkPacket packet) {
  const UdpEndpoint source{.ip = static_cast<uint32_t>(packet.tag >> 32),
                           .port = static_cast<uint16_t>(packet.tag >> 16)};
  const auto port = static_cast<uint16_t>(packet.tag);
  const bool is_admitted = nat_ ? nat_->AdmitInbound(source, port, simulator_.now_) : port == kPort;
  if (!is_admitted || !node_ || receive_queue_.size() >= kSocketQueueLimit) {
    return;
  }
  if (packet.corruption != 0) {
    const size_t bit = packet.corruption % (8 * packet.data.size());
    packet.data[bit / 8] ^= 1U << (bit % 8);
  }
  receive_queue_.push_back(std::move(packet));
  if ((socket_ && !socket_->HandleArrival(receive_queue_.back().data)) || is_paused_) {
    return;
  }
  if (simulator_.options_.wakeup_latency == 0s) {
    Run();
  } else if (socket_ || receive_queue_.size() == 1) {
    RequestRun(simulator_.now_ + DrawWakeupLatency());
  }
}

void Simulator::Machine::SendDatagram(const AddressPair& address, size_t size) {
  const UdpEndpoint remote{.ip = ByteReader(ByteView(address.remote.ip).last(4)).ReadU32(),
                           .port = address.remote.port};
  const std::optional<NodeIndex> destination = simulator_.FindOwner(remote.ip);
  if (is_paused_ || !destination) {
    return;
  }
  cpu_.AddPacket();
  UdpEndpoint source = simulator_.GetPublicEndpoint(index_);
  if (nat_) {
    source.port = nat_->TranslateOutbound(remote, simulator_.now_);
  }
  NetworkPacket packet{.source = index_,
                       .destination = *destination,
                       .size = static_cast<uint32_t>(size) + kIpAndUdpHeaderSize,
                       .tag = PackAddresses(source, remote.port)};
  packet.batch_id = batches_.AddPacket(packet);
  if (std::vector<Bytes>& free_buffers = simulator_.free_buffers_; !free_buffers.empty()) {
    packet.data = std::move(free_buffers.back());
    free_buffers.pop_back();
  }
  const ByteView datagram = GetBuffer().first(size);
  packet.data.assign(datagram.begin(), datagram.end());
  if (socket_) {
    socket_->HandleSend(datagram);
    if (std::exchange(last_batch_id_, packet.batch_id) != packet.batch_id) {
      cpu_.AddGsoBatch();
    }
  }
  for (PacketObserver* observer : simulator_.observers_) {
    observer->HandleWritten(packet);
  }
  if (process_time_ > simulator_.now_) {
    simulator_.Schedule(process_time_, [this, packet = std::move(packet)]() mutable {
      simulator_.Transmit(std::move(packet));
    });
  } else {
    simulator_.Transmit(std::move(packet));
  }
}

Result<> Simulator::Machine::WriteValue(std::string_view name, ByteView value) {
  return is_paused_ ? Result<>() : MemoryStateStore::WriteValue(name, value);
}

void Simulator::Machine::Submit(std::function<void()> work, std::function<void()> completion) {
  executor_->Submit(
      [this, work = std::move(work)] {
        cpu_.RunBackgroundWork(work, simulator_.options_.is_single_core);
      },
      std::move(completion));
}

}  // namespace vantage::testbed
