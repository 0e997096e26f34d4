#include "daemon/health_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/text.h"
#include "config/token_redaction.h"
#include "daemon/json_values.h"
#include "daemon/policy_service.h"
#include "daemon/status_report.h"
#include "directory/directory.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

// A member that has been silent for longer is probably switched off, and is listed last.
constexpr Duration kMaxSilenceProblemAge = 1h;
// Less loss is within the error of an idle link's measurement, and does not affect the order.
constexpr double kLossStep = 0.01;

// An office's links mostly show the problems of its homes, so they count only between offices.
std::optional<LinkMetrics> FindNearestLink(Router& router) {
  const ControlContext& context = router.GetContext();
  std::vector<NodeId> peers = router.GetDirectory().GetReplica().ListLinkedOffices();
  if (peers.empty() && !context.is_office) {
    peers = context.neighbors.ListNeighbors();
  }
  std::optional<LinkMetrics> nearest;
  for (const NodeId peer : peers) {
    if (const std::optional<LinkMetrics> link = context.FindLink(peer);
        link && (!nearest || link->outbound.base_rtt < nearest->outbound.base_rtt)) {
      nearest = link;
    }
  }
  return nearest;
}

HealthReport CreateHealthReport(const DaemonView& daemon, const PolicyService& policy) {
  Router& router = daemon.node.GetRouter();
  const NodeStatus status = daemon.node.GetStatus();
  const AccessMetrics& access = status.access;
  std::vector<std::string> problems = policy.ListProblems();
  for (std::string& problem : problems) {
    problem.insert(0, "policy: ");
  }
  if (const std::string health = DescribeHealth(daemon, status.ready, /*link_count=*/1);
      health != "ok") {
    problems.insert(problems.begin(), health);
  }
  HealthReport report{
      .uplink_rate = access.uplink_capacity.value_or(access.uplink_bottleneck_bandwidth),
      .downlink_rate = access.downlink_capacity.value_or(access.downlink_bottleneck_bandwidth),
      .send_rate = access.send_rate,
      .receive_rate = access.receive_rate,
      .nat_kind = static_cast<uint8_t>(router.GetDiagnostics().nat_kind),
      .policy_version = policy.GetVersion(),
      .problem = RedactJoinTokens(fmt::format("{}", fmt::join(problems, "; ")))};
  if (const std::optional<LinkMetrics> link = FindNearestLink(router)) {
    report.rtt = link->smoothed_rtt;
    report.loss =
        std::max(link->outbound.loss.GetMeasuredRate(), link->inbound_loss.GetMeasuredRate());
  }
  return report;
}

enum class Condition : uint8_t { kProblem, kWorking, kOffline };

struct MemberHealth {
  const MemberReport* member = nullptr;
  // Null if no office has a report.
  const ListedHealth* listed = nullptr;
  Condition condition = Condition::kOffline;
  std::string problem;

  // The worst member has the least.
  auto GetRank() const {
    const HealthReport unknown;
    const HealthReport& report = listed != nullptr ? listed->report : unknown;
    return std::tuple(condition, -static_cast<int>(report.loss / kLossStep),
                      report.downlink_rate == Bandwidth(), report.downlink_rate, -report.rtt);
  }
};

MemberHealth JudgeMember(const MemberReport& member, const HealthExchange::HealthMap& reports,
                         uint64_t policy_version) {
  const auto found = reports.find(GetNodeId(member.name));
  if (found == reports.end()) {
    const bool has_run = member.role == Role::kOffice ||
                         member.last_contact_age.value_or(Duration::max()) < kMaxSilenceProblemAge;
    return {&member, nullptr, has_run ? Condition::kProblem : Condition::kOffline, "no report"};
  }
  const ListedHealth& listed = found->second;
  if (const std::chrono::seconds age(listed.age_seconds); age > HealthExchange::kMaxReportAge) {
    return {&member, &listed,
            age < kMaxSilenceProblemAge ? Condition::kProblem : Condition::kOffline,
            fmt::format("no report for {} s", listed.age_seconds)};
  }
  std::string problem = MaskUnprintable(listed.report.problem);
  if (problem.empty() && listed.report.policy_version < policy_version) {
    problem = fmt::format("does not have policy {} yet", policy_version);
  } else if (problem.empty() && listed.is_relayed) {
    problem = "has no link to an office, and depends on relays";
  }
  return {&member, &listed, problem.empty() ? Condition::kWorking : Condition::kProblem, problem};
}

