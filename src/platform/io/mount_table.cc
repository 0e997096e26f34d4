#include "io/mount_table.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <optional>
#include <set>
#include <string>

namespace vantage {
namespace {

namespace fs = std::filesystem;

// Shows the directory `root` of the file system on `device` at `mount_point`.
struct Mount {
  std::string device;
  fs::path root;
  fs::path mount_point;

  fs::path GetDeviceRoot() const { return root == "/" ? device : device + root.native(); }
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

bool IsInaccessible(const fs::path& path) {
  std::error_code error;
  return !fs::exists(path, error) && error == std::errc::permission_denied;
}

}  // namespace

std::vector<fs::path> ListPathAliases(const fs::path& path, bool includes_inaccessible) {
  std::error_code error;
  const bool is_inaccessible = includes_inaccessible && IsInaccessible(path);
  const fs::path canonical_path =
      is_inaccessible ? path.lexically_normal() : fs::weakly_canonical(path, error);
  if (error) {
    return {path};
  }
  fs::path existing_path = canonical_path;
  while (!is_inaccessible && existing_path.has_relative_path() &&
         !fs::exists(existing_path, error)) {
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
      if (alias != existing_path &&
          (is_inaccessible || fs::equivalent(alias, existing_path, error) ||
           (includes_inaccessible && IsInaccessible(alias)))) {
        aliases.insert(ReplacePrefix(canonical_path, existing_path, alias));
      }
    }
  }
  return {aliases.begin(), aliases.end()};
}

std::vector<fs::path> ListSubtreeAliases(const fs::path& path) {
  std::error_code error;
  const fs::path canonical_path = fs::weakly_canonical(path, error);
  if (error) {
    return {path};
  }
  // Maps the part of `subtree` that is at or below `prefix` to `new_prefix`.
  const auto map_subtree = [](const fs::path& subtree, const fs::path& prefix,
                              const fs::path& new_prefix) -> std::optional<fs::path> {
    if (HasPrefix(subtree, prefix)) {
      return ReplacePrefix(subtree, prefix, new_prefix);
    }
    return HasPrefix(prefix, subtree) ? std::optional(new_prefix) : std::nullopt;
  };
  std::set<fs::path> aliases = {canonical_path};
  const std::vector<Mount> mounts = ReadMounts();
  for (const Mount& mount : mounts) {
    const auto inner_path = map_subtree(canonical_path, mount.mount_point, mount.root);
    if (!inner_path) {
      continue;
    }
    for (const Mount& other : mounts) {
      if (other.device != mount.device) {
        continue;
      }
      if (const auto alias = map_subtree(*inner_path, other.root, other.mount_point)) {
        aliases.insert(*alias);
      }
    }
  }
  // A path sorts directly before its descendants.
  std::vector<fs::path> roots;
  for (const fs::path& alias : aliases) {
    if (roots.empty() || !HasPrefix(alias, roots.back())) {
      roots.push_back(alias);
    }
  }
  return roots;
}

fs::path GetDevicePath(const fs::path& path) {
  std::optional<Mount> nearest;
  for (const Mount& mount : ReadMounts()) {
    if (HasPrefix(path, mount.mount_point) &&
        (!nearest || HasPrefix(mount.mount_point, nearest->mount_point))) {
      nearest = mount;
    }
  }
  return nearest ? ReplacePrefix(path, nearest->mount_point, nearest->GetDeviceRoot()) : "";
}

std::vector<fs::path> ResolveDevicePath(const fs::path& device_path) {
  std::vector<fs::path> paths;
  for (const Mount& mount : ReadMounts()) {
    if (const fs::path root = mount.GetDeviceRoot(); HasPrefix(device_path, root)) {
      paths.push_back(ReplacePrefix(device_path, root, mount.mount_point));
    }
  }
  return paths;
}

}  // namespace vantage
