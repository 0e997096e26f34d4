#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace vantage::transfer {

// Returns the size of the first content-defined piece of `content`. A boundary depends only on the
// 64 bytes before it, so an insertion or deletion changes only the pieces around it. Pieces have
// `min_size` to 8 times `min_size` bytes, and twice `min_size` on average; the last may be smaller.
// `min_size` must be at least 64. `content` must hold the maximum size unless the input ends there.
size_t FindContentBoundary(ByteView content, size_t min_size);

}  // namespace vantage::transfer
