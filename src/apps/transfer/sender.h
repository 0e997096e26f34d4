#pragma once

#include "transfer/message_stream.h"
#include "transfer/progress.h"
#include "transfer/source.h"

namespace vantage::transfer {

// Sends the manifest of `snapshot`, and then the chunks that the receiver needs, until it is done.
// `on_manifest_end` runs before the first message that could let the receiver commit.
Result<Summary> SendSource(
    MessageStream& messages, const Source& source, const SourceSnapshot& snapshot,
    Progress& progress, const std::function<void()>& on_manifest_end = [] {});

}  // namespace vantage::transfer
