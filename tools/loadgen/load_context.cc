#include "loadgen/load_context.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>

namespace vantage::testbed {

namespace asio = boost::asio;

Task<> LoadContext::SleepUntil(Duration time) {
  // Linux may extend a wait by 0.1% of its length, which would count as the request's latency. A
  // wait of 99% of the remaining time cannot be late for that reason.
  asio::steady_timer timer(io);
  do {
    const Duration remaining = time - ReadTime();
    timer.expires_after(remaining > 50ms ? remaining - (remaining / 100) : remaining);
    co_await timer.async_wait(asio::use_awaitable);
  } while (ReadTime() < time);
}

void LoadContext::SpawnTask(Task<> task, std::function<void()> handle_completion) {
  asio::co_spawn(io, std::move(task),
                 [handler = std::move(handle_completion)](const std::exception_ptr& exception) {
                   if (exception) {
                     std::rethrow_exception(exception);
                   }
                   handler();
                 });
}

}  // namespace vantage::testbed
