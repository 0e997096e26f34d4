#include "transfer/segment_store.h"

#include "transfer/result_macros.h"

namespace vantage::transfer {

Result<> VisitChunks(
    const LocatedSegment& located, uint64_t chunk_mask,
    const std::function<Result<>(size_t index, uint64_t offset, const Chunk& chunk)>& visit) {
  uint64_t offset = located.offset;
  for (size_t index = 0; const Chunk& chunk : located.segment.chunks) {
    RETURN_IF_ERROR((chunk_mask >> index & 1) != 0 ? visit(index, offset, chunk) : Result<>());
    ++index;
    offset += chunk.size;
  }
  return {};
}

SegmentStore::SegmentStore()
    : database_(Database::CreateTemporary(
          "CREATE TABLE segments(path, position, digest, segment, PRIMARY KEY(path, position))")) {}

Result<> SegmentStore::AddSegment(const std::string& path, uint64_t offset,
                                  const Segment& segment) {
  database_.RunStatement("INSERT INTO segments VALUES(?, ?, ?, ?)", path, offset,
                         segment.ComputeDigest(), segment.Encode());
  return database_.GetStatus();
}

Result<LocatedSegment> SegmentStore::FindSegment(const Sha256Digest& digest) const {
  // Only a sender of chunks needs it.
  database_.RunStatement("CREATE INDEX IF NOT EXISTS digests ON segments(digest)");
  return ReadSegment(database_.RunQuery("SELECT * FROM segments WHERE digest = ?", digest));
}

Result<> SegmentStore::VisitSegments(const Entry& file, const Visitor& visit) const {
  if (IsSmallFile(file.size)) {
    const Chunk chunk{static_cast<uint32_t>(file.size), file.digest};
    return file.size == 0 ? Result<>() : visit({Segment{{chunk}}, file.path});
  }
  for (uint64_t offset = 0; offset < file.size;) {
    ASSIGN_OR_RETURN(
        LocatedSegment located,
        ReadSegment(database_.RunQuery("SELECT * FROM segments WHERE path = ? AND position = ?",
                                       file.path, offset)));
    offset += located.segment.GetSize();
    RETURN_IF_ERROR(visit(std::move(located)));
  }
  return {};
}

Result<LocatedSegment> SegmentStore::ReadSegment(Database::Cursor row) const {
  if (!row.ReadRow()) {
    RETURN_IF_ERROR(database_.GetStatus());
    return MakeProtocolError("unknown segment");
  }
  ASSIGN_OR_RETURN(Segment segment, Segment::Decode(row.GetBlob(3)));
  return LocatedSegment{std::move(segment), row.GetText(0),
                        static_cast<uint64_t>(row.GetInteger(1))};
}

}  // namespace vantage::transfer
