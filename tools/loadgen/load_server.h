#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <unordered_set>

#include "loadgen/load_context.h"
#include "loadgen/tcp_stream.h"
#include "network/exchange.h"

namespace vantage::testbed {

// Answers the exchanges of all clients and verifies their requests.
class LoadServer {
 public:
  // Listens at once. `cross_traffic` holds the indices of bulk streams that must use CUBIC.
  LoadServer(LoadContext& context, const TcpEndpoint& endpoint, std::set<uint32_t> cross_traffic,
             std::filesystem::path socket_path);

  Task<> AcceptTcpStreams();
  // Offers kLibraryServiceName through the daemon at `socket_path`, shortly before time zero.
  Task<> AcceptLibraryStreams();

 private:
  // `tcp_stream` is `stream`, or null for a library stream.
  Task<> ServeStream(std::shared_ptr<ByteStream> stream, TcpStream* tcp_stream);
  void HandleExchangeStart(const Exchange& exchange, TcpStream* tcp_stream);

  LoadContext& context_;
  boost::asio::ip::tcp::acceptor acceptor_;
  std::set<uint32_t> cross_traffic_;
  std::filesystem::path socket_path_;
  std::unordered_set<uint32_t> seen_requests_;
};

}  // namespace vantage::testbed
