#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "client/client.h"
#include "loadgen/byte_stream.h"

namespace vantage::testbed {

// Resumes a coroutine when the client library's I/O thread reports a change.
class LibrarySignal {
 public:
  explicit LibrarySignal(const boost::asio::any_io_executor& executor);

  // Returns the argument for SetEventCallback(). It may outlive this object.
  std::function<void()> MakeCallback() const;
  Task<> WaitForEvent();

 private:
  std::shared_ptr<boost::asio::steady_timer> timer_;
};

// A stream of the Vantage client library. It uses no file descriptor of its own.
class LibraryStream final : public ByteStream {
 public:
  LibraryStream(const boost::asio::any_io_executor& executor, client::Stream stream);

  Task<Result<size_t>> Write(ByteView data) override;
  Task<Result<ByteView>> Read() override;
  void ShutdownWrite() override { stream_.ShutdownWrite(); }
  void Abort() override { stream_.Reset(); }

 private:
  bool IsBlocked(const Error& error) const {
    return error.code == ErrorCode::kTimeout && !stream_.GetError();
  }

  LibrarySignal signal_;
  client::Stream stream_;
};

}  // namespace vantage::testbed
