#include "io/mesh_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "io/socket.h"
#include "io/socket_address.h"
#include "wire/link_packet.h"

namespace vantage {
namespace {

// A backlog is read five times per turn. The node must finish the resulting work within that turn,
// so that an overload queues in the socket, where LoadMonitor measures it.
constexpr int kMaxBatchesPerRead = 2;

void SetMeshOptions(int socket, int family) {
  // The forced variants exceed net.core.rmem_max and wmem_max, and need CAP_NET_ADMIN.
  for (const auto& [forced, plain] :
       {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)}) {
    if (!SetSocketOption(socket, SOL_SOCKET, forced, MeshSocket::kRequestedBufferSize)) {
      SetSocketOption(socket, SOL_SOCKET, plain, MeshSocket::kRequestedBufferSize);
    }
  }
  SetSocketOption(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  SetSocketOption(socket, IPPROTO_UDP, UDP_GRO, 1);
  SetSocketOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
  SetSocketOption(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (family == AF_INET) {
    SetSocketOption(socket, IPPROTO_IP, IP_PKTINFO, 1);
    return;
  }
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  SetSocketOption(socket, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

Descriptor OpenUdpSocket(int family) {
  return Descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool BindMeshSocket(int socket, const SocketAddress& address) {
  SetMeshOptions(socket, GetFamily(address));
  const NativeAddress native = NativeAddress::From(address, GetFamily(address));
  return bind(socket, &native.generic, native.GetSize()) == 0;
}

// Returns a second socket on the port of `main_socket` that receives its bulk packets and reply
// fragments, or no descriptor if the kernel cannot steer them. `main_socket` was bound without
// SO_REUSEPORT, so that a second daemon on the same port fails.
Descriptor OpenBulkSocket(int main_socket) {
  // Returns the index of the receiving socket, in the order of binding.
  std::array<sock_filter, 10> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kBulkFlagsMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kBulkFlags, 5, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kFragmentFlagsMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kFragmentFlags, 0, 3),
      // A batch that GRO has coalesced may include the end of the reply.
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxDatagramSize, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  const SocketAddress address = GetLocalAddress(main_socket);
  Descriptor result = OpenUdpSocket(GetFamily(address));
  const bool is_steering = SetSocketOption(main_socket, SOL_SOCKET, SO_REUSEPORT, 1) &&
                           SetSocketOption(result.Get(), SOL_SOCKET, SO_REUSEPORT, 1) &&
                           BindMeshSocket(result.Get(), address) &&
                           setsockopt(result.Get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                                      sizeof(program)) == 0;
  return is_steering ? std::move(result) : Descriptor();
}

std::array<uint32_t, SK_MEMINFO_VARS> ReadMemoryInfo(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

}  // namespace

Result<Descriptor> MeshSocket::Bind(const SocketAddress& address) {
  SocketAddress bind_address =
      IsUnspecified(address) ? SocketAddress{.port = address.port} : address;
  Descriptor result = OpenUdpSocket(GetFamily(bind_address));
  if (!result.IsOpen() && address.IsIpv4()) {
    // The kernel has no IPv6.
    bind_address = address;
    result = OpenUdpSocket(AF_INET);
  }
  if (result.IsOpen() && BindMeshSocket(result.Get(), bind_address)) {
    return result;
  }
  const int error_number = errno;
  return MakeSystemError("cannot listen on UDP " + address.ToString(), error_number);
}

MeshSocket::MeshSocket(EventLoop& loop, Descriptor socket, Receiver receiver)
    : loop_(loop),
      receiver_(std::move(receiver)),
      socket_(loop, std::move(socket), [this](Readiness) { ReceiveDatagrams(); }),
      bulk_socket_(loop, OpenBulkSocket(socket_.Get()), [this](Readiness) { ReceiveDatagrams(); }),
      sender_(loop, socket_.Get(), GetFamily(GetAddress()), GetStageThreadCount()),
      reader_(socket_.Get()),
      bulk_reader_(bulk_socket_.Get()),
      read_timer_(loop.GetRuntime(), [this] { ReceiveDatagrams(); }) {
  timestamp_converter_.UpdateOffset();
  timestamp_converter_.ForgetEarlierOffsets();
  ScheduleRead(std::nullopt);
}

void MeshSocket::SendDatagram(const AddressPair& address, size_t size) {
  if (IsBulkData(GetBuffer().first(size))) {
    moderator_.HandleBulkSent(loop_.GetRuntime().GetNow());
  }
  sender_.SendDatagram(address, size);
}

void MeshSocket::SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) {
  moderator_.HandleBulkSent(loop_.GetRuntime().GetNow());
  sender_.SendRun(address, run);
}

// Sending wakes other threads, which may preempt this one. A busy loop needs the larger batches.
void MeshSocket::FinishBurst() {
  if (!loop_.IsBusy() && !loop_.IsBatching()) {
    sender_.Flush();
  } else {
    sender_.FlushIfHalfFull();
  }
  loop_.UpdateTime();
}

SocketAddress MeshSocket::GetAddress() const { return GetLocalAddress(socket_.Get()); }

MeshSocketStatistics MeshSocket::GetStatistics() const {
  const auto memory = ReadMemoryInfo(socket_.Get());
  return {.receive_buffer_size = memory[SK_MEMINFO_RCVBUF],
          .receive_drop_count = uint64_t{memory[SK_MEMINFO_DROPS]} +
                                ReadMemoryInfo(bulk_socket_.Get())[SK_MEMINFO_DROPS],
          .send_drop_count = sender_.GetDropCount()};
}

// A turn of the event loop sends more than one batch holds. If it also read only one, a busy node
// would drop acknowledgments and then spend its time on needless retransmissions.
void MeshSocket::ReceiveDatagrams() {
  int batch_count = 0;
  while (ReceiveBatch() && ++batch_count < kMaxBatchesPerRead) {
  }
}

bool MeshSocket::ReceiveBatch() {
  // A link reports a gap in its sequence numbers as loss, so no datagram may overtake one in the
  // other socket. That holds once a read finds nothing new since the other socket's last read.
  reader_.ReadMessages();
  while (bulk_reader_.ReadMessages() && reader_.ReadMessages()) {
  }
  timestamp_converter_.UpdateOffset();
  loop_.UpdateTime();
  const Instant now = loop_.GetRuntime().GetNow();
  size_t bulk_size = 0;
  bool is_mid_reply = false;
  while (DatagramReader* reader = SelectReader()) {
    is_mid_reply = reader == &bulk_reader_ && IsReplyFragment(reader->GetFront().data);
    bulk_size += reader == &bulk_reader_ && !is_mid_reply ? reader->GetFront().data.size() : 0;
    batching_policy_.AddSource(reader->GetFront().address.remote);
    DeliverMessage(reader->GetFront());
    reader->PopFront();
  }
  loop_.SetBatchInterval(batching_policy_.UpdateInterval(now), now + BatchingPolicy::kWindow);
  std::optional<Instant> read_time =
      moderator_.HandleRead(now, bulk_size, loop_.GetRuntime().GetBatchGrid());
  if (is_mid_reply && !read_time) {
    read_time = now + ReadModerator::kMaxInterval;
  }
  const bool has_backlog = reader_.HasBacklog() || bulk_reader_.HasBacklog();
  if (!has_backlog) {
    timestamp_converter_.ForgetEarlierOffsets();
  }
  // With a deadline of `now`, a flood would keep Runtime::RunExpiredTimers() from returning.
  ScheduleRead(has_backlog ? std::optional(now + 1ns) : read_time);
  return reader_.HasBacklog();
}

DatagramReader* MeshSocket::SelectReader() {
  if (reader_.IsEmpty()) {
    return reader_.HasBacklog() || bulk_reader_.IsEmpty() ? nullptr : &bulk_reader_;
  }
  if (bulk_reader_.IsEmpty()) {
    return bulk_reader_.HasBacklog() ? nullptr : &reader_;
  }
  return bulk_reader_.GetFront().timestamp < reader_.GetFront().timestamp ? &bulk_reader_
                                                                          : &reader_;
}

void MeshSocket::DeliverMessage(const ReceivedMessage& message) {
  const Instant now = loop_.GetRuntime().GetNow();
  last_receive_time_ =
      message.timestamp
          ? std::clamp(timestamp_converter_.Convert(*message.timestamp), last_receive_time_, now)
          : now;
  if (ByteReader reader(message.data);
      loop_.GetRuntime().GetBatchGrid().IsActive() && ReadLinkHeader(reader).is_large_message) {
    moderator_.HandleLargeMessageRead(now);
  }
  MutableByteView remainder = message.data;
  do {
    const size_t size = std::min(remainder.size(), message.segment_size);
    receiver_(last_receive_time_, message.address, remainder.first(size));
    remainder = remainder.subspan(size);
  } while (!remainder.empty());
}

void MeshSocket::ScheduleRead(std::optional<Instant> read_time) {
  socket_.Wait(Readiness::kReadable);
  read_timer_.ArmAt(read_time.value_or(kDistantFuture));
  if (read_time) {
    bulk_socket_.CancelWaits();
  } else if (bulk_socket_.Get() >= 0) {
    bulk_socket_.Wait(Readiness::kReadable);
  }
}

}  // namespace vantage
