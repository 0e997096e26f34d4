#include "transfer/file_assembler.h"

#include "base/text.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The most chunks that a sender's window can hold.
constexpr size_t kMaxExpectedChunkCount =
    kMaxWindowSize / kMinChunkSize + kMaxWindowSegmentCount + kMaxSegmentChunkCount;

// Fails unless `segment` is a legal continuation of a file that lacks `remaining_size` bytes.
Result<> CheckSegment(const Segment& segment, uint64_t remaining_size) {
  for (const Chunk& chunk : segment.chunks) {
    if (chunk.size > remaining_size ||
        chunk.size < std::min<uint64_t>(kMinChunkSize, remaining_size)) {
      return MakeProtocolError(
          fmt::format("chunk_size={}, remaining_size={}", chunk.size, remaining_size));
    }
    remaining_size -= chunk.size;
  }
  return {};
}

}  // namespace

Result<> FileAssembler::BeginFile(ManifestRecord record, bool may_keep_old_file,
                                  std::string creation_directory) {
  const Directory& root = context_.destination.GetDirectory();
  listed_file_ = std::make_shared<IncomingFile>(IncomingFile{std::move(record)});
  IncomingFile& file = *listed_file_;
  old_file_.reset();
  if (file.record.state != RecordState::kFailed) {
    file.staged = std::make_unique<StagedFile>(root, context_.destination.GetStaging(),
                                               file.record.path, std::move(creation_directory));
    if (may_keep_old_file) {
      Result<ChunkReader> reader = ChunkReader::Open(root, file.record.path, &context_.cache);
      if (reader && reader->GetStamp().size == file.record.entry.size) {
        file.record.state = RecordState::kUnchanged;
        file.record.stamp = reader->GetStamp();
        old_file_ = std::move(*reader);
        old_file_->RequireFreshHashes(context_.destination.GetOptions().command_id);
      }
    }
    RETURN_IF_ERROR(old_file_ ? Result<>() : BeginStaging());
  }
  return file.record.entry.size == 0 ? FinishIfComplete(*std::exchange(listed_file_, nullptr))
                                     : Result<>();
}

Result<> FileAssembler::HandleSegment(const Segment& segment) {
  if (!listed_file_ || expected_chunks_.size() > kMaxExpectedChunkCount) {
    return MakeProtocolError("segment beyond the file or the window");
  }
  const std::shared_ptr<IncomingFile> file = listed_file_;
  RETURN_IF_ERROR(CheckSegment(segment, file->record.entry.size - file->listed_size));
  ASSIGN_OR_RETURN(Need need, PlanSegment(segment));
  const std::shared_ptr<const DeltaBasis> delta_basis = OfferDeltaBasis(segment, need);
  for (size_t index = 0; const Chunk& chunk : segment.chunks) {
    const bool is_needed = need.HasChunk(index++);
    if (is_needed || context_.is_pushed) {
      expected_chunks_.push_back(
          {is_needed ? file : nullptr, file->listed_size, chunk, delta_basis});
    }
    file->missing_chunk_count += is_needed ? 1 : 0;
    file->listed_size += chunk.size;
    context_.progress.finished_byte_count += is_needed ? 0 : chunk.size;
  }
  segment.ExtendFileDigest(file->record.digest);
  if (file->listed_size == file->record.entry.size) {
    listed_file_ = nullptr;
  }
  if (!context_.is_pushed) {
    // A window holds more files than a process may keep open.
    if (file->staged) {
      file->staged->CloseFile();
    }
    RETURN_IF_ERROR(context_.messages.Send(MessageType::kNeed, need.Encode()));
  }
  return FinishIfComplete(*file);
}

Result<> FileAssembler::HandleChunk(const Message& message) {
  const bool is_delta = message.type == MessageType::kDelta;
  if (expected_chunks_.empty() || (is_delta && !expected_chunks_.front().delta_basis)) {
    return MakeProtocolError("unexpected chunk");
  }
  const ExpectedChunk expected = std::move(expected_chunks_.front());
  expected_chunks_.pop_front();
  if (!expected.file) {
    return {};
  }
  if (expected.delta_basis.use_count() == 1) {
    offered_piece_count_ -= expected.delta_basis->GetPieceCount();
  }
  if (message.type == MessageType::kChunkError ||
      expected.file->record.state == RecordState::kFailed) {
    return FailFile(*expected.file, message.payload);
  }
  ASSIGN_OR_RETURN(const Bytes patched_content,
                   is_delta ? expected.delta_basis->ApplyDelta(message.payload) : Bytes());
  const ByteView content = is_delta ? patched_content : message.payload;
  StagedFile& staged = *expected.file->staged;
  if (Chunk::FromContent(content) != expected.chunk) {
    return MakeError(
        ErrorCode::kIo,
        "the source of {} changed during the transfer: wrong SHA-256 digest at offset={}",
        QuoteText(staged.GetDisplayPath()), expected.offset);
  }
  RETURN_IF_ERROR(staged.WriteChunk(expected.offset, content));
  context_.progress.finished_byte_count += content.size();
  context_.progress.transferred_byte_count += message.payload.size();
  --expected.file->missing_chunk_count;
  return FinishIfComplete(*expected.file);
}

