#include "stream/datagram_channel.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxQueueBytes = size_t{256} << 10;
constexpr size_t kMaxRetainedBytes = size_t{64} << 10;
// Approximates a queue entry and its allocation, so that tiny datagrams count against the budget.
constexpr size_t kEntryOverhead = 64;
constexpr size_t kMaxPartialCount = 8;
constexpr size_t kMaxFragmentGapCount = 256;
constexpr size_t kMaxSequenceGapCount = 64;

}  // namespace

bool DatagramChannel::IsFull(const Queue& queue, size_t added_size) {
  return queue.size + added_size + kEntryOverhead > kMaxQueueBytes;
}

void DatagramChannel::Push(Queue& queue, Bytes datagram) {
  queue.size += datagram.size() + kEntryOverhead;
  account_.Charge(datagram.size() + kEntryOverhead);
  queue.datagrams.push_back(std::move(datagram));
}

Bytes DatagramChannel::Pop(Queue& queue) {
  Bytes datagram = std::move(queue.datagrams.front());
  queue.datagrams.pop_front();
  queue.size -= datagram.size() + kEntryOverhead;
  account_.Refund(datagram.size() + kEntryOverhead);
  return datagram;
}

void DatagramChannel::Send(ByteView datagram, bool retains) {
  retains_ = retains;
  if (account_.IsExhausted()) {
    ++dropped_count_;
    return;
  }
  while (IsFull(outgoing_, datagram.size())) {
    DropOldestOutgoing();
  }
  Push(outgoing_, CopyBytes(datagram));
}

void DatagramChannel::DropOutgoing(size_t byte_count, size_t min_size) {
  const size_t max_size = outgoing_.size - std::min(outgoing_.size, byte_count);
  const size_t index = outgoing_offset_ > 0 ? 1 : 0;
  while (outgoing_.size > max_size && outgoing_.datagrams.size() > index + 1 &&
         outgoing_.size - outgoing_.datagrams[index].size() - kEntryOverhead > min_size) {
    DropOldestOutgoing();
  }
}

void DatagramChannel::DropOldestOutgoing() {
  // A partly sent datagram is finished; otherwise sustained overload would complete none.
  if (outgoing_offset_ > 0) {
    std::swap(outgoing_.datagrams[0], outgoing_.datagrams[1]);
  }
  Pop(outgoing_);
  ++dropped_count_;
}

StreamDatagramFrame DatagramChannel::PeekOutgoing() const {
  const ByteView datagram = outgoing_.datagrams.front();
  return {.sequence = outgoing_sequence_,
          .total_size = datagram.size(),
          .offset = outgoing_offset_,
          .data = datagram.subspan(outgoing_offset_)};
}

void DatagramChannel::ConsumeOutgoing(size_t size) {
  sent_bytes_ += size;
  outgoing_offset_ += size;
  if (outgoing_offset_ == outgoing_.datagrams.front().size()) {
    Bytes datagram = Pop(outgoing_);
    if (retains_ && retained_.size < kMaxRetainedBytes) {
      Push(retained_, std::move(datagram));
    }
    outgoing_offset_ = 0;
    ++outgoing_sequence_;
  }
}

void DatagramChannel::Rewind() {
  while (HasOutgoing()) {
    Push(retained_, Pop(outgoing_));
  }
  std::swap(outgoing_, retained_);
  outgoing_offset_ = 0;
}

void DatagramChannel::ReleaseRetained() {
  retains_ = false;
  while (!retained_.datagrams.empty()) {
    Pop(retained_);
  }
}

bool DatagramChannel::HandleFrame(const StreamDatagramFrame& frame) {
  if (finished_.Contains(frame.sequence) || account_.IsExhausted()) {
    return false;
  }
  std::optional<Bytes> datagram =
      frame.data.size() == frame.total_size ? CopyBytes(frame.data) : Reassemble(frame);
  if (!datagram) {
    return false;
  }
  finished_.Insert(frame.sequence, frame.sequence + 1);
  if (finished_.GetRangeCount() > kMaxSequenceGapCount) {
    finished_.FillBelowSecondRange();
  }
  while (IsFull(incoming_, datagram->size())) {
    Pop(incoming_);
    ++dropped_count_;
  }
  received_bytes_ += datagram->size();
  Push(incoming_, std::move(*datagram));
  return true;
}

std::optional<Bytes> DatagramChannel::Reassemble(const StreamDatagramFrame& frame) {
  const auto [entry, is_new] = partials_.try_emplace(frame.sequence);
  PartialDatagram& partial = entry->second;
  if (is_new) {
    partial.data.resize(frame.total_size);
    partial_size_ += frame.total_size;
    account_.Charge(frame.total_size);
  }
  if (partial.data.size() == frame.total_size &&
      partial.received.GetRangeCount() < kMaxFragmentGapCount) {
    std::ranges::copy(frame.data, partial.data.data() + frame.offset);
    partial.received.Insert(frame.offset, frame.offset + frame.data.size());
    if (partial.received.Contains(0, frame.total_size)) {
      return RemovePartial(entry);
    }
  }
  if (partials_.size() > kMaxPartialCount) {
    RemovePartial(partials_.begin());
  }
  return std::nullopt;
}

Bytes DatagramChannel::RemovePartial(PartialMap::iterator partial) {
  Bytes data = std::move(partial->second.data);
  partials_.erase(partial);
  partial_size_ -= data.size();
  account_.Refund(data.size());
  return data;
}

std::optional<Bytes> DatagramChannel::Receive() {
  return HasIncoming() ? std::optional(Pop(incoming_)) : std::nullopt;
}

}  // namespace vantage
