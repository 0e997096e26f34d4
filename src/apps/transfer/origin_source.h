#pragma once

#include <deque>
#include <memory>

#include "transfer/message_stream.h"
#include "transfer/old_file_source.h"

namespace vantage::transfer {

// Requests every remaining chunk from the sender, many segments ahead so that no file waits for a
// round trip.
class OriginSource final : public ChunkSource {
 public:
  // Deltas refer to `old_files`, unless that is null. With `is_pushed`, the chunks of the first
  // request arrive without a kNeed.
  OriginSource(MessageStream& messages, OldFileSource* old_files, bool is_pushed,
               Progress& progress)
      : messages_(messages), old_files_(old_files), is_pushed_(is_pushed), progress_(progress) {}

  Result<> FetchChunks(ChunkRequest& request) override;
  Result<> Finish() override;

 private:
  struct PendingRequest {
    ChunkRequest request;
    // Present if the kNeed had a signature.
    std::optional<DeltaBasis> delta_basis;
    uint64_t byte_count = 0;
  };

  // Adds the old data that may resemble the chunks of `request` to `signature`.
  std::optional<DeltaBasis> OfferDeltaBasis(const ChunkRequest& request, Signature& signature);
  Result<> SendNeed(Need need, PendingRequest pending);
  Result<> ReceiveOldestRequest();
  // Does not wait.
  Result<> ReceiveAvailableChunks();
  // `message` answers the oldest requested chunk.
  Result<> HandleMessage(const Message& message);
  Result<> ReceiveChunk(const PendingRequest& pending, uint64_t offset, const Chunk& chunk,
                        const Message& message);

  MessageStream& messages_;
  OldFileSource* const old_files_;
  bool is_pushed_;
  Progress& progress_;
  std::deque<PendingRequest> window_;
  // A file can wait for duplicate chunks until the transfer's end, so only this one stays open.
  std::shared_ptr<IncomingFile> open_file_;
  // Totals of `window_`.
  uint64_t window_size_ = 0;
  size_t window_piece_count_ = 0;
  // The part of Progress::finished_byte_count that the sender knows of.
  uint64_t reported_byte_count_ = 0;
};

}  // namespace vantage::transfer
