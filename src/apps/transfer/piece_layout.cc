#include "transfer/piece_layout.h"

#include "transfer/chunk_reader.h"
#include "transfer/compression.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// The origin sends a smaller version in about the time that finding peers takes.
constexpr uint64_t kMinDistributedSize = uint64_t{4} << 20;
constexpr size_t kMaxPieceChunkCount = 8 * swarm::kMaxSelectionSize;
// Each member compresses all that it serves. Level 8 would save 1% more of the bytes, and add more
// CPU time than sending them takes. See journal/cpu_of_a_home.md.
constexpr int kMaxPieceLevel = 6;

// The last byte of a payload.
enum class PieceEncoding : uint8_t { kRaw = 0, kCompressed = 1 };

}  // namespace

bool PieceLayout::IsDistributable(const Header& header) {
  return header.byte_count >= kMinDistributedSize && header.file_count <= kMaxChunkCount &&
         header.file_count + (header.byte_count / kMinChunkSize) <= kMaxChunkCount;
}

Result<> PieceLayout::AddChunk(const PieceChunk& chunk) {
  const bool starts_piece = chunks_.empty() || last_piece_size_ >= target_size_ ||
                            chunks_.size() - piece_starts_.back() == kMaxPieceChunkCount;
  if (chunks_.size() == kMaxChunkCount || chunk.chunk.size == 0 ||
      chunk.chunk.size > kMaxChunkSize ||
      (starts_piece && piece_starts_.size() == swarm::kMaxPieceCount)) {
    return MakeError(ErrorCode::kInvalidArgument, "chunk refused: size={}, chunk_count={}",
                     chunk.chunk.size, chunks_.size());
  }
  if (starts_piece) {
    piece_starts_.push_back(static_cast<uint32_t>(chunks_.size()));
    last_piece_size_ = 0;
  }
  chunks_.push_back(chunk);
  last_piece_size_ += chunk.chunk.size;
  return {};
}

std::span<const PieceChunk> PieceLayout::GetPieceChunks(swarm::PieceIndex index) const {
  if (index >= piece_starts_.size()) {
    return {};
  }
  const size_t end = index + 1 < piece_starts_.size() ? piece_starts_[index + 1] : chunks_.size();
  return GetChunks().first(end).subspan(piece_starts_[index]);
}

Bytes PieceLayout::ReadPiece(swarm::PieceIndex index, ByteView selection,
                             const FileOpener& open_file) const {
  const std::span<const PieceChunk> chunks = GetPieceChunks(index);
  size_t size = 0;
  for (size_t chunk_index = 0; const PieceChunk& located : chunks) {
    size += IsChunkSelected(selection, chunk_index++) ? located.chunk.size : 0;
  }
  Bytes payload(size + 1, static_cast<uint8_t>(PieceEncoding::kRaw));
  ByteWriter writer{MutableByteView(payload)};
  Result<FilePointer> file;
  std::optional<uint32_t> file_index;
  for (size_t chunk_index = 0; const PieceChunk& located : chunks) {
    if (!IsChunkSelected(selection, chunk_index++)) {
      continue;
    }
    if (std::exchange(file_index, located.file_index) != located.file_index) {
      file = open_file(located.file_index);
    }
    const MutableByteView content = writer.Reserve(located.chunk.size);
    if (!file || !ReadExactly(**file, located.offset, content) ||
        Chunk::FromContent(content) != located.chunk) {
      return {};
    }
  }
  if (std::optional<Bytes> compressed = CompressBlock(writer.GetWritten(), kMaxPieceLevel)) {
    compressed->push_back(static_cast<uint8_t>(PieceEncoding::kCompressed));
    return std::move(*compressed);
  }
  return payload;
}

size_t IndexedLayout::DigestHash::operator()(const Sha256Digest& digest) const {
  return ByteReader(digest).ReadU64();
}

Result<IndexedLayout> IndexedLayout::Build(const SourceSnapshot& snapshot) {
  IndexedLayout result{PieceLayout(snapshot.header.byte_count)};
  const auto add_chunk = [&](size_t, uint64_t offset, const Chunk& chunk) {
    const auto file_index = static_cast<uint32_t>(result.paths.size() - 1);
    return result.chunk_indices.emplace(chunk.digest, result.layout.GetChunks().size()).second
               ? result.layout.AddChunk({chunk, file_index, offset})
               : Result<>();
  };
  uint64_t byte_count = 0;
  RETURN_IF_ERROR(snapshot.manifest.VisitEntries([&](const Entry& entry) -> Result<> {
    if (entry.type != EntryType::kFile || entry.size == 0) {
      return {};
    }
    byte_count += entry.size;
    result.paths.push_back(entry.path);
    return snapshot.segments.VisitSegments(entry, [&](const LocatedSegment& located) {
      return VisitChunks(located, UINT64_MAX, add_chunk);
    });
  }));
  if (byte_count != snapshot.header.byte_count) {
    return MakeError(ErrorCode::kIo, "the manifest has byte_count={}, and its header {}",
                     byte_count, snapshot.header.byte_count);
  }
  return result;
}

Sha256Digest ComputeManifestDigest(const std::vector<Chunk>& chunks) {
  return ComputeSha256(PrependLabel("vantage manifest chunks", Segment{chunks}.Encode()));
}

Result<PieceLayout> BuildManifestLayout(const std::vector<Chunk>& chunks) {
  PieceLayout layout(/*total_size=*/0);
  for (uint64_t offset = 0; const Chunk& chunk : chunks) {
    RETURN_IF_ERROR(layout.AddChunk({chunk, 0, std::exchange(offset, offset + chunk.size)}));
  }
  return layout;
}

bool IsChunkSelected(ByteView selection, size_t chunk_index) {
  return selection.empty() || (chunk_index / 8 < selection.size() &&
                               (selection[chunk_index / 8] >> (chunk_index % 8) & 1) != 0);
}

Result<ByteView> DecodePiece(ByteView payload, Bytes& buffer) {
  if (payload.empty() || payload.back() > static_cast<uint8_t>(PieceEncoding::kCompressed)) {
    return MakeProtocolError("unknown encoding of a piece");
  }
  const ByteView data = payload.first(payload.size() - 1);
  if (PieceEncoding{payload.back()} == PieceEncoding::kRaw) {
    return data;
  }
  ASSIGN_OR_RETURN(buffer, DecompressBlock(data, swarm::kMaxPayloadSize));
  return buffer;
}

}  // namespace vantage::transfer
