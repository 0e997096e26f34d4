#include "loadgen/load_client.h"

#include <fmt/core.h>

#include <stdexcept>

#include "loadgen/library_stream.h"

namespace vantage::testbed {
namespace {

// A failed bulk stream counts as failed, and starts again as a download manager would.
constexpr Duration kBulkRetryDelay = 500ms;

}  // namespace

LoadClient::LoadClient(LoadContext& context, NodeWorkload workload, ChannelMap channels,
                       std::filesystem::path socket_path)
    : context_(context),
      workload_(std::move(workload)),
      channels_(std::move(channels)),
      socket_path_(std::move(socket_path)) {}

void LoadClient::Start(std::function<void()> handle_completion) {
  handle_completion_ = std::move(handle_completion);
  SpawnTracked(ScheduleRequests());
  for (const auto& [index, request] : workload_.requests) {
    const InteractiveSpec& spec = context_.scenario.interactive[request.spec_index];
    if (!spec.is_persistent) {
      continue;
    }
    const auto [entry, is_new] = pools_.try_emplace({request.spec_index, request.server});
    for (uint32_t count = 0; is_new && count < spec.pool_size; ++count) {
      SpawnTracked(OpenPooledStream(entry->second, request));
    }
  }
  for (const auto& [index, stream] : workload_.bulk) {
    SpawnTracked(RunBulk(index));
  }
  for (const auto& [index, stream] : workload_.idle) {
    SpawnTracked(RunIdle(index));
  }
}

void LoadClient::SpawnTracked(Task<> task) {
  ++task_count_;
  context_.SpawnTask(std::move(task), [this] {
    if (--task_count_ == 0) {
      handle_completion_();
    }
  });
}

std::shared_ptr<TcpStream> LoadClient::MakeStream() const {
  return std::make_shared<TcpStream>(context_.io.get_executor());
}

TcpEndpoint LoadClient::GetEndpoint(NodeIndex server, const TrafficSpec& traffic,
                                    bool is_overlay) const {
  const std::string name(GetChannelName(traffic, is_overlay));
  const auto channel = channels_.find({server, name});
  if (channel == channels_.end()) {
    throw std::runtime_error(fmt::format("no address is configured for server={}, channel={}",
                                         context_.scenario.nodes[server].name, name));
  }
  return channel->second;
}

TcpEndpoint LoadClient::GetEndpoint(const PlannedRequest& request) const {
  return GetEndpoint(request.server, context_.scenario.interactive[request.spec_index].traffic);
}

Task<> LoadClient::ScheduleRequests() {
  for (const auto& [index, request] : workload_.requests) {
    co_await context_.SleepUntil(request.start);
    const auto pool = pools_.find({request.spec_index, request.server});
    if (pool == pools_.end()) {
      SpawnTracked(RunRequest(index, MakeStream(), nullptr));
    } else {
      pool->second.waiting_requests.push_back(index);
      DispatchWaitingRequests(pool->second);
    }
  }
}

Task<> LoadClient::OpenPooledStream(Pool& pool, PlannedRequest first_request) {
  const TrafficSpec& traffic = context_.scenario.interactive[first_request.spec_index].traffic;
  co_await context_.SleepUntil(FromSeconds(traffic.start_s.low));
  const std::shared_ptr<TcpStream> stream = MakeStream();
  co_await stream->Connect(GetEndpoint(first_request));
  pool.free_streams.push_back(stream);
  DispatchWaitingRequests(pool);
}

void LoadClient::DispatchWaitingRequests(Pool& pool) {
  while (!pool.waiting_requests.empty() && !pool.free_streams.empty()) {
    SpawnTracked(RunRequest(pool.waiting_requests.front(), pool.free_streams.front(), &pool));
    pool.waiting_requests.pop_front();
    pool.free_streams.pop_front();
  }
}

Task<> LoadClient::RunRequest(uint32_t index, std::shared_ptr<TcpStream> stream, Pool* pool) {
  const PlannedRequest& request = workload_.requests.at(index);
  if (!stream->IsOpen()) {
    co_await stream->Connect(GetEndpoint(request));
  }
  const Exchange exchange{.kind = ExchangeKind::kRequest,
                          .index = index,
                          .request_bytes = request.request_bytes,
                          .response_bytes = request.response_bytes};
  const Outcome outcome = co_await RunExchange(*stream, exchange);
  std::vector<RequestResult>& results = context_.results.requests;
  const size_t result_index = results.size();
  results.push_back({.index = index, .outcome = outcome, .finish = context_.ReadTime()});
  if (pool != nullptr) {
    pool->free_streams.push_back(stream);
    DispatchWaitingRequests(*pool);
  } else if (outcome == Outcome::kSuccess) {
    const bool has_ended = co_await VerifyEndOfStream(*stream);
    results[result_index].outcome = has_ended ? Outcome::kSuccess : Outcome::kCorrupt;
  }
}

Task<> LoadClient::RunBulk(uint32_t index) {
  const PlannedStream& planned = workload_.bulk.at(index);
  const BulkSpec& spec = context_.scenario.bulk[planned.spec_index];
  co_await context_.SleepUntil(planned.start);
  while (context_.ReadTime() < planned.stop) {
    const std::shared_ptr<TcpStream> stream = MakeStream();
    context_.SpawnTask(AbortAt(planned.stop, stream));
    co_await stream->Connect(GetEndpoint(planned.server, spec.traffic, spec.is_overlay));
    if (!spec.is_overlay && stream->IsOpen()) {
      stream->SelectCubic();
    }
    const Outcome outcome =
        co_await RunExchange(*stream, MakeBulkExchange(index, spec.is_push), planned.stop);
    if (outcome != Outcome::kSuccess) {
      BulkResult& result = context_.results.bulk[index];
      result.outcome = std::max(result.outcome, outcome);
      co_await context_.SleepUntil(context_.ReadTime() + kBulkRetryDelay);
    }
  }
}

Task<> LoadClient::AbortAt(Duration time, std::weak_ptr<TcpStream> stream) {
  co_await context_.SleepUntil(time);
  if (const std::shared_ptr<TcpStream> open_stream = stream.lock()) {
    open_stream->Abort();
  }
}

Task<> LoadClient::RunIdle(uint32_t index) {
  const PlannedStream& planned = workload_.idle.at(index);
  co_await context_.SleepUntil(planned.start);
  const std::shared_ptr<TcpStream> tcp_stream = MakeStream();
  std::shared_ptr<ByteStream> stream = tcp_stream;
  if (!workload_.library_idle.contains(index)) {
    ++context_.counts.idle_tcp;
    co_await tcp_stream->Connect(
        GetEndpoint(planned.server, context_.scenario.idle[planned.spec_index].traffic));
  } else if (Result<client::Stream> opened = ConnectThroughLibrary(planned.server)) {
    ++context_.counts.idle_library;
    stream = std::make_shared<LibraryStream>(context_.io.get_executor(), *std::move(opened));
  }
  co_await context_.SleepUntil(planned.stop);
  const Exchange exchange{.kind = ExchangeKind::kIdle,
                          .index = index,
                          .request_bytes = kIdleExchangeBytes,
                          .response_bytes = kIdleExchangeBytes};
  const Outcome outcome = co_await RunExchange(*stream, exchange);
  context_.results.idle.push_back(
      {.index = index, .outcome = outcome, .finish = context_.ReadTime()});
  if (outcome == Outcome::kSuccess) {
    co_await VerifyEndOfStream(*stream);
  }
}

Result<client::Stream> LoadClient::ConnectThroughLibrary(NodeIndex server) {
  if (!daemon_) {
    Result<client::Client> daemon = client::Client::Open(socket_path_);
    if (!daemon) {
      return tl::unexpected(daemon.error());
    }
    daemon_ = *std::move(daemon);
  }
  return daemon_->Connect(
      fmt::format("{}.{}", kLibraryServiceName, context_.scenario.nodes[server].name));
}

Task<Outcome> LoadClient::RunExchange(ByteStream& stream, Exchange exchange, Duration stop) {
  ExchangeEndpoint endpoint = ExchangeEndpoint::MakeClient(exchange);
  // Through a local port, a refusal is a reset that precedes the first byte of the response.
  Outcome outcome = Outcome::kRefused;
  uint64_t StreamCounts::* fault = &StreamCounts::reset;
  const bool is_written = co_await WriteOutput(stream, endpoint);
  while (is_written && !endpoint.IsComplete()) {
    const Result<ByteView> input = co_await stream.Read();
    if (!input) {
      break;
    }
    outcome = Outcome::kFailed;
    if (input->empty()) {
      fault = &StreamCounts::truncated;
      break;
    }
    if (!endpoint.HandleInput(*input)) {
      outcome = Outcome::kCorrupt;
      fault = &StreamCounts::corrupt;
      break;
    }
    if (exchange.kind == ExchangeKind::kBulk) {
      context_.RecordBulkDelivery(exchange.index, input->size());
    }
  }
  if (is_written && endpoint.IsComplete()) {
    co_return Outcome::kSuccess;
  }
  stream.Abort();
  if (context_.ReadTime() >= stop && fault == &StreamCounts::reset) {
    co_return Outcome::kSuccess;
  }
  ++(context_.counts.*fault);
  co_return outcome;
}

Task<bool> LoadClient::VerifyEndOfStream(ByteStream& stream) {
  stream.ShutdownWrite();
  const Result<ByteView> input = co_await stream.Read();
  const bool has_excess = input && !input->empty();
  context_.counts.corrupt += has_excess ? 1 : 0;
  co_return !has_excess;
}

}  // namespace vantage::testbed
