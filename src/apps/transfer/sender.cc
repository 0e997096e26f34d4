#include "transfer/sender.h"

#include "transfer/chunk_reader.h"
#include "transfer/delta.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

class Sender {
 public:
  Sender(MessageStream& messages, const Source& source, const SourceSnapshot& snapshot,
         Progress& progress)
      : messages_(messages), source_(source), snapshot_(snapshot), progress_(progress) {}

  Result<Summary> Run(const std::function<void()>& on_manifest_end) {
    progress_.SetTotals(snapshot_.header.file_count, snapshot_.header.byte_count);
    RETURN_IF_ERROR(SendManifest(on_manifest_end));
    while (true) {
      ASSIGN_OR_RETURN(const Message message, messages_.Receive());
      if (message.type == MessageType::kDone) {
        return Summary::Decode(message.payload);
      }
      if (message.type != MessageType::kNeed) {
        return MakeProtocolError("unexpected message from the receiver");
      }
      ASSIGN_OR_RETURN(const Need need, Need::Decode(message.payload));
      ASSIGN_OR_RETURN(const LocatedSegment located,
                       snapshot_.segments.FindSegment(need.segment_digest));
      RETURN_IF_ERROR(SendChunks(located, need));
    }
  }

 private:
  Result<> SendManifest(const std::function<void()>& on_manifest_end) {
    RETURN_IF_ERROR(messages_.Send(MessageType::kHeader, snapshot_.header.Encode()));
    std::optional<Entry> pushed_file;
    RETURN_IF_ERROR(snapshot_.manifest.VisitEntries([&](const Entry& entry) -> Result<> {
      if (entry.path.empty() && IsPushed(entry)) {
        pushed_file = entry;
      }
      RETURN_IF_ERROR(SendNode(MessageType::kEntry, ListedEntry::FromEntry(entry).Encode()));
      const auto send_segment = [this](const LocatedSegment& located) {
        return SendNode(MessageType::kSegment, located.segment.Encode());
      };
      return IsSmallFile(entry.size) ? Result<>()
                                     : snapshot_.segments.VisitSegments(entry, send_segment);
    }));
    on_manifest_end();
    RETURN_IF_ERROR(messages_.Send(MessageType::kEnd));
    const auto push_segment = [this](const LocatedSegment& located) {
      return SendChunks(located, {.chunk_mask = UINT64_MAX});
    };
    return pushed_file ? snapshot_.segments.VisitSegments(*pushed_file, push_segment) : Result<>();
  }

  Result<> SendNode(MessageType type, ByteView payload) {
    progress_.compared_byte_count += payload.size();
    return messages_.Send(type, payload);
  }

  // The receiver verifies each chunk, so a change of the source since the snapshot is harmless
  // unless it affects a needed one.
  Result<> SendChunks(const LocatedSegment& located, const Need& need) {
    progress_.finished_byte_count += need.reused_byte_count;
    const Result<FilePointer> file = source_.OpenFile(located.path);
    const DeltaEncoder encoder(need.signature);
    return VisitChunks(located, need.chunk_mask, [&](size_t, uint64_t offset, const Chunk& chunk) {
      const MutableByteView content(buffer_.get(), chunk.size);
      const Result<> status = file.and_then(
          [&](const FilePointer& input) { return ReadExactly(*input, offset, content); });
      if (!status) {
        return SendChunkError(located.path, status.error());
      }
      const Bytes delta = encoder.EncodeChunk(content);
      const ByteView payload = delta.empty() ? ByteView(content) : delta;
      progress_.transferred_byte_count += payload.size();
      progress_.finished_byte_count += chunk.size;
      return messages_.Send(delta.empty() ? MessageType::kChunk : MessageType::kDelta, payload);
    });
  }

  // Reports that one file of a tree is unreadable. Fails if `error` has another cause.
  Result<> SendChunkError(const std::string& path, const Error& error) {
    if (error.file_error == FileError::kNotFound) {
      return MakeChangedFileError(source_.GetRoot().GetDisplayPath(path));
    }
    if (!source_.IsTree() || error.code != ErrorCode::kIo) {
      return tl::unexpected(error);
    }
    return messages_.Send(MessageType::kChunkError, AsBytes(error.message));
  }

  MessageStream& messages_;
  const Source& source_;
  const SourceSnapshot& snapshot_;
  Progress& progress_;
  const std::unique_ptr<uint8_t[]> buffer_ =
      std::make_unique_for_overwrite<uint8_t[]>(kMaxChunkSize);
};

}  // namespace

Result<Summary> SendSource(MessageStream& messages, const Source& source,
                           const SourceSnapshot& snapshot, Progress& progress,
                           const std::function<void()>& on_manifest_end) {
  return Sender(messages, source, snapshot, progress).Run(on_manifest_end);
}

}  // namespace vantage::transfer
