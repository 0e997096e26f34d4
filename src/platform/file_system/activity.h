#pragma once

#include <functional>

namespace vantage::transfer {

// While it exists, `callback` runs after each step of file I/O that this thread completes. This
// tells long local work from a stalled disk. Observers nest, and a callback's own I/O is no step.
class ActivityObserver {
 public:
  explicit ActivityObserver(std::function<void()> callback);
  ActivityObserver(const ActivityObserver&) = delete;
  ActivityObserver& operator=(const ActivityObserver&) = delete;
  ~ActivityObserver();

 private:
  friend void ReportActivity();

  const std::function<void()> callback_;
  const ActivityObserver* const outer_observer_;
};

void ReportActivity();

}  // namespace vantage::transfer
