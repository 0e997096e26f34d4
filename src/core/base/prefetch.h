#pragma once

#include <cstddef>

#include "base/ring_queue.h"

// At a node with thousands of peers, each packet finds its peer's state in no CPU cache. These
// functions start such loads together, so that they overlap. See journal/cache_misses.md.
namespace vantage {

// The bytes must be readable. Unlike prefetch instructions, a burst of loads is never dropped.
inline void PrefetchBytes(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    [[maybe_unused]] const char byte = static_cast<const volatile char*>(address)[offset];
  }
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchBytes(&object, sizeof(T));
}

// Loads the fields of one object from `first` up to, but excluding, `end`.
template <typename First, typename End>
void PrefetchBetween(const First& first, const End& end) {
  PrefetchBytes(&first,
                reinterpret_cast<const char*>(&end) - reinterpret_cast<const char*>(&first));
}

// Loads the oldest element of `queue`, or the slot of the next one if it is empty.
template <typename T>
void PrefetchFront(const RingQueue<T>& queue) {
  __builtin_prefetch(queue.array_one().first);
  // GCC deletes the calls of a function that only prefetches.
  asm volatile("");
}

}  // namespace vantage
