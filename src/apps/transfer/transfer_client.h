#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "transfer/messages.h"
#include "transfer/progress.h"
#include "transfer/remote_path.h"
#include "transfer/transaction.h"

namespace vantage::transfer {

struct TransferOptions {
  std::filesystem::path socket_path;
  // Holds the hashes of local files.
  std::filesystem::path cache_directory;
  Operation operation = Operation::kGet;
  RemotePath remote;
  std::string local_path;
  // Unless this is empty, `local_path` is relative to it, stays below it and follows no symlink.
  std::filesystem::path confinement_directory;
  // kGet: unless it is empty, a further tree that can have chunks.
  std::string reuse_directory;
  std::vector<std::string> exclude_patterns;
  bool deletes_extra_entries = false;
  // kPut cannot have kNewStorage.
  DeletionGuard deletion_guard = DeletionGuard::kEmptySource;
  bool is_dry_run = false;
  Precondition precondition = Precondition::kUnchanged;
  Version expected_version{};
  // kGet: unless it is empty, the source is what this commit displaced.
  std::string commit_id;
  // kGet from a named node: the transfer fails if the source has another version.
  std::optional<Version> source_version;
  // kGet from a named node, without `source_version`: if the source has another version than this,
  // `accept_later_version` runs before the transfer continues, and may refuse it.
  std::optional<Version> announced_version;
  std::function<Result<>(const Header& header)> accept_later_version;
  // The transfer fails after this long without progress.
  Duration retry_timeout = 1h;
  // Limits the bytes that cross the network, from the source and from peers together.
  std::optional<Bandwidth> max_rate;
  // A stop makes the transfer fail soon. It keeps its partial data.
  std::stop_token stop_token;
  // kGet: the daemon may keep the files open for peers, whatever file system they are on.
  bool is_volume_permanent = false;
  // kGet: if false, the source must become `local_path`, even if that is a directory.
  bool may_go_inside = true;
  // Runs before each retry, and while the transfer waits for another.
  std::function<void(const Error& error)> retry_callback;
  // With any:, runs before each attempt.
  std::function<void(const std::string& office)> office_callback = [](const std::string&) {};
};

struct TransferResult {
  Summary summary;
  Version version{};
  // Names a kPut in the share's history.
  std::string commit_id;
  // What a kGet has committed.
  std::optional<Manifest> manifest;
};

// Opens the directory from which `local_path` is resolved.
Result<DirectoryPointer> OpenLocalBase(const std::string& local_path,
                                       const std::filesystem::path& confinement_directory = {});

// Blocks until the destination is synced and matches one version of the source, except for the
// entries in Summary::failures. Once the peer has answered, resumes that version after each failure
// of the network or of either daemon. With any:, another office may continue it, and if none can,
// the transfer starts again with a version that one has.
Result<TransferResult> RunTransfer(const TransferOptions& options, Progress& progress);

}  // namespace vantage::transfer
