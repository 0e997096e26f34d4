#include "transfer/sender.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "base/text.h"
#include "transfer/chunk_reader.h"
#include "transfer/database.h"
#include "transfer/delta.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The window is sized to hold this many bytes that the receiver needs: 250 ms at 1 Gbit/s.
constexpr uint64_t kMinWindowSize = uint64_t{32} << 20;
// Excluded files can keep a directory changing for ever. An entry that keeps moving would have to
// escape each of this many walks.
constexpr int kMaxFinalWalkCount = 24;

class Sender {
 public:
  Sender(MessageStream& messages, const Source& source, const ReceiverState& receiver,
         TransferCache& cache, Progress& progress)
      : messages_(messages),
        source_(source),
        is_pushed_(source.GetHeader().IsPushed(receiver.is_destination_empty)),
        may_skip_files_(receiver.has_extensions &&
                        source.GetHeader().root.type == EntryType::kDirectory),
        cache_(cache),
        progress_(progress) {}

  Result<> Run() {
    const auto list_entry = [this](const TreeEntry& item) {
      return item.entry.type == EntryType::kFile ? ListFile(item) : SendEntry(item);
    };
    ASSIGN_OR_RETURN(Sha256Digest directory_digest, source_.VisitEntries(list_entry));
    while (!window_.empty()) {
      RETURN_IF_ERROR(ServeOldestSegment());
    }
    RETURN_IF_ERROR(messages_.Flush());
    // Every entry is unchanged between its listing and this check, so the manifest describes the
    // source as it was when the listing ended.
    RETURN_IF_ERROR(RehashUnreliableFiles());
    const auto check_stream = [this](const TreeEntry&) { return messages_.CheckStream(); };
    for (int walk_count = 0; walk_count < kMaxFinalWalkCount; ++walk_count) {
      ASSIGN_OR_RETURN(const Sha256Digest digest, source_.VisitEntries(check_stream));
      if (std::exchange(directory_digest, digest) == digest) {
        break;
      }
    }
    return messages_.Send(MessageType::kEnd);
  }

 private:
  struct ListedSegment {
    std::string path;
    FileStamp stamp;
    uint64_t offset = 0;
    Segment segment;
  };

  // The header holds the root's entry.
  Result<> SendEntry(const TreeEntry& item) {
    const bool is_root = item.path.empty() && item.entry.type != EntryType::kDirectoryEnd;
    return is_root ? Result<>() : messages_.Send(MessageType::kEntry, item.entry.Encode());
  }

  Result<ChunkReader> OpenReader(const std::string& path) {
    ASSIGN_OR_RETURN(Descriptor file, source_.ReopenFile(path));
    return ChunkReader::Open(std::move(file), source_.GetDisplayPath(path), &cache_);
  }

  Result<> ListFile(const TreeEntry& file) {
    Result<ChunkReader> reader = OpenReader(file.path);
    if (!reader) {
      return file.path.empty() || IsOverloaded(reader)
                 ? tl::unexpected(reader.error())
                 : SendEntry(TreeEntry::FromError(file.path, reader.error()));
    }
    if (reader->GetStamp() != file.stamp) {
      return MakeChangedFileError(source_.GetDisplayPath(file.path));
    }
    RETURN_IF_ERROR(SendEntry(file));
    while (!reader->IsFinished()) {
      ListedSegment listed{file.path, file.stamp, reader->GetOffset()};
      Result<Segment> segment = reader->ReadSegment();
      if (!segment) {
        return SendFileError(MessageType::kFileError, reader->GetFile(), listed, segment.error());
      }
      listed.segment = std::move(*segment);
      progress_.listed_byte_count += listed.segment.GetSize();
      RETURN_IF_ERROR(messages_.Send(MessageType::kSegment, listed.segment.Encode()));
      RETURN_IF_ERROR(is_pushed_ ? SendChunks(reader->GetFile(), listed, {.chunk_mask = UINT64_MAX})
                                 : AddToWindow(std::move(listed)));
    }
    if (!reader->IsStampReliable()) {
      if (uint8_t byte = 0; pread(reader->GetFile().Get(), &byte, 1, reader->GetOffset()) > 0) {
        return MakeError(ErrorCode::kIo,
                         "{} changed during the transfer, or has data beyond its size={}",
                         QuoteText(source_.GetDisplayPath(file.path)), file.stamp.size);
      }
      unreliable_files_.RunStatement("INSERT INTO files VALUES(?, ?)", file.path,
                                     reader->GetDigest());
    }
    return {};
  }

  // Reports that one file is unreadable. Fails if `error` has another cause, such as a change.
  Result<> SendFileError(MessageType type, const Descriptor& file, const ListedSegment& listed,
                         const Error& error) {
    if (!may_skip_files_ || error.code != ErrorCode::kIo ||
        !CheckStamp(file, listed.stamp, listed.path)) {
      return tl::unexpected(error);
    }
    return messages_.Send(type, AsBytes(error.message));
  }

  // Returns when the next segment may be listed. A window that stays full interleaves segments with
  // chunks, so the receiver hashes its old files while data arrives.
  Result<> AddToWindow(ListedSegment listed) {
    listed_size_ += listed.segment.GetSize();
    window_.push_back(std::move(listed));
    while (window_.size() >= kMaxWindowSegmentCount || listed_size_ >= window_size_) {
      RETURN_IF_ERROR(ServeOldestSegment());
    }
    return {};
  }

