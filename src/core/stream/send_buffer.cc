#include "stream/send_buffer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Unsent data covers this much time at the stream's rate. The writer is woken at half of it.
constexpr Duration kMinUnsentInterval = 5ms;
// A long turn holds up to 32 ms of its link's rate, and half of the unsent data must cover two.
constexpr Duration kMaxUnsentInterval = 128ms;
constexpr Duration kUnsentIntervalPerTurnPacket = 4ms;
constexpr uint64_t kMinBulkUnsentLimit = kChunkSize;
// Exceeds the interactive allowance, so that a large message is recognized before any of it leaves.
constexpr uint64_t kMinInteractiveUnsentLimit = kInitialStreamWindow;
// More than one turn sends, and little enough to be still in the CPU cache when it is sent.
constexpr uint64_t kMaxUnsentLimit = uint64_t{256} << 10;
// The data taken beyond the peer's credit, which a stalled reader would leave here.
constexpr uint64_t kMaxBytesBeyondCredit = kChunkSize;
// What a stream may buffer when the bulk budget is used up.
constexpr uint64_t kBaseAllowance = kInitialStreamWindow + (2 * kChunkSize);
constexpr uint64_t kMinWakeBytes = kChunkSize / 2;

}  // namespace

Duration SendBuffer::GetUnsentInterval() const {
  return std::clamp(chunks_.GetAccount().GetTurnLength() * kUnsentIntervalPerTurnPacket,
                    kMinUnsentInterval, kMaxUnsentInterval);
}

uint64_t SendBuffer::GetUnsentLimit(Priority priority, Instant now) const {
  if (read_ahead_ == ReadAhead::kOn) {
    return kMaxLargeMessageSize + kChunkSize;
  }
  return std::clamp(static_cast<uint64_t>(recent_bytes_.GetValue(now, GetUnsentInterval())),
                    priority == Priority::kBulk ? kMinBulkUnsentLimit : kMinInteractiveUnsentLimit,
                    kMaxUnsentLimit);
}

uint64_t SendBuffer::GetWritableBytes(Priority priority, Instant now) const {
  const uint64_t max_beyond_credit =
      read_ahead_ == ReadAhead::kOn ? kMaxLargeMessageSize : kMaxBytesBeyondCredit;
  const uint64_t end =
      std::min({sent_ + GetUnsentLimit(priority, now), credit_limit_ + max_beyond_credit,
                acked_ + kBaseAllowance + chunks_.GetAccount().GetGrowthAllowance()});
  return end - std::min(end, written_);
}

bool SendBuffer::ShouldWakeWriter(Priority priority, Instant now) const {
  return GetUnsentBytes() <= GetUnsentLimit(priority, now) / 2 &&
         GetWritableBytes(priority, now) >= kMinWakeBytes;
}

void SendBuffer::StartReadAhead(bool may_use_reserve) {
  if (read_ahead_ == ReadAhead::kOff && GetUnsentBytes() > 0 &&
      chunks_.GetAccount().TryAcquireReadAhead(*this, may_use_reserve)) {
    read_ahead_ = ReadAhead::kOn;
  }
}

void SendBuffer::StopReadAhead() {
  if (GetUnsentBytes() <= kMaxUnsentLimit) {
    ReleaseReadAhead();
  } else if (read_ahead_ == ReadAhead::kOn) {
    read_ahead_ = ReadAhead::kDraining;
    chunks_.GetAccount().StopFilling();
    chunks_.GetAccount().RecordTransfer();
  }
}

void SendBuffer::ReleaseReadAhead() {
  if (read_ahead_ == ReadAhead::kOn) {
    chunks_.GetAccount().StopFilling();
  }
  if (std::exchange(read_ahead_, ReadAhead::kOff) != ReadAhead::kOff) {
    chunks_.GetAccount().ReleaseReadAhead(*this);
  }
}

void SendBuffer::Append(ByteView data) {
  chunks_.Write(written_, data);
  written_ += data.size();
}

size_t SendBuffer::AppendDetached(DetachedBuffer buffer) {
  const uint64_t start = written_;
  for (DetachedBuffer::Part& part : buffer.parts) {
    const uint64_t offset = std::exchange(written_, written_ + part.bytes.size());
    chunks_.Adopt(offset, std::move(part));
  }
  return written_ - start;
}

void SendBuffer::FinishAppend(size_t size) {
  written_ += size;
  ReleaseAckedChunks();
  chunks_.ShrinkToFit(written_);
}

uint64_t SendBuffer::RaiseCreditLimit(uint64_t limit) {
  credit_limit_ = std::max(credit_limit_, limit);
  const auto overdraft =
      static_cast<uint32_t>(std::min<uint64_t>(overdraft_, credit_limit_ - limit));
  return std::exchange(overdraft_, overdraft) - overdraft;
}

