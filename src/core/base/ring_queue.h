#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <utility>

namespace vantage {

// A FIFO with random access that allocates nothing while empty and nothing in a steady state.
template <typename T>
using RingQueue = boost::circular_buffer<T>;

// Appends `item`, growing `queue` instead of overwriting its oldest element.
template <typename T>
T& PushGrowing(RingQueue<T>& queue, T item) {
  if (queue.full()) {
    queue.set_capacity(std::max<size_t>(4, 2 * queue.capacity()));
  }
  queue.push_back(std::move(item));
  return queue.back();
}

// Returns the storage of a queue that was once long and is now nearly empty.
template <typename T>
void ShrinkIfSparse(RingQueue<T>& queue) {
  if (queue.capacity() > 16 && queue.size() < queue.capacity() / 16) {
    queue.set_capacity(std::max<size_t>(16, queue.capacity() / 4));
  }
}

}  // namespace vantage
