#pragma once

// Uses the link while a tree is hashed for a receiver that has nothing of it. The data becomes
// partial data, which is verified once the manifest has come. See journal/transfer_speed.md.

#include <thread>

#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/source.h"
#include "transfer/transaction.h"

namespace vantage::transfer {

// Sends the files of `source` until the result stops, if the receiver asks for them. Meanwhile the
// caller may use `messages` only for ReportWork(). The arguments must outlive the result.
std::jthread SendEarlyData(MessageStream& messages, const Source& source,
                           const ExcludeList& excludes, Progress& progress);

// Asks for early data, and stages it until the header arrives. Returns the header's payload.
Result<ByteView> ReceiveEarlyData(MessageStream& messages, Transaction& transaction,
                                  Progress& progress);

}  // namespace vantage::transfer
