#include "transfer/path_set.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <functional>
#include <map>

#include "io/mount_table.h"
#include "transfer/case_folding.h"

namespace vantage::transfer {

std::vector<std::filesystem::path> ListSubdirectoryAliases(const std::filesystem::path& tree,
                                                           const ExcludeList& excludes) {
  std::error_code error;
  const std::string prefix = std::filesystem::weakly_canonical(tree, error) / "";
  const auto is_writable_subdirectory = [&](const std::string& path) {
    struct statvfs status;
    return path.size() > prefix.size() && path.starts_with(prefix) &&
           !excludes.IsBelowExcludedPath(path.substr(prefix.size())) &&
           statvfs(path.c_str(), &status) == 0 && (status.f_flag & ST_RDONLY) == 0;
  };
  // Unlike ListSubtreeAliases(), ListPathAliases() compares inodes.
  std::vector<std::filesystem::path> aliases = ListSubtreeAliases(tree);
  // The aliases of one directory share their result.
  std::map<std::filesystem::path, bool> is_included;
  std::erase_if(aliases, [&](const std::filesystem::path& alias) {
    if (error || (alias / "").native() == prefix) {
      return true;
    }
    if (!is_included.contains(alias)) {
      const auto paths = ListPathAliases(alias, /*includes_inaccessible=*/true);
      const bool is_in_tree = is_included[alias] =
          std::ranges::any_of(paths, is_writable_subdirectory);
      for (const std::filesystem::path& path : paths) {
        is_included.emplace(path, is_in_tree);
      }
    }
    return !is_included[alias];
  });
  return aliases;
}

PathSet PathSet::FromDestination(const std::filesystem::path& destination,
                                 const ExcludeList& excludes) {
  std::vector<std::filesystem::path> aliases =
      ListPathAliases(destination, /*includes_inaccessible=*/true);
  std::ranges::copy(ListSubdirectoryAliases(destination, excludes), std::back_inserter(aliases));
  PathSet paths;
  for (const std::filesystem::path& alias : aliases) {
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
