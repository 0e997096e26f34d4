#pragma once

#include <cstddef>
#include <cstdint>

#include "io/worker_pool.h"

namespace vantage {

// Backs the growth of a large heap with transparent huge pages. Each packet of a node with
// thousands of peers touches memory that is in no cache, and the page table walks alone take a
// twentieth of its CPU time. See journal/large_office.md.
//
// The first access to a huge page can block for milliseconds in a virtual machine, so the heap
// grows in large steps, whose pages another thread touches before they are used.
class HugePageHeap {
 public:
  // That of about a thousand peers. A smaller heap would only gain resident memory.
  static constexpr size_t kMinHeapSize = size_t{32} << 20;

  explicit HugePageHeap(EventLoop& loop);

  // Call often on the main thread. Makes no system call unless the heap has grown.
  void TrackGrowth();

 private:
  WorkerPool worker_;
  uint8_t* initial_end_;
  uint8_t* end_;
};

}  // namespace vantage
