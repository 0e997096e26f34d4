#pragma once

// zstd frames that depend on no earlier data, so that a stream needs no compressor's memory.
// Both functions may run on any thread.

#include <optional>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage::transfer {

// Returns nothing if a sample of `block`, or the result, shows that compression does not pay. The
// level is the highest that keeps all calls of the process below two thirds of one core.
std::optional<Bytes> CompressBlock(ByteView block);
// Fails unless the untrusted `frame` has at most `max_size` bytes of content.
Result<Bytes> DecompressBlock(ByteView frame, size_t max_size);

}  // namespace vantage::transfer
