#pragma once

#include "config/config.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

// A request that the share's access lists allow.
struct AuthorizedRequest {
  Request request;
  std::filesystem::path share_path;
  // False for a member that may only write.
  bool may_read = false;

  bool operator==(const AuthorizedRequest&) const = default;
};

struct OpenShare {
  FileSystem& file_system;
  DirectoryPointer root;
  // See ShareRoot.
  std::vector<std::string> unmounted_paths;
  Duration retention;
  TransferCache& cache;
};

// Runs the server's side of one attempt of `get`, `put`, `ls` or `history`.
Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              const OpenShare& share, Progress& progress);

}  // namespace vantage::transfer
