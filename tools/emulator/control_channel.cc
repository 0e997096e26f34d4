#include "emulator/control_channel.h"

#include <fmt/core.h>

#include <boost/json.hpp>
#include <stdexcept>

#include "emulator/scenario_options.h"

namespace vantage::testbed {
namespace {

namespace json = boost::json;
using json::value_to;

constexpr int kProtocolVersion = 3;
constexpr Duration kSynchronizationTimeout = 120s;

json::value DescribeEvent(const EventSpec& event) {
  json::object rates;
  if (event.up_rate) {
    rates["up"] = event.up_rate->ToMbps();
  }
  if (event.down_rate) {
    rates["down"] = event.down_rate->ToMbps();
  }
  return {{"index", event.index},
          {"action", GetActionName(event.action)},
          {"nodes", json::value_from(event.nodes)},
          {"rates_mbit", rates}};
}

}  // namespace

ControlChannel::ControlChannel(const Scenario& scenario, std::string scenario_text,
                               ScenarioOverrides overrides, Emulator& emulator)
    : scenario_(scenario),
      scenario_text_(std::move(scenario_text)),
      overrides_(std::move(overrides)),
      emulator_(emulator),
      counters_(scenario.nodes.size()),
      schedule_(scenario, [this](NodeIndex node) { return counters_[node]; }) {}

std::string ControlChannel::HandleCommand(const std::string& line) {
  json::value reply;
  try {
    reply = DispatchCommand(json::parse(line));
  } catch (const std::exception& error) {
    reply = {{"error", error.what()}};
  }
  return json::serialize(reply);
}

json::value ControlChannel::DispatchCommand(const json::value& command) {
  const auto name = value_to<std::string>(command.at("command"));
  if (name == "list_namespaces") {
    return {{"version", kProtocolVersion},
            {"namespaces", ListNamespaces()},
            {"thread_ids", json::value_from(emulator_.ListThreadIds())}};
  }
  if (name == "list_counters") {
    return {{"counters", ListCounters()}};
  }
  if (name == "get_status") {
    return GetStatus();
  }
  if (name == "get_results") {
    RawResults results = event_results_;
    results.Merge(emulator_.CollectResults());
    return {{"results", json::parse(SerializeRawResults(results))}};
  }
  if (name == "poll_events") {
    return PollEvents(command);
  }
  if (name == "inject_event") {
    const EventSpec event = ParseEvent(value_to<std::string>(command.at("fields")));
    emulator_.ApplyEvent(event);
    return DescribeEvent(event);
  }
  if (name == "apply_event") {
    ApplyScenarioEvent(command);
  } else if (name == "wait_until_synchronized") {
    emulator_.WaitUntilSynchronized(kSynchronizationTimeout);
  } else if (name == "set_origin") {
    emulator_.SetOrigin(Instant(Duration(command.at("origin_ns").as_int64())));
  } else {
    throw std::runtime_error(fmt::format("unknown command: command={}", name));
  }
  return json::object();
}

json::value ControlChannel::ListNamespaces() const {
  json::object paths;
  for (const auto& [node, devices] : emulator_.GetDevices()) {
    paths[scenario_.nodes[node].name] = devices.node_namespace.GetPath();
  }
  return paths;
}

json::value ControlChannel::ListCounters() const {
  json::array rows;
  for (const auto& [node, counters] : emulator_.ListCounters()) {
    const auto& uplink = counters.uplink;
    const auto& downlink = counters.downlink;
    rows.push_back({node, uplink.byte_count, downlink.byte_count, uplink.packet_count,
                    downlink.packet_count, ToSeconds(uplink.total_queue_delay),
                    ToSeconds(downlink.total_queue_delay)});
  }
  return rows;
}

json::value ControlChannel::GetStatus() const {
  const TimingStatistics timing = emulator_.CollectTiming();
  const std::vector<Stall> stalls = emulator_.CollectStalls();
  Duration stall_time{};
  for (const Stall& stall : stalls) {
    stall_time += stall.end - stall.begin;
  }
  json::object status = {{"timing_error_p50_ms", ToMilliseconds(timing.error.GetQuantile(0.5))},
                         {"timing_error_p99_ms", ToMilliseconds(timing.error.GetQuantile(0.99))},
                         {"timing_error_p999_ms", ToMilliseconds(timing.error.GetQuantile(0.999))},
                         {"timing_error_max_ms", ToMilliseconds(timing.error.GetMax())},
                         {"delivered_count", timing.error.GetCount()},
                         {"stall_count", stalls.size()},
                         {"stall_time_ms", ToMilliseconds(stall_time)},
                         {"thread_count", emulator_.ListThreadIds().size()},
                         {"thread_busy_fraction", timing.busy_fraction},
                         {"unintended_drop_count", emulator_.CountUnintendedDrops()}};
  emulator_.InspectTunnel([&](const Tunnel& tunnel) {
    status["clock_offset_ns"] = tunnel.GetClock().GetOffset(ReadMachineClock()).count();
    status["clock_error_bound_ms"] = ToMilliseconds(tunnel.GetClock().GetErrorBound());
    status["transit_lateness_p99_ms"] = ToMilliseconds(timing.transit_lateness.GetQuantile(0.99));
    status["tunnel_batch_count"] = tunnel.GetBatchCount();
    status["tunnel_forwarded_count"] = tunnel.GetForwardedCount();
    status["tunnel_sent_count"] = tunnel.GetSentCount();
    status["tunnel_received_count"] = tunnel.GetReceivedCount();
  });
  return status;
}

json::value ControlChannel::PollEvents(const json::value& command) {
  for (const json::value& row : command.at("counters").as_array()) {
    NodeCounters& counters = counters_.at(value_to<size_t>(row.at(0)));
    counters.uplink.byte_count = value_to<uint64_t>(row.at(1));
    counters.downlink.byte_count = value_to<uint64_t>(row.at(2));
  }
  const Duration now(command.at("time_ns").as_int64());
  json::array events;
  while (const std::optional<EventSpec> event = schedule_.Poll(now)) {
    events.push_back(DescribeEvent(*event));
  }
  return {{"events", events}, {"next_time_ns", schedule_.GetNextDeadline().count()}};
}

void ControlChannel::ApplyScenarioEvent(const json::value& command) {
  EventSpec event = scenario_.events.at(value_to<size_t>(command.at("index")));
  event.nodes = value_to<std::vector<NodeIndex>>(command.at("nodes"));
  for (const NodeIndex node : event.nodes) {
    if (node >= scenario_.nodes.size()) {
      throw std::runtime_error(fmt::format("no such node: index={}", node));
    }
  }
  emulator_.ApplyEvent(event);
  event_results_.event_nodes[event.index] = event.nodes;
}

EventSpec ControlChannel::ParseEvent(const std::string& fields) const {
  // Parsing it as the scenario's last event gives injected faults the same syntax and checks.
  Duration time = scenario_.duration;
  if (!scenario_.events.empty()) {
    time = std::max(time, scenario_.events.back().time);
  }
  const std::string text =
      fmt::format("{}\n[[event]]\nat_s = {:.9f}\n{}\n", scenario_text_, ToSeconds(time), fields);
  EventSpec event = GetOrThrow(ParseScenario(text, "injected event", overrides_)).events.back();
  if (event.target != EventTarget::kListed) {
    throw std::runtime_error("an injected event must select its nodes by name or glob");
  }
  return event;
}

}  // namespace vantage::testbed
