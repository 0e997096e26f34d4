#include "daemon/group_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "daemon/json_values.h"
#include "enrolment/signer_check.h"
#include "gateway/gateway.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {

namespace json = boost::json;

GroupService::GroupService(const DaemonView& daemon, LocalApiServer& server)
    : daemon_(daemon), access_timer_(daemon.runtime, [this] { EndLostAccess(); }) {
  Router& router = daemon.node.GetRouter();
  if (daemon.identity.issuer) {
    editor_.emplace(daemon.runtime, daemon.identity, router.GetContext().members,
                    router.GetDirectory());
  }
  router.GetContext().members.AddGroupLossCallback([this](const std::set<std::string>& members) {
    if (!members.empty()) {
      affected_members_.insert(members.begin(), members.end());
      access_timer_.ArmAfter(Duration::zero());
    }
  });
  server.AddCommand("change_group", std::bind_front(&GroupService::ChangeMembership, this),
                    Privilege::kAdministrator);
  server.AddCommand(
      "groups",
      [this](const json::object& request, const ControlReply& reply) {
        reply(DescribeGroups(request));
      },
      Privilege::kAdministrator);
}

void GroupService::ChangeMembership(const json::object& request, const ControlReply& reply) {
  const Result<std::string> member = ParseNodeName(GetString(request, "member"));
  const Result<std::string> group = NormalizeName(GetString(request, "group"));
  if (!member || !group) {
    reply(tl::unexpected(member ? group.error() : member.error()));
    return;
  }
  if (!editor_) {
    reply(tl::unexpected(
        CheckSigner(daemon_.identity, daemon_.node.GetMembers().GetRevocations()).error()));
    return;
  }
  const bool is_addition = request.contains("add") && request.at("add") == true;
  const auto describe = [member, group](const RevocationReport& report) {
    return json::object{{"member", *member},
                        {"group", *group},
                        {"stored", ToJsonArray(report.stored)},
                        {"not_stored", ToJsonArray(report.not_stored)}};
  };
  editor_->ChangeMembership(
      *member, *group, is_addition, reply.has_client,
      [this, reply, describe](const Result<Revocation>& change) {
        if (!change) {
          reply(tl::unexpected(change.error()));
          return;
        }
        spdlog::info("{} is {} the group {}", change->name,
                     change->group_change->is_addition ? "now in" : "no longer in",
                     change->group_change->group);
        daemon_.node.GetRouter().Revoke(change->Encode(),
                                        [reply, describe](const Result<RevocationReport>& report) {
                                          reply(report.map(describe));
                                        });
      });
}

Result<json::object> GroupService::DescribeGroups(const json::object& request) const {
  if (daemon_.identity.certificate.role != Role::kOffice) {
    return MakeError(ErrorCode::kDenied, "only an office knows every member");
  }
  const Result<std::string> filter =
      request.contains("group") ? NormalizeName(GetString(request, "group")) : std::string();
  return filter.map([this](const std::string& selected) {
    Directory& directory = daemon_.node.GetRouter().GetDirectory();
    json::array groups;
    for (const auto& [group, members] :
         ListGroups(directory.GetLog().GetRegistry(), daemon_.node.GetMembers(),
                    daemon_.runtime.GetWallTime())) {
      if (selected.empty() || group == selected) {
        groups.push_back(json::object{{"name", group},
                                      {"members", json::array(members.begin(), members.end())}});
      }
    }
    return json::object{{"complete", directory.IsLogComplete()}, {"groups", std::move(groups)}};
  });
}

// A share, a program or a server behind a PROXY header has decided on the groups that it was told,
// so it must decide again.
void GroupService::EndLostAccess() {
  const std::set<std::string> members = std::exchange(affected_members_, {});
  const std::vector<ServiceConfig>& services = daemon_.gateway.GetServices();
  daemon_.node.GetStreams().RecheckIncomingStreams(
      [&](const StreamRequest& request, const Certificate& peer) -> Result<> {
        const std::string_view name = request.service;
        if (!members.contains(peer.name) || IsInternalService(name)) {
          return {};
        }
        const auto service = std::ranges::find(services, name, &ServiceConfig::name);
        if (service != services.end() && !IsAllowed(service->allow, peer)) {
          return MakeError(ErrorCode::kDenied,
                           R"(node "{}" was removed from a group that service "{}" allows)",
                           peer.name, name);
        }
        if (service == services.end() || !service->target || service->has_proxy_protocol) {
          return MakeError(ErrorCode::kReset, R"(the groups of node "{}" have changed)", peer.name);
        }
        return {};
      });
}

}  // namespace vantage
