#include "transfer/path_set.h"

#include <algorithm>
#include <functional>

#include "io/mount_table.h"
#include "transfer/case_folding.h"

namespace vantage::transfer {

PathSet PathSet::FromDestination(const std::filesystem::path& destination) {
  PathSet paths;
  for (const std::filesystem::path& alias : ListSubtreeAliases(destination)) {
    paths.roots.insert(NormalizeOverlapPath(alias));
  }
  return paths;
}

bool PathSet::Overlaps(const PathSet& other) const {
  return std::ranges::any_of(other.roots, std::bind_front(&PathSet::ContainsPath, this)) ||
         std::ranges::any_of(roots, std::bind_front(&PathSet::ContainsPath, &other));
}

bool PathSet::Contains(const PathSet& other) const {
  return std::ranges::all_of(other.roots, std::bind_front(&PathSet::ContainsPath, this));
}

bool PathSet::ContainsPath(const std::string& path) const {
  return std::ranges::any_of(roots,
                             [&](const std::string& root) { return path.starts_with(root); });
}

}  // namespace vantage::transfer
