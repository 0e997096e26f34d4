#pragma once

#include <functional>
#include <string>
#include <vector>

#include "routing/reports.h"
#include "routing/route_selector.h"

namespace vantage {

// One ping: times small messages on a stream, idle and optionally beside a bulk pull, and reports
// the session's circuits.
class PingClient final : private StreamHandler {
 public:
  // `callback` runs once, after the constructor has returned, and may destroy the client.
  PingClient(const ControlContext& context, RouteSelector& selector, std::string node,
             bool with_load, std::function<void(Result<PingReport>)> callback);

 private:
  void Start();
  void HandleStreamEvents(StreamHandle stream, StreamEvents events) override;
  // Discards the stream's data and returns its size.
  size_t Drain(StreamHandle stream);
  void SendEcho();
  void FinishPhase();
  void StartLoad();
  void Finish(Result<PingReport> result);
  RouteReport DescribeCircuit(const SessionMetrics& session, CircuitNumber number) const;
  std::vector<std::string> ListNames(const Route& route) const;

  const ControlContext& context_;
  RouteSelector& selector_;
  NodeId peer_;
  bool with_load_;
  std::function<void(Result<PingReport>)> callback_;
  PingReport report_;
  StreamHandle echo_stream_{};
  std::optional<StreamHandle> load_stream_;
  Instant echo_send_time_;
  // Samples count from the start of the measurement; kDistantFuture before the first answer.
  Instant measurement_start_ = kDistantFuture;
  std::vector<Duration> samples_;
  uint64_t load_byte_count_ = 0;
  Timer start_timer_;
  Timer echo_timer_;
  Timer phase_timer_;
};

}  // namespace vantage
