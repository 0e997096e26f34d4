#pragma once

// The lower levels of the Merkle manifest: chunks, segments and files.
// docs/internals/transfer-protocol.md specifies their encodings, on which every version depends.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "crypto/hash.h"

namespace vantage::transfer {

// Only the last chunk of a file may be smaller than kMinChunkSize.
inline constexpr size_t kMinChunkSize = size_t{32} << 10;
inline constexpr size_t kMaxChunkSize = size_t{256} << 10;
inline constexpr size_t kMaxSegmentChunkCount = 64;

struct Chunk {
  uint32_t size = 0;
  Sha256Digest digest{};

  static Chunk FromContent(ByteView content);

  bool operator==(const Chunk&) const = default;
};

// Consecutive chunks of one file: kMaxSegmentChunkCount of them, or fewer at the file's end.
struct Segment {
  std::vector<Chunk> chunks;

  uint64_t GetSize() const;
  Sha256Digest ComputeDigest() const { return ComputeSha256(Encode()); }

  static Result<Segment> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Segment&) const = default;
};

// True if a file of `file_size` bytes has at most one chunk whatever its content. Its digest is
// then the SHA-256 digest of its content, and its segment is neither stored nor sent.
constexpr bool IsSmallFile(uint64_t file_size) { return file_size <= kMinChunkSize; }

// The inner node of a file. It identifies each segment, so that one from any source can be
// verified alone. It takes 36 bytes for about 4 MiB of content.
class FileNode {
 public:
  void AddSegment(const Segment& segment);
  Sha256Digest ComputeDigest() const;

 private:
  // The file bytes that one segment covers, and the digest of its encoding.
  std::vector<Chunk> segments_;
};

// Returns the size of the first content-defined piece of `content`. A boundary depends only on the
// 64 bytes before it, so an insertion or deletion changes only the pieces around it. Pieces have
// `min_size` to 8 times `min_size` bytes, and twice `min_size` on average; the last may be smaller.
// `min_size` must be at least 64. `content` must hold the maximum size unless the input ends there.
size_t FindContentBoundary(ByteView content, size_t min_size = kMinChunkSize);

// Returns the digest of a file with this content.
Sha256Digest ComputeFileDigest(ByteView content);

}  // namespace vantage::transfer
