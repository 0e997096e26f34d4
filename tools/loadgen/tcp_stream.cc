#include "loadgen/tcp_stream.h"

#include <netinet/tcp.h>

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <string_view>
#include <tuple>

#include "emulator/system.h"

namespace vantage::testbed {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

auto StoreErrorIn(error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

}  // namespace

TcpStream::TcpStream(asio::ip::tcp::socket socket) : socket_(std::move(socket)) {
  ConfigureSocket();
}

void TcpStream::ConfigureSocket() {
  socket_.non_blocking(true);
  socket_.set_option(asio::ip::tcp::no_delay(true));
}

Task<> TcpStream::Connect(TcpEndpoint endpoint) {
  error_code error;
  co_await socket_.async_connect(endpoint, StoreErrorIn(error));
  if (error || !IsOpen()) {
    Abort();
  } else {
    ConfigureSocket();
  }
}

void TcpStream::SelectCubic() {
  constexpr std::string_view kName = "cubic";
  CheckSystemCall(
      setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size()),
      "select CUBIC for cross traffic");
}

Task<Result<size_t>> TcpStream::Write(ByteView data) {
  error_code error;
  const size_t size = co_await socket_.async_write_some(asio::buffer(data.data(), data.size()),
                                                        StoreErrorIn(error));
  if (error) {
    co_return MakeError(ErrorCode::kReset, "write: {}", error.message());
  }
  co_return size;
}

Task<Result<ByteView>> TcpStream::Read() {
  const MutableByteView buffer = GetReadBuffer();
  error_code error = asio::error::would_block;
  size_t size = 0;
  while (error == asio::error::would_block) {
    co_await socket_.async_wait(asio::socket_base::wait_read, StoreErrorIn(error));
    if (!error) {
      size = socket_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
    }
  }
  if (error && error != asio::error::eof) {
    co_return MakeError(ErrorCode::kReset, "read: {}", error.message());
  }
  co_return ByteView(buffer.first(size));
}

void TcpStream::ShutdownWrite() {
  error_code error;  // The next Read() reports a broken connection.
  std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, error);
}

void TcpStream::Abort() {
  error_code error;  // Both calls fail only if the socket is closed already.
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), error);
  std::ignore = socket_.close(error);
}

}  // namespace vantage::testbed
