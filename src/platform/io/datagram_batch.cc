#include "io/datagram_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <utility>

#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr uint32_t kSegmentationBackoffFlushCount = 1024;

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

bool DatagramBatch::CanReach(const AddressPair& address) const {
  return family_ != AF_INET || address.remote.IsIpv4();
}

void DatagramBatch::Append(const AddressPair& address, size_t size) {
  if (!CanReach(address)) {
    return;
  }
  Message* last = !is_message_open_ || messages_.empty() ? nullptr : &messages_.back();
  is_message_open_ = true;
  if (segmentation_backoff_ == 0 && last != nullptr && last->address == address &&
      size <= last->segment_size) {
    last->size += size;
    is_message_open_ = size == last->segment_size;
  } else {
    messages_.push_back({.address = address, .offset = size_, .size = size, .segment_size = size});
  }
  size_ += size;
  ++datagram_count_;
}

size_t DatagramBatch::Flush() {
  if (segmentation_backoff_ > 0) {
    --segmentation_backoff_;
  }
  std::span<const Message> remainder(messages_.data(), messages_.size());
  while (!remainder.empty()) {
    size_t handled_count = SendMessages(remainder);
    if (handled_count == 0) {
      RetryMessage(remainder.front(), errno);
      handled_count = 1;
    }
    remainder = remainder.subspan(handled_count);
  }
  messages_.clear();
  size_ = 0;
  datagram_count_ = 0;
  return std::exchange(drop_count_, 0);
}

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

// The device may lack checksum offload, which GSO needs; the leading segments may exceed its MTU;
// or the host may have lost the source address. Each datagram gets its own attempts.
void DatagramBatch::RetryMessage(const Message& message, int error_number) {
  if (error_number == EIO) {
    segmentation_backoff_ = kSegmentationBackoffFlushCount;
  }
  for (size_t offset = 0; offset < message.size; offset += message.segment_size) {
    const size_t size = std::min(message.segment_size, message.size - offset);
    Message single{.address = message.address,
                   .offset = message.offset + offset,
                   .size = size,
                   .segment_size = size};
    if (error_number == EAGAIN) {
      ++drop_count_;
    } else if (SendMessages({&single, 1}) == 0) {
      single.address.local = {};
      drop_count_ += errno == EAGAIN || SendMessages({&single, 1}) == 0 ? 1 : 0;
    }
  }
}

}  // namespace vantage
