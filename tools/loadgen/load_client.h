#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/client.h"
#include "loadgen/load_context.h"
#include "loadgen/node_workload.h"
#include "loadgen/tcp_stream.h"
#include "network/exchange.h"

namespace vantage::testbed {

// The address to connect to, by server and channel name.
using ChannelMap = std::map<std::pair<NodeIndex, std::string>, TcpEndpoint>;

// Runs one node's planned requests and streams in an open loop, and verifies the responses.
class LoadClient {
 public:
  // `socket_path` locates the daemon for workload.library_idle.
  LoadClient(LoadContext& context, NodeWorkload workload, ChannelMap channels,
             std::filesystem::path socket_path);

  // Calls `handle_completion` once everything planned has finished or failed.
  void Start(std::function<void()> handle_completion);

 private:
  // The persistent streams of one [[interactive]] table to one server.
  struct Pool {
    std::deque<std::shared_ptr<TcpStream>> free_streams;  // A closed one is reconnected on use.
    std::deque<uint32_t> waiting_requests;
  };

  void SpawnTracked(Task<> task);
  std::shared_ptr<TcpStream> MakeStream() const;
  TcpEndpoint GetEndpoint(NodeIndex server, const TrafficSpec& traffic,
                          bool is_overlay = true) const;
  TcpEndpoint GetEndpoint(const PlannedRequest& request) const;

  Task<> ScheduleRequests();
  Task<> OpenPooledStream(Pool& pool, PlannedRequest first_request);
  void DispatchWaitingRequests(Pool& pool);
  // `pool` is null for a request on a new stream.
  Task<> RunRequest(uint32_t index, std::shared_ptr<TcpStream> stream, Pool* pool);
  Task<> RunBulk(uint32_t index);
  Task<> AbortAt(Duration time, std::weak_ptr<TcpStream> stream);
  Task<> RunIdle(uint32_t index);
  Result<client::Stream> ConnectThroughLibrary(NodeIndex server);

  // Sends the request and verifies the response, or gives up at `stop` and reports success.
  Task<Outcome> RunExchange(ByteStream& stream, Exchange exchange, Duration stop = kNever);
  // Ends the stream in order, and returns false if the peer sent more than the response.
  Task<bool> VerifyEndOfStream(ByteStream& stream);

  LoadContext& context_;
  NodeWorkload workload_;
  ChannelMap channels_;
  std::filesystem::path socket_path_;
  std::optional<client::Client> daemon_;
  std::map<std::pair<uint32_t, NodeIndex>, Pool> pools_;  // By spec index and server.
  size_t task_count_ = 0;
  std::function<void()> handle_completion_;
};

}  // namespace vantage::testbed
