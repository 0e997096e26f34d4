#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <memory>

#include "io/acceptor.h"
#include "io/event_loop.h"

namespace vantage {

// The read-only HTTP server of the [metrics] table: /metrics, /healthz, /status.json and the status
// page at /. It runs on a thread of its own; only `provider` is called on the event loop.
class MonitoringServer {
 public:
  // Calls `callback` with the status report on the event loop, now or later.
  using StatusProvider =
      std::function<void(std::function<void(boost::json::object report)> callback)>;

  // `listener` comes from ListenTcp(). `provider` is never called after the destruction.
  MonitoringServer(EventLoop& loop, Descriptor listener, StatusProvider provider);
  ~MonitoringServer();

 private:
  class Responder;
  class Session;
  class Worker;

  std::unique_ptr<Worker> worker_;
  Acceptor acceptor_;
};

}  // namespace vantage
