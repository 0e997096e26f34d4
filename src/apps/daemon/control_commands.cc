#include "daemon/control_commands.h"

#include "daemon/json_values.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

json::object DescribeHop(const HopReport& hop) {
  return {{"from", hop.from},
          {"to", hop.to},
          {"base_rtt_ms", ToMilliseconds(hop.base_rtt)},
          {"outbound_queue_ms", ToMilliseconds(hop.outbound_queue_delay)},
          {"inbound_queue_ms", ToMilliseconds(hop.inbound_queue_delay)},
          {"outbound_loss", hop.outbound_loss},
          {"inbound_loss", hop.inbound_loss}};
}

json::object DescribeRoute(const RouteReport& route) {
  return {{"relays", ToJsonArray(route.relays)},
          {"working", route.is_working},
          {"base_rtt_ms", ToMilliseconds(route.base_rtt)},
          {"rtt_ms", ToMilliseconds(route.smoothed_rtt)},
          {"hops", ToJsonArray(route.hops, DescribeHop)}};
}

json::object DescribeLatency(const LatencySummary& latency) {
  return {{"sample_count", latency.sample_count},
          {"min_ms", ToMilliseconds(latency.minimum)},
          {"median_ms", ToMilliseconds(latency.median)},
          {"max_ms", ToMilliseconds(latency.maximum)}};
}

json::object DescribeLoad(const LoadReport& load) {
  return {{"latency", DescribeLatency(load.latency)},
          {"goodput_mbit", load.goodput.ToMbps()},
          {"route", DescribeRoute(load.route)},
          {"bulk_routes",
           ToJsonArray(load.bulk_routes, [](const auto& relays) { return ToJsonArray(relays); })}};
}

json::object DescribePing(const PingReport& report) {
  return {{"node", report.node},
          {"latency", DescribeLatency(report.idle_latency)},
          {"route", DescribeRoute(report.route)},
          {"direct", DescribeRoute(report.direct)},
          {"standby", ToJsonOrNull(report.standby, DescribeRoute)},
          {"load", ToJsonOrNull(report.load, DescribeLoad)}};
}

json::object DescribeMember(const MemberReport& member) {
  return {{"name", member.name},
          {"role", GetRoleName(member.role)},
          {"version", member.software_version},
          {"certificate_expiry", FormatWallTime(member.certificate_expiry)},
          {"last_contact_s", ToJsonOrNull(member.last_contact_age, ToSeconds)}};
}

json::object DescribeMembers(const MemberList& list) {
  return {{"complete", list.is_complete}, {"members", ToJsonArray(list.members, DescribeMember)}};
}

template <typename Report>
Router::Callback<Report> ReplyWith(ControlReply reply, json::object (*describe)(const Report&)) {
  return [reply = std::move(reply), describe](const Result<Report>& report) {
    reply(report.map(describe));
  };
}

}  // namespace

void AddControlCommands(LocalApiServer& server, const DaemonView& daemon) {
  Router& router = daemon.node.GetRouter();
  server.AddCommand("ping", [&router](const json::object& request, ControlReply reply) {
    const json::value* load = request.if_contains("load");
    router.Ping(GetString(request, "node"), load != nullptr && *load == true,
                ReplyWith(std::move(reply), DescribePing));
  });
  server.AddCommand("members", [&router](const json::object&, ControlReply reply) {
    router.ListMembers(ReplyWith(std::move(reply), DescribeMembers));
  });
}

}  // namespace vantage
