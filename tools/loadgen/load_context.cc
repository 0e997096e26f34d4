#include "loadgen/load_context.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>

namespace vantage::testbed {

namespace asio = boost::asio;

Task<> LoadContext::SleepUntil(Duration time) {
  asio::steady_timer timer(io, time - ReadTime());
  co_await timer.async_wait(asio::use_awaitable);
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
