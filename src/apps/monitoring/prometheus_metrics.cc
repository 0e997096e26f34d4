#include "monitoring/prometheus_metrics.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <array>
#include <vector>

namespace vantage {
namespace {

namespace json = boost::json;
using prometheus::MetricType;

constexpr double kBytesPerMegabit = 125'000;

struct GaugeDefinition {
  std::string_view name;
  // A JSON pointer into the report, or a key of each link.
  std::string_view source;
  std::string_view help;
  double scale = 1;
};

constexpr auto kGauges = std::to_array<GaugeDefinition>({
    {"ready", "/ready", "1 once the node accepts streams"},
    {"healthy", "/healthy", "1 while /healthz answers 200"},
    {"members", "/member_count", "Members of the mesh"},
    {"links", "/link_count", "Links that are up"},
    {"linked_offices", "/network/linked_office_count", "Other offices with a link that is up"},
    {"known_offices", "/network/known_office_count", "Other offices in the directory"},
    {"sessions", "/session_count", "Sessions"},
    {"stalled_sessions", "/stalled_session_count", "Sessions with streams and no working route"},
    {"streams", "/stream_count", "Open streams"},
    {"max_streams", "/max_stream_count", "The limit on open streams"},
    {"stream_buffer_bytes", "/buffer_bytes", "Memory in stream buffers"},
    {"sockets", "/socket_count", "Connections of forwards, services and the proxy"},
    {"max_sockets", "/max_socket_count", "The limit on those connections"},
    {"relayed_circuits", "/relayed_circuit_count", "Circuits that this node relays"},
    {"relayed_month_bytes", "/relayed_bytes_this_month", "Bytes counted against the relay quota"},
    {"certificate_remaining_seconds", "/certificate_remaining_s",
     "Time until the certificate expires"},
    {"clock_offset_seconds", "/network/clock_offset_s",
     "The offices' wall clock minus this node's"},
    {"uplink_capacity_bytes_per_second", "/access/uplink_capacity_mbit", "Measured uplink capacity",
     kBytesPerMegabit},
    {"downlink_capacity_bytes_per_second", "/access/downlink_capacity_mbit",
     "Measured downlink capacity", kBytesPerMegabit},
    {"uplink_saturated", "/access/uplink_saturated", "1 while the uplink is full"},
    {"downlink_saturated", "/access/downlink_saturated", "1 while the downlink is full"},
    {"cpu_wait_seconds", "/cpu/wait_ms", "Mean wait of events for the event loop", 1e-3},
    {"cpu_batching", "/cpu/batching", "1 while bulk moves in larger batches to save CPU time"},
    {"cpu_bulk_limit_bytes_per_second", "/cpu/bulk_limit_mbit",
     "The limit on bulk while CPU time is short", kBytesPerMegabit},
});

constexpr auto kLinkGauges = std::to_array<GaugeDefinition>({
    {"link_rtt_seconds", "rtt_ms", "Round trip time", 1e-3},
    {"link_outbound_queue_seconds", "outbound_queue_ms", "Outbound queueing delay", 1e-3},
    {"link_inbound_queue_seconds", "inbound_queue_ms", "Inbound queueing delay", 1e-3},
    {"link_outbound_loss_ratio", "outbound_loss", "Outbound packet loss"},
    {"link_inbound_loss_ratio", "inbound_loss", "Inbound packet loss"},
});

double ToNumber(const json::value& value) {
  return value.is_bool() ? static_cast<double>(value.get_bool()) : value.to_number<double>();
}

class MetricList {
 public:
  void AddFamily(std::string_view name, std::string help, MetricType type) {
    families_.push_back({fmt::format("vantage_{}", name), std::move(help), type});
  }
  // Adds a series to the latest family.
  void AddSeries(double value, std::vector<prometheus::ClientMetric::Label> labels = {}) {
    families_.back().metric.push_back(
        {.label = std::move(labels), .counter = {value}, .gauge = {value}});
  }
  std::string Serialize() const {
    const prometheus::Serializer& serializer = prometheus::TextSerializer();
    return serializer.Serialize(families_);
  }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void AddLinkGauge(const GaugeDefinition& gauge, const json::array& links, MetricList& metrics) {
  std::vector<double> values;
  for (const json::value& link : links) {
    values.push_back(ToNumber(link.at(gauge.source)) * gauge.scale);
  }
  if (values.empty()) {
    return;
  }
  std::ranges::sort(values);
  metrics.AddFamily(gauge.name, fmt::format("{} of the busiest links", gauge.help),
                    MetricType::Gauge);
  metrics.AddSeries(values[values.size() / 2], {{"statistic", "median"}});
  metrics.AddSeries(values.back(), {{"statistic", "max"}});
}

}  // namespace

std::string FormatPrometheusMetrics(const json::value& status) {
  MetricList metrics;
  metrics.AddFamily("build_info", "The software version", MetricType::Gauge);
  metrics.AddSeries(1, {{"version", std::string(status.at("version").as_string())},
                        {"role", std::string(status.at("role").as_string())}});
  for (const GaugeDefinition& gauge : kGauges) {
    if (const json::value& value = status.at_pointer(gauge.source); !value.is_null()) {
      metrics.AddFamily(gauge.name, std::string(gauge.help), MetricType::Gauge);
      metrics.AddSeries(ToNumber(value) * gauge.scale);
    }
  }
  for (const GaugeDefinition& gauge : kLinkGauges) {
    AddLinkGauge(gauge, status.at("links").as_array(), metrics);
  }
  for (const json::key_value_pair& counter : status.at("counters").as_object()) {
    std::string help = fmt::format("Count of {} since the start", counter.key_c_str());
    std::ranges::replace(help, '_', ' ');
    metrics.AddFamily(fmt::format("{}_total", counter.key_c_str()), help, MetricType::Counter);
    metrics.AddSeries(ToNumber(counter.value()));
  }
  metrics.AddFamily("connection_failures_total",
                    "Refused or failed connections of forwards, services and the proxy",
                    MetricType::Counter);
  for (const json::key_value_pair& failure : status.at("connection_failures").as_object()) {
    metrics.AddSeries(ToNumber(failure.value()), {{"error", failure.key_c_str()}});
  }
  return metrics.Serialize();
}

}  // namespace vantage
