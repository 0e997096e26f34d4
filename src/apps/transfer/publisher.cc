#include "transfer/publisher.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/units.h"
#include "transfer/activity.h"
#include "transfer/change_log.h"
#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

// Each batch costs one sync of the file system, and the transfer's end waits for the last one.
constexpr Duration kBatchInterval = 250ms;
// A full batch waits for the previous one, which holds the sender back to the disk's rate.
constexpr size_t kMaxBatchSize = 8192;

bool CreateSymlink(const Directory& parent, const std::string& name, const std::string& target) {
  unlinkat(parent.Get(), name.c_str(), 0);
  return symlinkat(target.c_str(), parent.Get(), name.c_str()) == 0;
}

Result<> StageSymlink(const Directory& staging, const std::string& staged_name, const Entry& link,
                      std::string_view display_path) {
  const auto set_time = [&] {
    return utimensat(staging.Get(), staged_name.c_str(), GetFileTimes(link).data(),
                     AT_SYMLINK_NOFOLLOW) == 0;
  };
  // SFTP would set the time of the target instead, which a symlink to itself exposes.
  const bool supports_time = !IsRemoteFileSystem(staging.Get()) ||
                             (CreateSymlink(staging, staged_name, staged_name) && set_time());
  if (!CreateSymlink(staging, staged_name, link.content) || (supports_time && !set_time())) {
    return MakeFileError("create symlink", display_path);
  }
  return {};
}

Result<> CopyStagedFile(const Directory& staging, const std::string& staged_name,
                        const Directory& parent, const std::string& name, const Entry& entry) {
  const std::string display_path = parent.GetDisplayPath(entry.name);
  ASSIGN_OR_RETURN(const Descriptor input, staging.OpenFile(staged_name, O_RDONLY));
  unlinkat(parent.Get(), name.c_str(), 0);
  ASSIGN_OR_RETURN(const Descriptor output, parent.OpenFile(name, O_WRONLY | O_CREAT | O_EXCL));
  RETURN_IF_ERROR(CopyFileContent(input, output, entry.size, display_path));
  RETURN_IF_ERROR(ApplyAttributes(output.Get(), entry, display_path));
  return SyncFile(output.Get(), display_path);
}

// A directory with its own project quota refuses a rename from outside, so the entry is copied.
Result<> MoveStagedEntry(const Directory& staging, const std::string& staged_name,
                         const Directory& parent, const std::string& name, const Entry& entry) {
  const std::string display_path = parent.GetDisplayPath(name);
  if (renameat(staging.Get(), staged_name.c_str(), parent.Get(), name.c_str()) == 0) {
    return {};
  }
  const bool is_cross_device = errno == EXDEV;
  const tl::unexpected<Error> error = MakeFileError("replace", display_path);
  const auto get_device = [](const Directory& directory) {
    return directory.InspectChild(".").map(FileStamp::FromStatus).value_or(FileStamp{}).device;
  };
  // The final sync covers only one file system.
  if (!is_cross_device || get_device(staging) != get_device(parent)) {
    return error;
  }
  const std::string temporary_name = std::string(kStagingPrefix) + staged_name + ".new";
  Result<> status = entry.type == EntryType::kSymlink
                        ? StageSymlink(parent, temporary_name, entry, display_path)
                        : CopyStagedFile(staging, staged_name, parent, temporary_name, entry);
  if (status && renameat(parent.Get(), temporary_name.c_str(), parent.Get(), name.c_str()) != 0) {
    status = MakeFileError("replace", display_path);
  }
  if (status) {
    unlinkat(staging.Get(), staged_name.c_str(), 0);
  } else {
    unlinkat(parent.Get(), temporary_name.c_str(), 0);
  }
  return status;
}