uint64_t SendBuffer::OverdrawCredit(uint64_t limit, uint64_t max_size) {
  const uint64_t size = std::min(
      {limit - std::min(limit, credit_limit_), max_size, kMaxCreditOverdraft - overdraft_});
  credit_limit_ += size;
  overdraft_ += static_cast<uint32_t>(size);
  return size;
}

uint64_t SendBuffer::GetSendableEnd() const {
  return written_ > credit_limit_ ? credit_limit_ : written_ + (has_fin_ ? 1 : 0);
}

Range SendBuffer::GetNextRange() const {
  return HasLostData() ? gaps_->lost.GetLowest() : Range{sent_, GetSendableEnd()};
}

uint64_t SendBuffer::GetPendingSize() const {
  return is_discarded_ ? 0 : GetSendableEnd() - sent_ + (gaps_ ? gaps_->lost_size : 0);
}

void SendBuffer::Transmit(Range range, MutableByteView output, Instant now) {
  chunks_.Read(range.begin, output);
  MarkSent(range, now);
}

std::vector<SharedBytes> SendBuffer::TransmitShared(Range range, Instant now) {
  std::vector<SharedBytes> parts;
  parts.reserve(2 + (range.GetSize() / kChunkSize));
  for (uint64_t offset = range.begin; offset < range.end; offset += parts.back().bytes.size()) {
    parts.push_back(chunks_.Share(offset, range.end - offset));
  }
  MarkSent(range, now);
  return parts;
}

void SendBuffer::MarkSent(Range range, Instant now) {
  if (range.begin < sent_) {
    gaps_->lost_size -= gaps_->lost.Erase(range.begin, range.end);
  } else {
    sent_ = range.end;
    recent_bytes_.Add(range.GetSize(), now, GetUnsentInterval());
  }
  if (sent_ >= written_) {
    ReleaseReadAhead();
  } else if (read_ahead_ != ReadAhead::kOff) {
    chunks_.GetAccount().RecordReadAheadProgress(*this);
  }
}

SendBuffer::Gaps& SendBuffer::GetGaps() {
  if (!gaps_) {
    gaps_ = std::make_unique<Gaps>();
  }
  return *gaps_;
}

void SendBuffer::HandleAcked(Range range) {
  if (is_discarded_ || range.end <= acked_) {
    return;
  }
  if (!gaps_ && range.begin <= acked_) {
    acked_ = range.end;
  } else {
    Gaps& gaps = GetGaps();
    gaps.lost_size -= gaps.lost.Erase(range.begin, range.end);
    gaps.acked.Insert(std::max(range.begin, acked_), range.end);
    if (range.begin <= acked_) {
      acked_ = gaps.acked.GetLowest().end;
      gaps.acked.DropLowest();
    }
    if (gaps.acked.IsEmpty() && gaps.lost.IsEmpty()) {
      gaps_.reset();
    }
  }
  ReleaseAckedChunks();
}

void SendBuffer::HandleLost(Range range) {
  if (is_discarded_ || range.end <= acked_) {
    return;
  }
  Gaps& gaps = GetGaps();
  for (Range gap = gaps.acked.FindFirstGap(std::max(range.begin, acked_), range.end);
       gap.GetSize() > 0; gap = gaps.acked.FindFirstGap(gap.end, range.end)) {
    gaps.lost_size += gaps.lost.Insert(gap.begin, gap.end);
  }
}

void SendBuffer::ReleaseAckedChunks() {
  const uint64_t offset = retains_data_ ? 0 : acked_;
  if (offset >= written_) {
    chunks_.Clear(written_);
  } else {
    chunks_.ReleaseBelow(offset);
  }
}

void SendBuffer::SetRetention(bool retains_data) {
  retains_data_ = retains_data;
  if (!is_discarded_) {
    ReleaseAckedChunks();
  }
}

void SendBuffer::CopyTo(SendBuffer& target) const {
  for (uint64_t offset = 0; offset < written_;) {
    const ByteView data = chunks_.Peek(offset, written_ - offset);
    target.Append(data);
    offset += data.size();
  }
  target.has_fin_ = has_fin_;
}

void SendBuffer::Rewind() {
  sent_ = acked_ = 0;
  credit_limit_ -= std::exchange(overdraft_, 0);
  gaps_.reset();
}

void SendBuffer::Discard() {
  is_discarded_ = true;
  ReleaseReadAhead();
  gaps_.reset();
  chunks_.Clear(written_);
}

}  // namespace vantage
