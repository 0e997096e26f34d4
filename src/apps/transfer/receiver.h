#pragma once

#include "transfer/destination.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

// Receives what follows `header` from an untrusted sender, and commits it to `destination`.
// `is_destination_empty` is what the sender was told.
Result<Summary> ReceiveSource(MessageStream& messages, const Header& header,
                              const Destination& destination, bool is_destination_empty,
                              TransferCache& cache, Progress& progress);

// Tells the sender that the transfer is durable: commits the stream and sends kDone.
Result<> AcknowledgeTransfer(MessageStream& messages, const Summary& summary);

}  // namespace vantage::transfer
