#pragma once

#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/source.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

struct ReceiverState {
  bool is_destination_empty = false;
  // See Request::has_extensions.
  bool has_extensions = false;
};

// Sends what follows the header: the manifest of `source`, the chunks that the receiver needs, and
// kEnd if `source` has not changed since it was opened.
Result<> SendSource(MessageStream& messages, const Source& source, const ReceiverState& receiver,
                    TransferCache& cache, Progress& progress);

// Sends an entry for each child of the directory at `path`, or for the file at `path`, then kEnd.
Result<> SendListing(MessageStream& messages, const Directory& base, const std::string& path);

}  // namespace vantage::transfer
