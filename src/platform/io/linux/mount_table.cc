#include "io/mount_table.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <set>
#include <string>

#include "io/descriptor.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

// Shows the directory `root` of the file system on `device` at `mount_point`.
struct Mount {
  std::string device;
  fs::path root;
  fs::path mount_point;
};

// The kernel writes a backslash and white space as a backslash and three octal digits.
fs::path DecodePath(std::string text) {
  for (size_t index = 0; index + 3 < text.size(); ++index) {
    if (uint8_t byte = 0; text[index] == '\\') {
      std::from_chars(text.data() + index + 1, text.data() + index + 4, byte, 8);
      text.erase(index + 1, 3)[index] = static_cast<char>(byte);
    }
  }
  return text;
}

std::vector<Mount> ReadMounts() {
  std::vector<Mount> mounts;
  std::ifstream file("/proc/self/mountinfo");
  for (std::string ignored, device, root, mount_point;
       std::getline(file >> ignored >> ignored >> device >> root >> mount_point, ignored);) {
    mounts.push_back({device, DecodePath(root), DecodePath(mount_point)});
  }
  return mounts;
}

bool HasPrefix(const fs::path& path, const fs::path& prefix) {
  return std::mismatch(prefix.begin(), prefix.end(), path.begin(), path.end()).first ==
         prefix.end();
}

fs::path ReplacePrefix(const fs::path& path, const fs::path& prefix, const fs::path& new_prefix) {
  const fs::path suffix = path.lexically_relative(prefix);
  return suffix == "." ? new_prefix : new_prefix / suffix;
}

// Returns the mount that shows `path`. Of two at one mount point, the later hides the earlier.
const Mount* FindNearestMount(const std::vector<Mount>& mounts, const fs::path& path) {
  const Mount* nearest = nullptr;
  for (const Mount& mount : mounts) {
    if (HasPrefix(path, mount.mount_point) &&
        (nearest == nullptr || HasPrefix(mount.mount_point, nearest->mount_point))) {
      nearest = &mount;
    }
  }
  return nearest;
}

}  // namespace

std::vector<fs::path> ListPathAliases(const fs::path& path) {
  std::error_code error;
  const fs::path canonical_path = fs::weakly_canonical(path, error);
  if (error) {
    return {path};
  }
  fs::path existing_path = canonical_path;
  while (existing_path.has_relative_path() && !fs::exists(existing_path, error)) {
    existing_path = existing_path.parent_path();
  }
  std::set<fs::path> aliases = {canonical_path};
  const std::vector<Mount> mounts = ReadMounts();
  for (const Mount& mount : mounts) {
    if (!HasPrefix(existing_path, mount.mount_point)) {
      continue;
    }
    const fs::path inner_path = ReplacePrefix(existing_path, mount.mount_point, mount.root);
    for (const Mount& other : mounts) {
      if (other.device != mount.device || !HasPrefix(inner_path, other.root)) {
        continue;
      }
      // A later mount can hide either of the two.
      const fs::path alias = ReplacePrefix(inner_path, other.root, other.mount_point);
      if (alias != existing_path && fs::equivalent(alias, existing_path, error)) {
        aliases.insert(ReplacePrefix(canonical_path, existing_path, alias));
      }
    }
  }
  return {aliases.begin(), aliases.end()};
}

Result<std::set<fs::path>> ListMountPoints(const fs::path& path) {
  const std::vector<Mount> mounts = ReadMounts();
  if (mounts.empty()) {
    return MakeSystemError("cannot read /proc/self/mountinfo", errno);
  }
  std::set<fs::path> mount_points;
  for (const auto& [device, root, mount_point] : mounts) {
    if (!mount_point.has_relative_path() ||
        (!HasPrefix(path, mount_point) && !HasPrefix(mount_point, path))) {
      continue;
    }
    const Mount* parent = FindNearestMount(mounts, mount_point.parent_path());
    if (parent == nullptr || parent->device != device ||
        ReplacePrefix(mount_point, parent->mount_point, parent->root) != root) {
      mount_points.insert(mount_point);
    }
  }
  return mount_points;
}

}  // namespace vantage
