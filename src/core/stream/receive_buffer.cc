#include "stream/receive_buffer.h"

#include <algorithm>

namespace vantage {
namespace {

// The window in bandwidth-delay products. Each retransmission of the lowest missing byte holds the
// window for another round trip, and at 3% loss some byte of every flight needs three or four.
constexpr double kWindowGain = 8;
constexpr double kSlowReaderGain = 2;
constexpr uint64_t kMaxWindow = uint64_t{96} << 20;
constexpr uint64_t kMinEagerWindow = uint64_t{2} << 20;
// The sender keeps credit for one whole interactive message between updates.
constexpr uint64_t kMinCreditIncrease = kInitialStreamWindow / 2;
// Each update costs a packet and its acknowledgment. Between two, six round trips of credit remain.
constexpr uint64_t kUpdatesPerWindow = 4;
// With this many round trips of credit, and this many bytes, the sender outlasts the retransmission
// of an update.
constexpr double kSpareCreditGain = 3;
constexpr double kMinSpareCredit = kMinCreditIncrease / 2.0;
// On shorter paths the scheduling delays of the two processes dominate the round trip.
constexpr Duration kMinWindowInterval = 10ms;

// Allows for the loss of every second packet of a window, and of many tiny messages.
constexpr size_t kBaseGapCount = 2048;
constexpr uint64_t kBytesPerGap = 2048;

Duration GetWindowInterval(Duration rtt) { return std::max(rtt, kMinWindowInterval); }

}  // namespace

Result<> ReceiveBuffer::Insert(uint64_t offset, ByteView data, bool has_fin, Instant now,
                               Duration rtt) {
  if (is_discarded_) {
    return {};
  }
  const uint64_t end = offset + data.size();
  if (end > credit_limit_ + kMaxCreditOverdraft) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "stream data exceeds the credit: end_offset={}, credit_limit={}, max_overdraft={}", end,
        credit_limit_, kMaxCreditOverdraft);
  }
  const bool is_end_known = final_size_ != kUnknownSize;
  if (end > final_size_ || (has_fin && end < (is_end_known ? final_size_ : GetHighestOffset()))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "stream data contradicts the end of the stream: end_offset={}, has_fin={}",
                     end, has_fin);
  }
  const size_t max_gap_count = kBaseGapCount + (GetWindow() / kBytesPerGap);
  if (out_of_order_ && out_of_order_->GetRangeCount() > max_gap_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "stream data is too fragmented: gap_count={}, max_gap_count={}",
                     out_of_order_->GetRangeCount(), max_gap_count);
  }
  if (has_fin) {
    final_size_ = end;
  }
  if (offset == contiguous_ && !out_of_order_) {
    chunks_.Write(offset, data);
    contiguous_ = end;
    recent_arrivals_.Add(data.size(), now, GetWindowInterval(rtt));
  } else if (end > contiguous_ && !data.empty()) {
    recent_arrivals_.Add(StoreOutOfOrder(offset, data), now, GetWindowInterval(rtt));
  }
  return {};
}

uint64_t ReceiveBuffer::StoreOutOfOrder(uint64_t offset, ByteView data) {
  if (!out_of_order_) {
    out_of_order_ = std::make_unique<RangeSet>();
  }
  const uint64_t begin = std::max(offset, contiguous_);
  const uint64_t end = offset + data.size();
  for (Range gap = out_of_order_->FindFirstGap(begin, end); gap.GetSize() > 0;
       gap = out_of_order_->FindFirstGap(gap.end, end)) {
    chunks_.Write(gap.begin, data.subspan(gap.begin - offset, gap.GetSize()));
  }
  const uint64_t new_bytes = out_of_order_->Insert(begin, end);
  if (begin == contiguous_) {
    contiguous_ = out_of_order_->GetLowest().end;
    out_of_order_->DropLowest();
    if (out_of_order_->IsEmpty()) {
      out_of_order_.reset();
    }
  }
  return new_bytes;
}

ByteView ReceiveBuffer::Peek(uint64_t skipped_size) const {
  return GetUnreadBytes() <= skipped_size
             ? ByteView()
             : chunks_.Peek(consumed_ + skipped_size, GetUnreadBytes() - skipped_size);
}

void ReceiveBuffer::Consume(uint64_t size, Instant now, Duration rtt) {
  recent_reads_.Add(size, now, GetWindowInterval(rtt));
  consumed_ += size;
  if (consumed_ == GetHighestOffset()) {
    chunks_.Clear(consumed_);
  } else {
    chunks_.ReleaseBelow(consumed_);
  }
}

void ReceiveBuffer::Discard() {
  is_discarded_ = true;
  chunks_.Clear(consumed_);
  out_of_order_.reset();
}

CreditUpdate ReceiveBuffer::UpdateCredit(Instant now, Duration rtt) {
  if (is_discarded_ || final_size_ != kUnknownSize || GetHighestOffset() <= kMinCreditIncrease) {
    return CreditUpdate::kNone;
  }
  // Arrivals measure the path even while a gap blocks the reader. Unread bytes are subtracted, so
  // that only the second term counts when the reader is the bottleneck.
  const Duration interval = GetWindowInterval(rtt);
  const double arrivals = recent_arrivals_.GetValue(now, interval);
  const double target_window =
      std::max(kWindowGain * (arrivals - static_cast<double>(GetUnreadBytes())),
               kSlowReaderGain * recent_reads_.GetValue(now, interval));
  const uint64_t max_window =
      std::min(kMaxWindow, kInitialStreamWindow + chunks_.GetAccount().GetGrowthAllowance());
  const uint64_t min_window =
      std::min(has_eager_reader_ ? kMinEagerWindow : kInitialStreamWindow, max_window);
  const auto window = static_cast<uint64_t>(
      std::clamp(target_window, static_cast<double>(min_window), static_cast<double>(max_window)));
  if (consumed_ + window <
      credit_limit_ + std::max(kMinCreditIncrease, window / kUpdatesPerWindow)) {
    return CreditUpdate::kNone;
  }
  const uint64_t spare_credit = credit_limit_ - std::min(credit_limit_, GetHighestOffset());
  credit_limit_ = consumed_ + window;
  return static_cast<double>(spare_credit) >= std::max(kSpareCreditGain * arrivals, kMinSpareCredit)
             ? CreditUpdate::kRoutine
             : CreditUpdate::kUrgent;
}

}  // namespace vantage
