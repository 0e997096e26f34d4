#include "emulator/tunnel.h"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>

#include "emulator/node_namespace.h"

namespace vantage::testbed {
namespace {

constexpr uint8_t kVersion = 4;
constexpr size_t kHeaderSize = 5;

using RecordBuffer = std::array<uint8_t, kEmulatedMtu + 32>;

constexpr int kSocketBufferSize = 32 << 20;
// Bounds how long reading can postpone deliveries.
constexpr int kMaxReadCount = 32;
// A longer one may be a step of the wall clock. Uncorrected, it only makes a clock exchange slow.
constexpr Duration kMaxSocketDelay = 2ms;
constexpr Duration kMaintenanceInterval = 100ms;
// The first exchanges, one per maintenance interval, establish the drift. Fewer then suffice.
constexpr uint64_t kInitialClockExchangeCount = 128;
constexpr Duration kClockRequestInterval = 450ms;
// Every peer gets a datagram once in this many intervals (10 s). That keeps neighbour caches and
// overlay networks from delaying the first packet after a pause.
constexpr size_t kKeepaliveIntervalCount = 100;

sockaddr_in ResolveHost(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &results); status != 0) {
    throw std::runtime_error(fmt::format("resolve host {}: {}", host, gai_strerror(status)));
  }
  sockaddr_in address{};
  std::memcpy(&address, results->ai_addr, sizeof(address));
  freeaddrinfo(results);
  address.sin_port = htons(port);
  return address;
}

void WriteTime(ByteWriter& writer, Instant time) {
  writer.WriteU64(static_cast<uint64_t>(time.time_since_epoch().count()));
}

Instant ReadTime(ByteReader& reader) {
  return Instant(Duration(static_cast<int64_t>(reader.ReadU64())));
}

}  // namespace

