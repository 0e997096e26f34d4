#include "loadgen/library_stream.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace vantage::testbed {

namespace asio = boost::asio;

LibrarySignal::LibrarySignal(const asio::any_io_executor& executor)
    : timer_(
          std::make_shared<asio::steady_timer>(executor, asio::steady_timer::time_point::max())) {}

std::function<void()> LibrarySignal::MakeCallback() const {
  return [executor = timer_->get_executor(), weak_timer = std::weak_ptr(timer_)] {
    asio::post(executor, [weak_timer] {
      if (const auto timer = weak_timer.lock()) {
        timer->cancel();
      }
    });
  };
}

Task<> LibrarySignal::WaitForEvent() {
  co_await timer_->async_wait(asio::as_tuple(asio::use_awaitable));
}

LibraryStream::LibraryStream(const asio::any_io_executor& executor, client::Stream stream)
    : signal_(executor), stream_(std::move(stream)) {
  stream_.SetEventCallback(signal_.MakeCallback());
}

Task<Result<size_t>> LibraryStream::Write(ByteView data) {
  const uint64_t start_offset = stream_.GetWriteOffset();
  while (true) {
    const Result<> result = stream_.Write(data, client::Timeout::zero());
    if (stream_.GetWriteOffset() > start_offset) {
      co_return stream_.GetWriteOffset() - start_offset;
    }
    if (!result && !IsBlocked(result.error())) {
      co_return tl::unexpected(result.error());
    }
    co_await signal_.WaitForEvent();
  }
}

Task<Result<ByteView>> LibraryStream::Read() {
  while (true) {
    const Result<size_t> size = stream_.Read(GetReadBuffer(), client::Timeout::zero());
    if (size) {
      co_return ByteView(GetReadBuffer().first(*size));
    }
    if (!IsBlocked(size.error())) {
      co_return tl::unexpected(size.error());
    }
    co_await signal_.WaitForEvent();
  }
}

}  // namespace vantage::testbed
