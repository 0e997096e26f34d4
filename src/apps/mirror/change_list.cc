#include "mirror/change_list.h"

#include <algorithm>
#include <utility>

#include "crypto/hash.h"
#include "mirror/source_state.h"
#include "transfer/field_codec.h"
#include "transfer/path_text.h"

namespace vantage::transfer {

uint64_t FindChangeTime(const ChangeList& changes, std::string_view path) {
  uint64_t time_ns = 0;
  for (const PathChange& change : changes) {
    if (GetRelativePath(path, change.path)) {
      time_ns = std::max(time_ns, change.time_ns);
    }
  }
  return time_ns;
}

ChangeList MergeChanges(ChangeList first, const ChangeList& second) {
  first.insert(first.end(), second.begin(), second.end());
  std::ranges::sort(first, [](const PathChange& left, const PathChange& right) {
    return std::tie(right.time_ns, left.path) < std::tie(left.time_ns, right.path);
  });
  ChangeList merged;
  for (PathChange& change : first) {
    if (merged.size() < PathChange::kMaxCount &&
        FindChangeTime(merged, change.path) < change.time_ns) {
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
      inner_changes.push_back({*std::move(inner_path), change.time_ns});
    }
  }
  return MergeChanges(std::move(inner_changes), {{"", FindChangeTime(changes, path)},
                                                 {"", FindChangeTime(changes, resolved_path)}});
}

void ChangeDetector::BeginScan(uint64_t time_ns) { scan_ = {.time_ns = time_ns}; }

void ChangeDetector::AddEntry(const std::string& path, const FileStatus& status) {
  const bool has_new_status = ConvertToNs(status.change_time) > baseline_ns_;
  if (status.type == FileType::kDirectory) {
    // Any upload into a directory changes its status, so only another inode replaces it.
    const uint64_t fingerprint = ComputeFingerprint(EncodeFields(path, status.inode));
    scan_.fingerprints.push_back(fingerprint);
    if (fingerprints_ && !std::ranges::binary_search(*fingerprints_, fingerprint) &&
        (has_new_status || path.empty())) {
      AddChange(path);
    }
  } else if (has_new_status &&
             // A new hard link, as from a backup program, changes the status too.
             (status.link_count <= 1 || GetModificationTimeNs(status) > baseline_ns_)) {
    scan_.has_written_file = true;
    AddChange(path);
  } else {
    scan_.has_unwritten_file = true;
  }
}

void ChangeDetector::AddChange(std::string path) {
  while (SplitPath(path).size() > scan_.max_depth || path.size() > PathChange::kMaxPathSize) {
    path = GetParentPath(path);
  }
  for (std::string ancestor = path; !scan_.paths.contains(ancestor);
       ancestor = GetParentPath(ancestor)) {
    if (ancestor.empty()) {
      scan_.paths.insert(path);
      break;
    }
  }
  if (scan_.paths.size() <= PathChange::kMaxCount) {
    return;
  }
  // The root would also cover the entries that nobody has written.
  if (scan_.max_depth == 1) {
    scan_.paths.erase(path);
    return;
  }
  --scan_.max_depth;
  for (const std::string& old_path : std::exchange(scan_.paths, {})) {
    AddChange(old_path);
  }
}

ChangeList ChangeDetector::FinishScan() {
  ChangeList changes;
  for (const std::string& path : scan_.paths) {
    changes.push_back({path, scan_.time_ns});
  }
  if (scan_.has_written_file && !scan_.has_unwritten_file) {
    changes.push_back({"", scan_.time_ns});
  }
  baseline_ns_ = scan_.time_ns;
  std::ranges::sort(scan_.fingerprints);
  fingerprints_ = std::move(scan_.fingerprints);
  return MergeChanges(std::move(changes), {});
}

}  // namespace vantage::transfer
