#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "gateway/gateway_context.h"
#include "io/descriptor.h"
#include "io/reply_address.h"
#include "membership/name.h"

// UDP forwards. Each pair of a source and a dialled address gets one stream, which carries its
// datagrams unreliably in the interactive class, and one socket at the service.

namespace vantage {

using ReplyCallback = std::function<void(const SocketAddress& source)>;

// Accepts and owns `stream`, and exchanges its datagrams with a server until the stream ends. Moves
// to the next of `addresses` when one refuses a datagram. If all do, resets the stream and runs
// `failure_callback`. Runs `reply_callback` for each datagram from the current address.
void StartDatagramBridge(GatewayContext& context, std::vector<SocketAddress> addresses,
                         StreamHandle stream,
                         std::function<void(const Error& error)> failure_callback,
                         ReplyCallback reply_callback);

class DatagramForward {
 public:
  // `socket` comes from BindUdp().
  DatagramForward(GatewayContext& context, Descriptor socket, ServiceAddress destination);
  ~DatagramForward();

  const ServiceAddress& GetDestination() const { return destination_; }

 private:
  class Flow;

  void ReceiveDatagrams();
  Result<Flow*> FindOrOpenFlow(const ReplyAddress& address);

  GatewayContext& context_;
  ServiceAddress destination_;
  std::string label_;
  WatchedDescriptor socket_;
  std::map<ReplyAddress::FlowKey, std::unique_ptr<Flow>> flows_;
};

}  // namespace vantage
