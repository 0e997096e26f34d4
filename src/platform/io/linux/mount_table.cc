#include "io/mount_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "io/descriptor.h"
#include "io/durable_file.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

constexpr int kNoMountId = -1;

// Shows the directory `root` of the file system on `device` at `mount_point`.
struct Mount {
  int id = 0;
  // That of the mount on which it is mounted, or kNoMountId if this process cannot see that.
  int parent_id = 0;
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
  std::set<int> ids;
  Mount mount;
  for (std::string root, mount_point, rest; std::getline(
           file >> mount.id >> mount.parent_id >> mount.device >> root >> mount_point, rest);) {
    constexpr std::string_view kTypePrefix = " - ";
    rest.erase(0, rest.find(kTypePrefix) + kTypePrefix.size());
    mount.root = DecodePath(root);
    mount.mount_point = DecodePath(mount_point);
    mount.type = rest.substr(0, rest.find(' '));
    // The table is not atomic, and an unmounted entry's ID can be reused while it is read.
    if (ids.insert(mount.id).second) {
      mounts.push_back(mount);
    }
  }
  for (Mount& child : mounts) {
    if (child.parent_id == child.id || !ids.contains(child.parent_id)) {
      child.parent_id = kNoMountId;
    }
  }
  return mounts;
}

class ChangeDetector {
 public:
  // False only if no mount has changed since the construction or the previous call.
  bool PollChange() const {
    pollfd change{table_.Get(), POLLPRI, 0};
    return table_.Get() < 0 || poll(&change, 1, 0) != 0;
  }

 private:
  const Descriptor table_{open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)};
};

bool HasPrefix(const fs::path& path, const fs::path& prefix) {
  return std::mismatch(prefix.begin(), prefix.end(), path.begin(), path.end()).first ==
         prefix.end();
}

fs::path ReplacePrefix(const fs::path& path, const fs::path& prefix, const fs::path& new_prefix) {
  const fs::path suffix = path.lexically_relative(prefix);
  return suffix == "." ? new_prefix : new_prefix / suffix;
}

// Returns the mount that shows `path`. As the kernel does, it enters the first mount on the way,
// which hides those further down on the same parent.
const Mount* FindVisibleMount(const std::vector<Mount>& mounts, const fs::path& path) {
  for (const Mount* current = nullptr;;) {
    const Mount* next = nullptr;
    for (const Mount& mount : mounts) {
      if (mount.parent_id == (current == nullptr ? kNoMountId : current->id) &&
          HasPrefix(path, mount.mount_point) &&
          (next == nullptr || HasPrefix(next->mount_point, mount.mount_point))) {
        next = &mount;
      }
    }
    if (next == nullptr) {
      return current;
    }
    current = next;
  }
}

bool IsLocalDisk(const Mount& mount) {
  static const std::set<std::string> kDiskTypes = {"btrfs", "ext2", "ext3", "ext4", "f2fs", "xfs"};
  return kDiskTypes.contains(mount.type);
}

std::string GetFileSystemId(const Mount& mount) {
  struct statfs volume{};
  return IsLocalDisk(mount) && statfs(mount.mount_point.c_str(), &volume) == 0
             ? fmt::format("{} {}", volume.f_fsid.__val[0], volume.f_fsid.__val[1])
             : mount.type + mount.device;
}

struct InspectedDirectory {
  // As GetDirectoryIdentity().
  std::string identity;
  // That of the mount on which `identity` was found, if the kernel reports it.
  std::optional<uint64_t> mount_id;
};

InspectedDirectory InspectDirectory(const fs::path& path) {
  struct statx status{};
  struct statfs volume{};
  if (statx(AT_FDCWD, path.c_str(), AT_NO_AUTOMOUNT,
            STATX_TYPE | STATX_INO | STATX_BTIME | STATX_MNT_ID, &status) != 0 ||
      !S_ISDIR(status.stx_mode) || statfs(path.c_str(), &volume) != 0) {
    return {};
  }
  // mke2fs records whole seconds, but f_fsid has its UUID. Other types derive that from the device.
  const fsid_t id = volume.f_type == EXT4_SUPER_MAGIC ? volume.f_fsid : fsid_t{};
  return {fmt::format("{} {}.{} {} {}", status.stx_ino, status.stx_btime.tv_sec,
                      status.stx_btime.tv_nsec, id.__val[0], id.__val[1]),
          (status.stx_mask & STATX_MNT_ID) != 0 ? std::optional<uint64_t>(status.stx_mnt_id)
                                                : std::nullopt};
}

