#pragma once

#include <atomic>
#include <chrono>
#include <future>
#include <memory>
#include <vector>

#include "transfer/destination.h"
#include "transfer/manifest.h"
#include "transfer/staged_file.h"

namespace vantage::transfer {

// Verifies and syncs staged files, in batches on a background thread, and gives entries their final
// names, so that a name never refers to unsynced data. The entries of a new or interrupted tree are
// published with their batch. Any other destination is unchanged until PublishRemainingEntries().
class Publisher {
 public:
  // An entry that cannot be published is added to `failures`.
  Publisher(const Destination& destination, Manifest& manifest, TruncatedList& failures);

  // Takes a file whose chunks are all stored, or with a null `file` a symlink or a directory. A
  // directory must precede its children.
  Result<> AddEntry(ManifestRecord record, std::unique_ptr<StagedFile> file = nullptr);
  // Starts a batch if one is due. Returns the error of an earlier one.
  Result<> Poll();
  // Does not sync the renames.
  Result<> PublishRemainingEntries();

 private:
  struct Item {
    ManifestRecord record;
    std::unique_ptr<StagedFile> file;
    // Set if `record.state` is kFailed.
    std::string error_message;
  };
  using Batch = std::vector<Item>;

  Result<> WaitForBatch();
  Result<> RecordBatch(const Batch& batch);
  Result<> RecordItem(const Item& item);
  // These three also run on the background thread.
  Result<Batch> ProcessBatch(Batch batch) const;
  Result<> SyncFiles(const Batch& batch) const;
  Result<> PublishItem(Item& item, ParentCache& parents) const;

  const Destination& destination_;
  Manifest& manifest_;
  TruncatedList& failures_;
  const bool is_deferred_;
  Batch next_batch_;
  std::chrono::steady_clock::time_point batch_start_time_ = std::chrono::steady_clock::now();
  std::atomic<bool> has_batch_activity_ = false;
  std::future<Result<Batch>> running_batch_;
};

// Fails unless the file at `path` has the digest of `record`. Reads it only if `stamp`, its current
// stamp, differs from that of `record`.
Result<> VerifyFile(const Directory& directory, const std::string& path, const FileStamp& stamp,
                    const ManifestRecord& record);

}  // namespace vantage::transfer
