#include "io/mesh_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>

#include "io/datagram_batch.h"
#include "io/socket.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr size_t kMessagesPerTurn = 64;
// The most that GRO coalesces.
constexpr size_t kMaxMessageSize = 65'536;
constexpr size_t kControlSize =
    CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int));

struct MessageMetadata {
  IpAddress local{};
  std::optional<Duration> timestamp;
  size_t segment_size = kMaxMessageSize;
};

template <typename T>
T ReadControlValue(const cmsghdr& header) {
  T value;
  std::memcpy(&value, CMSG_DATA(&header), sizeof(value));
  return value;
}

MessageMetadata ParseMetadata(msghdr& message) {
  MessageMetadata metadata;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    const auto is = [header](int level, int type) {
      return header->cmsg_level == level && header->cmsg_type == type;
    };
    if (is(IPPROTO_IPV6, IPV6_PKTINFO)) {
      metadata.local = std::bit_cast<IpAddress>(ReadControlValue<in6_pktinfo>(*header).ipi6_addr);
    } else if (is(IPPROTO_IP, IP_PKTINFO)) {
      const in_addr address = ReadControlValue<in_pktinfo>(*header).ipi_addr;
      metadata.local = SocketAddress::FromIpv4(ntohl(address.s_addr), 0).ip;
    } else if (is(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      const auto time = ReadControlValue<timespec>(*header);
      metadata.timestamp = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    } else if (is(IPPROTO_UDP, UDP_GRO)) {
      metadata.segment_size = ReadControlValue<int>(*header);
    }
  }
  return metadata;
}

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

}  // namespace

struct MeshSocket::ReceiveBuffers {
  struct Slot {
    NativeAddress source;
    iovec vector;
    alignas(cmsghdr) std::array<uint8_t, kControlSize> control;
    // Never initialized, so only the pages that datagrams reach become resident.
    std::array<uint8_t, kMaxMessageSize> data;
  };

  // recvmmsg() overwrites the lengths of each header that it fills.
  void ResetHeader(size_t index) {
    Slot& slot = slots[index];
    slot.vector = {.iov_base = slot.data.data(), .iov_len = slot.data.size()};
    headers[index].msg_hdr = {.msg_name = &slot.source,
                              .msg_namelen = sizeof(slot.source),
                              .msg_iov = &slot.vector,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
  }

  std::array<mmsghdr, kMessagesPerTurn> headers;
  std::array<Slot, kMessagesPerTurn> slots;
};

Result<Descriptor> MeshSocket::Bind(const SocketAddress& address) {
  SocketAddress bind_address =
      IsUnspecified(address) ? SocketAddress{.port = address.port} : address;
  Descriptor result = OpenUdpSocket(GetFamily(bind_address));
  if (!result.IsOpen() && address.IsIpv4()) {
    // The kernel has no IPv6.
    bind_address = address;
    result = OpenUdpSocket(AF_INET);
  }
  if (result.IsOpen()) {
    SetMeshOptions(result.Get(), GetFamily(bind_address));
    const NativeAddress native = NativeAddress::From(bind_address, GetFamily(bind_address));
    if (bind(result.Get(), &native.generic, native.GetSize()) == 0) {
      return result;
    }
  }
  const int error_number = errno;
  return MakeSystemError("cannot listen on UDP " + address.ToString(), error_number);
}

MeshSocket::MeshSocket(EventLoop& loop, Descriptor socket, Receiver receiver)
    : loop_(loop),
      receiver_(std::move(receiver)),
      socket_(loop, std::move(socket), [this](Readiness) { ReceiveDatagrams(); }),
      batch_(std::make_unique<DatagramBatch>(socket_.Get(), GetFamily(GetAddress()))),
      receive_buffers_(std::make_unique_for_overwrite<ReceiveBuffers>()) {
  for (size_t index = 0; index < kMessagesPerTurn; ++index) {
    receive_buffers_->ResetHeader(index);
  }
  timestamp_converter_.UpdateOffset();
  socket_.Wait(Readiness::kReadable);
}

MeshSocket::~MeshSocket() = default;

MutableByteView MeshSocket::GetBuffer() { return batch_->GetBuffer(); }

void MeshSocket::SendDatagram(const AddressPair& address, size_t size) {
  batch_->Append(address, size);
}

void MeshSocket::Flush() { batch_->Flush(); }

SocketAddress MeshSocket::GetAddress() const { return GetLocalAddress(socket_.Get()); }

MeshSocketStatistics MeshSocket::GetStatistics() const {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(socket_.Get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return {.receive_buffer_size = memory[SK_MEMINFO_RCVBUF],
          .receive_drop_count = memory[SK_MEMINFO_DROPS],
          .send_drop_count = batch_->GetDropCount()};
}

void MeshSocket::ReceiveDatagrams() {
  const size_t message_count = std::max(
      0, recvmmsg(socket_.Get(), receive_buffers_->headers.data(), kMessagesPerTurn, 0, nullptr));
  has_stale_timestamps_ |= timestamp_converter_.UpdateOffset();
  loop_.UpdateTime();
  const Instant now = loop_.GetRuntime().GetNow();
  for (size_t index = 0; index < message_count; ++index) {
    mmsghdr& header = receive_buffers_->headers[index];
    ReceiveBuffers::Slot& slot = receive_buffers_->slots[index];
    const MessageMetadata metadata = ParseMetadata(header.msg_hdr);
    last_receive_time_ =
        metadata.timestamp && !has_stale_timestamps_
            ? std::clamp(timestamp_converter_.Convert(*metadata.timestamp), last_receive_time_, now)
            : now;
    const AddressPair address{ToSocketAddress(slot.source.generic), metadata.local};
    MutableByteView remainder(slot.data.data(), header.msg_len);
    do {
      const size_t size = std::min(remainder.size(), metadata.segment_size);
      receiver_(last_receive_time_, address, remainder.first(size));
      remainder = remainder.subspan(size);
    } while (!remainder.empty());
    receive_buffers_->ResetHeader(index);
  }
  has_stale_timestamps_ &= message_count == kMessagesPerTurn;
  socket_.Wait(Readiness::kReadable);
}

}  // namespace vantage
