#pragma once

// Where a source has been written, and when. A mirror needs it once its origin has been restored.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "file_system/file_system.h"

namespace vantage::transfer {

struct PathChange {
  static constexpr size_t kMaxCount = 64;
  static constexpr size_t kMaxPathSize = 255;

  // Relative to the source's root. The change covers everything below it.
  std::string path;
  // By the origin's wall clock, since 1970.
  uint64_t time_ns = 0;

  bool operator==(const PathChange&) const = default;
};

// The latest first, and at most PathChange::kMaxCount.
using ChangeList = std::vector<PathChange>;

// The time of the latest change at or above `path`, or zero.
uint64_t FindChangeTime(const ChangeList& changes, std::string_view path);
// Returns the latest changes of both lists, without those that a later one covers.
ChangeList MergeChanges(ChangeList first, const ChangeList& second);
// Returns the changes of the source at `path` inside that of `changes`. Its symlinks lead to
// `resolved_path`.
ChangeList SelectChanges(const ChangeList& changes, std::string_view path,
                         std::string_view resolved_path);

// Finds the entries that have been written between two scans, whatever their modification times.
class ChangeDetector {
 public:
  // The first scan reports the files and symlinks that have been written after `baseline_ns`.
  explicit ChangeDetector(uint64_t baseline_ns) : baseline_ns_(baseline_ns) {}

  // `time_ns` is the wall clock at the start of that scan.
  void BeginScan(uint64_t time_ns);
  // A directory must precede its entries.
  void AddEntry(const std::string& path, const FileStatus& status);
  // Returns the changes since the last call.
  ChangeList FinishScan();

 private:
  struct Scan {
    uint64_t time_ns = 0;
    // Of the paths and inode numbers of the directories.
    std::vector<uint64_t> fingerprints;
    std::set<std::string> paths;
    // A scan with too many changes reports their ancestors at this depth.
    size_t max_depth = PathChange::kMaxPathSize / 2;
    bool has_written_file = false;
    bool has_unwritten_file = false;
  };

  void AddChange(std::string path);

  uint64_t baseline_ns_;
  // Those of the last scan, sorted.
  std::optional<std::vector<uint64_t>> fingerprints_;
  Scan scan_;
};

}  // namespace vantage::transfer
