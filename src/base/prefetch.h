#pragma once

#include <cstddef>

namespace vantage {

// Starts loading all of `object` into the cache. At a node with thousands of peers, the state that
// a packet needs has been evicted, and its cache misses would otherwise follow one another.
template <typename T>
void Prefetch(const T& object) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < sizeof(T); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

}  // namespace vantage
