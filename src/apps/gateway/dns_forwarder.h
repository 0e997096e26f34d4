#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include "base/address.h"
#include "base/bytes.h"
#include "gateway/gateway_context.h"
#include "io/reply_address.h"

namespace vantage {

// Returns the name server that follows `own_address` in `text`, which has the format of
// resolv.conf(5).
std::optional<SocketAddress> FindNextNameServer(std::string_view text,
                                                const SocketAddress& own_address);

// Passes the queries that the resolver cannot answer to the server that follows it in
// /etc/resolv.conf. Only glibc does that itself after a refusal: other clients fail, or stop asking
// the resolver.
class DnsForwarder {
 public:
  struct Query {
    // The resolver's socket and its address. CancelQueries() must precede its close.
    int socket = -1;
    SocketAddress own_address;
    ReplyAddress client;
    Bytes message;
    // The reply if no server can be asked.
    Bytes refusal;
  };

  explicit DnsForwarder(GatewayContext& context) : context_(context) {}

  void ForwardQuery(Query query);
  void CancelQueries() { exchanges_.clear(); }

 private:
  struct Exchange;

  // Returns false if the query was not sent.
  bool SendQuery(Exchange& exchange);
  void ReceiveReply(Exchange& exchange);
  // Destroys `exchange`. Sends nothing for an empty `reply`.
  void FinishExchange(Exchange& exchange, ByteView reply);

  GatewayContext& context_;
  std::list<std::shared_ptr<Exchange>> exchanges_;
  WorkerPool file_reader_{context_.loop, /*max_thread_count=*/1};
};

}  // namespace vantage
