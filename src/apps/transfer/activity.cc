#include "transfer/activity.h"

#include <utility>

namespace vantage::transfer {
namespace {

thread_local std::function<void()> activity_callback;

}  // namespace

ActivityObserver::ActivityObserver(std::function<void()> callback) {
  activity_callback = std::move(callback);
}

ActivityObserver::~ActivityObserver() { activity_callback = nullptr; }

void ReportActivity() {
  if (activity_callback) {
    activity_callback();
  }
}

}  // namespace vantage::transfer
