#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "transfer/chunk_index.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/publisher.h"

namespace vantage::transfer {

// Builds the content of the received files. It compares each segment of the manifest with the data
// that the destination has, requests the rest, and passes complete files to the publisher.
class FileAssembler {
 public:
  struct Context {
    MessageStream& messages;
    const Destination& destination;
    Manifest& manifest;
    Publisher& publisher;
    TruncatedList& failures;
    TransferCache& cache;
    Progress& progress;
    // See Header::IsPushed().
    bool is_pushed = false;
  };

  explicit FileAssembler(const Context& context)
      : context_(context), index_(context.destination, context.cache) {}

  // The following segments belong to this file. They are ignored if `record.state` is kFailed.
  // `may_keep_old_file` says that the file at its path stays if its content is equal. StagedFile
  // describes `creation_directory`.
  Result<> BeginFile(ManifestRecord record, bool may_keep_old_file, std::string creation_directory);
  Result<> HandleSegment(const Segment& segment);
  // Takes a kChunk, a kDelta or a kChunkError.
  Result<> HandleChunk(const Message& message);
  // Takes the payload of a kFileError.
  Result<> HandleFileError(ByteView error_message);

  bool ExpectsSegment() const { return listed_file_ != nullptr; }
  bool ExpectsChunk() const { return !expected_chunks_.empty(); }

 private:
  struct IncomingFile {
    ManifestRecord record;
    std::unique_ptr<StagedFile> staged;
    // The total size of the segments received so far.
    uint64_t listed_size = 0;
    size_t missing_chunk_count = 0;
  };
  struct ExpectedChunk {
    // Null for a pushed chunk that is not needed.
    std::shared_ptr<IncomingFile> file;
    uint64_t offset = 0;
    Chunk chunk;
    // Shared by the chunks of a segment. Null if the answer had no signature.
    std::shared_ptr<const DeltaBasis> delta_basis;
  };

  // Starts to write `listed_file_`, with the segments that were equal to those of `old_file_`.
  Result<> BeginStaging();
  // Stores the chunks of `segment` that are available locally, and returns the others.
  Result<Need> ReuseChunks(const Segment& segment, uint64_t offset);
  Result<Need> PlanSegment(const Segment& segment);
  // Adds a signature to `need`, if there is old data that may resemble its chunks.
  std::shared_ptr<const DeltaBasis> OfferDeltaBasis(const Segment& segment, Need& need);
  Result<> FailFile(IncomingFile& file, ByteView error_message);
  Result<> FinishIfComplete(IncomingFile& file);

  const Context context_;
  ChunkIndex index_;
  // The file whose segments are arriving.
  std::shared_ptr<IncomingFile> listed_file_;
  // Its old copy, while every segment so far was equal.
  std::optional<ChunkReader> old_file_;
  bool uses_index_ = false;
  std::deque<ExpectedChunk> expected_chunks_;
  // The pieces of their delta bases.
  size_t offered_piece_count_ = 0;
};

}  // namespace vantage::transfer
