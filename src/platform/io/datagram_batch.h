#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/datagram_sink.h"

namespace vantage {

// Outgoing datagrams of one UDP socket. Consecutive datagrams of equal address and size become one
// GSO message, and all messages leave in one system call. What the kernel refuses is dropped.
class DatagramBatch {
 public:
  // `family` is that of `socket`.
  DatagramBatch(int socket, int family) : socket_(socket), family_(family) {}

  // As DatagramSink::GetBuffer().
  MutableByteView GetBuffer() { return {&buffer_[size_], kMaxDatagramSize}; }
  bool CanReach(const AddressPair& address) const;
  // Adds the first `size` bytes of the buffer, if CanReach(). The batch must not be full.
  void Append(const AddressPair& address, size_t size);
  // The next datagram starts a new message.
  void EndMessage() { is_message_open_ = false; }
  // Returns the number of datagrams that were dropped.
  size_t Flush();

  size_t GetMessageCount() const { return messages_.size(); }
  bool IsHalfFull() const { return 2 * size_ >= kCapacity; }
  bool IsFull() const {
    return datagram_count_ == kMaxDatagramCount || size_ + kMaxDatagramSize > kCapacity;
  }

 private:
  // Below the largest UDP payload, so that any run of datagrams fits one message.
  static constexpr size_t kCapacity = 65'000;
  // UDP_MAX_SEGMENTS of older kernels.
  static constexpr size_t kMaxDatagramCount = 64;

  // Datagrams of `segment_size` bytes each; the last may be shorter.
  struct Message {
    AddressPair address;
    size_t offset = 0;
    size_t size = 0;
    size_t segment_size = 0;
  };

  // Returns the number of leading messages that the kernel took. If that is 0, errno says why.
  size_t SendMessages(std::span<const Message> messages);
  void RetryMessage(const Message& message, int error_number);

  int socket_;
  int family_;
  // Flushes left until GSO is tried again after the kernel refused it.
  uint32_t segmentation_backoff_ = 0;
  bool is_message_open_ = false;
  size_t drop_count_ = 0;
  size_t size_ = 0;
  size_t datagram_count_ = 0;
  boost::container::static_vector<Message, kMaxDatagramCount> messages_;
  std::array<uint8_t, kCapacity> buffer_{};
};

}  // namespace vantage
