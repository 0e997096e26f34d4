#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace vantage::transfer {

// Everything that a transfer may write, by all its names: also those through bind mounts of a
// directory above or inside the destination.
struct PathSet {
  // `destination` is absolute, and need not exist.
  static PathSet FromDestination(const std::filesystem::path& destination);

  bool Overlaps(const PathSet& other) const;
  bool Contains(const PathSet& other) const;
  bool ContainsPath(const std::string& path) const;

  bool operator==(const PathSet&) const = default;

  // After NormalizeOverlapPath(). The set includes their descendants.
  std::set<std::string> roots;
};

}  // namespace vantage::transfer
