#include "io/timed_call.h"

#include <future>
#include <memory>

#include "io/signal_watcher.h"
#include "io/system.h"

namespace vantage {

std::optional<Result<>> CallWithTimeout(std::function<Result<>()> function, Duration timeout) {
  const auto task = std::make_shared<std::packaged_task<Result<>()>>(std::move(function));
  std::future<Result<>> result = task->get_future();
  std::jthread thread = TryStartThread([task](const std::stop_token&) {
    // The process may start to read its signals from a descriptor while this thread still runs.
    BlockAllSignals();
    (*task)();
  });
  if (!thread.joinable()) {
    return std::nullopt;
  }
  if (result.wait_for(timeout) != std::future_status::ready) {
    thread.detach();
    return std::nullopt;
  }
  return result.get();
}

}  // namespace vantage
