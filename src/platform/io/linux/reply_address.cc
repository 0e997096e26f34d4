#include "io/reply_address.h"

#include <bit>

#include "io/native_address.h"

namespace vantage {

static_assert(sizeof(ReplyAddress::Control) == CMSG_SPACE(sizeof(in6_pktinfo)));

std::optional<size_t> ReplyAddress::ReceiveDatagram(int socket, MutableByteView buffer) {
  iovec data{.iov_base = buffer.data(), .iov_len = buffer.size()};
  msghdr message{.msg_name = native_source_.data(),
                 .msg_namelen = sizeof(native_source_),
                 .msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = control_.size()};
  const ssize_t size = recvmsg(socket, &message, 0);
  if (size < 0) {
    return std::nullopt;
  }
  source_ = ToSocketAddress(std::bit_cast<NativeAddress>(native_source_).generic);
  control_size_ = message.msg_controllen;
  // The routing table chooses the reply's interface.
  if (cmsghdr* header = CMSG_FIRSTHDR(&message); header == nullptr) {
    control_size_ = 0;
  } else if (header->cmsg_level == IPPROTO_IP) {
    auto* info = reinterpret_cast<in_pktinfo*>(CMSG_DATA(header));
    *info = {.ipi_spec_dst = info->ipi_spec_dst};
  } else {
    reinterpret_cast<in6_pktinfo*>(CMSG_DATA(header))->ipi6_ifindex = 0;
  }
  return size;
}

void ReplyAddress::SendReply(int socket, ByteView datagram) {
  iovec data{.iov_base = const_cast<uint8_t*>(datagram.data()), .iov_len = datagram.size()};
  msghdr message{.msg_name = native_source_.data(),
                 .msg_namelen = std::bit_cast<NativeAddress>(native_source_).GetSize(),
                 .msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = control_size_};
  if (sendmsg(socket, &message, 0) < 0) {
    // A multicast or broadcast destination cannot be a source address.
    message.msg_controllen = 0;
    sendmsg(socket, &message, 0);
  }
}

}  // namespace vantage
