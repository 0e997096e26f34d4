#pragma once

#include <string>

#include "transfer/file_system.h"
#include "transfer/message_stream.h"
#include "transfer/progress.h"

namespace vantage::transfer {

// Sends the file or tree at `path` from `base`. Succeeds only after the receiver has committed the
// whole stream.
Result<> SendSource(MessageStream& messages, const Directory& base, const std::string& path,
                    Progress& progress);

}  // namespace vantage::transfer
