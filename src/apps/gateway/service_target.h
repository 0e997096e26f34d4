#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "config/config.h"
#include "gateway/gateway_context.h"
#include "gateway/socket_bridge.h"
#include "io/host_resolver.h"

namespace vantage {

// Connects the incoming streams of one [[service]] to its target. A stream is accepted only once
// the target has taken the connection, so every earlier failure is a refusal that is safe to retry.
class ServiceTarget {
 public:
  // `config.target` is set.
  ServiceTarget(GatewayContext& context, ServiceConfig config);
  ServiceTarget(const ServiceTarget&) = delete;
  ServiceTarget& operator=(const ServiceTarget&) = delete;
  // Refuses the streams that wait for the first DNS lookup. Others are unaffected.
  ~ServiceTarget();

  const ServiceConfig& GetConfig() const { return config_; }
  // `config` has the same name and target, whose addresses are kept.
  void Reconfigure(ServiceConfig config);
  // Takes ownership of the stream.
  void HandleStream(const IncomingStream& incoming);

 private:
  class PendingConnection;
  struct SharedState;

  // Returns the target's port for a stream that names `requested_port`.
  Result<uint16_t> SelectPort(uint16_t requested_port) const;
  void ConnectStream(const IncomingStream& incoming);
  void ConnectWaitingStreams();

  GatewayContext& context_;
  ServiceConfig config_;
  std::shared_ptr<SharedState> shared_;
  std::vector<IncomingStream> waiting_streams_;
  HostResolver resolver_;
};

}  // namespace vantage
