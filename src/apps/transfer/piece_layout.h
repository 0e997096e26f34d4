#pragma once

// The pieces in which peers exchange a version. docs/internals/peer-distribution.md specifies them.

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <span>
#include <vector>

#include "swarm/messages.h"
#include "transfer/source.h"

namespace vantage::transfer {

// A chunk, and its first position in a version.
struct PieceChunk {
  Chunk chunk;
  // Counts the version's non-empty files in the order of the manifest.
  uint32_t file_index = 0;
  uint64_t offset = 0;

  bool operator==(const PieceChunk&) const = default;
};

// The distinct chunks of a version, in consecutive groups. It takes 48 bytes for each chunk.
class PieceLayout {
 public:
  static constexpr size_t kMaxChunkCount = size_t{1} << 22;
  using FileOpener = std::function<Result<FilePointer>(uint32_t file_index)>;

  // True if a version is large enough to gain from peers, and has at most kMaxChunkCount chunks.
  static bool IsDistributable(const Header& header);

  // `total_size` is Header::byte_count.
  explicit PieceLayout(uint64_t total_size) : target_size_(swarm::GetTargetPieceSize(total_size)) {}

  // Fails at the limits of chunks and pieces.
  Result<> AddChunk(const PieceChunk& chunk);
  std::span<const PieceChunk> GetChunks() const { return chunks_; }
  size_t GetPieceCount() const { return piece_starts_.size(); }
  // Returns the index of the piece's first chunk.
  size_t GetPieceStart(swarm::PieceIndex index) const { return piece_starts_[index]; }
  // Empty for an index beyond the last.
  std::span<const PieceChunk> GetPieceChunks(swarm::PieceIndex index) const;

  // Returns the payload for a request, or nothing unless each selected chunk has its digest.
  Bytes ReadPiece(swarm::PieceIndex index, ByteView selection, const FileOpener& open_file) const;

 private:
  size_t target_size_;
  std::vector<PieceChunk> chunks_;
  std::vector<uint32_t> piece_starts_;
  size_t last_piece_size_ = 0;
};

// A layout with the means to find its files and chunks.
struct IndexedLayout {
  struct DigestHash {
    size_t operator()(const Sha256Digest& digest) const;
  };

  // Fails if an entry of the manifest has been replaced since it was verified.
  static Result<IndexedLayout> Build(const SourceSnapshot& snapshot);

  PieceLayout layout;
  // By PieceChunk::file_index.
  std::vector<std::string> paths;
  boost::unordered_flat_map<Sha256Digest, uint32_t, DigestHash> chunk_indices;
};

// A manifest is distributed like a version with one file, whose chunks are Header::manifest_chunks.
Sha256Digest ComputeManifestDigest(const std::vector<Chunk>& chunks);
Result<PieceLayout> BuildManifestLayout(const std::vector<Chunk>& chunks);

// Bit N % 8 of byte N / 8 stands for the piece's chunk N. An empty selection has every chunk.
bool IsChunkSelected(ByteView selection, size_t chunk_index);
// Returns the concatenated chunks of an untrusted payload, which are not verified yet. They are in
// `payload` or in `buffer`.
Result<ByteView> DecodePiece(ByteView payload, Bytes& buffer);

}  // namespace vantage::transfer
