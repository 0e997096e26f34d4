#include "io/datagram_reader.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "io/native_address.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr size_t kMaxMessageCount = 64;
// The most that GRO coalesces.
constexpr size_t kMaxMessageSize = 65'536;
constexpr size_t kPaddingSize = 1536;
constexpr size_t kControlSize =
    CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int));

template <typename T>
T ReadControlValue(const cmsghdr& header) {
  T value;
  std::memcpy(&value, CMSG_DATA(&header), sizeof(value));
  return value;
}

void ParseControlMessages(msghdr& message, ReceivedMessage& result) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    const auto has_type = [header](int level, int type) {
      return header->cmsg_level == level && header->cmsg_type == type;
    };
    if (has_type(IPPROTO_IPV6, IPV6_PKTINFO)) {
      result.address.local =
          std::bit_cast<IpAddress>(ReadControlValue<in6_pktinfo>(*header).ipi6_addr);
    } else if (has_type(IPPROTO_IP, IP_PKTINFO)) {
      const in_addr address = ReadControlValue<in_pktinfo>(*header).ipi_addr;
      result.address.local = SocketAddress::FromIpv4(ntohl(address.s_addr), 0).ip;
    } else if (has_type(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      const auto time = ReadControlValue<timespec>(*header);
      result.timestamp = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    } else if (has_type(IPPROTO_UDP, UDP_GRO)) {
      result.segment_size = ReadControlValue<int>(*header);
    }
  }
}

}  // namespace

struct DatagramReader::Buffers {
  struct Slot {
    NativeAddress source;
    iovec vector;
    alignas(cmsghdr) std::array<uint8_t, kControlSize> control;
  };

  // recvmmsg() overwrites the lengths of each header that it fills.
  void ResetHeader(size_t index) {
    Slot& slot = slots[index];
    slot.vector = {.iov_base = data[index].data(), .iov_len = kMaxMessageSize};
    headers[index].msg_hdr = {.msg_name = &slot.source,
                              .msg_namelen = sizeof(slot.source),
                              .msg_iov = &slot.vector,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
  }

  std::array<mmsghdr, kMaxMessageCount> headers;
  std::array<ReceivedMessage, kMaxMessageCount> messages;
  std::array<Slot, kMaxMessageCount> slots;
  // Never initialized, so only the pages that datagrams reach become resident. The padding maps
  // consecutive datagrams to different sets of the cache.
  std::array<std::array<uint8_t, kMaxMessageSize + kPaddingSize>, kMaxMessageCount> data;
};

DatagramReader::DatagramReader(int socket)
    : socket_(socket), buffers_(std::make_unique_for_overwrite<Buffers>()) {
  for (size_t index = 0; index < kMaxMessageCount; ++index) {
    buffers_->ResetHeader(index);
  }
}

DatagramReader::~DatagramReader() = default;

bool DatagramReader::ReadMessages() {
  if (IsEmpty()) {
    begin_ = end_ = 0;
  }
  const size_t count = std::max(
      0, recvmmsg(socket_, buffers_->headers.data() + end_, kMaxMessageCount - end_, 0, nullptr));
  for (size_t index = end_; index < end_ + count; ++index) {
    mmsghdr& header = buffers_->headers[index];
    const Buffers::Slot& slot = buffers_->slots[index];
    buffers_->messages[index] = {.address = {.remote = ToSocketAddress(slot.source.generic)},
                                 .segment_size = kMaxMessageSize,
                                 .data = {buffers_->data[index].data(), header.msg_len}};
    ParseControlMessages(header.msg_hdr, buffers_->messages[index]);
    buffers_->ResetHeader(index);
  }
  end_ += count;
  has_backlog_ = end_ == kMaxMessageCount;
  return count > 0;
}

const ReceivedMessage& DatagramReader::GetFront() const { return buffers_->messages[begin_]; }

}  // namespace vantage
