#pragma once

// zstd frames that depend on no earlier data, so that a stream needs no compressor's memory.
// Both functions may run on any thread.

#include <climits>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage::transfer {

// Returns nothing if a sample of `block`, or the result, shows that compression does not pay. The
// level is the highest that keeps all calls of the process below two thirds of one core, up to
// `max_level`.
std::optional<Bytes> CompressBlock(ByteView block, int max_level = INT_MAX);
// Fails unless the untrusted `frame` has at most `max_size` bytes of content.
Result<Bytes> DecompressBlock(ByteView frame, size_t max_size);

}  // namespace vantage::transfer
