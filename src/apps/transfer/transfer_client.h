#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/units.h"
#include "transfer/messages.h"
#include "transfer/progress.h"

namespace vantage::transfer {

struct RemotePath {
  std::string node;
  std::string share;
  // Relative to the share. May be empty.
  std::string path;

  // Parses "NODE:SHARE" or "NODE:SHARE/PATH". NODE may end with ".vantage".
  static Result<RemotePath> Parse(std::string_view text);
};

struct TransferOptions {
  std::filesystem::path socket_path;
  // Holds the hashes of local files.
  std::filesystem::path cache_directory;
  Operation operation = Operation::kGet;
  RemotePath remote;
  std::string local_path;
  std::vector<std::string> exclude_patterns;
  bool deletes_extra_entries = false;
  // The transfer fails after this long without progress.
  Duration retry_timeout = 1h;
  // Runs before each retry.
  std::function<void(const Error& error)> retry_callback;
};

// Blocks until the destination is synced and matches one version of the source, except for the
// entries in Summary::failures. Once the peer has answered, resumes that version after each failure
// of the network or of either daemon.
Result<Summary> RunTransfer(const TransferOptions& options, Progress& progress);

// Returns the children of a remote directory sorted by name, or the entry of a remote file.
Result<std::vector<Entry>> ListRemotePath(const std::filesystem::path& socket_path,
                                          const RemotePath& remote);

}  // namespace vantage::transfer
