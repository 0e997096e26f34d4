#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <memory>

#include "base/error.h"
#include "base/exponential_moving_sum.h"
#include "base/range_set.h"
#include "base/units.h"
#include "stream/chunk_buffer.h"

namespace vantage {

// The credit that each direction of a stream starts with. Part of the protocol.
inline constexpr uint64_t kInitialStreamWindow = uint64_t{64} << 10;
// 1 MiB and its protocols' overhead. A longer transfer is bulk.
inline constexpr uint64_t kMaxLargeMessageSize = uint64_t{1280} << 10;
// How far a sender may exceed its credit, so that a large message needs no round trip to get more.
// Part of the protocol.
inline constexpr uint64_t kMaxCreditOverdraft = kMaxLargeMessageSize;

enum class CreditUpdate : uint8_t {
  kNone,
  // The sender has enough credit to wait for a retransmission of the frame.
  kRoutine,
  kUrgent,
};

// The receiving direction of a stream: reassembly and the flow-control window.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(BufferAccount& account) : chunks_(account) {}

  // Stores the new bytes of a frame; bytes that arrived before never change. Fails, storing
  // nothing, if the frame exceeds the credit by more than kMaxCreditOverdraft or contradicts the
  // stream's end, or if there are more gaps than loss can explain.
  Result<> Insert(uint64_t offset, ByteView data, bool has_fin, Instant now, Duration rtt);

  // Returns the contiguous unread bytes that follow the first `skipped_size`.
  ByteView Peek(uint64_t skipped_size = 0) const;
  // `size` must not exceed GetUnreadBytes().
  void Consume(uint64_t size, Instant now, Duration rtt);
  // Releases the data and ignores all later frames.
  void Discard();

  // See StreamOptions::reads_eagerly.
  void SetEagerReader(bool has_eager_reader) { has_eager_reader_ = has_eager_reader; }
  // Raises the credit limit if the increase is worth a frame.
  CreditUpdate UpdateCredit(Instant now, Duration rtt);

  uint64_t GetCreditLimit() const { return credit_limit_; }
  uint64_t GetWindow() const { return credit_limit_ - std::min(credit_limit_, consumed_); }
  uint64_t GetConsumedOffset() const { return consumed_; }
  // Returns the offset below which every byte has arrived.
  uint64_t GetContiguousOffset() const { return contiguous_; }
  uint64_t GetHighestOffset() const {
    return out_of_order_ ? out_of_order_->GetHighest().end : contiguous_;
  }
  uint64_t GetUnreadBytes() const { return is_discarded_ ? 0 : contiguous_ - consumed_; }
  // True if every byte and the end have arrived.
  bool IsComplete() const { return contiguous_ == final_size_; }
  bool IsDiscarded() const { return is_discarded_; }
  // Only if IsComplete(). Invalidates the result of Peek().
  void CompactData() { chunks_.CompactData(GetContiguousOffset()); }
  size_t GetAllocatedBytes() const { return chunks_.GetAllocatedBytes(); }

 private:
  static constexpr uint64_t kUnknownSize = std::numeric_limits<uint64_t>::max();

  // Returns the number of new bytes.
  uint64_t StoreOutOfOrder(uint64_t offset, ByteView data);

  ChunkBuffer chunks_;
  // The bytes above `contiguous_` that have arrived. Null if there are none.
  std::unique_ptr<RangeSet> out_of_order_;
  // The bytes that arrived and that were consumed in about the last round trip.
  ExponentialMovingSum recent_arrivals_;
  ExponentialMovingSum recent_reads_;
  uint64_t consumed_ = 0;
  uint64_t contiguous_ = 0;
  uint64_t final_size_ = kUnknownSize;
  uint64_t credit_limit_ = kInitialStreamWindow;
  bool is_discarded_ : 1 = false;
  bool has_eager_reader_ : 1 = false;
};

}  // namespace vantage
