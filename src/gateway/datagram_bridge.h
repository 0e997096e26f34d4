#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/address.h"
#include "gateway/gateway_context.h"
#include "io/descriptor.h"
#include "membership/name.h"

// UDP forwards. Each source address gets one stream, which carries its datagrams unreliably in the
// interactive class, and one socket at the service.

namespace vantage {

// Accepts `stream` and exchanges its datagrams with the connected `socket` until the stream ends.
// Takes ownership of both.
void StartDatagramBridge(GatewayContext& context, Descriptor socket, StreamHandle stream);

class DatagramForward {
 public:
  // `socket` is bound.
  DatagramForward(GatewayContext& context, Descriptor socket, ServiceAddress destination);
  ~DatagramForward();

  const ServiceAddress& GetDestination() const { return destination_; }

 private:
  class Flow;

  void ReceiveDatagrams();
  Result<Flow*> FindOrOpenFlow(const SocketAddress& source);

  GatewayContext& context_;
  ServiceAddress destination_;
  std::string label_;
  WatchedDescriptor socket_;
  int family_;
  std::map<SocketAddress, std::unique_ptr<Flow>> flows_;
};

}  // namespace vantage
