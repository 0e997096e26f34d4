#include "daemon/status_report.h"

#include <array>

#include "daemon/config_change.h"
#include "daemon/diagnosis.h"
#include "daemon/json_values.h"
#include "daemon/membership_problems.h"
#include "daemon/policy_service.h"
#include "daemon/seed_list.h"
#include "daemon/service_monitor.h"
#include "gateway/gateway.h"
#include "gateway/local_resolver.h"
#include "io/mesh_socket.h"
#include "membership/identity.h"
#include "mirror/mirror_service.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

json::object DescribeAccess(const AccessMetrics& access) {
  return {{"uplink_capacity_mbit", ToJsonOrNull(access.uplink_capacity, &Bandwidth::ToMbps)},
          {"downlink_capacity_mbit", ToJsonOrNull(access.downlink_capacity, &Bandwidth::ToMbps)},
          {"uplink_peak_mbit", access.uplink_bottleneck_bandwidth.ToMbps()},
          {"downlink_peak_mbit", access.downlink_bottleneck_bandwidth.ToMbps()},
          {"send_mbit", access.send_rate.ToMbps()},
          {"receive_mbit", access.receive_rate.ToMbps()},
          {"uplink_saturated", access.is_uplink_saturated},
          {"downlink_saturated", access.is_downlink_saturated}};
}

json::object DescribeCpu(const CpuMetrics& cpu) {
  return {{"wait_ms", ToMilliseconds(cpu.delay)},
          {"batching", cpu.is_batching},
          {"bulk_limit_mbit", ToJsonOrNull(cpu.bulk_limit, &Bandwidth::ToMbps)}};
}

json::object DescribeLink(const LinkMetrics& link, const Router& router) {
  constexpr std::array kLimitNames = {"none", "path", "uplink", "peer_downlink", "other_traffic"};
  return {{"peer", router.GetMemberName(link.peer)},
          {"address", link.address.remote.ToString()},
          {"transport", link.is_tcp ? "tcp" : "udp"},
          {"base_rtt_ms", ToMilliseconds(link.outbound.base_rtt)},
          {"rtt_ms", ToMilliseconds(link.smoothed_rtt)},
          {"jitter_ms", ToMilliseconds(link.jitter)},
          {"outbound_queue_ms", ToMilliseconds(link.outbound.queue_delay)},
          {"inbound_queue_ms", ToMilliseconds(link.inbound_queue_delay)},
          {"outbound_loss", link.outbound.loss.GetMeasuredRate()},
          {"inbound_loss", link.inbound_loss.GetMeasuredRate()},
          {"send_mbit", link.send_rate.ToMbps()},
          {"receive_mbit", link.receive_rate.ToMbps()},
          {"allowed_mbit", link.outbound.allowed_rate.ToMbps()},
          {"max_datagram_size", link.outbound.max_datagram_size},
          {"send_limit", kLimitNames.at(static_cast<size_t>(link.send_limit))}};
}

json::object DescribeCircuit(const CircuitMetrics& circuit, const CircuitRoles& roles,
                             const Router& router) {
  constexpr std::array kStateNames = {"connecting", "working", "failing", "refused"};
  json::array role_names;
  if (roles.interactive == circuit.number) {
    role_names.emplace_back("interactive");
  }
  if (roles.standby == circuit.number) {
    role_names.emplace_back("standby");
  }
  if (roles.CarriesBulk(circuit.number)) {
    role_names.emplace_back("bulk");
  }
  return {
      {"relays", ToJsonArray(circuit.route, [&](NodeId id) { return router.GetMemberName(id); })},
      {"roles", std::move(role_names)},
      {"state", kStateNames.at(static_cast<size_t>(circuit.state))},
      {"base_rtt_ms", ToMilliseconds(circuit.base_rtt)},
      {"rtt_ms", ToMilliseconds(circuit.smoothed_rtt)},
      {"bulk_bytes_sent", circuit.bulk_bytes_delivered},
      {"bulk_bytes_received", circuit.bulk_bytes_received}};
}

