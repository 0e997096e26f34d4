#include "transfer/content.h"

#include <numeric>

#include "transfer/chunker.h"
#include "transfer/manifest.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

Bytes EncodeParts(const std::vector<Chunk>& parts) {
  Bytes payload(parts.size() * (sizeof(uint32_t) + sizeof(Sha256Digest)));
  ByteWriter writer{MutableByteView(payload)};
  for (const Chunk& part : parts) {
    writer.WriteU32(part.size);
    writer.WriteBytes(part.digest);
  }
  return payload;
}

}  // namespace

Chunk Chunk::FromContent(ByteView content) {
  return {static_cast<uint32_t>(content.size()), ComputeSha256(content)};
}

uint64_t Segment::GetSize() const {
  return std::transform_reduce(chunks.begin(), chunks.end(), uint64_t{0}, std::plus(),
                               [](const Chunk& chunk) { return uint64_t{chunk.size}; });
}

Result<Segment> Segment::Decode(ByteView payload) {
  Segment segment;
  ByteReader reader(payload);
  do {
    const Chunk chunk{reader.ReadU32(), reader.ReadArray<sizeof(Sha256Digest)>()};
    segment.chunks.push_back(chunk);
    if (!reader.IsValid() || chunk.size == 0 || chunk.size > kMaxChunkSize ||
        segment.chunks.size() > kMaxSegmentChunkCount) {
      return MakeProtocolError("malformed segment");
    }
  } while (!reader.IsEmpty());
  return segment;
}

Bytes Segment::Encode() const { return EncodeParts(chunks); }

void FileNode::AddSegment(const Segment& segment) {
  segments_.push_back({static_cast<uint32_t>(segment.GetSize()), segment.ComputeDigest()});
}

Sha256Digest FileNode::ComputeDigest() const { return ComputeSha256(EncodeParts(segments_)); }

size_t FindChunkBoundary(ByteView content) { return FindContentBoundary(content, kMinChunkSize); }

Sha256Digest ComputeFileDigest(ByteView content) {
  if (IsSmallFile(content.size())) {
    return ComputeSha256(content);
  }
  FileNode node;
  while (!content.empty()) {
    Segment segment;
    while (!content.empty() && segment.chunks.size() < kMaxSegmentChunkCount) {
      segment.chunks.push_back(Chunk::FromContent(content.first(FindChunkBoundary(content))));
      content = content.subspan(segment.chunks.back().size);
    }
    node.AddSegment(segment);
  }
  return node.ComputeDigest();
}

}  // namespace vantage::transfer
