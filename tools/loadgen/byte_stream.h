#pragma once

#include <boost/asio/awaitable.hpp>

#include "base/bytes.h"
#include "base/error.h"
#include "network/exchange.h"

namespace vantage::testbed {

template <typename T = void>
using Task = boost::asio::awaitable<T>;

// A reliable stream for coroutines on one thread, with one operation pending at a time.
class ByteStream {
 public:
  ByteStream() = default;
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;
  virtual ~ByteStream() = default;

  // Returns how many bytes of `data` were written.
  virtual Task<Result<size_t>> Write(ByteView data) = 0;
  // Returns an empty view at a clean end of file. The view points into a buffer that all streams
  // share, so that idle ones own none, and is valid until the caller next suspends.
  virtual Task<Result<ByteView>> Read() = 0;
  virtual void ShutdownWrite() = 0;
  // Closes with a reset; a pending operation fails.
  virtual void Abort() = 0;

 protected:
  static MutableByteView GetReadBuffer() {
    static Bytes buffer(size_t{256} << 10);
    return buffer;
  }
};

// Writes everything that `endpoint` has to send, a small message in a single write as an
// application would. Returns false if the stream failed.
Task<bool> WriteOutput(ByteStream& stream, ExchangeEndpoint& endpoint);

}  // namespace vantage::testbed
