#pragma once

#include <functional>

namespace vantage::transfer {

// While it exists, `callback` runs after each step of file I/O that this thread completes. This
// tells long local work from a stalled disk.
class ActivityObserver {
 public:
  explicit ActivityObserver(std::function<void()> callback);
  ActivityObserver(const ActivityObserver&) = delete;
  ActivityObserver& operator=(const ActivityObserver&) = delete;
  ~ActivityObserver();
};

void ReportActivity();

}  // namespace vantage::transfer