Result<> CreateEntry(const Destination& destination, ManifestRecord& record, ParentCache& parents) {
  ASSIGN_OR_RETURN(const Directory* parent, parents.OpenParent(record.path));
  const std::string name = GetFileName(record.path);
  if (record.has_old_directory) {
    // Readers copy the modes of an intact tree, so only a change in it makes a directory writable.
    constexpr mode_t kReadBits = S_IRUSR | S_IXUSR;
    if (const Result<struct stat> status = parent->InspectChild(name);
        status && (status->st_mode & kReadBits) == kReadBits) {
      return {};
    }
  } else if (destination.IsTree()) {
    RETURN_IF_ERROR(MakeWritable(*parent));
  }
  if (record.replaces_other_type) {
    RETURN_IF_ERROR(
        DeleteRecursively(destination.GetDirectory(), record.path, destination.GetExcludes()));
  }
  if (record.entry.type == EntryType::kDirectory) {
    return PrepareDirectory(*parent, name, record.entry.mode).map([](const Directory&) {});
  }
  const Directory& staging = destination.GetStaging().GetDirectory();
  const std::string staged_name = StagingDirectory::GetStagedName(record.path);
  if (record.entry.type == EntryType::kSymlink) {
    RETURN_IF_ERROR(StageSymlink(staging, staged_name, record.entry, parent->GetDisplayPath(name)));
  }
  RETURN_IF_ERROR(MoveStagedEntry(staging, staged_name, *parent, name, record.entry));
  // A rename sets the change time. Any other difference makes VerifyFile() read the file.
  ASSIGN_OR_RETURN(const struct stat status, parent->InspectChild(name));
  record.stamp.change_time_ns = FileStamp::FromStatus(status).change_time_ns;
  return {};
}

Result<> LogChange(const Destination& destination, const ManifestRecord& record,
                   ChangeLogWriter& log) {
  const std::string& origin = destination.GetOptions().origin;
  if (record.replaces_other_type) {
    RETURN_IF_ERROR(log.AddDeletedEntry(origin, destination.GetDirectory(), record.path,
                                        destination.GetExcludes()));
  }
  return record.has_old_directory ? Result<>() : log.AddPath(origin, record.path);
}

}  // namespace

Publisher::Publisher(const Destination& destination, Manifest& manifest, TruncatedList& failures)
    : destination_(destination),
      manifest_(manifest),
      failures_(failures),
      is_deferred_(destination.GetStaging().IsDestinationIntact() ||
                   destination.GetStaging().IsCommitted()) {}

Result<> Publisher::AddEntry(ManifestRecord record, std::unique_ptr<StagedFile> file) {
  next_batch_.push_back({std::move(record), std::move(file)});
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
    running_batch_ =
        std::async(std::launch::async, [this, batch = std::exchange(next_batch_, {})]() mutable {
          const ActivityObserver observer([this] { has_batch_activity_ = true; });
          return ProcessBatch(std::move(batch));
        });
  });
}

Result<> Publisher::PublishRemainingEntries() {
  RETURN_IF_ERROR(WaitForBatch());
  ASSIGN_OR_RETURN(const Batch last_batch, ProcessBatch(std::exchange(next_batch_, {})));
  RETURN_IF_ERROR(RecordBatch(last_batch));
  ChangeLogWriter log(destination_.GetStaging().GetDirectory());
  bool has_deletions = false;
  RETURN_IF_ERROR(manifest_.VisitPendingRecords([&](ManifestRecord& record) -> Result<> {
    // The old entry belongs to a name that differs only in case, whose failure has been reported.
    ASSIGN_OR_RETURN(const bool keeps_old_entry,
                     record.replaces_other_type ? manifest_.HasCollision(record.path) : false);
    if (keeps_old_entry) {
      record.replaces_other_type = false;
      RETURN_IF_ERROR(manifest_.UpdateRecord(record));
    }
    if (record.replaces_other_type && !std::exchange(has_deletions, true)) {
      RETURN_IF_ERROR(log.AddUnchangedEntries(destination_.GetOptions().origin, manifest_));
    }
    return destination_.IsTree() ? LogChange(destination_, record, log)
                                 : destination_.BeginCommit();
  }));
  RETURN_IF_ERROR(log.Sync());
  RETURN_IF_ERROR(destination_.CheckIdentity());
  ParentCache parents(destination_.GetDirectory());
  return manifest_.VisitPendingRecords([&](ManifestRecord& record) -> Result<> {
    if (destination_.IsTree() && !record.has_old_directory) {
      RETURN_IF_ERROR(destination_.GetStaging().MarkIncomplete());
    }
    Item item{std::move(record)};
    return PublishItem(item, parents).and_then([&] { return RecordItem(item); });
  });
}

