#include "daemon/membership_commands.h"

#include <spdlog/spdlog.h>

#include <array>
#include <boost/algorithm/hex.hpp>

#include "daemon/json_values.h"
#include "directory/administration.h"
#include "enrolment/certificate_signer.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

// An office that is down must not delay a revocation for long, but the check that follows a
// revocation needs every office's answer.
constexpr Duration kQuickInspectionTimeout = 1500ms;
constexpr Duration kFullInspectionTimeout = 4500ms;

json::object DescribeName(const DaemonView& daemon, const std::string& name,
                          const NameReport& report) {
  const Certificate& own_certificate = daemon.identity.certificate;
  Directory& directory = daemon.node.GetRouter().GetDirectory();
  const ReplicaHealth health = directory.GetCatchUpMonitor().GetHealth();
  return {{"office", report.is_office},
          {"lost_revocations", own_certificate.role == Role::kOffice && !health.is_ready &&
                                   !health.is_new && !health.has_intact_revocations},
          {"disconnects_node",
           (own_certificate.name == name || own_certificate.DependsOnOffice(name)) &&
               !directory.GetReplica().GetOffices().empty()},
          {"answered", report.has_answer},
          {"complete", report.silent_offices.empty()},
          {"offices", ToJsonArray(report.offices)},
          {"silent_offices", ToJsonArray(report.silent_offices)},
          {"home_count_complete", report.is_home_count_complete},
          {"member", report.has_unrevoked_certificate},
          {"issued_by_ca", report.is_issued_by_ca},
          {"latest_issued_at", report.latest_issued_at.time_since_epoch().count()},
          {"dependent_home_count", report.dependent_home_count},
          {"other_signer", report.has_other_signer}};
}

void InspectName(const DaemonView& daemon, const json::object& request, const ControlReply& reply) {
  const Result<std::string> name = NormalizeName(GetString(request, "name"));
  if (!name) {
    reply(tl::unexpected(name.error()));
    return;
  }
  daemon.node.GetRouter().GetAdministration().InspectName(
      *name, request.contains("quick") ? kQuickInspectionTimeout : kFullInspectionTimeout,
      [daemon, name, reply](const NameReport& report) {
        reply(DescribeName(daemon, *name, report));
      });
}

void StoreRevocation(Router& router, const json::object& request, const ControlReply& reply) {
  Bytes revocation;
  try {
    boost::algorithm::unhex(GetString(request, "revocation"), std::back_inserter(revocation));
  } catch (const boost::algorithm::hex_decode_error&) {
    reply(MakeError(ErrorCode::kInvalidArgument, "revocation is not hexadecimal"));
    return;
  }
  router.Revoke(revocation, [reply](const Result<RevocationReport>& result) {
    reply(result.map([](const RevocationReport& report) {
      return json::object{{"stored", ToJsonArray(report.stored)},
                          {"not_stored", ToJsonArray(report.not_stored)}};
    }));
  });
}

Result<json::object> ListInvitations(const DaemonView& daemon) {
  Directory& directory = daemon.node.GetRouter().GetDirectory();
  const LedgerReplica& replica = directory.GetReplica().GetLedger();
  if (daemon.identity.certificate.role != Role::kOffice) {
    return MakeError(ErrorCode::kDenied, "only an office holds the invitations");
  }
  const EnrolmentLedger& ledger = replica.Get();
  std::vector<Invitation> invitations = ledger.ListInvitations();
  std::erase_if(invitations, [&](const Invitation& invitation) {
    return invitation.terms.expires_at + EnrolmentLedger::kRetentionPeriod <
           daemon.runtime.GetWallTime();
  });
  std::ranges::stable_sort(
      invitations, {}, [](const Invitation& invitation) { return invitation.terms.expires_at; });
  const auto describe = [&](const Invitation& invitation) {
    constexpr std::array kStateNames = {"open", "used_up", "expired", "cancelled", "revoked"};
    const InvitationState state =
        GetInvitationState(invitation, ledger, daemon.node.GetMembers().GetRevocations(),
                           daemon.runtime.GetWallTime());
    return json::object{
        {"id", FormatInvitationId(invitation.id)},
        {"state", kStateNames.at(static_cast<size_t>(state))},
        {"office", invitation.office},
        {"name", invitation.terms.name},
        {"groups", ToJsonArray(invitation.terms.groups)},
        {"expires", FormatWallTime(invitation.terms.expires_at)},
        {"uses", invitation.terms.max_use_count},
        {"use_count", ledger.GetUseCount(invitation.id)},
        {"members", ToJsonArray(ledger.ListUses(invitation.id), &Certificate::name)}};
  };
  return replica.CheckWritable().map([&] {
    return json::object{{"complete", directory.GetCatchUpMonitor().IsLedgerCurrent()},
                        {"invitations", ToJsonArray(invitations, describe)}};
  });
}

}  // namespace

void AddMembershipCommands(LocalApiServer& server, const DaemonView& daemon) {
  Router& router = daemon.node.GetRouter();
  server.AddCommand("inspect_name", std::bind_front(InspectName, daemon));
  // The revocation's signature authorizes it.
  server.AddCommand("revoke", std::bind_front(StoreRevocation, std::ref(router)));
  server.AddCommand(
      "invitations",
      [daemon](const json::object&, const ControlReply& reply) { reply(ListInvitations(daemon)); },
      Privilege::kAdministrator);
  server.AddCommand(
      "force_ready",
      [&router](const json::object&, const ControlReply& reply) {
        spdlog::warn("an administrator declared this node's revocations and invitations complete");
        router.GetDirectory().GetCatchUpMonitor().ForceReady();
        reply(json::object());
      },
      Privilege::kAdministrator);
}

}  // namespace vantage
