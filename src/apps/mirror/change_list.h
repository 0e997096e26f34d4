#pragma once

// Where a source has been written, and when. A mirror needs it once its origin has been restored.

#include <optional>
#include <string>
#include <vector>

#include "file_system/file_system.h"

namespace vantage::transfer {

// What a change has published at and below its path. Each value includes the earlier ones.
enum class ChangeScope : uint8_t {
  // Too many entries to list them. It covers only those that a copy lacks.
  kAdditions,
  // Every entry that is there.
  kEntries,
  // Also the absence of the others, because the path leads to another tree.
  kTree,
};

struct PathChange {
  static constexpr size_t kMaxCount = 64;
  static constexpr size_t kMaxPathSize = 255;

  // Relative to the source's root.
  std::string path;
  // By the origin's wall clock, since 1970.
  uint64_t time_ns = 0;
  ChangeScope scope = ChangeScope::kTree;

  bool operator==(const PathChange&) const = default;
};

// The latest first, and at most PathChange::kMaxCount.
using ChangeList = std::vector<PathChange>;

// The time of the latest change at or above `path` that has at least `scope`, or zero.
uint64_t FindChangeTime(const ChangeList& changes, std::string_view path, ChangeScope scope);
// Returns the latest changes of both lists, without those that a later one covers.
ChangeList MergeChanges(ChangeList first, const ChangeList& second);
// Returns the changes of the source at `path` inside that of `changes`. Its symlinks lead to
// `resolved_path`.
ChangeList SelectChanges(const ChangeList& changes, std::string_view path,
                         std::string_view resolved_path);

// Finds the entries that have been written between two scans, whatever their modification times.
// A new owner or hard link is no write.
class ChangeDetector {
 public:
  // The first scan reports the entries that have been created or modified after `baseline_ns`.
  explicit ChangeDetector(uint64_t baseline_ns) : baseline_ns_(baseline_ns) {}

  // `time_ns` is the wall clock at the start of that scan.
  void BeginScan(uint64_t time_ns);
  // The entries come depth first, from the root.
  void AddEntry(const std::string& path, const FileStatus& status);
  // Returns the changes since the last call.
  ChangeList FinishScan();

 private:
  // An entry whose descendants may follow.
  struct OpenEntry {
    std::string path;
    // Set if the entry itself is written.
    std::optional<ChangeScope> scope;
    ChangeList changes;
    bool has_unwritten_file = false;
    bool has_unlisted_change = false;
  };

  // Moves the changes of the last of `open_entries_` to its parent.
  void CloseEntry();

  uint64_t baseline_ns_;
  // Of the entries of the last scan, sorted.
  std::optional<std::vector<uint64_t>> old_fingerprints_;
  // The remaining members are those of the running scan.
  uint64_t time_ns_ = 0;
  std::vector<uint64_t> fingerprints_;
  // The first stands for the root's parent.
  std::vector<OpenEntry> open_entries_;
};

}  // namespace vantage::transfer
