#pragma once

#include <functional>

namespace vantage {

// Runs computations beside the node's thread.
class BackgroundExecutor {
 public:
  virtual ~BackgroundExecutor() = default;

  // Runs `work` on any thread, and then `completion` on the node's thread, never within this call.
  // Tasks may finish in any order. The caller bounds their number. The owner destroys the executor,
  // which abandons the unfinished tasks, before the node.
  virtual void Submit(std::function<void()> work, std::function<void()> completion) = 0;
};

}  // namespace vantage
