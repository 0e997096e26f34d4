#include "io/huge_page_heap.h"

namespace vantage {

// Large pages need a privilege, and only an office gains from them.
HugePageHeap::HugePageHeap(EventLoop& loop)
    : worker_(loop, 0), initial_end_(nullptr), end_(nullptr) {}

void HugePageHeap::TrackGrowth() {}

}  // namespace vantage
