#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "loadgen/byte_stream.h"

namespace vantage::testbed {

using TcpEndpoint = boost::asio::ip::tcp::endpoint;

class TcpStream final : public ByteStream {
 public:
  // Takes an accepted socket.
  explicit TcpStream(boost::asio::ip::tcp::socket socket);
  explicit TcpStream(const boost::asio::any_io_executor& executor) : socket_(executor) {}

  // After a failure the stream stays closed, so that its next operation fails.
  Task<> Connect(TcpEndpoint endpoint);
  bool IsOpen() const { return socket_.is_open(); }
  // Overrides the congestion control of the route. The stream must be connected.
  void SelectCubic();

  Task<Result<size_t>> Write(ByteView data) override;
  Task<Result<ByteView>> Read() override;
  void ShutdownWrite() override;
  void Abort() override;

 private:
  void ConfigureSocket();

  boost::asio::ip::tcp::socket socket_;
};

}  // namespace vantage::testbed