Result<> Publisher::WaitForBatch() {
  if (!running_batch_.valid()) {
    return {};
  }
  while (running_batch_.wait_for(kBatchInterval) != std::future_status::ready) {
    if (has_batch_activity_.exchange(false)) {
      ReportActivity();
    }
  }
  return running_batch_.get().and_then([this](const Batch& batch) { return RecordBatch(batch); });
}

Result<> Publisher::RecordBatch(const Batch& batch) {
  for (const Item& item : batch) {
    RETURN_IF_ERROR(RecordItem(item));
  }
  return {};
}

Result<> Publisher::RecordItem(const Item& item) {
  if (item.record.state == RecordState::kFailed) {
    failures_.AddItem(item.error_message);
  }
  return manifest_.UpdateRecord(item.record);
}

Result<Publisher::Batch> Publisher::ProcessBatch(Batch batch) const {
  bool has_files = false;
  for (Item& item : batch) {
    if (item.file) {
      ASSIGN_OR_RETURN(item.record.stamp, item.file->Finish(item.record.entry));
      has_files = true;
    }
  }
  if (const Result<> status = has_files ? SyncFiles(batch) : Result<>(); !status) {
    // The kernel reports a write error once and keeps the unwritten pages readable, so a resumed
    // transfer would take them for durable.
    static_cast<void>(destination_.GetStaging().DiscardContent());
    return tl::unexpected(status.error());
  }
  if (!is_deferred_) {
    ChangeLogWriter log(destination_.GetStaging().GetDirectory());
    for (const Item& item : batch) {
      RETURN_IF_ERROR(LogChange(destination_, item.record, log));
    }
    RETURN_IF_ERROR(log.Sync());
    ParentCache parents(destination_.GetDirectory());
    for (Item& item : batch) {
      RETURN_IF_ERROR(PublishItem(item, parents));
    }
  }
  return batch;
}

Result<> Publisher::SyncFiles(const Batch& batch) const {
  // Where each file needs its own sync too, this leaves little for those to write.
  if (destination_.IsTree()) {
    RETURN_IF_ERROR(SyncFileSystem(destination_.GetDirectory()));
  }
  for (const Item& item : batch) {
    if (item.file && destination_.RequiresFileSyncs()) {
      RETURN_IF_ERROR(item.file->Sync());
    }
  }
  return {};
}

Result<> Publisher::PublishItem(Item& item, ParentCache& parents) const {
  ManifestRecord& record = item.record;
  if (record.entry.type == EntryType::kFile) {
    const Directory& staging = destination_.GetStaging().GetDirectory();
    const std::string staged_name = StagingDirectory::GetStagedName(record.path);
    ASSIGN_OR_RETURN(const FileStamp stamp,
                     staging.InspectChild(staged_name).map(FileStamp::FromStatus));
    RETURN_IF_ERROR(VerifyFile(staging, staged_name, stamp, record));
    record.stamp = stamp;
  }
  RETURN_IF_ERROR(destination_.CheckWriteAccess());
  const Result<> status = CreateEntry(destination_, record, parents);
  record.state = status ? RecordState::kPublished : RecordState::kFailed;
  item.error_message = status ? "" : status.error().message;
  return destination_.IsTree() && !IsOverloaded(status) ? Result<>() : status;
}

Result<> VerifyFile(const Directory& directory, const std::string& path, const FileStamp& stamp,
                    const ManifestRecord& record) {
  if (stamp == record.stamp) {
    return {};
  }
  ASSIGN_OR_RETURN(Descriptor file, directory.OpenOwnFile(path));
  ASSIGN_OR_RETURN(
      ChunkReader reader,
      ChunkReader::Open(std::move(file), directory.GetDisplayPath(path), /*cache=*/nullptr));
  while (!reader.IsFinished()) {
    RETURN_IF_ERROR(reader.ReadSegment());
  }
  return reader.GetDigest() == record.digest ? Result<>()
                                             : MakeChangedFileError(directory.GetDisplayPath(path));
}

}  // namespace vantage::transfer
