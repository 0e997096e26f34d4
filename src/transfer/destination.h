#pragma once

#include <memory>
#include <string>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"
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
  // An earlier attempt of this upload has owned the destination.
  bool is_resumed_upload = false;
  // False if the sender may not read the destination.
  bool may_disclose_content = true;
};

// True if neither a file nor a tree would find any data to reuse at the destination.
bool IsDestinationEmpty(const DestinationOptions& options);

// The directory that receives a transfer, locked against other transfers to the same path.
class Destination {
 public:
  // Creates the missing directories and takes the lock. Fails for a resumed upload that has already
  // taken effect, or whose destination another transfer has written since.
  static Result<std::unique_ptr<Destination>> Open(const DestinationOptions& options,
                                                   const Entry& root_entry);
  Destination(const DestinationOptions& options, Directory directory, std::string file_name);

  const DestinationOptions& GetOptions() const { return options_; }
  // A tree's root, or the parent of a lone file. The receiver's paths are relative to it.
  const Directory& GetDirectory() const { return directory_; }
  // Empty for a tree.
  const std::string& GetLoneFileName() const { return file_name_; }
  bool IsTree() const { return file_name_.empty(); }
  // True if Open() found neither old nor partial data.
  bool WasEmpty() const { return was_empty_; }
  // False if one SyncFileSystem() replaces a sync of each file and directory. A lone file is synced
  // by itself, so that it does not wait for the writes of other programs.
  bool RequiresFileSyncs() const { return requires_file_syncs_; }
  StagingDirectory& GetStaging() const { return *staging_; }

  // Fails if another transfer has superseded this upload. Otherwise ensures that no interrupted
  // upload to an enclosing tree resumes and overwrites this transfer's result.
  Result<> BeginCommit() const;

 private:
  const DestinationOptions& options_;
  const Directory directory_;
  const std::string file_name_;
  const bool requires_file_syncs_;
  bool was_empty_ = false;
  std::unique_ptr<StagingDirectory> staging_;
};

// Creates the directory `name` with the permissions `mode`, or leaves those of an existing one. Its
// owner has full access until ApplyAttributes(). The bits of the group and of others are final, so
// a resumed transfer, for which the directory exists, ends with the same mode.
Result<Directory> PrepareDirectory(const Directory& parent, const std::string& name, mode_t mode);

}  // namespace vantage::transfer
