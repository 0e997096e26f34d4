#pragma once

#include <algorithm>
#include <vector>

#include "base/shared_bytes.h"

namespace vantage {

// Storage for a stream's next bytes that belongs to no stream yet, so that another thread can fill
// it. The stream then takes over its chunks instead of copying them.
struct DetachedBuffer {
  struct Part {
    SharedStorage chunk;
    MutableByteView bytes;
  };

  // Keeps the first `size` bytes.
  void Truncate(size_t size) {
    for (Part& part : parts) {
      part.bytes = part.bytes.first(std::min(size, part.bytes.size()));
      size -= part.bytes.size();
    }
    std::erase_if(parts, [](const Part& part) { return part.bytes.empty(); });
  }

  std::vector<Part> parts;
};

}  // namespace vantage
