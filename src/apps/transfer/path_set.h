#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "transfer/exclude_list.h"

namespace vantage::transfer {

// Returns the paths outside `tree` at which bind mounts show its subdirectories, except those that
// are excluded or read-only in `tree`.
std::vector<std::filesystem::path> ListSubdirectoryAliases(const std::filesystem::path& tree,
                                                           const ExcludeList& excludes);

// Everything that a transfer may write, by all its names: also those through bind mounts of a
// directory above or inside the destination.
struct PathSet {
  // `destination` is absolute, and need not exist.
  static PathSet FromDestination(const std::filesystem::path& destination,
                                 const ExcludeList& excludes);

  bool Overlaps(const PathSet& other) const;
  bool Contains(const PathSet& other) const;
  bool ContainsPath(const std::string& path) const;

  bool operator==(const PathSet&) const = default;

  // After NormalizeOverlapPath(). The set includes their descendants.
  std::set<std::string> roots;
};

}  // namespace vantage::transfer
