#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <string>

#include "transfer/file_system.h"
#include "transfer/messages.h"

namespace vantage::transfer {

// The hidden directory that holds a transfer's files until they are complete and synced, and their
// checkpoints. It outlives a failed transfer, so that a later one can resume. Its lock excludes
// other transfers to the same destination.
class StagingDirectory {
 public:
  // `destination_name` is the file to be received into `parent`, or empty for a tree received into
  // it. Fails with kOverloaded while another transfer holds the lock.
  static Result<std::unique_ptr<StagingDirectory>> Open(const Directory& parent,
                                                        std::string_view destination_name);
  StagingDirectory(const Directory& parent, std::string name, Directory directory)
      : parent_(parent), name_(std::move(name)), directory_(std::move(directory)) {}
  // Removes the directory if it is empty.
  ~StagingDirectory();

  // Returns the name under which the entry at `path` is staged.
  static std::string GetStagedName(std::string_view path);
  const Directory& GetDirectory() const { return directory_; }

  // Returns how many bytes an earlier transfer of this version of the file has synced.
  uint64_t GetResumeOffset(std::string_view path, const Entry& entry) const;
  // Deletes the staged data and checkpoint of `path`.
  void Discard(std::string_view path) const;
  // Deletes everything in the directory.
  void Clear() const;

 private:
  const Directory& parent_;
  std::string name_;
  Directory directory_;
};

// A file being written in a staging directory. Records a checkpoint periodically, in the
// background, and when it is destroyed unfinished.
class StagedFile {
 public:
  // Keeps the first `offset` bytes of an earlier transfer. The file's position is zero.
  static Result<std::unique_ptr<StagedFile>> Open(const StagingDirectory& staging,
                                                  std::string_view path, const Entry& entry,
                                                  uint64_t offset, std::string display_path);
  StagedFile(const StagingDirectory& staging, std::string staged_name, Entry entry, uint64_t offset,
             std::string display_path, Descriptor file);
  ~StagedFile();

  const Descriptor& GetDescriptor() const { return file_; }
  const std::string& GetDisplayPath() const { return display_path_; }
  uint64_t GetRemainingSize() const { return entry_.size - size_; }

  Result<> Append(ByteView bytes);
  // Applies the entry's mode and time. Does not sync.
  Result<> Finish();

 private:
  Result<> SyncAndCheckpoint(uint64_t size) const;
  Result<> WriteCheckpoint(uint64_t size) const;

  const StagingDirectory& staging_;
  const std::string staged_name_;
  const Entry entry_;
  const std::string display_path_;
  const Descriptor file_;
  uint64_t size_;
  bool needs_final_checkpoint_ = true;
  std::chrono::steady_clock::time_point checkpoint_time_ = std::chrono::steady_clock::now();
  std::future<Result<>> checkpoint_;
};

}  // namespace vantage::transfer