json::object DescribeSession(const SessionMetrics& session, const Router& router) {
  return {{"peer", router.GetMemberName(session.peer)},
          {"opener", session.is_opener},
          {"established", session.is_established},
          {"stalled", session.is_stalled},
          {"stream_count", session.stream_count},
          {"routes", ToJsonArray(session.circuits, [&](const CircuitMetrics& circuit) {
             return DescribeCircuit(circuit, session.roles, router);
           })}};
}

json::object DescribeStream(const StreamInfo& stream, const Router& router) {
  return {{"peer", router.GetMemberName(stream.peer)},
          {"service", stream.service},
          {"opener", stream.is_opener},
          {"class", stream.is_bulk ? "bulk" : "interactive"},
          {"flow_blocked", stream.is_flow_blocked},
          {"bytes_sent", stream.acknowledged_bytes},
          {"bytes_received", stream.read_bytes},
          {"buffer_bytes", stream.buffer_bytes}};
}

json::object DescribeCounters(const NodeCounters& node, const StreamStatistics& streams,
                              const MeshSocketStatistics& socket) {
  return {{"datagrams_sent", node.datagrams_sent},
          {"datagrams_received", node.datagrams_received},
          {"bytes_sent", node.bytes_sent},
          {"bytes_received", node.bytes_received},
          {"stale_datagrams", node.stale_datagrams},
          {"invalid_datagrams", node.invalid_datagrams},
          {"incompatible_datagrams", node.incompatible_datagrams},
          {"handshakes_refused", node.handshakes_refused},
          {"relayed_bytes", node.relayed_bytes},
          {"relay_drops", node.relay_drops},
          {"packets_lost", node.packets_lost},
          {"packets_repaired", node.packets_repaired},
          {"failovers", node.failovers},
          {"streams_opened", streams.opened_count},
          {"streams_accepted", streams.accepted_count},
          {"streams_overloaded", streams.overloaded_count},
          {"streams_evicted", streams.evicted_count},
          {"streams_moved", streams.moved_count},
          {"socket_receive_drops", socket.receive_drop_count},
          {"socket_send_drops", socket.send_drop_count}};
}

json::object DescribeFailures(const FailureLog& failures) {
  json::object counts;
  for (auto value = static_cast<uint8_t>(ErrorCode::kOverloaded);
       value <= static_cast<uint8_t>(kLastErrorCode); ++value) {
    const auto code = static_cast<ErrorCode>(value);
    counts[GetErrorName(code)] = failures.GetCount(code);
  }
  return counts;
}

json::object DescribeSeed(const SeedReport& seed) {
  constexpr std::array kStateNames = {"no_answer", "member", "this_node", "rejected"};
  return {{"address", seed.address.ToString()},
          {"state", kStateNames.at(static_cast<size_t>(seed.state))},
          {"detail", seed.detail},
          {"revoked", seed.is_revoked}};
}

json::object DescribeNetwork(const DaemonView& daemon) {
  const RoutingDiagnostics routing = daemon.node.GetRouter().GetDiagnostics();
  return {{"listen", daemon.config.listen.ToString()},
          {"seeds", ToJsonArray(routing.seeds, DescribeSeed)},
          {"dns_errors", ToJsonArray(daemon.seeds.GetErrors(), &Error::message)},
          {"observed_addresses", ToJsonArray(routing.observed_addresses, &SocketAddress::ToString)},
          {"nat", GetNatKindName(routing.nat_kind)},
          {"rendezvous_offices", ToJsonArray(routing.rendezvous_offices)},
          {"known_office_count", routing.known_office_count},
          {"linked_office_count", routing.linked_office_count},
          {"clock_offset_s", ToJsonOrNull(routing.clock_offset, ToSeconds)},
          {"receive_buffer_bytes", daemon.socket.GetStatistics().receive_buffer_size}};
}

json::object DescribeFinding(const Finding& finding) {
  return {{"cause", finding.cause}, {"detail", finding.detail}};
}

json::object DescribeProblem(const MembershipProblem& problem) {
  return {{"check", problem.check}, {"detail", problem.detail}, {"fix", problem.fix}};
}

json::array DescribeHostnames(const LocalResolver& resolver) {
  json::array hostnames;
  for (const LocalResolver::HostStatus& host : resolver.ListHosts()) {
    hostnames.push_back(
        {{"name", host.name}, {"address", host.address}, {"problem", host.problem}});
  }
  return hostnames;
}