  Result<> ServeOldestSegment() {
    ASSIGN_OR_RETURN(const Need need,
                     messages_.ReceivePayload(MessageType::kNeed).and_then(Need::Decode));
    const ListedSegment listed = std::move(window_.front());
    window_.pop_front();
    listed_size_ -= listed.segment.GetSize();
    ASSIGN_OR_RETURN(const Descriptor file,
                     need.chunk_mask == 0 ? Descriptor() : source_.OpenFile(listed.path));
    return SendChunks(file, listed, need);
  }

  Result<> SendChunks(const Descriptor& file, const ListedSegment& listed, const Need& need) {
    const DeltaEncoder encoder(need.signature);
    uint64_t offset = listed.offset;
    for (size_t index = 0; const Chunk& chunk : listed.segment.chunks) {
      const bool is_needed = need.HasChunk(index++);
      if (is_needed) {
        RETURN_IF_ERROR(SendChunk(file, listed, offset, chunk.size, encoder));
      }
      ResizeWindow(chunk.size, is_needed);
      progress_.finished_byte_count += chunk.size;
      offset += chunk.size;
    }
    return {};
  }

  Result<> SendChunk(const Descriptor& file, const ListedSegment& listed, uint64_t offset,
                     size_t size, const DeltaEncoder& encoder) {
    const std::string display_path = source_.GetDisplayPath(listed.path);
    const MutableByteView content(buffer_.get(), size);
    if (const Result<> status = ReadFileRange(file, offset, content, display_path); !status) {
      return SendFileError(MessageType::kChunkError, file, listed, status.error());
    }
    RETURN_IF_ERROR(CheckStamp(file, listed.stamp, display_path));
    const Bytes delta = encoder.EncodeChunk(content);
    const ByteView payload = delta.empty() ? ByteView(content) : delta;
    progress_.transferred_byte_count += payload.size();
    return messages_.Send(delta.empty() ? MessageType::kChunk : MessageType::kDelta, payload);
  }

  // Converges to kMinWindowSize times the ratio of skipped to needed bytes.
  void ResizeWindow(uint64_t chunk_size, bool is_needed) {
    window_size_ = std::clamp(is_needed ? window_size_ - chunk_size * window_size_ / kMinWindowSize
                                        : window_size_ + chunk_size,
                              kMinWindowSize, kMaxWindowSize);
  }

  Result<> RehashUnreliableFiles() {
    for (Database::Cursor row = unreliable_files_.RunQuery("SELECT path, digest FROM files");
         row.ReadRow();) {
      ASSIGN_OR_RETURN(ChunkReader reader, OpenReader(row.GetText(0)));
      while (!reader.IsFinished()) {
        RETURN_IF_ERROR(messages_.CheckStream());
        RETURN_IF_ERROR(reader.ReadSegment());
      }
      if (!std::ranges::equal(reader.GetDigest(), row.GetBlob(1))) {
        return MakeChangedFileError(source_.GetDisplayPath(row.GetText(0)));
      }
    }
    return unreliable_files_.GetStatus();
  }

  MessageStream& messages_;
  const Source& source_;
  const bool is_pushed_;
  const bool may_skip_files_;
  TransferCache& cache_;
  Progress& progress_;
  // The segments whose kNeed has not been handled, and the file bytes that they describe.
  std::deque<ListedSegment> window_;
  uint64_t listed_size_ = 0;
  uint64_t window_size_ = 2 * kMinWindowSize;
  // The listed files that can change without a change of their stamp.
  Database unreliable_files_ = Database::CreateTemporary("CREATE TABLE files(path, digest)");
  const std::unique_ptr<uint8_t[]> buffer_ =
      std::make_unique_for_overwrite<uint8_t[]>(kMaxChunkSize);
};

Result<> SendChildEntries(MessageStream& messages, const Directory& directory) {
  return VisitChildren(directory, [&](TreeEntry child) {
    // A directory need not be readable to be listed in its parent.
    if (child.entry.type == EntryType::kUnavailable) {
      if (const auto status = directory.InspectChild(child.path);
          status && S_ISDIR(status->st_mode)) {
        child = TreeEntry::FromStatus(child.path, *status);
      }
    }
    child.entry.name = ShortenName(child.entry.name);
    return child.IsStaging() ? Result<>()
                             : messages.Send(MessageType::kEntry, child.entry.Encode());
  });
}

}  // namespace

Result<> SendSource(MessageStream& messages, const Source& source, const ReceiverState& receiver,
                    TransferCache& cache, Progress& progress) {
  return Sender(messages, source, receiver, cache, progress).Run();
}

Result<> SendListing(MessageStream& messages, const Directory& base, const std::string& path) {
  ASSIGN_OR_RETURN(Descriptor file, base.OpenFile(path, O_RDONLY));
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file.Get(), base.GetDisplayPath(path)));
  RETURN_IF_ERROR(
      S_ISREG(status.st_mode)
          ? messages.Send(MessageType::kEntry, TreeEntry::FromStatus(path, status).entry.Encode())
          : SendChildEntries(messages, {std::move(file), base.GetDisplayPath(path),
                                        Confinement::kBeneathWithoutSymlinks}));
  RETURN_IF_ERROR(messages.Send(MessageType::kEnd));
  return messages.Flush();
}

}  // namespace vantage::transfer
