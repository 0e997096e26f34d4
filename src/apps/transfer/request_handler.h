#pragma once

#include <filesystem>

#include "config/config.h"
#include "transfer/message_stream.h"
#include "transfer/path_inspector.h"
#include "transfer/progress.h"
#include "transfer/transfer_cache.h"
#include "transfer/upload_queue.h"

namespace vantage::transfer {

// A request that the share's access lists allow.
struct AuthorizedRequest {
  Request request;
  std::filesystem::path share_path;
  // False for a member that may only write.
  bool may_read = false;

  bool operator==(const AuthorizedRequest&) const = default;
};

// What the transfers of one daemon share.
struct ServerContext {
  // The configuration that authorized the request.
  const Config& config;
  TransferCache& cache;
  // The results of the trees that have reached the last steps of their commit.
  TransferCache& commit_records;
  UploadQueue& upload_queue;
  PathInspector& path_inspector;
};

// Returns the start of an authorized `put` that does not report its age, and otherwise nothing.
// Call it before a refusal too, so that the retry keeps this start.
std::optional<UploadStart> RecordArrival(const client::Stream& stream, const Request& request,
                                         UploadQueue& upload_queue);
// Tells a `get` that is to be refused if its source is a file, so that its ticket stops covering a
// whole directory. Accesses the share.
void ReportSourceType(MessageStream& messages, const Request& request,
                      const ServerContext& context);

// Runs the server's side of one attempt of `get`, `put` or `ls`.
Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              const ServerContext& context, Progress& progress);

}  // namespace vantage::transfer
