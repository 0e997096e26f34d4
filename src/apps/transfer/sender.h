#pragma once

#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/source.h"

namespace vantage::transfer {

// Sends the manifest of `snapshot`, and then the chunks that the receiver needs, until it is done.
Result<Summary> SendSource(MessageStream& messages, const Source& source,
                           const SourceSnapshot& snapshot, Progress& progress);

}  // namespace vantage::transfer
