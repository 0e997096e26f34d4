#include "file_system/activity.h"

#include <utility>

namespace vantage::transfer {
namespace {

thread_local const ActivityObserver* innermost_observer = nullptr;

}  // namespace

ActivityObserver::ActivityObserver(std::function<void()> callback)
    : callback_(std::move(callback)), outer_observer_(std::exchange(innermost_observer, this)) {}

ActivityObserver::~ActivityObserver() { innermost_observer = outer_observer_; }

void ReportActivity() {
  const ActivityObserver* const first = std::exchange(innermost_observer, nullptr);
  for (const auto* observer = first; observer != nullptr; observer = observer->outer_observer_) {
    observer->callback_();
  }
  innermost_observer = first;
}

}  // namespace vantage::transfer
