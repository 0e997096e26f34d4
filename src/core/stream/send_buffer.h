#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/exponential_moving_sum.h"
#include "base/range_set.h"
#include "base/units.h"
#include "stream/chunk_buffer.h"
#include "stream/receive_buffer.h"
#include "wire/priority.h"

namespace vantage {

// The sending direction of a stream: unacknowledged bytes, what to retransmit, and the peer's
// credit. In ranges, the end of the stream (FIN) occupies the position after the last byte, so it
// is sent, lost and acknowledged like data.
class SendBuffer {
 public:
  explicit SendBuffer(BufferAccount& account) : chunks_(account) {}
  SendBuffer(const SendBuffer&) = delete;
  SendBuffer& operator=(const SendBuffer&) = delete;
  ~SendBuffer() { ReleaseReadAhead(); }

  // Returns how many bytes to take from the application now: enough to keep the priority busy at
  // the recent rate, and little more.
  uint64_t GetWritableBytes(Priority priority, Instant now) const;
  // True if enough room is free to be worth waking a blocked writer.
  bool ShouldWakeWriter(Priority priority, Instant now) const;
  // If the account allows it, takes more than kMaxLargeMessageSize from the application until
  // StopReadAhead() or until everything is sent. That shows a message's length, and the writer's
  // own pace, before much has left.
  void StartReadAhead(bool may_use_reserve);
  // Call after every other write.
  void StopReadAhead();
  bool IsReadingAhead() const { return read_ahead_ == ReadAhead::kOn; }
  void Append(ByteView data);
  // Returns storage for a non-empty prefix of `size` bytes. FinishAppend() must follow.
  MutableByteView Reserve(size_t size) { return chunks_.Reserve(written_, size); }
  void FinishAppend(size_t size);
  DetachedBuffer AllocateDetached(size_t max_size) const {
    return chunks_.AllocateDetached(written_, max_size);
  }
  // Returns the number of bytes.
  size_t AppendDetached(DetachedBuffer buffer);
  void AppendFin() { has_fin_ = true; }

  // Returns the lowest lost range, else the new data that credit allows. May be empty.
  Range GetNextRange() const;
  // Copies the bytes of `range`, a prefix of GetNextRange(), to `output` and marks them as sent.
  void Transmit(Range range, MutableByteView output, Instant now);
  // The same without a copy, for a range that excludes the FIN.
  std::vector<SharedBytes> TransmitShared(Range range, Instant now);
  void HandleAcked(Range range);
  void HandleLost(Range range);
  // Applies the peer's credit. Returns the part of the overdraft that it repays.
  uint64_t RaiseCreditLimit(uint64_t limit);
  // Allows up to `max_size` more bytes below `limit` without the peer's credit. Returns how many.
  uint64_t OverdrawCredit(uint64_t limit, uint64_t max_size);
  // While set, acknowledged data is kept. The next two methods require that none has been released.
  void SetRetention(bool retains_data);
  // Marks everything as unsent and ends the overdraft.
  void Rewind();
  // Appends all data, and the FIN if there is one, to `target`.
  void CopyTo(SendBuffer& target) const;
  // Only after AppendFin().
  void CompactData() { chunks_.CompactData(written_); }
  // Releases the data and sends nothing more.
  void Discard();

  // Returns the positions that could be sent now.
  uint64_t GetPendingSize() const;
  bool HasLostData() const { return gaps_ && gaps_->lost_size > 0; }
  uint64_t GetUnsentBytes() const { return written_ - GetSentOffset(); }
  uint64_t GetWrittenOffset() const { return written_; }
  uint64_t GetSentOffset() const { return std::min(sent_, written_); }
  uint64_t GetAckedOffset() const { return std::min(acked_, written_); }
  uint64_t GetOverdraft() const { return overdraft_; }
  bool HasFin() const { return has_fin_; }
  bool HasSentFin() const { return sent_ > written_; }
  bool IsFlowBlocked() const {
    return !is_discarded_ && sent_ == credit_limit_ && written_ > sent_;
  }
  bool IsDiscarded() const { return is_discarded_; }
  // True if the FIN and all data were acknowledged, or discarded.
  bool IsFinished() const { return is_discarded_ || acked_ > written_; }
  size_t GetAllocatedBytes() const { return chunks_.GetAllocatedBytes(); }

 private:
  // The account counts a stream until the data that it has read ahead is sent.
  enum class ReadAhead : uint8_t { kOff, kOn, kDraining };

  // The state of the positions between `acked_` and `sent_`. Exists only after loss or reordering.
  struct Gaps {
    RangeSet acked;
    RangeSet lost;
    uint64_t lost_size = 0;
  };

  Duration GetUnsentInterval() const;
  uint64_t GetUnsentLimit(Priority priority, Instant now) const;
  uint64_t GetSendableEnd() const;
  void MarkSent(Range range, Instant now);
  Gaps& GetGaps();
  void ReleaseAckedChunks();
  void ReleaseReadAhead();

  ChunkBuffer chunks_;
  std::unique_ptr<Gaps> gaps_;
  ExponentialMovingSum recent_bytes_;
  // Every position below is acknowledged.
  uint64_t acked_ = 0;
  // Every position below has been sent at least once.
  uint64_t sent_ = 0;
  uint64_t written_ = 0;
  // Includes `overdraft_`.
  uint64_t credit_limit_ = kInitialStreamWindow;
  uint32_t overdraft_ = 0;
  ReadAhead read_ahead_ = ReadAhead::kOff;
  bool has_fin_ = false;
  bool is_discarded_ = false;
  bool retains_data_ = false;
};

}  // namespace vantage
