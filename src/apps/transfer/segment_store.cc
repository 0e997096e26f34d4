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
    : database_(Database::CreateTemporary(R"(
          CREATE TABLE segments(digest PRIMARY KEY, segment, path, position);
          CREATE TABLE nodes(digest PRIMARY KEY, node))")) {}

Result<> SegmentStore::AddSegment(const std::string& path, uint64_t offset,
                                  const Segment& segment) {
  database_.RunStatement("INSERT OR IGNORE INTO segments VALUES(?, ?, ?, ?)",
                         segment.ComputeDigest(), segment.Encode(), path, offset);
  return database_.GetStatus();
}

Result<> SegmentStore::AddFileNode(const FileNode& node) {
  database_.RunStatement("INSERT OR IGNORE INTO nodes VALUES(?, ?)", node.ComputeDigest(),
                         node.Encode());
  return database_.GetStatus();
}

Result<LocatedSegment> SegmentStore::FindSegment(const Sha256Digest& digest) const {
  Database::Cursor row =
      database_.RunQuery("SELECT segment, path, position FROM segments WHERE digest = ?", digest);
  if (!row.ReadRow()) {
    RETURN_IF_ERROR(database_.GetStatus());
    return MakeProtocolError("unknown segment");
  }
  ASSIGN_OR_RETURN(Segment segment, Segment::Decode(row.GetBlob(0)));
  return LocatedSegment{std::move(segment), row.GetText(1),
                        static_cast<uint64_t>(row.GetInteger(2))};
}

Result<> SegmentStore::VisitSegments(const Entry& file, const Visitor& visit) const {
  if (IsSmallFile(file.size)) {
    const Chunk chunk{static_cast<uint32_t>(file.size), file.digest};
    return file.size == 0 ? Result<>() : visit({Segment{{chunk}}, file.path});
  }
  const auto find_node = [&]() -> Result<FileNode> {
    Database::Cursor row =
        database_.RunQuery("SELECT node FROM nodes WHERE digest = ?", file.digest);
    const bool exists = row.ReadRow();
    RETURN_IF_ERROR(database_.GetStatus());
    return FileNode::Decode(exists ? row.GetBlob(0) : ByteView());
  };
  ASSIGN_OR_RETURN(const FileNode node, find_node());
  for (uint64_t offset = 0; const Chunk& part : node.segments) {
    ASSIGN_OR_RETURN(LocatedSegment located, FindSegment(part.digest));
    RETURN_IF_ERROR(visit({std::move(located.segment), file.path, offset}));
    offset += part.size;
  }
  return {};
}

}  // namespace vantage::transfer
