#include "io/mount_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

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
  std::string type;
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
  for (std::string ignored, device, root, mount_point, rest;
       std::getline(file >> ignored >> ignored >> device >> root >> mount_point, rest);) {
    constexpr std::string_view kTypePrefix = " - ";
    rest.erase(0, rest.find(kTypePrefix) + kTypePrefix.size());
    mounts.push_back(
        {device, DecodePath(root), DecodePath(mount_point), rest.substr(0, rest.find(' '))});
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

// A file server can stall, and a tmpfs is new at each boot, so only their paths identify them.
std::string GetStorageIdentity(const Mount& mount) {
  static const std::set<std::string> kDiskTypes = {"btrfs", "ext2", "ext3", "ext4", "f2fs", "xfs"};
  if (kDiskTypes.contains(mount.type)) {
    return GetDirectoryIdentity(mount.mount_point);
  }
  // An access replaces it by the real mount.
  return mount.type == "autofs" ? "" : mount.root.string();
}

}  // namespace

std::string GetDirectoryIdentity(const fs::path& path) {
  struct statx status{};
  struct statfs volume{};
  if (statx(AT_FDCWD, path.c_str(), AT_NO_AUTOMOUNT, STATX_TYPE | STATX_INO | STATX_BTIME,
            &status) != 0 ||
      !S_ISDIR(status.stx_mode) || statfs(path.c_str(), &volume) != 0) {
    return "";
  }
  // mke2fs records whole seconds, but f_fsid has its UUID. Other types derive that from the device.
  const fsid_t id = volume.f_type == EXT4_SUPER_MAGIC ? volume.f_fsid : fsid_t{};
  return fmt::format("{} {}.{} {} {}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec, id.__val[0], id.__val[1]);
}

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

Result<MountPoints> ListMountPoints(const fs::path& path) {
  const std::vector<Mount> mounts = ReadMounts();
  if (mounts.empty()) {
    return MakeSystemError("cannot read /proc/self/mountinfo", errno);
  }
  MountPoints mount_points;
  for (const Mount& mount : mounts) {
    const auto& [device, root, mount_point, type] = mount;
    if (!mount_point.has_relative_path() ||
        (!HasPrefix(path, mount_point) && !HasPrefix(mount_point, path))) {
      continue;
    }
    const Mount* parent = FindNearestMount(mounts, mount_point.parent_path());
    if (parent == nullptr || parent->device != device ||
        ReplacePrefix(mount_point, parent->mount_point, parent->root) != root) {
      mount_points[mount_point] = {GetStorageIdentity(mount), !root.has_relative_path()};
    }
  }
  return mount_points;
}

}  // namespace vantage
