#include "io/datagram_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "io/native_address.h"

namespace vantage {
namespace {

// What an mmsghdr points to.
struct MessageStorage {
  NativeAddress destination;
  iovec vector;
  alignas(cmsghdr)
      std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(uint16_t))> control;
};

template <typename T>
void AppendControlValue(msghdr& message, int level, int type, const T& value) {
  auto* header = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) +
                                            message.msg_controllen);
  *header = {.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

}  // namespace

size_t DatagramBatch::SendMessages(std::span<const Message> messages) {
  std::array<mmsghdr, kMaxDatagramCount> headers;
  std::array<MessageStorage, kMaxDatagramCount> storage;
  for (size_t index = 0; index < messages.size(); ++index) {
    const Message& message = messages[index];
    storage[index] = {.destination = NativeAddress::From(message.address.remote, family_),
                      .vector = {.iov_base = &buffer_[message.offset], .iov_len = message.size}};
    msghdr& header = headers[index].msg_hdr;
    header = {.msg_name = &storage[index].destination,
              .msg_namelen = storage[index].destination.GetSize(),
              .msg_iov = &storage[index].vector,
              .msg_iovlen = 1,
              .msg_control = storage[index].control.data()};
    if (message.address.local != IpAddress{} && family_ == AF_INET) {
      const NativeAddress source = NativeAddress::From({.ip = message.address.local}, AF_INET);
      AppendControlValue(header, IPPROTO_IP, IP_PKTINFO,
                         in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
    } else if (message.address.local != IpAddress{}) {
      AppendControlValue(header, IPPROTO_IPV6, IPV6_PKTINFO,
                         in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(message.address.local)});
    }
    if (message.size > message.segment_size) {
      AppendControlValue(header, IPPROTO_UDP, UDP_SEGMENT,
                         static_cast<uint16_t>(message.segment_size));
    }
  }
  return std::max(0, sendmmsg(socket_, headers.data(), messages.size(), 0));
}

}  // namespace vantage