Tunnel::Tunnel(const Scenario& scenario, const MachineOptions& machine)
    : machine_(machine),
      forwarding_table_(scenario, machine.placement, machine.hosts.size(), machine.host_index,
                        machine.uses_forwarding),
      socket_(
          AdoptDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      batcher_(machine.hosts.size(),
               [this](size_t destination, ByteView batch) {
                 SendDatagram(hosts_[destination], DatagramType::kBatch, batch);
                 ++batch_count_;
               }),
      receive_buffer_(kHeaderSize + PacketBatcher::kMaxBatchSize),
      next_keepalive_host_(machine.host_index) {
  for (const std::string& host : machine.hosts) {
    hosts_.push_back(ResolveHost(host, machine.port));
  }
  for (const int option : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    CheckSystemCall(setsockopt(socket_.Get(), SOL_SOCKET, option, &kSocketBufferSize, sizeof(int)),
                    "set the tunnel's socket buffer size");
  }
  const auto* local = reinterpret_cast<const sockaddr*>(&hosts_.at(machine.host_index));
  CheckSystemCall(
      bind(socket_.Get(), local, sizeof(sockaddr_in)),
      fmt::format("bind the tunnel to {}:{}", machine.hosts[machine.host_index], machine.port));
}

void Tunnel::QueuePacket(const NetworkPacket& packet, Instant now) {
  RecordBuffer buffer;
  ByteWriter writer(buffer);
  const Instant due(packet.time);
  WriteTime(writer, due + clock_.GetOffset(due));
  writer.WriteU32(packet.corruption);
  writer.WriteU32(packet.source);
  writer.WriteU32(packet.destination);
  writer.WriteBlob(packet.data);
  QueueRecord(writer.GetWritten(), packet.destination, due, now);
  ++sent_count_;
}

void Tunnel::QueueRecord(ByteView record, NodeIndex destination, Instant due, Instant now) {
  batcher_.AddRecord(forwarding_table_.ChooseNextHop(machine_.placement[destination], due, now),
                     record, due, now);
}

void Tunnel::ReceivePackets(const PacketHandler& handle_packet) {
  for (int index = 0; index < kMaxReadCount; ++index) {
    sockaddr_in sender{};
    socklen_t sender_size = sizeof(sender);
    const ssize_t size = recvfrom(socket_.Get(), receive_buffer_.data(), receive_buffer_.size(), 0,
                                  reinterpret_cast<sockaddr*>(&sender), &sender_size);
    if (size < 0) {
      return;
    }
    ByteReader reader(ByteView(receive_buffer_).first(static_cast<size_t>(size)));
    if (reader.ReadU8() == kVersion) {
      HandleDatagram(sender, reader, handle_packet);
    }
  }
}

void Tunnel::HandleDatagram(const sockaddr_in& sender, ByteReader& reader,
                            const PacketHandler& handle_packet) {
  const auto type = static_cast<DatagramType>(reader.ReadU8());
  const size_t host_index = reader.ReadU16();
  if (const bool can_forward = reader.ReadU8() != 0; host_index < hosts_.size()) {
    forwarding_table_.RecordArrival(host_index, ReadMachineClock(), can_forward);
  }
  if (type == DatagramType::kBatch) {
    HandleBatch(reader, handle_packet);
    return;
  }
  const Duration socket_delay = ReadSocketDelay();
  const Instant now = ReadMachineClock();
  const Instant time = ReadTime(reader);
  if (type == DatagramType::kClockRequest && reader.IsComplete()) {
    RecordBuffer buffer;
    ByteWriter writer(buffer);
    WriteTime(writer, time + socket_delay);
    WriteTime(writer, now);
    SendDatagram(sender, DatagramType::kClockReply, writer.GetWritten());
  } else if (type == DatagramType::kClockReply) {
    const Instant reference = ReadTime(reader);
    if (reader.IsComplete()) {
      ++clock_reply_count_;
      clock_.AddExchange(time, reference, now - socket_delay);
    }
  }
}

Duration Tunnel::ReadSocketDelay() const {
  timespec time{};
  // The first call fails, and enables timestamps.
  if (ioctl(socket_.Get(), SIOCGSTAMPNS, &time) != 0) {
    return {};
  }
  const Instant arrival = TimestampConverter().ToMachineTime(time);
  const Duration delay = ReadMachineClock() - arrival;
  return delay > 0ns && delay < kMaxSocketDelay ? delay : 0ns;
}

void Tunnel::HandleBatch(ByteReader& reader, const PacketHandler& handle_packet) {
  const Instant now = ReadMachineClock();
  const Duration offset = clock_.GetOffset(now);
  while (!reader.IsEmpty()) {
    const ByteView records = reader.PeekRemaining();
    const Instant due = ReadTime(reader) - offset;
    NetworkPacket packet{.time = due.time_since_epoch()};
    packet.corruption = reader.ReadU32();
    packet.source = reader.ReadU32();
    packet.destination = reader.ReadU32();
    const ByteView data = reader.ReadBlob();
    if (!reader.IsValid() || data.size() > kEmulatedMtu ||
        std::max(packet.source, packet.destination) >= machine_.placement.size()) {
      return;
    }
    if (machine_.placement[packet.destination] != machine_.host_index) {
      QueueRecord(records.first(records.size() - reader.PeekRemaining().size()), packet.destination,
                  due, now);
      ++forwarded_count_;
      continue;
    }
    packet.data = CopyBytes(data);
    packet.size = static_cast<uint32_t>(data.size());
    ++received_count_;
    handle_packet(std::move(packet));
  }
}

void Tunnel::SendDueDatagrams(Instant now) {
  if (now >= next_maintenance_) {
    SendMaintenance(now);
    next_maintenance_ = now + kMaintenanceInterval;
  }
  batcher_.SendDueBatches(now);
}

void Tunnel::SendMaintenance(Instant now) {
  if (!IsReference() && now >= next_clock_request_) {
    next_clock_request_ =
        now + (clock_reply_count_ < kInitialClockExchangeCount ? 0ms : kClockRequestInterval);
    RecordBuffer buffer;
    ByteWriter writer(buffer);
    WriteTime(writer, ReadMachineClock());
    SendDatagram(hosts_.back(), DatagramType::kClockRequest, writer.GetWritten());
  }
  for (size_t count = 0; count <= hosts_.size() / kKeepaliveIntervalCount; ++count) {
    SendDatagram(hosts_[++next_keepalive_host_ % hosts_.size()], DatagramType::kKeepalive, {});
  }
}

bool Tunnel::IsSynchronized() const { return IsReference() || clock_.HasEstimate(); }

void Tunnel::SendDatagram(const sockaddr_in& address, DatagramType type, ByteView body) {
  Bytes datagram = {kVersion, static_cast<uint8_t>(type)};
  ByteWriter writer(datagram);
  writer.WriteU16(static_cast<uint16_t>(machine_.host_index));
  writer.WriteU8(forwarding_table_.CanForward(ReadMachineClock()) ? 1 : 0);
  writer.WriteBytes(body);
  // A failure is a lost datagram, which the sent and received counts expose.
  sendto(socket_.Get(), datagram.data(), datagram.size(), 0,
         reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

}  // namespace vantage::testbed
