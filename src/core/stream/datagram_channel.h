#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/range_set.h"
#include "stream/buffer_budget.h"
#include "wire/stream_frames.h"

namespace vantage {

// The unreliable datagrams of one stream, in both directions: queues, fragmentation, reassembly and
// removal of duplicates.
class DatagramChannel {
 public:
  // Adds one to `dropped_count` for each datagram that a full queue drops.
  DatagramChannel(BufferAccount& account, uint64_t& dropped_count)
      : account_(account), dropped_count_(dropped_count) {}
  DatagramChannel(const DatagramChannel&) = delete;
  DatagramChannel& operator=(const DatagramChannel&) = delete;
  ~DatagramChannel() { account_.Refund(GetAllocatedBytes()); }

  // If `retains`, the first datagrams that leave are kept for Rewind(), until ReleaseRetained().
  void Send(ByteView datagram, bool retains = false);
  // Drops about `byte_count` bytes of the oldest unsent datagrams, but keeps the newest one and
  // more than `min_size` bytes.
  void DropOutgoing(size_t byte_count, size_t min_size);
  // Queues the retained datagrams again. Call only if the peer has delivered none.
  void Rewind();
  void ReleaseRetained();
  bool HasOutgoing() const { return !outgoing_.datagrams.empty(); }
  // Returns the unsent part of the oldest datagram, without a header. Requires HasOutgoing().
  StreamDatagramFrame PeekOutgoing() const;
  // Marks a prefix of that part as sent.
  void ConsumeOutgoing(size_t size);
  uint64_t GetOutgoingBytes() const { return outgoing_.size; }
  // Stores the outgoing bytes that FrameScheduler has counted, and returns the previous count.
  uint64_t ExchangeScheduledBytes(uint64_t byte_count) {
    return std::exchange(scheduled_bytes_, byte_count);
  }

  // Returns true if the frame completed a datagram.
  bool HandleFrame(const StreamDatagramFrame& frame);
  bool HasIncoming() const { return !incoming_.datagrams.empty(); }
  std::optional<Bytes> Receive();

  // Totals of the payload.
  uint64_t GetSentBytes() const { return sent_bytes_; }
  uint64_t GetReceivedBytes() const { return received_bytes_; }
  size_t GetAllocatedBytes() const {
    return outgoing_.size + retained_.size + incoming_.size + partial_size_;
  }

 private:
  struct Queue {
    std::deque<Bytes> datagrams;
    size_t size = 0;
  };
  struct PartialDatagram {
    Bytes data;
    RangeSet received;
  };
  using PartialMap = std::map<uint64_t, PartialDatagram>;

  static bool IsFull(const Queue& queue, size_t added_size);
  void Push(Queue& queue, Bytes datagram);
  Bytes Pop(Queue& queue);
  void DropOldestOutgoing();
  // Returns the datagram if `frame` completed it.
  std::optional<Bytes> Reassemble(const StreamDatagramFrame& frame);
  Bytes RemovePartial(PartialMap::iterator partial);

  BufferAccount& account_;
  uint64_t& dropped_count_;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;

  Queue outgoing_;
  uint64_t scheduled_bytes_ = 0;
  // The number and the sent size of the oldest outgoing datagram.
  uint64_t outgoing_sequence_ = 0;
  size_t outgoing_offset_ = 0;
  Queue retained_;
  bool retains_ = false;

  Queue incoming_;
  PartialMap partials_;
  size_t partial_size_ = 0;
  // Sequence numbers that were delivered or are too old.
  RangeSet finished_;
};

}  // namespace vantage
