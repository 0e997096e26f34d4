#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/units.h"

namespace vantage::transfer {

// Lets one thread wait for the event callbacks of many streams.
class EventQueue {
 public:
  // The result adds `id` to the queue. It may run on any thread, also after this object's end.
  std::function<void()> MakeCallback(uint64_t id) const {
    return [state = state_, id] {
      std::unique_lock lock(state->mutex);
      state->ids.push_back(id);
      lock.unlock();
      state->changed.notify_one();
    };
  }

  // Returns no ID only after `timeout`. An ID can occur repeatedly.
  std::vector<uint64_t> TakeIds(Duration timeout) {
    std::unique_lock lock(state_->mutex);
    if (timeout > Duration()) {
      state_->changed.wait_for(lock, timeout, [this] { return !state_->ids.empty(); });
    }
    return std::exchange(state_->ids, {});
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable changed;
    std::vector<uint64_t> ids;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace vantage::transfer
