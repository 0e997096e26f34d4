#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "transfer/progress.h"
#include "transfer/remote_path.h"

namespace vantage::transfer {

struct TransferOptions {
  std::filesystem::path socket_path;
  // Holds the hashes of local files.
  std::filesystem::path cache_directory;
  Operation operation = Operation::kGet;
  RemotePath remote;
  std::string local_path;
  std::vector<std::string> exclude_patterns;
  bool deletes_extra_entries = false;
  bool is_dry_run = false;
  Precondition precondition = Precondition::kUnchanged;
  Version expected_version{};
  // kGet: unless it is empty, the source is what this commit displaced.
  std::string commit_id;
  // The transfer fails after this long without progress.
  Duration retry_timeout = 1h;
  // Limits the bytes that cross the network, from the source and from peers together.
  std::optional<Bandwidth> max_rate;
  // A stop makes the transfer fail soon. It keeps its partial data.
  std::stop_token stop_token;
  // Runs before each retry, and while the transfer waits for another.
  std::function<void(const Error& error)> retry_callback;
};

struct TransferResult {
  Summary summary;
  Version version{};
  // Names a kPut in the share's history.
  std::string commit_id;
};

// Blocks until the destination is synced and matches one version of the source, except for the
// entries in Summary::failures. Once the peer has answered, resumes that version after each failure
// of the network or of either daemon.
Result<TransferResult> RunTransfer(const TransferOptions& options, Progress& progress);

}  // namespace vantage::transfer
