#pragma once

#include <string>
#include <vector>

#include "transfer/exclude_list.h"
#include "transfer/source.h"

namespace vantage::transfer {

// Rebuilds a snapshot from the untrusted messages of its manifest. Performs no network I/O.
class ManifestReader {
 public:
  // `snapshot` must have its header, and nothing else.
  // `visit` gets each valid entry as it arrives.
  ManifestReader(
      SourceSnapshot& snapshot, bool is_tree, const ExcludeList& excludes,
      Manifest::Visitor visit = [](const Entry&) { return Result<>(); })
      : snapshot_(snapshot), is_tree_(is_tree), excludes_(excludes), visit_(std::move(visit)) {}

  // Returns true after kEnd, once the snapshot is complete and has the header's version.
  Result<bool> HandleMessage(MessageType type, ByteView payload);

 private:
  struct OpenDirectory {
    std::string path;
    std::string last_child_name;
  };

  Result<> HandleEntry(ListedEntry listed);
  // Makes the entry's path relative to the root.
  Result<> LocateEntry(ListedEntry& listed);
  Result<> HandleSegment(const Segment& segment);

  SourceSnapshot& snapshot_;
  const bool is_tree_;
  const ExcludeList& excludes_;
  const Manifest::Visitor visit_;
  bool has_root_ = false;
  std::vector<OpenDirectory> directories_;
  // The last entry, and the part of it that its segments have yet to cover.
  Entry entry_;
  uint64_t unlisted_size_ = 0;
  FileNode node_;
};

}  // namespace vantage::transfer
