#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include "base/address.h"
#include "base/bytes.h"
#include "gateway/gateway_context.h"
#include "io/worker_pool.h"

namespace vantage {

struct NameServer {
  SocketAddress address;
  // The interface of a link-local address.
  uint32_t scope_id = 0;
};

// Returns the name server that follows `own_address` in `text`, which has the format of
// resolv.conf(5).
std::optional<NameServer> FindNextNameServer(std::string_view text,
                                             const SocketAddress& own_address);

// Passes the queries that the resolver cannot answer to the server that follows it in
// /etc/resolv.conf. Only glibc does that itself after a refusal: other clients fail, or stop asking
// the resolver.
class DnsForwarder {
 public:
  struct Query {
    SocketAddress own_address;
    Protocol protocol = Protocol::kUdp;
    Bytes message;
    // The reply if no server can be asked.
    Bytes refusal;
    // Runs at most once, and not at all if the server is silent. On TCP, an empty `reply` must end
    // the connection.
    std::function<void(ByteView reply)> reply_callback;
  };

  explicit DnsForwarder(GatewayContext& context) : context_(context) {}

  void ForwardQuery(Query query);
  void CancelQueries() { exchanges_.clear(); }

 private:
  struct Exchange;

  // Returns false if no server can be asked.
  bool ConnectToServer(Exchange& exchange);
  void SendQuery(Exchange& exchange);
  void ReceiveReply(Exchange& exchange);
  // Answers the equal queries on TCP that have continued on UDP because of `exchange`.
  void ShareReply(const Exchange& exchange, ByteView reply);
  void HandleTimeout(Exchange& exchange);
  // Destroys `exchange`. Sends nothing for an empty `reply`.
  void FinishExchange(Exchange& exchange, ByteView reply);

  GatewayContext& context_;
  std::list<std::shared_ptr<Exchange>> exchanges_;
  WorkerPool file_reader_{context_.loop, /*max_thread_count=*/1};
};

}  // namespace vantage
