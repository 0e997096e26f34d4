#pragma once

#include <memory>
#include <optional>
#include <string>

#include "transfer/file_system.h"
#include "transfer/publisher.h"
#include "transfer/staging.h"

namespace vantage::transfer {

// Where the user asked for a file or tree to go.
struct DestinationPath {
  const Directory& base;
  // The source goes inside `path` if that is empty or ends with "/", "." or "..", and so does a
  // file if `path` is a directory. Otherwise the source becomes `path`.
  std::string path;
  std::string source_name;
};

// The receiver's side of the file system: decides what is needed, and makes complete entries
// visible and durable. A lone file is synced by itself; a tree is synced in batches.
class Destination {
 public:
  // Creates the missing directories and takes the staging lock.
  static Result<std::unique_ptr<Destination>> Open(const DestinationPath& location,
                                                   Entry root_entry);
  Destination(Directory directory, std::string root_path, Entry root_entry);
  // After a failure, publishes the entries that are complete.
  ~Destination();

  // The path of the root entry. Every path here is relative to the receiving directory.
  const std::string& GetRootPath() const { return root_path_; }
  const StagingDirectory& GetStaging() const { return *staging_; }
  std::string GetDisplayPath(std::string_view path) const {
    return directory_.GetDisplayPath(path);
  }

  // Creates a directory, or makes an existing one writable until its kDirectoryEnd is published.
  Result<> PrepareDirectory(const std::string& path);
  // True if a file with the entry's size and time exists, whose mode is then updated. Fails if
  // the path holds something that a file may not replace.
  Result<bool> KeepIfUnchanged(const DestinationEntry& file);
  Result<> PublishFile(DestinationEntry file, StagedFile& staged_file);
  // Takes a symlink or a kDirectoryEnd.
  Result<> PublishEntry(DestinationEntry entry);
  // Call it regularly, so that finished files appear while a large one is received.
  Result<> Poll();
  // Succeeds once every entry is on the disk under its final name.
  Result<> Finish();

 private:
  const Directory directory_;
  const std::string root_path_;
  const Entry root_entry_;
  ParentCache parents_;
  std::unique_ptr<StagingDirectory> staging_;
  // Present for a tree.
  std::optional<Publisher> publisher_;
};

}  // namespace vantage::transfer
