#include "io/huge_page_heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr int kGrowthStep = 16 << 20;
// The kernel holds the lock of the address space during each call.
constexpr ptrdiff_t kPopulationStep = 2 << 20;

// Page-aligned once malloc() has extended the heap.
uint8_t* GetHeapEnd() { return static_cast<uint8_t*>(sbrk(0)); }

}  // namespace

HugePageHeap::HugePageHeap(EventLoop& loop)
    : worker_(loop, 1), initial_end_(GetHeapEnd()), end_(initial_end_) {}

void HugePageHeap::TrackGrowth() {
  uint8_t* const begin = std::exchange(end_, GetHeapEnd());
  if (end_ <= begin || end_ < initial_end_ + kMinHeapSize) {
    return;
  }
  mallopt(M_TOP_PAD, kGrowthStep);
  // The tables of links, streams and timers would get mappings of small pages.
  mallopt(M_MMAP_THRESHOLD, kGrowthStep / 2);
  // The kernel converts the small heap's pages in the background.
  madvise(initial_end_, end_ - initial_end_, MADV_HUGEPAGE);
  // If the heap shrinks meanwhile, the calls fail. They never change the memory's content.
  worker_.Submit(
      [begin, end = end_] {
        for (uint8_t* page = begin; page < end; page += kPopulationStep) {
          madvise(page, std::min(kPopulationStep, end - page), MADV_POPULATE_WRITE);
        }
      },
      [] {});
}

}  // namespace vantage
