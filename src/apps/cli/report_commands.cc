#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "local_api/control.h"

namespace vantage {
namespace {

namespace json = boost::json;
using Rows = std::vector<std::vector<std::string>>;

std::string FormatMilliseconds(const json::value& object, std::string_view key) {
  return fmt::format("{:.1f} ms", GetNumber(object, key));
}

// Of a link or a hop: outbound / inbound.
std::string FormatQueueing(const json::value& hop) {
  return fmt::format("{:.1f} / {:.1f} ms", GetNumber(hop, "outbound_queue_ms"),
                     GetNumber(hop, "inbound_queue_ms"));
}

std::string FormatLoss(const json::value& hop) {
  return fmt::format("{:.1f} / {:.1f} %", 100 * GetNumber(hop, "outbound_loss"),
                     100 * GetNumber(hop, "inbound_loss"));
}

// `direction` is "uplink" or "downlink".
std::string FormatAccess(const json::value& access, const std::string& direction,
                         std::string_view rate_key) {
  const json::value& capacity = access.at(direction + "_capacity_mbit");
  return fmt::format(
      "{:.1f} Mbit/s in use, capacity {}", GetNumber(access, rate_key),
      capacity.is_null() ? "unknown" : fmt::format("{:.1f} Mbit/s", capacity.to_number<double>()));
}

void PrintLinks(const json::array& links) {
  Rows rows = {{"LINK", "ADDRESS", "RTT", "QUEUE OUT/IN", "LOSS OUT/IN", "MBIT/S OUT/IN", "LIMIT"}};
  for (const json::value& link : links) {
    rows.push_back({std::string(GetText(link, "peer")),
                    fmt::format("{}{}", GetText(link, "address"),
                                GetText(link, "transport") == "tcp" ? " (TCP)" : ""),
                    FormatMilliseconds(link, "rtt_ms"), FormatQueueing(link), FormatLoss(link),
                    fmt::format("{:.1f} / {:.1f}", GetNumber(link, "send_mbit"),
                                GetNumber(link, "receive_mbit")),
                    std::string(GetText(link, "send_limit"))});
  }
  PrintTable(rows);
}

void PrintSessions(const json::array& sessions) {
  Rows rows = {{"SESSION", "STREAMS", "ROUTE", "CARRIES", "STATE", "RTT"}};
  for (const json::value& session : sessions) {
    std::string name =
        fmt::format("{} {}{}", session.at("opener") == true ? "to" : "from",
                    GetText(session, "peer"), session.at("stalled") == true ? " (stalled)" : "");
    std::string stream_count = fmt::format("{}", GetNumber(session, "stream_count"));
    for (const json::value& route : session.at("routes").as_array()) {
      if (!route.at("roles").as_array().empty()) {
        rows.push_back({std::exchange(name, ""), std::exchange(stream_count, ""),
                        FormatRelays(route.at("relays")), JoinTexts(route.at("roles")),
                        std::string(GetText(route, "state")), FormatMilliseconds(route, "rtt_ms")});
      }
    }
  }
  PrintTable(rows);
}

void PrintStreams(const json::array& streams) {
  constexpr size_t kMaxRowCount = 10;
  Rows rows = {{"BUSIEST STREAMS", "SENDS AS", "SENT", "RECEIVED"}};
  for (size_t index = 0; index < std::min(streams.size(), kMaxRowCount); ++index) {
    const json::value& stream = streams[index];
    rows.push_back(
        {fmt::format("{}{}{}", GetText(stream, "service"),
                     stream.at("opener") == true ? "." : " from ", GetText(stream, "peer")),
         std::string(GetText(stream, "class")), FormatByteCount(GetNumber(stream, "bytes_sent")),
         FormatByteCount(GetNumber(stream, "bytes_received"))});
  }
  PrintTable(rows);
}

void PrintStatus(const json::value& status) {
  fmt::print("{} ({}), vantage {}, {}\n", GetText(status, "name"), GetText(status, "role"),
             GetText(status, "version"),
             status.at("health") == "ok" ? "ready" : GetText(status, "health"));
  fmt::print("Mesh:      {} members, {} links, {} sessions, {} streams\n",
             GetNumber(status, "member_count"), GetNumber(status, "link_count"),
             GetNumber(status, "session_count"), GetNumber(status, "stream_count"));
  fmt::print("Uplink:    {}\n", FormatAccess(status.at("access"), "uplink", "send_mbit"));
  fmt::print("Downlink:  {}\n", FormatAccess(status.at("access"), "downlink", "receive_mbit"));
  fmt::print("CPU:       {}\n", FormatCpu(status.at("cpu")));
  fmt::print("Relayed:   {} circuits, {} this month\n", GetNumber(status, "relayed_circuit_count"),
             FormatByteCount(GetNumber(status, "relayed_bytes_this_month")));
  if (const json::value& policy = status.at("policy");
      policy.at("version") != 0 || !policy.at("problems").as_array().empty()) {
    const std::string problems = JoinTexts(policy.at("problems"), "; ");
    fmt::print("Policy:    version {}{}{}\n", GetNumber(policy, "version"),
               problems.empty() ? "" : "; ", problems);
  }
  for (const json::value& mirror : status.at("mirrors").as_array()) {
    const std::string_view problem = GetText(mirror, "problem");
    fmt::print("Mirror:    {} from {}: {}{}{}\n", GetText(mirror, "path"), GetText(mirror, "from"),
               GetText(mirror, "state"), problem.empty() ? "" : "; ", problem);
  }
  const json::array& findings = status.at("diagnosis").as_array();
  if (findings.empty()) {
    fmt::print("Limit:     unknown; no hop that this node measures is full\n");
  }
  for (const json::value& finding : findings) {
    fmt::print("Limit:     {}\n", GetText(finding, "detail"));
  }
  PrintLinks(status.at("links").as_array());
  PrintSessions(status.at("sessions").as_array());
  PrintStreams(status.at("streams").as_array());
}

void AppendRouteRows(Rows& rows, std::string_view title, const json::value& route) {
  const std::string name = fmt::format("{}: {}", title, FormatRelays(route.at("relays")));
  if (route.at("working") != true) {
    rows.push_back({name, "no answer"});
    return;
  }
  rows.push_back({name, FormatMilliseconds(route, "base_rtt_ms")});
  for (const json::value& hop : route.at("hops").as_array()) {
    rows.push_back({fmt::format("  {} -> {}", GetText(hop, "from"), GetText(hop, "to")),
                    FormatMilliseconds(hop, "base_rtt_ms"), FormatQueueing(hop), FormatLoss(hop)});
  }
}

std::string FormatLatency(const json::value& latency) {
  return fmt::format("min/median/max {:.1f}/{:.1f}/{:.1f} ms over {} round trips",
                     GetNumber(latency, "min_ms"), GetNumber(latency, "median_ms"),
                     GetNumber(latency, "max_ms"), GetNumber(latency, "sample_count"));
}

void PrintPing(const json::value& ping) {
  fmt::print("{} idle:   {}\n", GetText(ping, "node"), FormatLatency(ping.at("latency")));
  Rows rows = {{"ROUTE", "BASE RTT", "QUEUE OUT/IN", "LOSS OUT/IN"}};
  AppendRouteRows(rows, "in use", ping.at("route"));
  if (!ping.at("route").at("relays").as_array().empty()) {
    AppendRouteRows(rows, "for comparison", ping.at("direct"));
  }
  if (!ping.at("standby").is_null()) {
    AppendRouteRows(rows, "standby", ping.at("standby"));
  }
  if (const json::value& load = ping.at("load"); !load.is_null()) {
    json::array bulk_routes;
    for (const json::value& relays : load.at("bulk_routes").as_array()) {
      bulk_routes.emplace_back(FormatRelays(relays));
    }
    fmt::print("{} loaded: {}, beside a pull of {:.1f} Mbit/s ({})\n", GetText(ping, "node"),
               FormatLatency(load.at("latency")), GetNumber(load, "goodput_mbit"),
               JoinTexts(bulk_routes, "; "));
    AppendRouteRows(rows, "under load", load.at("route"));
  }
  PrintTable(rows);
}

void PrintMembers(const json::value& list) {
  const json::array& members = list.at("members").as_array();
  fmt::print("{} members{}\n", members.size(),
             list.at("complete") == true ? "" : " known to this node; no office answered");
  Rows rows = {{"NAME", "ROLE", "VERSION", "CERTIFICATE EXPIRES", "LAST CONTACT"}};
  for (const json::value& member : members) {
    const json::value& age = member.at("last_contact_s");
    rows.push_back(
        {std::string(GetText(member, "name")), std::string(GetText(member, "role")),
         std::string(GetText(member, "version")),
         std::string(GetText(member, "certificate_expiry")),
         age.is_null() ? "unknown" : fmt::format("{:.0f} s ago", age.to_number<double>())});
  }
  PrintTable(rows);
}

std::string FormatRate(const json::value& rate) {
  return rate.is_null() ? "?" : fmt::format("{:.1f}", rate.to_number<double>());
}

void PrintMembersHealth(const json::value& list) {
  const json::array& members = list.at("members").as_array();
  fmt::print("{} members, worst first; the latest policy is {}{}\n", members.size(),
             GetNumber(list, "policy_version"),
             list.at("complete") == true ? "" : "; this office has not caught up yet");
  Rows rows = {{"NAME", "VERSION", "MBIT/S UP/DOWN", "RTT", "LOSS", "NAT", "POLICY", "PROBLEM"}};
  for (const json::value& member : members) {
    std::vector<std::string>& row = rows.emplace_back(rows.front().size(), "-");
    row[0] = GetText(member, "name");
    row[1] = GetText(member, "version");
    if (const json::value& health = member.at("health"); !health.is_null()) {
      row[2] =
          FormatRate(health.at("uplink_mbit")) + " / " + FormatRate(health.at("downlink_mbit"));
      row[3] = FormatMilliseconds(health, "rtt_ms");
      row[4] = fmt::format("{:.1f} %", 100 * GetNumber(health, "loss"));
      row[5] = GetText(health, "nat");
      row[6] = fmt::format("{}", GetNumber(health, "policy_version"));
    }
    row.back() = GetText(member, "problem");
  }
  PrintTable(rows);
}

struct Query {
  // Of the control command.
  std::string name;
  void (*print)(const json::value& response);
  json::object request;
};

// Makes `command` print the daemon's response to a control command.
void SetReportAction(Command command, const std::function<Result<Query>()>& build_query) {
  command.SetConfigAction([=, is_json = AddJsonFlag(command)](const Config& config) {
    return build_query().and_then([&](const Query& query) {
      return CallDaemon(config.socket_path, query.name, query.request)
          .map([&](const json::object& report) {
            *is_json ? PrintJson(report) : query.print(report);
          });
    });
  });
}

struct PingOptions {
  std::string node;
  bool with_load = false;
};

Result<Query> BuildPingQuery(const PingOptions& options) {
  return ParseNodeName(options.node).map([&](const std::string& node) {
    return Query{"ping", PrintPing, {{"node", node}, {"load", options.with_load}}};
  });
}

}  // namespace

void AddReportCommands(Command root) {
  const auto node = std::make_shared<std::string>();
  Command status =
      root.AddSubcommand("status", "Show this node's links, routes and what limits them");
  AddNodeOption(status, *node);
  SetReportAction(status, [node] {
    return node->empty() ? Query{"status", PrintStatus}
                         : Query{"inspect", PrintStatus, {{"node", *node}}};
  });

  const auto options = std::make_shared<PingOptions>();
  SetReportAction(
      root.AddSubcommand("ping", "Measure the route to a node beside the direct path, hop by hop")
          .AddOption("NODE", options->node, "The node's name", Command::Presence::kRequired)
          .AddFlag("--load", options->with_load, "Also measure beside a bulk pull"),
      [options] { return BuildPingQuery(*options); });

  const auto shows_health = std::make_shared<bool>(false);
  SetReportAction(
      root.AddSubcommand("members", "List the members of the mesh")
          .AddFlag("--health", *shows_health, "Show rates, loss and problems; on an office"),
      [shows_health] {
        return *shows_health ? Query{"members_health", PrintMembersHealth}
                             : Query{"members", PrintMembers};
      });
}

}  // namespace vantage