Result<> FileAssembler::HandleFileError(ByteView error_message) {
  if (!listed_file_) {
    return MakeProtocolError("error beyond a file");
  }
  return FailFile(*std::exchange(listed_file_, nullptr), error_message);
}

// Does nothing for a file that has already failed.
Result<> FileAssembler::FailFile(IncomingFile& file, ByteView error_message) {
  if (!context_.destination.IsTree()) {
    return MakeProtocolError("error for a lone file");
  }
  if (std::exchange(file.record.state, RecordState::kFailed) == RecordState::kFailed) {
    return {};
  }
  std::exchange(file.staged, nullptr)->DeleteData();
  context_.failures.AddItem(std::string(AsText(error_message).substr(0, kMaxPathSize)));
  return context_.manifest.UpdateRecord(file.record);
}

Result<> FileAssembler::BeginStaging() {
  IncomingFile& file = *listed_file_;
  old_file_.reset();
  file.record.state = RecordState::kPending;
  const bool was_empty = context_.destination.WasEmpty();
  if (!was_empty) {
    file.staged->FindPartialData();
  }
  uses_index_ = !was_empty && file.record.entry.size >= ChunkIndex::kMinIndexedFileSize;
  if (uses_index_) {
    index_.SelectBasis(file.record.path);
  }
  // The equal segments are read again instead of kept, because a file can have millions of chunks.
  Sha256Digest digest{};
  for (uint64_t offset = 0; offset < file.listed_size;) {
    RETURN_IF_ERROR(context_.messages.CheckStream());
    const std::optional<Segment> segment = index_.IndexBasisSegment();
    if (!segment) {
      break;
    }
    ASSIGN_OR_RETURN(const Need need, ReuseChunks(*segment, offset));
    if (need.chunk_mask != 0) {
      break;
    }
    segment->ExtendFileDigest(digest);
    offset += segment->GetSize();
  }
  return digest == file.record.digest ? Result<>()
                                      : MakeChangedFileError(file.staged->GetDisplayPath());
}

Result<Need> FileAssembler::ReuseChunks(const Segment& segment, uint64_t offset) {
  StagedFile& staged = *listed_file_->staged;
  staged.AddSegment(segment);
  Need need;
  for (size_t index = 0; index < segment.chunks.size(); offset += segment.chunks[index++].size) {
    const Chunk& chunk = segment.chunks[index];
    if (staged.KeepChunk(offset, chunk)) {
      continue;
    }
    const auto location = uses_index_ ? index_.FindChunk(chunk) : std::nullopt;
    const ByteView content = location ? index_.ReadRange(*location) : ByteView();
    if (location && Chunk::FromContent(content) == chunk) {
      RETURN_IF_ERROR(staged.WriteChunk(offset, content));
    } else {
      need.chunk_mask |= uint64_t{1} << index;
    }
  }
  return need;
}

Result<Need> FileAssembler::PlanSegment(const Segment& segment) {
  const IncomingFile& file = *listed_file_;
  if (file.record.state == RecordState::kFailed ||
      (old_file_ && old_file_->ReadSegment() == segment)) {
    return Need{};
  }
  if (old_file_) {
    RETURN_IF_ERROR(BeginStaging());
  }
  if (uses_index_) {
    index_.IndexCandidates(segment, file.listed_size, file.record.entry.size);
  }
  return ReuseChunks(segment, file.listed_size);
}

std::shared_ptr<const DeltaBasis> FileAssembler::OfferDeltaBasis(const Segment& segment,
                                                                 Need& need) {
  if (!uses_index_ || context_.is_pushed ||
      !context_.destination.GetOptions().may_disclose_content) {
    return nullptr;
  }
  const uint64_t file_size = listed_file_->record.entry.size;
  const std::vector<FileRange> ranges =
      index_.FindReplacedRanges(segment, listed_file_->listed_size, file_size, need);
  if (ranges.empty() || offered_piece_count_ >= kMaxWindowPieceCount) {
    return nullptr;
  }
  auto basis = std::make_shared<DeltaBasis>(
      file_size, [this](const FileRange& range) { return index_.ReadRange(range); });
  for (const FileRange& range : ranges) {
    basis->AddRange(range, need.signature);
  }
  offered_piece_count_ += basis->GetPieceCount();
  return basis;
}

Result<> FileAssembler::FinishIfComplete(IncomingFile& file) {
  if (file.listed_size != file.record.entry.size || file.missing_chunk_count != 0) {
    return context_.publisher.Poll();
  }
  if (file.record.state != RecordState::kPending) {
    return context_.manifest.UpdateRecord(file.record);
  }
  file.staged->CloseFile();
  return context_.publisher.AddEntry(std::move(file.record), std::move(file.staged));
}

}  // namespace vantage::transfer
