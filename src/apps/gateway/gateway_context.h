#pragma once

#include <cstddef>
#include <functional>

#include "base/error.h"
#include "gateway/failure_log.h"
#include "gateway/owning_list.h"
#include "io/event_loop.h"
#include "io/host_resolver.h"
#include "membership/host_table.h"
#include "stream/stream_host.h"

namespace vantage {

class HostDirectory;

// What the forwards, services and the proxy of one daemon share.
struct GatewayContext {
  // Fails with kOverloaded if one more socket would exceed GetSocketLimit().
  Result<> CheckSocketLimit() const;
  size_t GetSocketLimit() const;

  EventLoop& loop;
  StreamHost& streams;
  FailureLog& failures;
  // Below RLIMIT_NOFILE, so that a full daemon still answers commands and saves its state.
  size_t max_socket_count = 0;
  // Only the proxy and the resolver need it.
  HostDirectory* hosts = nullptr;
  // For the lookups of targets. The resolver sets it.
  HostResolver::OwnAddressHandler own_address_handler;
  // Those of its names that `resolver.domains` allows, or all without that key.
  HostMap proxy_hosts;
  size_t socket_count = 0;
  // Of the listeners on the names' ports. At most half of `max_socket_count`.
  size_t resolver_descriptor_count = 0;
  // Returns the descriptors that the files of served builds take from `max_socket_count`.
  std::function<size_t()> count_served_files;
  // Reads of sockets that the loop has offloaded.
  size_t pending_read_count = 0;
  // They outlive the forward or service that created them, so a reload does not end them.
  OwningList connections;
};

// An element of GatewayContext::connections that counts as one socket.
class GatewayConnection : public OwnedObject {
 public:
  explicit GatewayConnection(GatewayContext& context) : context_(context) {
    ++context_.socket_count;
  }
  ~GatewayConnection() override { --context_.socket_count; }

 protected:
  GatewayContext& GetContext() const { return context_; }
  StreamHost& GetStreams() const { return context_.streams; }

 private:
  GatewayContext& context_;
};

}  // namespace vantage
