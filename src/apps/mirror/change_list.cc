#include "mirror/change_list.h"

#include <algorithm>
#include <utility>

#include "crypto/hash.h"
#include "mirror/source_state.h"
#include "transfer/field_codec.h"
#include "transfer/path_text.h"

namespace vantage::transfer {

uint64_t FindChangeTime(const ChangeList& changes, std::string_view path, ChangeScope scope) {
  uint64_t time_ns = 0;
  for (const PathChange& change : changes) {
    if (change.scope >= scope && GetRelativePath(path, change.path)) {
      time_ns = std::max(time_ns, change.time_ns);
    }
  }
  return time_ns;
}

ChangeList MergeChanges(ChangeList first, const ChangeList& second) {
  first.insert(first.end(), second.begin(), second.end());
  std::ranges::sort(first, [](const PathChange& left, const PathChange& right) {
    return std::tie(right.time_ns, left.path, right.scope) <
           std::tie(left.time_ns, right.path, left.scope);
  });
  ChangeList merged;
  for (PathChange& change : first) {
    if (merged.size() < PathChange::kMaxCount &&
        FindChangeTime(merged, change.path, change.scope) < change.time_ns) {
      merged.push_back(std::move(change));
    }
  }
  return merged;
}

ChangeList SelectChanges(const ChangeList& changes, std::string_view path,
                         std::string_view resolved_path) {
  ChangeList inner_changes;
  for (const PathChange& change : changes) {
    if (std::optional<std::string> inner_path = GetRelativePath(change.path, resolved_path)) {
      inner_changes.push_back({*std::move(inner_path), change.time_ns, change.scope});
    } else if (GetRelativePath(path, change.path) || GetRelativePath(resolved_path, change.path)) {
      inner_changes.push_back({"", change.time_ns, change.scope});
    }
  }
  return MergeChanges(std::move(inner_changes), {});
}

void ChangeDetector::BeginScan(uint64_t time_ns) {
  time_ns_ = time_ns;
  fingerprints_.clear();
  open_entries_.assign(1, {});
}

void ChangeDetector::AddEntry(const std::string& path, const FileStatus& status) {
  while (open_entries_.size() > 1 && !GetRelativePath(path, open_entries_.back().path)) {
    CloseEntry();
  }
  // Any upload into a directory modifies it, so only another inode replaces it.
  const bool is_directory = status.type == FileType::kDirectory;
  const uint64_t fingerprint = ComputeFingerprint(
      is_directory ? EncodeFields(path, status.inode)
                   : EncodeFields(path, status.inode, status.mode, status.modification_time));
  fingerprints_.push_back(fingerprint);
  OpenEntry entry{path};
  if (!old_fingerprints_) {
    if (ConvertToNs(status.birth_time) > baseline_ns_ ||
        (!is_directory && GetModificationTimeNs(status) > baseline_ns_)) {
      entry.scope = ChangeScope::kEntries;
    }
  } else if (!std::ranges::binary_search(*old_fingerprints_, fingerprint) &&
             // Some file systems number an inode anew whenever the kernel has dropped it.
             (path.empty() || ConvertToNs(status.change_time) > baseline_ns_)) {
    entry.scope = path.empty() ? ChangeScope::kTree : ChangeScope::kEntries;
  }
  if (entry.scope && status.type == FileType::kSymlink) {
    entry.scope = ChangeScope::kTree;
  }
  entry.has_unwritten_file = !is_directory;
  open_entries_.push_back(std::move(entry));
}

void ChangeDetector::CloseEntry() {
  OpenEntry entry = std::move(open_entries_.back());
  open_entries_.pop_back();
  if (!entry.scope && !entry.has_unwritten_file && entry.has_unlisted_change) {
    entry.scope = ChangeScope::kEntries;
  }
  if (entry.scope || entry.has_unlisted_change) {
    // The changes of other directories need room too.
    entry.changes.resize(entry.scope ? 0
                                     : std::min(entry.changes.size(), PathChange::kMaxCount / 2));
    entry.changes.insert(entry.changes.begin(),
                         {entry.path, time_ns_, entry.scope.value_or(ChangeScope::kAdditions)});
  }
  OpenEntry& parent = open_entries_.back();
  parent.has_unwritten_file |= entry.has_unwritten_file && !entry.scope;
  for (PathChange& change : entry.changes) {
    if (parent.changes.size() < PathChange::kMaxCount &&
        change.path.size() <= PathChange::kMaxPathSize) {
      parent.changes.push_back(std::move(change));
    } else {
      parent.has_unlisted_change = true;
    }
  }
}

ChangeList ChangeDetector::FinishScan() {
  while (open_entries_.size() > 1) {
    CloseEntry();
  }
  baseline_ns_ = time_ns_;
  std::ranges::sort(fingerprints_);
  old_fingerprints_ = std::exchange(fingerprints_, {});
  return MergeChanges(std::move(open_entries_.front().changes), {});
}

}  // namespace vantage::transfer
