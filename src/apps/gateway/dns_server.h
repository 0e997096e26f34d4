#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "gateway/dns_forwarder.h"
#include "gateway/dns_message.h"
#include "io/acceptor.h"

namespace vantage {

// Answers for the resolver's names on UDP and TCP, and forwards the other queries.
class DnsServer {
 public:
  DnsServer(GatewayContext& context, AddressLookup find_address)
      : context_(context), find_address_(std::move(find_address)) {}

  // Does nothing while it listens. Fails if the UDP port is in use.
  Result<> Listen(const SocketAddress& address);
  void Close();

 private:
  class Connection;

  void ReceiveDatagrams();
  void HandleQuery(Protocol protocol, ByteView query,
                   std::function<void(ByteView reply)> reply_callback);

  GatewayContext& context_;
  AddressLookup find_address_;
  SocketAddress address_;
  std::optional<WatchedDescriptor> socket_;
  std::optional<Acceptor> acceptor_;
  OwningList connections_;
  DnsForwarder forwarder_{context_};
};

}  // namespace vantage