// Empty if all of the configuration file is in effect, as of the latest reload.
std::string DescribeConfigProblem(const DaemonView& daemon) {
  const Result<> status = CheckListenAddresses(daemon.config);
  return status || !daemon.reload_error.empty() ? daemon.reload_error : status.error().message;
}

}  // namespace

std::string DescribeHealth(const DaemonView& daemon, bool is_ready, size_t link_count) {
  if (std::string problem = DescribeConfigProblem(daemon); !problem.empty()) {
    return problem;
  }
  if (const auto problems = ListMembershipProblems(daemon); !problems.empty()) {
    return problems.front().detail;
  }
  if (daemon.identity.certificate.role == Role::kHome && link_count == 0) {
    return "no member is reachable";
  }
  if (!is_ready) {
    return "starting";
  }
  if (const auto problems = daemon.service_monitor->ListProblems(); !problems.empty()) {
    return problems.front().detail;
  }
  const std::string problem = daemon.mirrors.DescribeProblem();
  return problem.empty() ? "ok" : problem;
}

json::object BuildStatusReport(const DaemonView& daemon, const PolicyService& policy,
                               const TrafficSummary& summary) {
  Node& node = daemon.node;
  const Router& router = node.GetRouter();
  const NodeStatus status = node.GetStatus();
  const StreamStatistics stream_statistics = node.GetStreams().GetStatistics();
  const TrafficSnapshot& traffic = summary.busiest;
  const WallTime expiry = daemon.identity.certificate.expires_at;
  const auto get_name = [&](NodeId id) { return router.GetMemberName(id); };
  const std::string health = DescribeHealth(daemon, status.ready, summary.link_count);
  return {
      {"name", status.name},
      {"role", GetRoleName(daemon.identity.certificate.role)},
      {"version", VANTAGE_VERSION},
      {"hostnames", DescribeHostnames(daemon.gateway.GetResolver())},
      {"certificate_expiry", FormatWallTime(expiry)},
      {"certificate_remaining_s", (expiry - daemon.runtime.GetWallTime()).count()},
      {"health", health},
      {"healthy", health == "ok"},
      {"ready", status.ready},
      {"config_problem", DescribeConfigProblem(daemon)},
      {"membership_problems", ToJsonArray(ListMembershipProblems(daemon), DescribeProblem)},
      {"service_problems", ToJsonArray(daemon.service_monitor->ListProblems(), DescribeProblem)},
      {"policy", policy.DescribeState()},
      {"mirrors", daemon.mirrors.DescribeMirrors()},
      {"member_count", status.member_count},
      {"link_count", summary.link_count},
      {"session_count", summary.session_count},
      {"stalled_session_count", summary.stalled_session_count},
      {"stream_count", status.stream_count},
      {"max_stream_count", daemon.config.max_streams},
      {"buffer_bytes", stream_statistics.buffer_bytes},
      {"socket_count", daemon.gateway.GetSocketCount()},
      {"max_socket_count", daemon.gateway.GetMaxSocketCount()},
      {"relayed_circuit_count", status.relayed_circuit_count},
      {"relayed_bytes_this_month", status.relayed_bytes_this_month},
      {"relay_max_rate_mbit", ToJsonOrNull(daemon.config.relay.max_rate, &Bandwidth::ToMbps)},
      {"diagnosis", ToJsonArray(DiagnoseTraffic(traffic, get_name), DescribeFinding)},
      {"access", DescribeAccess(status.access)},
      {"cpu", DescribeCpu(status.access.cpu)},
      {"network", DescribeNetwork(daemon)},
      {"links",
       ToJsonArray(traffic.links, [&](const auto& link) { return DescribeLink(link, router); })},
      {"sessions",
       ToJsonArray(traffic.sessions,
                   [&](const auto& session) { return DescribeSession(session, router); })},
      {"streams", ToJsonArray(traffic.streams,
                              [&](const auto& stream) { return DescribeStream(stream, router); })},
      {"counters",
       DescribeCounters(status.counters, stream_statistics, daemon.socket.GetStatistics())},
      {"connection_failures", DescribeFailures(daemon.gateway.GetFailures())},
  };
}

}  // namespace vantage
