#pragma once

#include <functional>
#include <string>

#include "transfer/content.h"
#include "transfer/database.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// A segment, and its position in a file that contains it.
struct LocatedSegment {
  Segment segment;
  std::string path;
  uint64_t offset = 0;
};

// Calls `visit` in order for each chunk of `located` whose bit is set in `chunk_mask`.
Result<> VisitChunks(
    const LocatedSegment& located, uint64_t chunk_mask,
    const std::function<Result<>(size_t index, uint64_t offset, const Chunk& chunk)>& visit);

// The segments of a manifest, in constant memory.
class SegmentStore {
 public:
  using Visitor = std::function<Result<>(LocatedSegment located)>;

  SegmentStore();

  Result<> AddSegment(const std::string& path, uint64_t offset, const Segment& segment);

  // Fails for an unknown `digest`.
  Result<LocatedSegment> FindSegment(const Sha256Digest& digest) const;
  // Visits the segments of `file` in order. A small file need not have been added.
  Result<> VisitSegments(const Entry& file, const Visitor& visit) const;
  // Fails once any call has failed to use its temporary file.
  Result<> GetStatus() const { return database_.GetStatus(); }

 private:
  Result<LocatedSegment> ReadSegment(Database::Cursor row) const;

  mutable Database database_;
};

}  // namespace vantage::transfer
