#pragma once

#include <functional>
#include <memory>

#include "base/units.h"

namespace vantage::transfer {

// Runs optional disk I/O in order on a thread of its own, so that a stalled disk blocks no caller.
// The thread exists only while there are tasks, and can outlive this object.
class StallGuard {
 public:
  // The disk counts as stalled while one task has been running for `stall_timeout`.
  explicit StallGuard(Duration stall_timeout);

  // Returns true once `task` has run. Returns false if the disk is stalled or no thread can start.
  // `task` may then run later or never, so it must own what it uses. Only one with a `size`,
  // its memory in bytes, joins the bounded backlog of a disk that is already stalled.
  bool RunTask(std::function<void()> task, size_t size = 0) const;

 private:
  struct State;

  const Duration stall_timeout_;
  const std::shared_ptr<State> state_;
};

}  // namespace vantage::transfer
