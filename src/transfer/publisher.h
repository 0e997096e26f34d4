#pragma once

#include <chrono>
#include <future>
#include <string>
#include <vector>

#include "transfer/file_system.h"
#include "transfer/staging.h"

namespace vantage::transfer {

struct DestinationEntry {
  // A kDirectoryEnd has the mode and time of its directory.
  Entry entry;
  // Relative to the directory that receives the transfer.
  std::string path;
};

// Moves the staged entries of a tree to their final names, in batches, on a background thread. One
// sync of the file system precedes each batch's renames, so a name never refers to unsynced data.
class Publisher {
 public:
  Publisher(const Directory& root, const StagingDirectory& staging)
      : root_(root), staging_(staging) {}

  // Takes a staged file, a symlink to create, or the end of a directory, in the tree's order.
  Result<> Add(DestinationEntry entry);
  // Starts a batch if one is due. Returns the error of an earlier one.
  Result<> Poll();
  // Publishes everything added so far. Does not sync the renames.
  Result<> Finish();

 private:
  Result<> WaitForBatch();
  Result<> PublishBatch(const std::vector<DestinationEntry>& batch) const;

  const Directory& root_;
  const StagingDirectory& staging_;
  std::vector<DestinationEntry> next_batch_;
  std::chrono::steady_clock::time_point batch_start_time_ = std::chrono::steady_clock::now();
  std::future<Result<>> running_batch_;
};

// Atomically moves the entry staged for `path` into `parent`, the directory that contains `path`.
Result<> RenameStagedEntry(const StagingDirectory& staging, std::string_view path,
                           const Directory& parent);
Result<> SyncFileSystem(const Directory& directory);

}  // namespace vantage::transfer
