#include "loadgen/load_server.h"

#include <boost/asio/use_awaitable.hpp>

#include "emulator/scenario_options.h"
#include "loadgen/library_stream.h"

namespace vantage::testbed {

LoadServer::LoadServer(LoadContext& context, const TcpEndpoint& endpoint,
                       std::set<uint32_t> cross_traffic, std::filesystem::path socket_path)
    : context_(context),
      acceptor_(context.io, endpoint),
      cross_traffic_(std::move(cross_traffic)),
      socket_path_(std::move(socket_path)) {}

Task<> LoadServer::AcceptTcpStreams() {
  acceptor_.non_blocking(true);
  while (true) {
    // Each asynchronous call waits for a turn of every busy stream, so it accepts only the first.
    boost::system::error_code error;
    auto socket = acceptor_.accept(error);
    if (error) {
      socket = co_await acceptor_.async_accept(boost::asio::use_awaitable);
    }
    const auto stream = std::make_shared<TcpStream>(std::move(socket));
    context_.SpawnTask(ServeStream(stream, stream.get()));
  }
}

Task<> LoadServer::AcceptLibraryStreams() {
  co_await context_.SleepUntil(-500ms);
  client::Client daemon = GetOrThrow(client::Client::Open(socket_path_));
  client::Listener listener = GetOrThrow(daemon.Listen(kLibraryServiceName, {"*"}));
  LibrarySignal signal(context_.io.get_executor());
  listener.SetEventCallback(signal.MakeCallback());
  while (true) {
    Result<client::Stream> stream = listener.Accept(client::Timeout::zero());
    if (stream) {
      context_.SpawnTask(ServeStream(
          std::make_shared<LibraryStream>(context_.io.get_executor(), *std::move(stream)),
          nullptr));
    } else if (stream.error().code == ErrorCode::kTimeout) {
      co_await signal.WaitForEvent();
    } else {
      co_return;  // The daemon was killed; clients record their failed streams.
    }
  }
}

Task<> LoadServer::ServeStream(std::shared_ptr<ByteStream> stream, TcpStream* tcp_stream) {
  ExchangeEndpoint endpoint = ExchangeEndpoint::MakeServer();
  while (true) {
    const Result<ByteView> input = co_await stream->Read();
    if (input && input->empty() && !endpoint.GetExchange()) {
      stream->ShutdownWrite();
      co_return;
    }
    if (!input || input->empty()) {
      break;
    }
    const bool had_header = endpoint.GetExchange().has_value();
    if (!endpoint.HandleInput(*input)) {
      ++context_.counts.corrupt;
      break;
    }
    if (const std::optional<Exchange>& exchange = endpoint.GetExchange()) {
      if (!had_header) {
        HandleExchangeStart(*exchange, tcp_stream);
      }
      if (exchange->request_bytes == kEndlessBytes) {
        context_.RecordBulkDelivery(exchange->index, input->size());
      }
    }
    const bool is_written = co_await WriteOutput(*stream, endpoint);
    if (!is_written) {
      break;
    }
    if (endpoint.IsComplete()) {
      endpoint = ExchangeEndpoint::MakeServer();
    }
  }
  stream->Abort();
}

void LoadServer::HandleExchangeStart(const Exchange& exchange, TcpStream* tcp_stream) {
  if (exchange.kind == ExchangeKind::kRequest && !seen_requests_.insert(exchange.index).second) {
    ++context_.counts.duplicated;
  }
  if (exchange.kind == ExchangeKind::kBulk && cross_traffic_.contains(exchange.index) &&
      tcp_stream != nullptr) {
    tcp_stream->SelectCubic();
  }
}

}  // namespace vantage::testbed
