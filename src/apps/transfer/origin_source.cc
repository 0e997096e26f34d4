#include "transfer/origin_source.h"

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// 500 ms at 1 Gbit/s. Deltas can make the requested chunks much smaller on the wire.
constexpr uint64_t kMaxWindowSize = uint64_t{64} << 20;

constexpr double kRefillShare = 15.0 / 16;
// The sender answers at the link's rate, so under a rate limit the window bounds its bursts.
constexpr Duration kLimitedWindowTime = 500ms;

}  // namespace

Result<> OriginSource::FetchChunks(ChunkRequest& request) {
  if (request.chunk_mask == 0 && old_files_ == nullptr) {
    return ReceiveAvailableChunks();
  }
  Need need{request.located.segment.ComputeDigest(), request.chunk_mask};
  // The alignment of later deltas depends on this call even if no chunk is needed.
  PendingRequest pending{request, OfferDeltaBasis(request, need.signature)};
  if (request.chunk_mask == 0) {
    return ReceiveAvailableChunks();
  }
  // A signature serves a whole segment, and its deltas are small.
  if (!messages_.GetRateLimiter() || pending.delta_basis || is_pushed_) {
    request.chunk_mask = 0;
    return SendNeed(std::move(need), std::move(pending));
  }
  for (; request.chunk_mask != 0; request.chunk_mask &= request.chunk_mask - 1) {
    need.chunk_mask = pending.request.chunk_mask = uint64_t{1}
                                                   << std::countr_zero(request.chunk_mask);
    RETURN_IF_ERROR(SendNeed(need, {pending.request}));
  }
  return {};
}

Result<> OriginSource::SendNeed(Need need, PendingRequest pending) {
  RETURN_IF_ERROR(VisitChunks(pending.request.located, need.chunk_mask,
                              [&](size_t, uint64_t, const Chunk& chunk) {
                                pending.byte_count += chunk.size;
                                return Result<>();
                              }));
  need.reused_byte_count = progress_.finished_byte_count - reported_byte_count_;
  reported_byte_count_ += need.reused_byte_count;
  RETURN_IF_ERROR(std::exchange(is_pushed_, false)
                      ? Result<>()
                      : messages_.Send(MessageType::kNeed, need.Encode()));
  window_size_ += pending.byte_count;
  window_piece_count_ += need.signature.piece_hashes.size();
  window_.push_back(std::move(pending));
  uint64_t max_window_size = kMaxWindowSize;
  if (const std::optional<RateLimiter>& limiter = messages_.GetRateLimiter()) {
    max_window_size =
        std::clamp(static_cast<uint64_t>(limiter->GetRate().GetBytesIn(kLimitedWindowTime)),
                   uint64_t{kMinChunkSize}, kMaxWindowSize);
  }
  const auto exceeds_share = [&](double share) {
    return window_.size() >= share * kMaxWindowSegmentCount ||
           window_size_ >= share * max_window_size ||
           window_piece_count_ >= share * kMaxWindowPieceCount;
  };
  // Requests that leave together share their packets, and the sender's wake-up.
  for (const bool is_full = exceeds_share(1); is_full && exceeds_share(kRefillShare);) {
    RETURN_IF_ERROR(ReceiveOldestRequest());
  }
  return {};
}

Result<> OriginSource::Finish() {
  RETURN_IF_ERROR(messages_.Flush());
  while (!window_.empty()) {
    RETURN_IF_ERROR(ReceiveOldestRequest());
  }
  return {};
}

std::optional<DeltaBasis> OriginSource::OfferDeltaBasis(const ChunkRequest& request,
                                                        Signature& signature) {
  const std::vector<FileRange> ranges =
      old_files_ != nullptr ? old_files_->FindReplacedRanges(request) : std::vector<FileRange>();
  if (ranges.empty()) {
    return std::nullopt;
  }
  DeltaBasis basis(request.file->GetEntry().size,
                   [this](const FileRange& range) { return old_files_->ReadRange(range); });
  for (const FileRange& range : ranges) {
    basis.AddRange(range, signature);
  }
  return basis;
}

Result<> OriginSource::ReceiveOldestRequest() {
  for (const size_t request_count = window_.size(); window_.size() == request_count;) {
    ASSIGN_OR_RETURN(const Message message, messages_.Receive());
    RETURN_IF_ERROR(HandleMessage(message));
  }
  return {};
}

// Otherwise the sender would stop at the stream's flow control until all local data is copied.
Result<> OriginSource::ReceiveAvailableChunks() {
  while (!window_.empty()) {
    messages_.TryFlush(/*is_complete=*/true);
    ASSIGN_OR_RETURN(const std::optional<Message> message, messages_.TryReceive());
    if (!message) {
      break;
    }
    RETURN_IF_ERROR(HandleMessage(*message));
  }
  return {};
}

Result<> OriginSource::HandleMessage(const Message& message) {
  PendingRequest& pending = window_.front();
  if (open_file_ && open_file_ != pending.request.file) {
    open_file_->Close();
  }
  open_file_ = pending.request.file;
  uint64_t& chunk_mask = pending.request.chunk_mask;
  const uint64_t start_count = progress_.finished_byte_count;
  RETURN_IF_ERROR(VisitChunks(pending.request.located, uint64_t{1} << std::countr_zero(chunk_mask),
                              [&](size_t, uint64_t offset, const Chunk& chunk) {
                                return ReceiveChunk(pending, offset, chunk, message);
                              }));
  reported_byte_count_ += progress_.finished_byte_count - start_count;
  chunk_mask &= chunk_mask - 1;
  if (chunk_mask == 0) {
    window_size_ -= pending.byte_count;
    window_piece_count_ -= pending.delta_basis ? pending.delta_basis->GetPieceCount() : 0;
    window_.pop_front();
  }
  return {};
}

Result<> OriginSource::ReceiveChunk(const PendingRequest& pending, uint64_t offset,
                                    const Chunk& chunk, const Message& message) {
  IncomingFile& file = *pending.request.file;
  if (message.type == MessageType::kChunkError && !file.GetEntry().path.empty()) {
    return file.Fail(AsText(message.payload));
  }
  Bytes patched_content;
  if (message.type == MessageType::kDelta && pending.delta_basis) {
    ASSIGN_OR_RETURN(patched_content, pending.delta_basis->ApplyDelta(message.payload));
    progress_.delta_saved_byte_count +=
        chunk.size - std::min<size_t>(chunk.size, message.payload.size());
  } else if (message.type != MessageType::kChunk) {
    return MakeProtocolError("unexpected message from the sender");
  }
  progress_.transferred_byte_count += message.payload.size();
  ASSIGN_OR_RETURN(
      const bool is_correct,
      file.WriteChunk(offset, chunk,
                      message.type == MessageType::kDelta ? patched_content : message.payload));
  if (!is_correct) {
    return MakeError(ErrorCode::kIo, "the source of {} changed during the transfer",
                     QuoteText(file.GetDisplayPath()));
  }
  return {};
}

}  // namespace vantage::transfer
