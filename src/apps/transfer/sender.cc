#include "transfer/sender.h"

#include <algorithm>

#include "swarm/messages.h"
#include "transfer/chunk_reader.h"
#include "transfer/piece_layout.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The chunks and messages of one call of Advance().
constexpr int kMaxStepCount = 64;

void SplitManifest(SharedSnapshot& shared) {
  for (const Bytes& batch : shared.manifest_batches) {
    shared.manifest_size += batch.size();
  }
  const size_t chunk_size = swarm::GetManifestPieceSize(shared.manifest_size);
  if (shared.manifest_size > chunk_size * kMaxManifestChunkCount) {
    return;
  }
  Sha256Hasher hasher;
  uint32_t size = 0;
  uint64_t remaining_size = shared.manifest_size;
  for (ByteView batch : shared.manifest_batches) {
    while (!batch.empty()) {
      const ByteView part = batch.first(std::min(batch.size(), chunk_size - size));
      hasher.Update(part);
      batch = batch.subspan(part.size());
      size += part.size();
      remaining_size -= part.size();
      if (size == chunk_size || remaining_size == 0) {
        shared.manifest_chunks.push_back({std::exchange(size, 0), hasher.Finish()});
      }
    }
  }
}

}  // namespace

Result<std::shared_ptr<const SharedSnapshot>> SharedSnapshot::Create(SourceSnapshot snapshot) {
  auto shared = std::make_shared<SharedSnapshot>();
  MessageEncoder encoder;
  const auto add_message = [&](MessageType type, ByteView payload) {
    if (encoder.IsFull()) {
      shared->manifest_batches.push_back(encoder.TakeBatch());
    }
    encoder.AddMessage(type, payload);
  };
  RETURN_IF_ERROR(snapshot.manifest.VisitEntries([&](const Entry& entry) {
    add_message(MessageType::kEntry, ListedEntry::FromEntry(entry).Encode());
    return snapshot.segments.VisitSegments(entry, [&](LocatedSegment located) {
      if (!IsSmallFile(entry.size)) {
        add_message(MessageType::kSegment, located.segment.Encode());
      }
      if (entry.path.empty() && IsPushed(entry)) {
        shared->pushed_segment = std::move(located);
      }
      return Result<>();
    });
  }));
  shared->manifest_batches.push_back(encoder.TakeBatch());
  SplitManifest(*shared);
  shared->manifest_digest = ComputeManifestDigest(shared->manifest_chunks);
  shared->snapshot = std::move(snapshot);
  return shared;
}

Sender::Sender(MessageStream& messages, const Source& source, const SharedSnapshot& shared,
               Progress& progress)
    : messages_(messages), source_(source), shared_(shared), progress_(progress) {
  progress.SetTotals(shared.snapshot.header.file_count, shared.snapshot.header.byte_count);
}

void Sender::WithholdManifest() {
  is_manifest_withheld_ = true;
  batch_index_ = shared_.manifest_batches.size() + 1;
}

Result<Sender::State> Sender::Advance() {
  for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
    if (HasEndedManifest() && !pending_) {
      ASSIGN_OR_RETURN(const std::optional<Message> message, messages_.TryReceive());
      if (!message) {
        messages_.TryFlush(/*is_complete=*/true);
        return State::kWaitingForStream;
      }
      if (message->type == MessageType::kDone) {
        ASSIGN_OR_RETURN(summary_, Summary::Decode(message->payload));
        return State::kDone;
      }
      RETURN_IF_ERROR(HandleNeed(*message));
    } else if (!messages_.TryFlush(/*is_complete=*/false)) {
      return State::kWaitingForStream;
    } else if (!pending_) {
      QueueManifestBatch();
    } else {
      const uint64_t lowest_bit = pending_->chunk_mask & -pending_->chunk_mask;
      RETURN_IF_ERROR(VisitChunks(pending_->located, lowest_bit,
                                  [this](size_t, uint64_t offset, const Chunk& chunk) {
                                    return QueueChunk(offset, chunk);
                                  }));
      pending_->chunk_mask ^= lowest_bit;
      if (pending_->chunk_mask == 0) {
        pending_.reset();
      }
    }
  }
  return State::kRunnable;
}

