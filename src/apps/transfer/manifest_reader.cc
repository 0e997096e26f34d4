#include "transfer/manifest_reader.h"

#include "base/text.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {

Result<bool> ManifestReader::HandleMessage(MessageType type, ByteView payload) {
  if (type == MessageType::kSegment) {
    ASSIGN_OR_RETURN(const Segment segment, Segment::Decode(payload));
    return HandleSegment(segment).map([] { return false; });
  }
  if (type == MessageType::kEntry && unlisted_size_ == 0) {
    ASSIGN_OR_RETURN(ListedEntry listed, ListedEntry::Decode(payload));
    return HandleEntry(std::move(listed)).map([] { return false; });
  }
  if (type != MessageType::kEnd || unlisted_size_ != 0 || !has_root_) {
    return MakeProtocolError("unexpected message in a manifest");
  }
  ASSIGN_OR_RETURN(const Version version, snapshot_.manifest.ComputeVersion());
  if (version != snapshot_.header.version) {
    return MakeProtocolError("the manifest does not have its header's version");
  }
  return true;
}

Result<> ManifestReader::HandleEntry(ListedEntry listed) {
  RETURN_IF_ERROR(LocateEntry(listed));
  entry_ = std::move(listed.entry);
  const bool is_directory = entry_.type == EntryType::kDirectory;
  const bool is_within_limits =
      entry_.path.size() <= kMaxPathSize && (!is_directory || listed.depth <= kMaxDirectoryDepth);
  const bool is_empty_file = entry_.type == EntryType::kFile && entry_.size == 0;
  if ((entry_.IsTransferred() && !is_within_limits) ||
      (listed.depth != 0 && excludes_.IsExcluded(entry_.path, is_directory)) ||
      (is_empty_file && entry_.digest != ComputeFileDigest({}))) {
    return MakeProtocolError(fmt::format("illegal entry {}", QuoteText(entry_.path)));
  }
  if (entry_.type == EntryType::kSymlink) {
    RETURN_IF_ERROR(CheckSymlinkTarget(entry_.path, entry_.text));
  } else if (is_directory) {
    directories_.push_back({entry_.path});
  }
  node_ = {};
  unlisted_size_ = IsSmallFile(entry_.size) ? 0 : entry_.size;
  RETURN_IF_ERROR(visit_(entry_));
  return snapshot_.manifest.PutEntry(entry_);
}

// Sorted names exclude duplicates, so no entry can be below a symlink.
Result<> ManifestReader::LocateEntry(ListedEntry& listed) {
  Entry& entry = listed.entry;
  if (!std::exchange(has_root_, true)) {
    const bool is_valid =
        listed.depth == 0 && entry.type == (is_tree_ ? EntryType::kDirectory : EntryType::kFile);
    return is_valid ? Result<>() : MakeProtocolError("illegal root");
  }
  if (listed.depth == 0 || listed.depth > directories_.size() ||
      entry.path <= directories_[listed.depth - 1].last_child_name) {
    return MakeProtocolError(fmt::format("entry {} is out of order", QuoteText(entry.path)));
  }
  directories_.resize(listed.depth);
  directories_.back().last_child_name = entry.path;
  entry.path = JoinPath(directories_.back().path, entry.path);
  return {};
}

Result<> ManifestReader::HandleSegment(const Segment& segment) {
  const uint64_t offset = entry_.size - unlisted_size_;
  for (const Chunk& chunk : segment.chunks) {
    if (chunk.size > unlisted_size_ ||
        chunk.size < std::min<uint64_t>(kMinChunkSize, unlisted_size_)) {
      return MakeProtocolError(
          fmt::format("chunk_size={}, remaining_size={}", chunk.size, unlisted_size_));
    }
    unlisted_size_ -= chunk.size;
  }
  node_.AddSegment(segment);
  if (unlisted_size_ != 0 ? segment.chunks.size() != kMaxSegmentChunkCount
                          : node_.ComputeDigest() != entry_.digest) {
    return MakeProtocolError(fmt::format("wrong segments for {}", QuoteText(entry_.path)));
  }
  return snapshot_.segments.AddSegment(entry_.path, offset, segment);
}

}  // namespace vantage::transfer
