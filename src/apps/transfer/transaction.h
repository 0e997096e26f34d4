#pragma once

// A change of one destination, which takes effect at most once. docs/internals/transfer-storage.md
// specifies its stored format and its commit protocol.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/exclude_list.h"
#include "transfer/manifest.h"
#include "transfer/retention.h"
#include "transfer/stored_format.h"
#include "transfer/upload_registry.h"

namespace vantage::transfer {

enum class Precondition : uint8_t {
  // Each entry in the scope is as observed, or already has its new content.
  kUnchanged,
  kAbsent,
  // The destination has TransactionOptions::expected_version until the commit.
  kVersion,
  kNone,
};

// When a transaction fails instead of deleting files or symlinks that the source lacks.
enum class DeletionGuard : uint8_t {
  kNone,
  // The source has no file or symlink, like a new or missing disk.
  kEmptySource,
  // The source is on other storage than the one that filled the destination.
  kNewStorage,
};

// Returns the digest of the file at `path` in `root`, which is a directory of the destination or
// holds staged files. A transaction may ask for one file several times. Unless `may_continue` is
// null, the file is only observed, and a result of false cancels the hashing.
using FileHasher = std::function<Result<Sha256Digest>(
    const Directory& root, const std::string& path, const std::function<bool()>& may_continue)>;

using DirectoryVisitor =
    std::function<Result<>(const Directory& directory, const std::string& path)>;
// Visits a commit's home, which is the tree or the parent of a lone file, and the directories that
// it has locked. Paths are relative to the home.
using DirectoryLister = std::function<Result<>(const DirectoryVisitor& visit)>;

struct TransactionOptions {
  FileSystem& file_system;
  // The share's root, or the working directory of a download.
  DirectoryPointer base;
  // The source goes inside `path` if that is empty or ends with "/", "." or "..", and so does a
  // file if `path` is a directory. Otherwise the source becomes `path`.
  std::string path;
  std::string source_name;
  bool is_tree = false;
  ExcludeList excludes;
  bool deletes_extra_entries = false;
  Precondition precondition = Precondition::kUnchanged;
  Version expected_version{};
  // Set for an upload, which can be resumed and whose share retains what it displaces.
  std::optional<Retention> retention;
  std::string member;
  FileHasher hash_file;
  // Returns the digest of the file with `status`, if any change since it was hashed would show
  // there.
  std::function<std::optional<Sha256Digest>(const FileStatus& status)> find_digest =
      [](const FileStatus&) { return std::nullopt; };
  DeletionGuard deletion_guard = DeletionGuard::kNone;
  // Runs under the locks of a commit. Fails if `base` has been replaced, or if a disk that held a
  // part of `target_path` is no longer mounted, or is not the one that the commit is about to
  // change.
  std::function<Result<>(const std::string& target_path, const DirectoryLister& list_directories)>
      check_location = [](const std::string&, const DirectoryLister&) { return Result<>(); };
  // Optional, for an upload.
  UploadRegistry* registry = nullptr;
};

// Call Begin() or Resume(), Register(), Plan(), stage the missing files, and call Commit(). After
// an error other than kConflict, the same object may continue with Plan(). For one thread at a
// time.
//
// Errors: kConflict if the precondition fails; kOutcomeUnknown if an earlier attempt may have taken
// effect; kOverloaded if a later attempt may succeed. After any error the destination is unchanged,
// or its changed directories are marked as incomplete.
class Transaction {
 public:
  // Observes the destination, and writes nothing.
  static Result<std::unique_ptr<Transaction>> Begin(TransactionOptions options);
  // Continues the upload that Register() has named `id`, with equal options. Fails with kOverloaded
  // while another object has it open, and with kOutcomeUnknown if it no longer exists.
  static Result<std::unique_ptr<Transaction>> Resume(TransactionOptions options,
                                                     const std::string& id);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  // Keeps partial data, and the ability to resume an upload.
  virtual ~Transaction() = default;

  // Creates the missing parents, the placeholder of a new tree with `tree_mode`, and the
  // transaction's directory. Waits while an earlier, overlapping transaction makes progress, and
  // adopts its changes. `on_wait` runs every 50 ms of that, and its error ends the wait. An upload
  // may be resumed once this has succeeded.
  virtual Result<> Register(uint16_t tree_mode,
                            const std::function<Result<>(const std::string& reason)>& on_wait) = 0;
  // Reports that the command started `age` ago or earlier. For kUnchanged, a change since then is a
  // conflict even if it precedes the observation. Call it before Plan(), once or more.
  virtual void ReportCommandAge(Duration age) = 0;
  // Hashes the large files of the destination that another program may write without changing
  // their stamps, as long as `may_continue`. Call it while the manifest has not arrived.
  virtual void ObserveOpenFiles(const std::function<bool()>& may_continue) = 0;
  virtual const std::string& GetId() const = 0;
  // The path in `base` that the source becomes.
  virtual const std::string& GetTargetPath() const = 0;
  // True if an interrupted attempt may have applied a part of the commit.
  virtual bool IsRecovering() const = 0;
  // Set once the transaction has committed, also by an earlier attempt.
  virtual const std::optional<Summary>& GetResult() const = 0;

  // Compares the destination with `manifest`, which must outlive Commit(). Hashes every old file
  // that the commit keeps, replaces or deletes, and calls `visit_missing_file` for each file that
  // has to be staged. Without Register(), it is a dry run.
  virtual Result<Summary> Plan(const Manifest& manifest,
                               const Manifest::Visitor& visit_missing_file) = 0;

  // True if the destination is a new tree for which no transfer has staged anything. Its files may
  // be staged before Plan().
  virtual bool IsEmptyNewTree() const = 0;
  // True if Commit() learns of every write error of the partial data, so that its cached pages can
  // be trusted.
  virtual bool IsPartialDataMonitored() const = 0;
  // False if OpenStagedFile() would certainly return an empty file.
  virtual bool MayHavePartialData(const Entry& entry) const = 0;
  // Returns a file that no other transfer writes. It can have the unverified content that an
  // interrupted transfer staged for that path.
  virtual Result<FilePointer> OpenStagedFile(const Entry& entry) = 0;
  // Opens the staged file of this Entry::path for reading. Its content is unverified.
  virtual Result<FilePointer> ReadStagedFile(const std::string& entry_path) const = 0;
  // Call it when `file` has the size and the digest of `entry`. For a file that cannot be
  // received, make its entry in the manifest kUnavailable instead.
  virtual Result<> FinishStagedFile(const Entry& entry, const File& file) = 0;
  // Call it while data arrives, so that later transactions keep waiting. It is cheap.
  virtual void ReportProgress() = 0;
  // Call it after FileError::kNoSpace. Deletes unneeded partial data and expired commits. Returns
  // false if there are none.
  virtual bool FreeSpace() = 0;

  // Returns nothing, and changes nothing, if the destination has changed in a way that the
  // precondition allows and that requires further files. Continue with Plan() then.
  virtual Result<std::optional<Summary>> Commit() = 0;
  // Call it if the transaction will not be resumed. Keeps only partial data.
  virtual void Abort() = 0;

 protected:
  Transaction() = default;
};

}  // namespace vantage::transfer
