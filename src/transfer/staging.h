#pragma once

#include <memory>
#include <string>

#include "transfer/file_system.h"

namespace vantage::transfer {

// The hidden directory that holds a transfer's files until they are published. It outlives a failed
// transfer, so that a later one can resume. It also holds the destination's state:
//
// - Its lock excludes other transfers to the same destination.
// - Its presence in a tree marks that tree as incomplete, unless it contains the file "intact".
// - Its file "owner" has the ID of the only upload that may resume.
class StagingDirectory {
 public:
  // `destination_name` is the file to be received into `parent`, or empty for a tree received into
  // it. Fails with kOverloaded while another transfer holds the lock.
  static Result<std::unique_ptr<StagingDirectory>> Open(const Directory& parent,
                                                        std::string_view destination_name);
  StagingDirectory(const Directory& parent, std::string name, Directory directory)
      : parent_(parent), name_(std::move(name)), directory_(std::move(directory)) {}
  // Removes the directory if it holds neither data nor state.
  ~StagingDirectory();

  static std::string GetDirectoryName(std::string_view destination_name);
  // Returns the name under which the entry at `path` is staged.
  static std::string GetStagedName(std::string_view path);
  const Directory& GetDirectory() const { return directory_; }
  // True if the file system treats names that differ in case as equal.
  bool IsCaseInsensitive() const;

  // True while no transfer has changed part of the destination.
  bool IsDestinationIntact() const { return is_destination_intact_; }
  // Durably marks a tree as incomplete, until Remove().
  Result<> MarkIncomplete();

  Result<> SetOwner(std::string_view transfer_id) const;
  // Deletes the staged files and the ownership.
  Result<> DiscardContent() const;
  // Deletes the directory and its content. Does not sync.
  Result<> Remove();

 private:
  const Directory& parent_;
  const std::string name_;
  const Directory directory_;
  bool is_destination_intact_ = true;
  bool is_removed_ = false;
};

// In these two, `staging_path` names a staging directory in `base`, which need not exist.
bool IsStagingOwner(const Directory& base, const std::string& staging_path,
                    std::string_view transfer_id);
// Durably prevents the upload that owns the directory from resuming.
Result<> RevokeStagingOwner(const Directory& base, const std::string& staging_path);

// Fails with kOverloaded while a transfer is receiving a tree into `directory`.
Result<> CheckTreeIsUnlocked(const Directory& directory);
// Fails if a transfer has written only part of the tree in `directory`: with kOverloaded while that
// transfer is running.
Result<> CheckTreeIsComplete(const Directory& directory);

}  // namespace vantage::transfer
