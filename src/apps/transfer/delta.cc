#include "transfer/delta.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "wire/byte_io.h"

// A delta is a sequence of varints. The value 2N is followed by N literal bytes, and 2N + 1 stands
// for the piece with index N.

namespace vantage::transfer {
namespace {

void VisitPieces(ByteView content, size_t min_size, const auto& visit) {
  while (!content.empty()) {
    const size_t size = FindContentBoundary(content, min_size);
    visit(content.first(size));
    content = content.subspan(size);
  }
}

// A collision cannot corrupt a file, because the chunk's SHA-256 digest would not match.
Signature::PieceHash HashPiece(ByteView piece) {
  XXH64_canonical_t hash;
  XXH64_canonicalFromHash(&hash, XXH3_64bits(piece.data(), piece.size()));
  return std::to_array(hash.digest);
}

}  // namespace

// The square root balances the signature's size against the bytes resent around each edit.
DeltaBasis::DeltaBasis(uint64_t file_size, Reader read_range)
    : min_piece_size_(std::clamp(static_cast<size_t>(std::sqrt(file_size) / 3),
                                 Signature::kLowestMinPieceSize, Signature::kHighestMinPieceSize)),
      read_range_(std::move(read_range)) {}

void DeltaBasis::AddRange(const FileRange& range, Signature& signature) {
  signature.min_piece_size = static_cast<uint16_t>(min_piece_size_);
  const auto path_index = static_cast<uint32_t>(paths_.size());
  paths_.push_back(range.path);
  uint64_t offset = range.offset;
  // The sender starts a new piece with each chunk.
  VisitPieces(read_range_(range), kMinChunkSize, [&](ByteView chunk) {
    VisitPieces(chunk, min_piece_size_, [&](ByteView piece) {
      if (pieces_.size() < Signature::kMaxPieceCount) {
        pieces_.push_back({offset, static_cast<uint32_t>(piece.size()), path_index});
        signature.piece_hashes.push_back(HashPiece(piece));
        offset += piece.size();
      }
    });
  });
}

Result<Bytes> DeltaBasis::ApplyDelta(ByteView delta) const {
  Bytes chunk;
  for (ByteReader reader(delta); !reader.IsEmpty();) {
    const uint64_t instruction = reader.ReadVarint();
    const uint64_t operand = instruction / 2;
    ByteView content;
    if (instruction % 2 == 0) {
      content = reader.ReadBytes(operand);
    } else if (operand < pieces_.size()) {
      const Piece& piece = pieces_[operand];
      content = read_range_({paths_[piece.path_index], piece.offset, piece.size});
    }
    if (content.empty() || chunk.size() + content.size() > kMaxChunkSize) {
      return MakeError(ErrorCode::kIo,
                       "a delta is malformed, or its old file changed during the transfer");
    }
    chunk.insert(chunk.end(), content.begin(), content.end());
  }
  return chunk;
}

DeltaEncoder::DeltaEncoder(const Signature& signature) : min_piece_size_(signature.min_piece_size) {
  for (const Signature::PieceHash& hash : signature.piece_hashes) {
    pieces_.emplace_back(std::bit_cast<uint64_t>(hash), pieces_.size());
  }
  std::ranges::sort(pieces_);
}

Bytes DeltaEncoder::EncodeChunk(ByteView chunk) const {
  Bytes delta;
  if (pieces_.empty()) {
    return delta;
  }
  ByteWriter writer(delta);
  // The pending literal is the first `literal_size` bytes of `unencoded`.
  ByteView unencoded = chunk;
  size_t literal_size = 0;
  const auto write_literal = [&] {
    if (literal_size != 0) {
      writer.WriteVarint(2 * literal_size);
      writer.WriteBytes(unencoded.first(literal_size));
    }
  };
  VisitPieces(chunk, min_piece_size_, [&](ByteView piece) {
    const auto hash = std::bit_cast<uint64_t>(HashPiece(piece));
    const auto match = std::ranges::lower_bound(pieces_, std::pair(hash, size_t{0}));
    if (match == pieces_.end() || match->first != hash) {
      literal_size += piece.size();
      return;
    }
    write_literal();
    writer.WriteVarint(2 * match->second + 1);
    unencoded = unencoded.subspan(std::exchange(literal_size, 0) + piece.size());
  });
  if (!delta.empty()) {
    write_literal();
  }
  return delta;
}

}  // namespace vantage::transfer
