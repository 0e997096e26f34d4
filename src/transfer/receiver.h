#pragma once

#include "transfer/destination.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"

namespace vantage::transfer {

// Receives a file or tree from an untrusted sender, syncs it, and only then commits the stream.
Result<> ReceiveSource(MessageStream& messages, const DestinationPath& location,
                       Progress& progress);

}  // namespace vantage::transfer
