#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace vantage {

// What the multiplexer needs to handle the acknowledgment or loss of one frame.
struct SentFrame {
  enum class Kind : uint8_t { kData, kState, kAbort };

  uint64_t stream_id = 0;
  // For kData, the offset of the first byte. For kState, the version of the state.
  uint64_t offset = 0;
  uint16_t size = 0;
  Kind kind = Kind::kData;
  bool has_fin = false;
};

// The reliable frames of one packet. Empty if the packet holds only datagrams.
using SentFrames = boost::container::small_vector<SentFrame, 1>;

}  // namespace vantage
