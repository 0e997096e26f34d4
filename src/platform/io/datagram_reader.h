#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace vantage {

// One datagram, or several of one source that GRO coalesced.
struct ReceivedMessage {
  AddressPair address;
  // The kernel's receive time on the wall clock.
  std::optional<Duration> timestamp;
  // The size of each datagram in `data`; the last may be shorter.
  size_t segment_size = 0;
  MutableByteView data;
};

// A bounded FIFO of messages that were read from one UDP socket.
class DatagramReader {
 public:
  // `socket` must outlive the reader. A negative value yields no messages.
  explicit DatagramReader(int socket);
  ~DatagramReader();

  // Appends the socket's messages with one system call. Returns true if it appended any.
  bool ReadMessages();
  // True if the last ReadMessages() had no room for all that the socket may hold.
  bool HasBacklog() const { return has_backlog_; }

  bool IsEmpty() const { return begin_ == end_; }
  // The data stays valid until the next ReadMessages().
  const ReceivedMessage& GetFront() const;
  void PopFront() { ++begin_; }

 private:
  struct Buffers;

  int socket_;
  std::unique_ptr<Buffers> buffers_;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool has_backlog_ = false;
};

}  // namespace vantage