json::value DescribeRate(Bandwidth rate) {
  return rate == Bandwidth() ? json::value() : json::value(rate.ToMbps());
}

json::object DescribeMemberHealth(const MemberHealth& health) {
  json::object object{{"name", health.member->name},
                      {"role", GetRoleName(health.member->role)},
                      {"version", health.member->software_version},
                      {"problem", health.problem},
                      {"health", nullptr}};
  if (health.listed != nullptr) {
    const HealthReport& report = health.listed->report;
    const bool is_known_kind = report.nat_kind <= static_cast<uint8_t>(NatKind::kSymmetric);
    object["health"] = {{"age_s", health.listed->age_seconds},
                        {"uplink_mbit", DescribeRate(report.uplink_rate)},
                        {"downlink_mbit", DescribeRate(report.downlink_rate)},
                        {"send_mbit", report.send_rate.ToMbps()},
                        {"receive_mbit", report.receive_rate.ToMbps()},
                        {"rtt_ms", ToMilliseconds(report.rtt)},
                        {"loss", report.loss},
                        {"nat", GetNatKindName(is_known_kind ? static_cast<NatKind>(report.nat_kind)
                                                             : NatKind::kUnknown)},
                        {"relayed", health.listed->is_relayed},
                        {"policy_version", report.policy_version}};
  }
  return object;
}

json::object DescribeMesh(const MemberList& list, const HealthExchange::HealthMap& reports,
                          uint64_t policy_version) {
  std::vector<MemberHealth> members;
  members.reserve(list.members.size());
  for (const MemberReport& member : list.members) {
    members.push_back(JudgeMember(member, reports, policy_version));
  }
  std::ranges::stable_sort(members, {}, &MemberHealth::GetRank);
  return {{"complete", list.is_complete},
          {"policy_version", policy_version},
          {"members", ToJsonArray(members, DescribeMemberHealth)}};
}

// Both requests run at once, so an office that is down costs one timeout.
void ListMeshHealth(Router& router, const ControlReply& reply) {
  struct Job {
    std::optional<Result<MemberList>> list;
    std::optional<HealthExchange::HealthMap> reports;
  };
  const auto job = std::make_shared<Job>();
  const auto finish = [&router, job, reply] {
    if (job->list && job->reports) {
      reply(job->list->map([&](const MemberList& list) {
        return DescribeMesh(list, *job->reports,
                            router.GetDirectory().GetPolicy().GetRank().version);
      }));
    }
  };
  router.ListMembers([job, finish](Result<MemberList> list) {
    job->list = std::move(list);
    finish();
  });
  router.GetDirectory().GetHealthExchange().ListReports(
      [job, finish](HealthExchange::HealthMap reports) {
        job->reports = std::move(reports);
        finish();
      });
}

}  // namespace

void AddHealthCommands(LocalApiServer& server, const DaemonView& daemon,
                       const PolicyService& policy) {
  Router& router = daemon.node.GetRouter();
  router.GetDirectory().GetHealthExchange().Start(
      [daemon, &policy] { return CreateHealthReport(daemon, policy); });
  server.AddCommand("members_health", [&router](const json::object&, const ControlReply& reply) {
    if (router.GetContext().is_office) {
      ListMeshHealth(router, reply);
    } else {
      reply(MakeError(ErrorCode::kDenied, "only an office has the health of every member"));
    }
  });
}

}  // namespace vantage
