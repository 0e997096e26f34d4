#pragma once

#include <functional>
#include <memory>
#include <string>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"
#include "transfer/mount_locks.h"
#include "transfer/staging.h"

namespace vantage::transfer {

// Where and how the user asked for a file or tree to be received.
struct DestinationOptions {
  const Directory& base;
  // The source goes inside `path` if that is empty or ends with "/", "." or "..", and so does a
  // file if `path` is a directory. Otherwise the source becomes `path`.
  std::string path;
  std::string source_name;
  ExcludeList excludes;
  bool deletes_extra_entries = false;
  // Empty for a download, which may be repeated.
  std::string upload_id;
  // This upload has had its turn, so it may continue only if it still owns the destination.
  bool is_resumed_upload = false;
  // False if the sender may not read the destination.
  bool may_disclose_content = true;
  // If not empty, the path that must still name `base` when the transfer writes.
  std::string base_path;
  // Names the source's node and path, without NUL bytes. A transfer to the same tree with an equal
  // origin is a repetition, whatever its options are.
  std::string origin;
  // Random, and the same in every attempt of one command.
  std::string command_id;
  // If set, it is called once a tree is whole and synced, before its staging directory is removed.
  std::function<void(const Summary& summary)> commit_callback;
};

// Returns the path in `options.base` that the source becomes.
Result<std::string> ResolveTargetPath(const DestinationOptions& options, bool is_tree);

// True if neither a file nor a tree would find any data to reuse at the destination.
bool IsDestinationEmpty(const DestinationOptions& options);

// The directory that receives a transfer, locked against other transfers to the same path and to
// the paths above and below it.
class Destination {
 public:
  // Creates the missing directories, takes the lock, and keeps the interrupted uploads to
  // overlapping destinations from resuming. Fails with kOverloaded while a transfer to one of those
  // is running. Fails for a resumed upload that has lost the destination in this way.
  static Result<std::unique_ptr<Destination>> Open(const DestinationOptions& options,
                                                   const Entry& root_entry);
  Destination(const DestinationOptions& options, Directory directory, std::string target_path,
              bool is_tree);
  // Ends a download's ownership.
  ~Destination();

  const DestinationOptions& GetOptions() const { return options_; }
  // A tree's root, or the parent of a lone file. The receiver's paths are relative to it.
  const Directory& GetDirectory() const { return directory_; }
  // The patterns as they apply to this file system, which may ignore case.
  const ExcludeList& GetExcludes() const { return excludes_; }
  // Empty for a tree.
  const std::string& GetLoneFileName() const { return file_name_; }
  bool IsTree() const { return file_name_.empty(); }
  // True if Open() found neither old nor partial data.
  bool WasEmpty() const { return was_empty_; }
  // False if one SyncFileSystem() replaces a sync of each file and directory. A lone file is synced
  // by itself, so that it does not wait for the writes of other programs.
  bool RequiresFileSyncs() const { return requires_file_syncs_; }
  StagingDirectory& GetStaging() const { return *staging_; }
  // True if a later transfer into the tree may not see or honour its staging directory.
  bool MayMissRevocation() const;

  // Prepares a download's next attempt, for which it has kept the lock.
  void BeginRetry() { was_empty_ = false; }
  // Fails if the requested path no longer leads to this directory and its lock.
  Result<> CheckIdentity() const;
  // Call it before each change becomes visible. Also fails if another transfer has revoked its
  // ownership.
  Result<> CheckWriteAccess() const;
  // Call it before a lone file's rename, after which its upload must not write again.
  Result<> BeginCommit() const;

 private:
  Result<> AcquireLock(bool takes_ownership);
  Result<> TakeOwnership();
  Result<> CheckOwnership() const;

  const DestinationOptions& options_;
  const Directory directory_;
  const std::string target_path_;
  const std::string file_name_;
  const bool requires_file_syncs_;
  // The ID in the staging directory. A download has one only on a remote file system, where other
  // machines cannot see its lock.
  std::string owner_id_;
  ExcludeList excludes_;
  bool was_empty_ = false;
  bool has_download_marker_ = false;
  MountLocks mount_locks_;
  std::unique_ptr<StagingDirectory> staging_;
};

// Creates the directory `name` with the permissions `mode`, or leaves those of an existing one. Its
// owner has full access until ApplyAttributes(). The bits of the group and of others are final, so
// a resumed transfer, for which the directory exists, ends with the same mode.
Result<Directory> PrepareDirectory(const Directory& parent, const std::string& name, mode_t mode);

}  // namespace vantage::transfer
