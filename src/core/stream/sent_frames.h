#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "base/range_set.h"

namespace vantage {

// What the multiplexer needs to handle the acknowledgment or loss of one frame.
struct SentFrame {
  enum class Kind : uint8_t { kData, kState, kPending, kAbort };

  uint64_t stream_id = 0;
  // For kData, the offset of the first byte. For kState and kPending, the version of the state.
  uint64_t offset = 0;
  uint16_t size = 0;
  Kind kind = Kind::kData;
  bool has_fin = false;
  // Only ends a stream whose exchange is over, so its loss delays no application.
  bool is_cleanup = false;
  // See StateVersions::IsRoutine().
  bool is_routine = false;

  bool NeedsCopies() const { return !is_cleanup && !is_routine; }

  // For kData. The FIN occupies the position after the last byte.
  Range GetRange() const { return {offset, offset + size + (has_fin ? 1 : 0)}; }
  // Extends this frame by `next` if both are data, and the result is one range of a stream.
  bool TryAppend(const SentFrame& next) {
    if (kind != Kind::kData || next.kind != Kind::kData || next.stream_id != stream_id ||
        next.offset != offset + size || has_fin || size + next.size > UINT16_MAX) {
      return false;
    }
    size += next.size;
    has_fin = next.has_fin;
    return true;
  }
};

// The reliable frames of one packet. Empty if the packet holds only datagrams.
using SentFrames = boost::container::small_vector<SentFrame, 1>;

}  // namespace vantage