// A file server can stall, and a tmpfs is new at each boot, so only their paths identify them.
// Returns nothing if the mount has left its mount point since the table was read.
std::optional<std::string> GetStorageIdentity(const Mount& mount) {
  if (IsLocalDisk(mount)) {
    const auto [identity, mount_id] = InspectDirectory(mount.mount_point);
    return std::cmp_equal(mount_id.value_or(mount.id), mount.id) ? std::optional(identity)
                                                                 : std::nullopt;
  }
  // An access replaces it by the real mount.
  return mount.type == "autofs" ? "" : mount.root.string();
}

Result<MountListing> ListMounts(const std::vector<Mount>& mounts, const fs::path& path) {
  if (mounts.empty()) {
    return MakeSystemError("cannot read /proc/self/mountinfo", errno);
  }
  MountListing listing;
  if (const Mount* mount = FindVisibleMount(mounts, path)) {
    listing.mount_id = mount->id;
  }
  for (const Mount& mount : mounts) {
    const fs::path& mount_point = mount.mount_point;
    if (!mount_point.has_relative_path() ||
        (!HasPrefix(path, mount_point) && !HasPrefix(mount_point, path)) ||
        FindVisibleMount(mounts, mount_point) != &mount) {
      continue;
    }
    const Mount* parent = FindVisibleMount(mounts, mount_point.parent_path());
    if (parent != nullptr && parent->device == mount.device &&
        ReplacePrefix(mount_point, parent->mount_point, parent->root) == mount.root) {
      continue;
    }
    if (const std::optional<std::string> identity = GetStorageIdentity(mount)) {
      listing.mount_points[mount_point] = {*identity, !mount.root.has_relative_path(),
                                           GetFileSystemId(mount)};
    }
  }
  return listing;
}

std::vector<fs::path> ListAliases(const std::vector<Mount>& mounts, const fs::path& path) {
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

TreeAliases FindTreeAliases(const std::vector<Mount>& mounts, const fs::path& root) {
  TreeAliases tree{ListAliases(mounts, root), {}};
  std::error_code error;
  const fs::path canonical_root = fs::canonical(root, error);
  for (const Mount& mount : mounts) {
    if (error || !HasPrefix(mount.mount_point, canonical_root) ||
        mount.mount_point == canonical_root ||
        FindVisibleMount(mounts, mount.mount_point) != &mount) {
      continue;
    }
    for (const Mount& other : mounts) {
      // Either mount can show a part of the other.
      const bool is_part = HasPrefix(other.root, mount.root);
      if (&other == &mount || other.device != mount.device ||
          (!is_part && !HasPrefix(mount.root, other.root))) {
        continue;
      }
      const fs::path alias =
          is_part ? other.mount_point : ReplacePrefix(mount.root, other.root, other.mount_point);
      if (FindVisibleMount(mounts, alias) == &other) {
        tree.mount_aliases[mount.mount_point].push_back(alias);
      }
    }
  }
  return tree;
}

}  // namespace

std::string GetDirectoryIdentity(const fs::path& path) { return InspectDirectory(path).identity; }

std::vector<fs::path> ListPathAliases(const fs::path& path) {
  return ListAliases(ReadMounts(), path);
}

TreeAliasFinder CreateTreeAliasFinder() {
  return [mounts = std::make_shared<const std::vector<Mount>>(ReadMounts())](const fs::path& root) {
    return FindTreeAliases(*mounts, root);
  };
}

Result<MountPoints> ListMountPoints(const fs::path& path) {
  return ListMounts(ReadMounts(), path).map([](MountListing listing) {
    return std::move(listing.mount_points);
  });
}

MountLister CreateMountLister() {
  struct Table {
    ChangeDetector detector;
    std::vector<Mount> mounts = ReadMounts();
  };
  return [table = std::shared_ptr<const Table>()](const fs::path& path) mutable {
    if (!table || table->mounts.empty() || table->detector.PollChange()) {
      table = std::make_shared<const Table>();
    }
    return ListMounts(table->mounts, path);
  };
}

bool IsMissingFromMounts(const fs::path& path, const fs::path& root,
                         const MountPoints& mount_points) {
  // A change of any mount spoils an attempt.
  constexpr int kMaxAttemptCount = 8;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    const ChangeDetector detector;
    if (!IsMissingPath(path) || ListMountPoints(root) != mount_points) {
      return false;
    }
    if (!detector.PollChange()) {
      return true;
    }
  }
  return false;
}

}  // namespace vantage
