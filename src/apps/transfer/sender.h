#pragma once

#include <memory>

#include "transfer/delta.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/recent_files.h"
#include "transfer/source.h"

namespace vantage::transfer {

// A snapshot with its encoded manifest, which any number of senders on any threads can share.
struct SharedSnapshot {
  static Result<std::shared_ptr<const SharedSnapshot>> Create(SourceSnapshot snapshot);

  SourceSnapshot snapshot;
  // The kEntry and kSegment messages, for MessageStream::QueueBatch().
  std::vector<Bytes> manifest_batches;
  // Their concatenation, in the parts that a swarm exchanges. Empty if it is too large.
  std::vector<Chunk> manifest_chunks;
  // ComputeManifestDigest() of those parts.
  Sha256Digest manifest_digest{};
  uint64_t manifest_size = 0;
  // The segment of a file whose chunks follow its manifest unasked.
  std::optional<LocatedSegment> pushed_segment;
};

// Sends a manifest, and then the chunks that the receiver needs, until that is done. The caller
// sends the header. The arguments must outlive it.
class Sender {
 public:
  enum class State : uint8_t { kRunnable, kWaitingForStream, kDone };

  Sender(MessageStream& messages, const Source& source, const SharedSnapshot& shared,
         Progress& progress);

  // Makes the manifest wait for a kManifestRequest. Call it before Advance().
  void WithholdManifest();
  // Takes the chunks of those files from `files`, which may be null, instead of the source.
  void SetRecentFiles(std::shared_ptr<const RecentFiles> files) {
    recent_files_ = std::move(files);
  }
  // Sends a bounded amount, and never waits for the stream.
  Result<State> Advance();
  // Calls Advance() until the result is kDone.
  Result<> Run();

  // True once the receiver may have been able to commit.
  bool HasEndedManifest() const { return batch_index_ > shared_.manifest_batches.size(); }
  // Valid after kDone.
  const Summary& GetSummary() const { return summary_; }

 private:
  // What remains of one kNeed.
  struct PendingChunks {
    LocatedSegment located;
    uint64_t chunk_mask = 0;
    DeltaEncoder encoder;
    Result<FilePointer> file;
  };

  void QueueManifestBatch();
  Result<> HandleNeed(const Message& message);
  void BeginChunks(LocatedSegment located, const Need& need);
  Result<> ReadPendingFile(uint64_t offset, MutableByteView content) const;
  Result<> QueueChunk(uint64_t offset, const Chunk& chunk);

  MessageStream& messages_;
  const Source& source_;
  const SharedSnapshot& shared_;
  Progress& progress_;
  std::shared_ptr<const RecentFiles> recent_files_;
  size_t batch_index_ = 0;
  bool is_manifest_withheld_ = false;
  std::optional<PendingChunks> pending_;
  Summary summary_;
};

}  // namespace vantage::transfer
