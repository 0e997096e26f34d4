#include "routing/ping_client.h"

#include <algorithm>
#include <utility>

#include "routing/ping_server.h"

namespace vantage {
namespace {

constexpr Duration kAnswerTimeout = 10s;
constexpr Duration kIdlePhaseLength = 2s;
constexpr Duration kLoadRampTime = 2s;
constexpr Duration kLoadMeasurementTime = 4s;
constexpr Duration kEchoSpacing = 50ms;

LatencySummary SummarizeLatency(std::vector<Duration> samples) {
  if (samples.empty()) {
    return {};
  }
  std::ranges::sort(samples);
  return {samples.size(), samples.front(), samples[samples.size() / 2], samples.back()};
}

}  // namespace

PingClient::PingClient(const ControlContext& context, RouteSelector& selector, std::string node,
                       bool with_load, std::function<void(Result<PingReport>)> callback)
    : context_(context),
      selector_(selector),
      peer_(GetNodeId(node)),
      with_load_(with_load),
      callback_(std::move(callback)),
      report_{.node = std::move(node)},
      start_timer_(context.runtime, [this] { Start(); }),
      echo_timer_(context.runtime, [this] { SendEcho(); }),
      phase_timer_(context.runtime, [this] { FinishPhase(); }) {
  start_timer_.ArmAfter(Duration::zero());
}

void PingClient::Start() {
  if (peer_ == context_.self) {
    Finish(MakeError(ErrorCode::kInvalidArgument, "{} is this node", report_.node));
    return;
  }
  const Result<StreamHandle> stream = context_.streams.Open(peer_, kEchoService, {this});
  if (!stream) {
    Finish(tl::unexpected(stream.error()));
    return;
  }
  echo_stream_ = *stream;
  phase_timer_.ArmAfter(kAnswerTimeout);
  SendEcho();
}

void PingClient::HandleStreamEvents(StreamHandle stream, StreamEvents /*events*/) {
  if (const std::optional<Error> error = context_.streams.GetError(stream)) {
    Finish(tl::unexpected(*error));
    return;
  }
  const size_t size = Drain(stream);
  const Instant now = context_.GetNow();
  if (stream == load_stream_) {
    load_byte_count_ += now >= measurement_start_ ? size : 0;
    return;
  }
  if (size == 0) {
    return;
  }
  if (measurement_start_ == kDistantFuture) {
    measurement_start_ = now;
    phase_timer_.ArmAfter(kIdlePhaseLength);
    selector_.InspectSession(peer_, kIdlePhaseLength + 1s);
  } else if (echo_send_time_ >= measurement_start_) {
    samples_.push_back(now - echo_send_time_);
  }
  echo_timer_.ArmAfter(context_.DrawInterval(kEchoSpacing));
}

size_t PingClient::Drain(StreamHandle stream) {
  size_t total = 0;
  while (const size_t size = context_.streams.Peek(stream).value_or(ReadableData()).bytes.size()) {
    context_.streams.Consume(stream, size);
    total += size;
  }
  return total;
}

// A failed write is followed by a stream event.
void PingClient::SendEcho() {
  echo_send_time_ = context_.GetNow();
  std::ignore = context_.streams.Write(echo_stream_, AsBytes("?"));
}

void PingClient::FinishPhase() {
  const bool starts_load = with_load_ && !load_stream_;
  const std::optional<SessionMetrics> session = selector_.InspectSession(
      peer_, starts_load ? kLoadRampTime + kLoadMeasurementTime : Duration::zero());
  if (!session || measurement_start_ == kDistantFuture) {
    Finish(MakeError(ErrorCode::kTimeout, "{} did not answer within {} s", report_.node,
                     kAnswerTimeout / 1s));
    return;
  }
  const LatencySummary latency = SummarizeLatency(std::exchange(samples_, {}));
  const RouteReport route = DescribeCircuit(*session, session->roles.interactive);
  if (load_stream_) {
    report_.load = {
        latency, Bandwidth::FromBytes(static_cast<double>(load_byte_count_), kLoadMeasurementTime),
        route};
    for (const CircuitMetrics& circuit : session->circuits) {
      if (session->roles.pull.empty() ? circuit.number == session->roles.interactive
                                      : Contains(session->roles.pull, circuit.number)) {
        report_.load->bulk_routes.push_back(ListNames(circuit.route));
      }
    }
  } else {
    report_.idle_latency = latency;
    report_.route = route;
    const auto direct = std::ranges::find(session->circuits, Route(), &CircuitMetrics::route);
    if (direct != session->circuits.end()) {
      report_.direct = DescribeCircuit(*session, direct->number);
    }
    if (session->roles.standby) {
      report_.standby = DescribeCircuit(*session, *session->roles.standby);
    }
  }
  if (starts_load) {
    StartLoad();
  } else {
    Finish(report_);
  }
}

void PingClient::StartLoad() {
  const Result<StreamHandle> stream = context_.streams.Open(peer_, kLoadService, {this});
  if (!stream) {
    Finish(tl::unexpected(stream.error()));
    return;
  }
  load_stream_ = *stream;
  measurement_start_ = context_.GetNow() + kLoadRampTime;
  phase_timer_.ArmAt(measurement_start_ + kLoadMeasurementTime);
}

void PingClient::Finish(Result<PingReport> result) {
  context_.streams.Close(echo_stream_);
  if (load_stream_) {
    context_.streams.Reset(*load_stream_, "the ping has ended");
  }
  echo_timer_.Cancel();
  phase_timer_.Cancel();
  std::exchange(callback_, nullptr)(std::move(result));
}

RouteReport PingClient::DescribeCircuit(const SessionMetrics& session, CircuitNumber number) const {
  const auto circuit = std::ranges::find(session.circuits, number, &CircuitMetrics::number);
  if (circuit == session.circuits.end()) {
    return {};
  }
  RouteReport report{.relays = ListNames(circuit->route),
                     .is_working = circuit->state == CircuitState::kWorking};
  if (!report.is_working) {
    return report;
  }
  report.base_rtt = circuit->base_rtt;
  report.smoothed_rtt = circuit->smoothed_rtt;
  std::vector<std::string> nodes = report.relays;
  nodes.insert(nodes.begin(), context_.GetName(context_.self));
  nodes.push_back(report_.node);
  const size_t hop_count = nodes.size() - 1;
  if (circuit->outbound_hops.size() != hop_count || circuit->inbound_hops.size() != hop_count) {
    return report;
  }
  for (size_t index = 0; index < hop_count; ++index) {
    const HopMetrics& outbound = circuit->outbound_hops[index];
    const HopMetrics& inbound = circuit->inbound_hops[hop_count - 1 - index];
    report.hops.push_back({nodes[index], nodes[index + 1], outbound.base_rtt, outbound.queue_delay,
                           inbound.queue_delay, outbound.loss.GetMeasuredRate(),
                           inbound.loss.GetMeasuredRate()});
  }
  return report;
}

std::vector<std::string> PingClient::ListNames(const Route& route) const {
  std::vector<std::string> names;
  for (const NodeId relay : route) {
    names.push_back(context_.GetName(relay));
  }
  return names;
}

}  // namespace vantage
