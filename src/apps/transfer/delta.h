#pragma once

// Sends only the changed parts of a needed chunk. The receiver cuts the old data that the chunk
// probably replaces into small content-defined pieces and sends their hashes, the signature. The
// sender cuts the chunk in the same way, and refers to the pieces that the receiver has.

#include <functional>
#include <string>
#include <vector>

#include "transfer/messages.h"

namespace vantage::transfer {

// A range of one of the receiver's old files.
struct FileRange {
  std::string path;
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t GetEndOffset() const { return offset + size; }
};

// The receiver's old data for one segment.
class DeltaBasis {
 public:
  // Returns the bytes of `range`, or fewer if the file has fewer. They are valid until the next
  // call.
  using Reader = std::function<ByteView(const FileRange& range)>;

  // `file_size` is that of the new file, and selects the size of the pieces.
  DeltaBasis(uint64_t file_size, Reader read_range);

  // Adds the pieces of `range` to `signature`, which must be the same in each call.
  void AddRange(const FileRange& range, Signature& signature);
  size_t GetPieceCount() const { return pieces_.size(); }

  // Returns the chunk that the untrusted `delta` describes. The caller checks its digest.
  Result<Bytes> ApplyDelta(ByteView delta) const;

 private:
  struct Piece {
    uint64_t offset = 0;
    uint32_t size = 0;
    uint32_t path_index = 0;
  };

  const size_t min_piece_size_;
  const Reader read_range_;
  std::vector<std::string> paths_;
  std::vector<Piece> pieces_;
};

class DeltaEncoder {
 public:
  explicit DeltaEncoder(const Signature& signature);

  // Returns the payload of kDelta, or nothing if the receiver has no piece of `chunk`.
  Bytes EncodeChunk(ByteView chunk) const;

 private:
  const size_t min_piece_size_;
  // Hashes and their indexes in the signature, sorted. A peer could flood a hash table.
  std::vector<std::pair<uint64_t, size_t>> pieces_;
};

}  // namespace vantage::transfer
