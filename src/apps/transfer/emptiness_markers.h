#pragma once

#include <cstdint>

namespace vantage::transfer {

// An "emptiness marker" is one of MarkFailures() without names, by which a mirror marks its emptied
// copy. This says whether a reader takes its directory for incomplete.
enum class EmptinessMarkers : uint8_t { kRefuse, kIgnore };

}  // namespace vantage::transfer
