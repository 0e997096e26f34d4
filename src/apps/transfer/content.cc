#include "transfer/content.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "transfer/manifest.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Each step shifts the hash by one bit, so older bytes have no effect.
constexpr size_t kGearWindowSize = 64;

std::array<uint64_t, 256> BuildGearTable() {
  std::array<uint64_t, 256> table;
  for (size_t index = 0; index < table.size(); ++index) {
    table[index] = ComputeFingerprint(std::array{static_cast<uint8_t>(index)});
  }
  return table;
}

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

// The Gear rolling hash, skipping the minimum size as FastCDC does.
size_t FindContentBoundary(ByteView content, size_t min_size) {
  if (content.size() <= min_size) {
    return content.size();
  }
  static const std::array<uint64_t, 256> kGearTable = BuildGearTable();
  const size_t max_size = std::min(content.size(), 8 * min_size);
  const uint64_t threshold = UINT64_MAX / min_size;
  uint64_t hash = 0;
  for (const uint8_t byte : content.subspan(min_size - kGearWindowSize, kGearWindowSize)) {
    hash = 2 * hash + kGearTable[byte];
  }
#pragma GCC unroll 8
  for (size_t size = min_size; size < max_size; ++size) {
    if (hash < threshold) [[unlikely]] {
      return size;
    }
    hash = 2 * hash + kGearTable[content[size]];
  }
  return max_size;
}

Sha256Digest ComputeFileDigest(ByteView content) {
  if (IsSmallFile(content.size())) {
    return ComputeSha256(content);
  }
  FileNode node;
  while (!content.empty()) {
    Segment segment;
    while (!content.empty() && segment.chunks.size() < kMaxSegmentChunkCount) {
      segment.chunks.push_back(Chunk::FromContent(content.first(FindContentBoundary(content))));
      content = content.subspan(segment.chunks.back().size);
    }
    node.AddSegment(segment);
  }
  return node.ComputeDigest();
}

}  // namespace vantage::transfer
