#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "transfer/change_log.h"
#include "transfer/file_system.h"

namespace vantage::transfer {

// The hidden directory that holds a transfer's files until they are published. It outlives a failed
// transfer, so that a later one can resume. It also holds the destination's state:
//
// - Its lock excludes other transfers to the same destination, and to those above and below it.
// - Its presence in a tree marks that tree as incomplete, unless it contains the file "intact".
// - Its change log says what makes the tree incomplete.
// - Its file "owner" has the ID of the only upload that may resume.
//
// It appears and disappears together with its lock and markers. Every user may list it and test its
// lock, but only its creator may open its files.
class StagingDirectory {
 public:
  // `destination_name` is the file to be received into `parent`, or empty for a tree received into
  // it. Fails with kOverloaded while another transfer holds the lock.
  static Result<std::unique_ptr<StagingDirectory>> Open(const Directory& parent,
                                                        std::string_view destination_name);
  // Durably marks the new tree `root`, which no other transfer can reach yet, as incomplete.
  static Result<> MarkNewTree(const Directory& root);
  StagingDirectory(const Directory& parent, std::string name, Directory directory,
                   bool is_destination_intact)
      : parent_(parent),
        name_(std::move(name)),
        directory_(std::move(directory)),
        was_destination_intact_(is_destination_intact),
        is_destination_intact_(is_destination_intact) {}
  // Removes the directory if it holds neither data nor state.
  ~StagingDirectory();

  static std::string GetDirectoryName(std::string_view destination_name);
  // Returns the name under which the entry at `path` is staged.
  static std::string GetStagedName(std::string_view path);
  const Directory& GetDirectory() const { return directory_; }
  // True if the file system treats names that differ in case as equal.
  bool IsCaseInsensitive() const;
  // False if the file system ignores a change of mode, as exFAT does.
  bool SupportsModes() const;
  // False if the file system stores the two modification times as one.
  bool DistinguishesTimes(FileTime left, FileTime right) const;
  // False once another program has moved or deleted it, after which its lock excludes nobody.
  Result<bool> IsLinked() const;
  // True if it has staged files or an owner.
  Result<bool> HasContent() const;

  // True while no transfer has changed part of the destination.
  bool IsDestinationIntact() const { return is_destination_intact_; }
  // The same, when the lock was taken.
  bool WasDestinationIntact() const { return was_destination_intact_; }
  // Durably deletes the change log, after which every entry of the tree counts as changed.
  Result<> DeleteChangeLog() const;
  // Durably marks a tree as incomplete, until Remove().
  Result<> MarkIncomplete();
  // Records that a transfer has run to its end, although the tree stays incomplete. Such a tree may
  // be in use, so the next transfer updates it like an intact one.
  Result<> MarkCommitted() const;
  bool IsCommitted() const;
  // Gives an intact tree's root the owner's permissions of `mode` again, until it is changed.
  Result<> RestoreRootMode(mode_t mode);

  // Revokes any other owner. An empty `transfer_id` leaves none.
  Result<> SetOwner(std::string_view transfer_id) const;
  // Tells the other users of this mount that the ownership ends with the lock, as a download's
  // does.
  Result<> BindOwnerToLock() const;
  // A weaker ownership. RevokeStagingOwner() deletes this marker if it may, so that of a killed
  // download blocks no other user.
  Result<> CreateDownloadMarker() const;
  Result<bool> HasDownloadMarker() const;
  // Durably makes the ownership end when the lone file's staged copy is renamed.
  Result<> BindOwnerToStagedFile() const;
  // Deletes the staged files whose names `is_unneeded` selects. Returns true if there were any.
  Result<bool> DeleteStagedFiles(
      const std::function<bool(const std::string& name)>& is_unneeded) const;
  // Discards a few megabytes of staged data, which makes room for state on a full disk.
  Result<> TrimStagedFiles() const;
  // Deletes the staged files and the ownership.
  Result<> DiscardContent() const;
  // Deletes the directory and its content. Does not sync.
  Result<> Remove();

 private:
  // Undoes RestoreRootMode().
  Result<> MakeRootWritable();

  const Directory& parent_;
  const std::string name_;
  const Directory directory_;
  const bool was_destination_intact_;
  bool is_destination_intact_;
  bool is_removed_ = false;
  // The argument of RestoreRootMode(), while it applies.
  std::optional<mode_t> root_mode_;
};

// Returns a hidden name for an entry that is being created or deleted.
std::string GenerateTemporaryName();
// Deletes the staging entry at `path` if a crash has left it under such a name. Ignores errors.
void DeleteIfAbandoned(const Directory& root, const std::string& path, FileTime modification_time);
bool IsStagingDirectoryName(std::string_view name);
tl::unexpected<Error> MakeLockedError(std::string_view display_path);
// The same, for a transfer that waits for an earlier one's DownloadTicket.
tl::unexpected<Error> MakeTicketError(std::string_view display_path);
// True for a result of these two.
bool IsLockedError(const Error& error);

// In these three, `staging_path` names a staging directory in `base`, which need not exist.
Result<bool> IsStagingOwner(const Directory& base, const std::string& staging_path,
                            std::string_view transfer_id);
// Durably prevents the upload that owns the directory from resuming.
Result<> RevokeStagingOwner(const Directory& base, const std::string& staging_path);
// Fails with kOverloaded while a transfer holds the lock.
Result<> CheckStagingIsUnlocked(const Directory& base, const std::string& staging_path);

// True for a directory such as /tmp, in which other users may ignore a tree's staging directory.
inline bool IsPublicDirectory(const struct stat& status) {
  constexpr mode_t kPublicBits = S_ISVTX | S_IWOTH;
  return (status.st_mode & kPublicBits) == kPublicBits;
}

// Calls `visit` for each of `directory` and its ancestors that has the staging directory of a tree.
Result<> VisitEnclosingTrees(const Directory& directory,
                             const std::function<Result<>(const Directory& tree)>& visit,
                             bool is_source = false);

// Fails if a transfer to `tree` has written only part of `source`, which is `tree` itself or a
// directory in it: with kOverloaded while that transfer is running.
Result<> CheckTreeIsComplete(const Directory& tree, const Directory& source);

// Returns an entry of `tree` that an unfinished transfer has written, and for which `is_replaced`
// does not hold. The caller holds the lock of `tree` or of a tree around it.
Result<std::optional<std::string>> FindUnfinishedEntry(const Directory& tree,
                                                       const ChangePredicate& is_replaced);
// Calls PruneSubdirectoryChanges() under the lock of `tree`. The caller holds that of
// `subdirectory`.
Result<> PruneEnclosingLog(const Directory& tree, const Directory& subdirectory,
                           const ChangePredicate& is_replaced);
// Deletes the staging directory `name`, which no running transfer uses. Does not sync.
Result<> RemoveStaging(const Directory& parent, const std::string& name);
// The same for the entry at `path`, if it is the unlocked staging directory of a lone file.
Result<> RemoveLoneFileStaging(const Directory& root, const std::string& path);

}  // namespace vantage::transfer
