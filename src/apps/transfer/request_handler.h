#pragma once

#include "config/config.h"
#include "transfer/download_server.h"
#include "transfer/share_root.h"
#include "transfer/transfer_cache.h"
#include "transfer/upload_registry.h"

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
  ShareLayout layout;
  Retention retention;
  TransferCache& cache;
  // Calls OpenShareRoot() again. It owns what it needs, because a Source keeps it.
  std::function<Result<ShareRoot>()> reopen_root;
  UploadRegistry* upload_registry = nullptr;

  Result<OpenShare> Reopen() const;
};

// Opens what a `get` of `request` would send.
Result<Source> OpenCurrentSource(const Request& request, const OpenShare& share);
Result<DownloadSource> OpenDownloadSource(const Request& request, const OpenShare& share);
// Runs the server's side of one attempt of `put`, `ls` or `history`.
Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              const OpenShare& share, Progress& progress);

}  // namespace vantage::transfer
