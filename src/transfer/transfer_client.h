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
  Operation operation = Operation::kGet;
  RemotePath remote;
  std::string local_path;
  // The transfer fails after this long without progress.
  Duration retry_timeout = 1h;
  // Runs before each retry.
  std::function<void(const Error& error)> retry_callback;
};

// Blocks until the destination is complete and synced. Once the peer has answered, resumes after
// each failure of the network or of either daemon.
Result<> RunTransfer(const TransferOptions& options, Progress& progress);

}  // namespace vantage::transfer
