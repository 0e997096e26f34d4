#pragma once

#include <cstddef>

#include "base/ring_queue.h"

// At a node with thousands of peers, each packet finds its peer's state in no CPU cache. These
// functions start such loads early, so that they overlap. See journal/large_office.md.
namespace vantage {

inline void PrefetchBytes(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
  // GCC deletes the calls of a function that only prefetches.
  asm volatile("");
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchBytes(&object, sizeof(T));
}

// Loads the oldest element of `queue`, or the slot of the next one if it is empty.
template <typename T>
void PrefetchFront(const RingQueue<T>& queue) {
  PrefetchBytes(queue.array_one().first, 1);
}

}  // namespace vantage
