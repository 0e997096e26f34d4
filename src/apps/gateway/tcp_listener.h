#pragma once

#include <optional>

#include "gateway/socket_bridge.h"
#include "io/acceptor.h"
#include "membership/name.h"

namespace vantage {

// A forward, or the proxy if it has no destination.
class TcpListener {
 public:
  // `socket` comes from ListenTcp(). Call SetDestination() before the loop's next turn.
  TcpListener(GatewayContext& context, Descriptor socket);

  void SetDestination(const std::optional<ServiceAddress>& destination);
  // Resets the connections of a forward to its current destination.
  void ResetConnections() { context_.connections.RemoveByOrigin(label_.get()); }

 private:
  Result<> StartConnection(Descriptor connection);

  GatewayContext& context_;
  std::optional<ServiceAddress> destination_;
  NodeId node_id_{};
  // Proxy connections take requests only while it exists.
  ConnectionLabel label_;
  Acceptor acceptor_;
};

}  // namespace vantage