Result<> Sender::Run() {
  while (true) {
    ASSIGN_OR_RETURN(const State state, Advance());
    if (state == State::kDone) {
      return {};
    }
    RETURN_IF_ERROR(state == State::kWaitingForStream ? messages_.WaitForStream() : Result<>());
  }
}

void Sender::QueueManifestBatch() {
  if (const size_t index = batch_index_++; index < shared_.manifest_batches.size()) {
    progress_.compared_byte_count += shared_.manifest_batches[index].size();
    messages_.QueueBatch(shared_.manifest_batches[index]);
    return;
  }
  messages_.QueueMessage(MessageType::kEnd);
  if (const std::optional<LocatedSegment>& located = shared_.pushed_segment) {
    BeginChunks(*located, {.chunk_mask = (uint64_t{1} << located->segment.chunks.size()) - 1});
  }
}

Result<> Sender::HandleNeed(const Message& message) {
  if (message.type == MessageType::kManifestRequest &&
      std::exchange(is_manifest_withheld_, false)) {
    batch_index_ = 0;
    return {};
  }
  // The scan has ended before it came.
  if (message.type == MessageType::kEarlyDataRequest) {
    return {};
  }
  if (message.type != MessageType::kNeed) {
    return MakeProtocolError("unexpected message from the receiver");
  }
  ASSIGN_OR_RETURN(const Need need, Need::Decode(message.payload));
  if (need.chunk_mask == 0) {
    progress_.finished_byte_count += need.reused_byte_count;
    return {};
  }
  ASSIGN_OR_RETURN(LocatedSegment located,
                   shared_.snapshot.segments.FindSegment(need.segment_digest));
  BeginChunks(std::move(located), need);
  return {};
}

void Sender::BeginChunks(LocatedSegment located, const Need& need) {
  progress_.finished_byte_count += need.reused_byte_count;
  Result<FilePointer> file = source_.OpenFile(located.path);
  pending_.emplace(std::move(located), need.chunk_mask, DeltaEncoder(need.signature),
                   std::move(file));
}

Result<> Sender::ReadPendingFile(uint64_t offset, MutableByteView content) const {
  if (const std::string& path = pending_->located.path;
      recent_files_ && recent_files_->contains(path)) {
    const Bytes& file = recent_files_->at(path);
    if (offset + content.size() <= file.size()) {
      std::ranges::copy(ByteView(file).subspan(offset, content.size()), content.begin());
      return {};
    }
  }
  return pending_->file.and_then(
      [&](const FilePointer& file) { return ReadExactly(*file, offset, content); });
}

// The receiver verifies each chunk, so a change of the source since the snapshot is harmless unless
// it affects a needed one.
Result<> Sender::QueueChunk(uint64_t offset, const Chunk& chunk) {
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(chunk.size);
  const MutableByteView content(buffer.get(), chunk.size);
  const Result<> status = ReadPendingFile(offset, content);
  if (HasFileError(status, FileError::kNotFound)) {
    return MakeChangedFileError(source_.GetRoot().GetDisplayPath(pending_->located.path));
  }
  if (!status) {
    // An unreadable file of a tree fails alone.
    RETURN_IF_ERROR(source_.IsTree() && status.error().code == ErrorCode::kIo ? Result<>()
                                                                              : status);
    messages_.QueueMessage(MessageType::kChunkError, AsBytes(status.error().message));
    return {};
  }
  const Bytes delta = pending_->encoder.EncodeChunk(content);
  const ByteView payload = delta.empty() ? ByteView(content) : delta;
  progress_.transferred_byte_count += payload.size();
  progress_.finished_byte_count += chunk.size;
  messages_.QueueMessage(delta.empty() ? MessageType::kChunk : MessageType::kDelta, payload);
  return {};
}

}  // namespace vantage::transfer
