#pragma once

#include <cstdint>

namespace vantage {

// How a stream's data is assigned to priorities. The numeric values appear in the wire protocol.
enum class StreamClass : uint8_t {
  // Interactive while the stream sends little, bulk while it is backlogged.
  kAuto = 0,
  kInteractive = 1,
  kBulk = 2,
};

}  // namespace vantage
