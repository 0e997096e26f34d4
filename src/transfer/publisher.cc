#include "transfer/publisher.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/units.h"

namespace vantage::transfer {
namespace {

// Each batch costs one sync of the file system.
constexpr Duration kBatchInterval = 1s;
// A full batch waits for the previous one, which holds the sender back to the disk's rate.
constexpr size_t kMaxBatchSize = 16'384;

Result<> StageSymlink(const StagingDirectory& staging, const DestinationEntry& link,
                      std::string_view display_path) {
  const int directory = staging.GetDirectory().Get();
  const std::string name = StagingDirectory::GetStagedName(link.path);
  staging.Discard(link.path);
  if (symlinkat(link.entry.content.c_str(), directory, name.c_str()) != 0 ||
      utimensat(directory, name.c_str(), GetFileTimes(link.entry).data(), AT_SYMLINK_NOFOLLOW) !=
          0) {
    return MakeFileError("create symlink", display_path);
  }
  return {};
}

}  // namespace

Result<> Publisher::Add(DestinationEntry entry) {
  next_batch_.push_back(std::move(entry));
  return Poll();
}

Result<> Publisher::Poll() {
  const auto now = std::chrono::steady_clock::now();
  const bool is_due =
      !next_batch_.empty() && now >= batch_start_time_ + kBatchInterval &&
      (!running_batch_.valid() || running_batch_.wait_for(0s) == std::future_status::ready);
  if (!is_due && next_batch_.size() < kMaxBatchSize) {
    return {};
  }
  return WaitForBatch().map([&] {
    batch_start_time_ = now;
    running_batch_ = std::async(std::launch::async, &Publisher::PublishBatch, this,
                                std::exchange(next_batch_, {}));
  });
}

Result<> Publisher::Finish() {
  return WaitForBatch().and_then([this] { return PublishBatch(std::exchange(next_batch_, {})); });
}

Result<> Publisher::WaitForBatch() {
  Result<> status = running_batch_.valid() ? running_batch_.get() : Result<>();
  if (!status) {
    // A failed sync may have lost these entries' data too, and would not be reported again.
    next_batch_.clear();
  }
  return status;
}

Result<> Publisher::PublishBatch(const std::vector<DestinationEntry>& batch) const {
  const bool has_files = std::ranges::any_of(
      batch, [](const DestinationEntry& item) { return item.entry.type == EntryType::kFile; });
  Result<> status = has_files ? SyncFileSystem(root_) : Result<>();
  ParentCache parents(root_);
  for (auto item = batch.begin(); status && item != batch.end(); ++item) {
    if (item->entry.type == EntryType::kDirectoryEnd) {
      status = root_.OpenDirectory(item->path).and_then([&](const Directory& directory) {
        return ApplyAttributes(directory.Get(), item->entry, directory.GetDisplayPath());
      });
      continue;
    }
    if (item->entry.type == EntryType::kSymlink) {
      status = StageSymlink(staging_, *item, root_.GetDisplayPath(item->path));
    }
    status = status.and_then([&] { return parents.OpenParent(item->path); })
                 .and_then([&](const Directory* parent) {
                   return RenameStagedEntry(staging_, item->path, *parent);
                 });
  }
  return status;
}

Result<> RenameStagedEntry(const StagingDirectory& staging, std::string_view path,
                           const Directory& parent) {
  const std::string name = GetFileName(path);
  if (renameat(staging.GetDirectory().Get(), StagingDirectory::GetStagedName(path).c_str(),
               parent.Get(), name.c_str()) != 0) {
    return MakeFileError("replace", parent.GetDisplayPath(name));
  }
  return {};
}

Result<> SyncFileSystem(const Directory& directory) {
  if (syncfs(directory.Get()) != 0) {
    return MakeFileError("sync", directory.GetDisplayPath());
  }
  return {};
}

}  // namespace vantage::transfer
