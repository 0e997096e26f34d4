#include "daemon/write_probe.h"

#include "io/mount_table.h"
#include "io/system.h"
#include "transfer/path_text.h"
#include "transfer/result_macros.h"

namespace vantage {
namespace {

// A file system that has less refuses the records of almost every transaction.
constexpr uint64_t kMinAvailableSize = 64 << 10;
// Bounds the work of one call.
constexpr Duration kMaxSearchTime = 200ms;
// Only a write finds an exhausted quota, or a device that does not complete writes.
constexpr Duration kWriteInterval = 1min;

// A file system that reports no size may have space.
Result<> CheckDiskAcceptsWrites(const transfer::Directory& directory) {
  if (directory.IsReadOnly()) {
    return MakeError(ErrorCode::kIo, "Read-only file system");
  }
  return directory.GetAvailableSize().value_or(kMinAvailableSize) >= kMinAvailableSize
             ? Result<>()
             : MakeError(ErrorCode::kIo, "its disk is full");
}

Result<> CheckDirectory(const transfer::Directory& directory, bool writes_block) {
  RETURN_IF_ERROR(CheckDiskAcceptsWrites(directory));
  RETURN_IF_ERROR(directory.CheckAccess(/*includes_writing=*/true));
  return directory.ProbeWrites(writes_block);
}

}  // namespace

Result<> WriteProbe::CheckTree(const transfer::Directory& root) {
  const Instant start_time = ReadMonotonicClock();
  const bool writes_block = !status_ || !candidates_.empty() || start_time >= next_write_time_;
  next_write_time_ = writes_block ? start_time + kWriteInterval : next_write_time_;
  const auto accept = [this](const std::string& path) {
    writable_path_ = path;
    candidates_.clear();
    return status_ = {};
  };
  if (!writable_path_.empty() && root.OpenDirectory(writable_path_).and_then([&](const auto& last) {
        return CheckDirectory(*last, writes_block);
      })) {
    return accept(writable_path_);
  }
  const Result<> root_status = CheckDirectory(root, writes_block);
  if (root_status || (candidates_.empty() && !AddCandidates(root, ""))) {
    return accept("");
  }
  for (const Instant deadline = ReadMonotonicClock() + kMaxSearchTime; !candidates_.empty();) {
    if (ReadMonotonicClock() >= deadline) {
      return status_;
    }
    const std::string path = std::move(candidates_.back());
    candidates_.pop_back();
    const Result<transfer::DirectoryPointer> directory = root.OpenDirectory(path);
    // Nothing is reachable below a directory that cannot be searched, such as lost+found.
    if (!directory && !root.GetChildStatus(path + "/.")) {
      continue;
    }
    if (!directory || CheckDirectory(**directory, /*writes_block=*/true) ||
        !AddCandidates(**directory, path)) {
      return accept(path);
    }
  }
  return status_ = root_status;
}

bool WriteProbe::AddCandidates(const transfer::Directory& directory, const std::string& path) {
  if (CheckDiskAcceptsWrites(directory) && !directory.CheckAccess(/*includes_writing=*/true)) {
    const auto children = directory.ListChildren();
    for (const auto& child : children.value_or(std::vector<transfer::DirectoryEntry>())) {
      if (child.is_directory) {
        candidates_.push_back(transfer::JoinPath(path, child.name));
      }
    }
    return children.has_value();
  }
  // The problem is that of the disk, so only another disk can be writable.
  const Result<std::string> absolute_path = directory.ResolvePath();
  const Result<MountPoints> mount_points =
      absolute_path.and_then([](const std::string& text) { return ListMountPoints(text); });
  for (const auto& [mount_point, storage] : mount_points.value_or(MountPoints())) {
    const std::string inner_path =
        transfer::GetRelativePath(mount_point.generic_string(), *absolute_path).value_or("");
    if (!inner_path.empty()) {
      candidates_.push_back(transfer::JoinPath(path, inner_path));
    }
  }
  return true;
}

}  // namespace vantage
