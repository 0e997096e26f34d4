#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <memory>

#include "io/acceptor.h"
#include "io/event_loop.h"

namespace vantage {

// The read-only HTTP server of the [metrics] table: /metrics, /healthz, /status.json and the status
// page at /.
class MonitoringServer {
 public:
  using StatusProvider = std::function<boost::json::object()>;

  // `listener` comes from ListenTcp(). `provider` is never called after the destruction.
  MonitoringServer(EventLoop& loop, Descriptor listener, StatusProvider provider);

 private:
  class Responder;
  class Session;

  std::shared_ptr<Responder> responder_;
  Acceptor acceptor_;
};

}  // namespace vantage
