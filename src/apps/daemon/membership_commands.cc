#include "daemon/membership_commands.h"

#include <spdlog/spdlog.h>

#include <array>
#include <boost/algorithm/hex.hpp>

#include "daemon/json_values.h"
#include "directory/administration.h"
#include "directory/name_reserver.h"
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
constexpr std::chrono::days kExpiredListingTime{30};

json::object DescribeName(const DaemonView& daemon, const std::string& name,
                          const NameReport& report) {
  const Certificate& own_certificate = daemon.identity.certificate;
  Directory& directory = daemon.node.GetRouter().GetDirectory();
  const ReplicaHealth health = directory.GetCatchUpMonitor().GetHealth();
  return {{"office", report.is_office},
          {"ca_fingerprint", std::to_string(ComputeFingerprint(daemon.identity.ca_key.bytes))},
          {"lost_revocations",
           own_certificate.role == Role::kOffice && !health.is_new && !health.is_intact},
          {"new_office", health.is_new},
          {"disconnects_node",
           (own_certificate.name == name || own_certificate.DependsOnOffice(name)) &&
               !directory.GetReplica().GetOffices().empty()},
          {"answered", report.has_answer},
          {"offices", ToJsonArray(report.offices)},
          {"silent_offices", ToJsonArray(report.silent_offices)},
          {"home_count_complete", report.is_home_count_complete},
          {"member", report.has_unrevoked_certificate},
          {"issued_by_ca", report.is_issued_by_ca},
          {"latest_issued_at", report.latest_issued_at.time_since_epoch().count()},
          {"dependent_home_count", report.dependent_home_count},
          {"dependent_addition_count", report.dependent_addition_count},
          {"dependent_policy", report.has_dependent_policy},
          {"group_change_count", report.group_change_count},
          {"spreading_changes", report.is_spreading_changes},
          {"voter", report.is_voter},
          {"retired", report.is_retired},
          {"open_token",
           report.open_invitation_id != 0 ? FormatInvitationId(report.open_invitation_id) : ""},
          {"other_signer", report.has_other_signer}};
}

Result<Bytes> DecodeHexField(const json::object& request, std::string_view key) {
  Bytes decoded;
  try {
    boost::algorithm::unhex(GetString(request, key), std::back_inserter(decoded));
  } catch (const boost::algorithm::hex_decode_error&) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not hexadecimal", key);
  }
  return decoded;
}

void InspectName(const DaemonView& daemon, const json::object& request, const ControlReply& reply) {
  const Result<std::string> name = NormalizeName(GetString(request, "name"));
  const Result<Bytes> revocation = DecodeHexField(request, "revocation");
  if (!name || !revocation) {
    reply(tl::unexpected(name ? revocation.error() : name.error()));
    return;
  }
  daemon.node.GetRouter().GetAdministration().InspectName(
      {*name, *revocation},
      request.contains("quick") ? kQuickInspectionTimeout : kFullInspectionTimeout,
      [daemon, name, reply](const NameReport& report) {
        reply(DescribeName(daemon, *name, report));
      });
}

Result<> CheckIssuedCertificate(const DaemonView& daemon, const Certificate& certificate) {
  const MemberStore& members = daemon.node.GetMembers();
  return certificate.VerifyChain(members.GetCaKey(), members.GetCache())
      .and_then([&] { return members.CheckCertificate(certificate, /*now=*/WallTime()); })
      .and_then([&] { return daemon.node.GetRouter().GetDirectory().CheckOwnMembership(); });
}

void CheckCertificate(const DaemonView& daemon, const json::object& request,
                      const ControlReply& reply) {
  const Result<Certificate> certificate =
      DecodeHexField(request, "certificate").and_then(Certificate::Decode);
  if (const Result<> valid = certificate.and_then(std::bind_front(CheckIssuedCertificate, daemon));
      !valid) {
    reply(tl::unexpected(valid.error()));
    return;
  }
  const bool reserves_name = request.contains("reserve") && request.at("reserve") == true;
  const json::value* seconds = request.if_contains("revoked_until");
  const WallTime revoked_until(
      std::chrono::seconds(seconds != nullptr && seconds->is_int64()
                               ? std::clamp<int64_t>(seconds->get_int64(), 0, UINT32_MAX)
                               : 0));
  const auto describe = [](const std::pair<std::string, ReservationResponse>& answer) {
    return json::object{
        {"stored", json::array(1, json::string(answer.first))},
        {"not_stored", json::array()},
        {"other_issued_at", answer.second.other_issued_at.time_since_epoch().count()}};
  };
  daemon.node.GetRouter().GetNameReserver().Reserve(
      {certificate->Encode(), !reserves_name, revoked_until},
      [reply, describe](const auto& answer) { reply(answer.map(describe)); });
}

void StoreRevocation(Router& router, const json::object& request, const ControlReply& reply) {
  const Result<Bytes> revocation = DecodeHexField(request, "revocation");
  if (!revocation) {
    reply(tl::unexpected(revocation.error()));
    return;
  }
  router.Revoke(*revocation, [reply](const Result<RevocationReport>& result) {
    reply(result.map([](const RevocationReport& report) {
      return json::object{{"stored", ToJsonArray(report.stored)},
                          {"not_stored", ToJsonArray(report.not_stored)}};
    }));
  });
}

Result<json::object> ListInvitations(const DaemonView& daemon) {
  Directory& directory = daemon.node.GetRouter().GetDirectory();
  const MemberLog& log = directory.GetLog();
  if (daemon.identity.certificate.role != Role::kOffice) {
    return MakeError(ErrorCode::kDenied, "only an office holds the invitations");
  }
  const Registry& registry = log.GetRegistry();
  std::vector<Invitation> invitations = registry.ListInvitations();
  std::erase_if(invitations, [&](const Invitation& invitation) {
    return invitation.terms.expires_at + kExpiredListingTime < daemon.runtime.GetWallTime();
  });
  std::ranges::stable_sort(
      invitations, {}, [](const Invitation& invitation) { return invitation.terms.expires_at; });
  const auto describe = [&](const Invitation& invitation) {
    constexpr std::array kStateNames = {"open", "used_up", "expired", "cancelled", "revoked"};
    const InvitationState state =
        GetInvitationState(invitation, registry, daemon.node.GetMembers().GetRevocations(),
                           daemon.runtime.GetWallTime());
    // Each office that has signed for a member has its own entry.
    std::vector<Certificate> uses = registry.ListUses(invitation.id);
    std::set<std::string> names;
    std::erase_if(uses, [&](const Certificate& use) { return !names.insert(use.name).second; });
    return json::object{{"id", FormatInvitationId(invitation.id)},
                        {"state", kStateNames.at(static_cast<size_t>(state))},
                        {"office", invitation.office},
                        {"name", invitation.terms.name},
                        {"groups", ToJsonArray(invitation.terms.groups)},
                        {"expires", FormatWallTime(invitation.terms.expires_at)},
                        {"uses", invitation.terms.max_use_count},
                        {"use_count", registry.GetUseCount(invitation.id)},
                        {"members", ToJsonArray(uses, &Certificate::name)}};
  };
  return log.CheckWritable().map([&] {
    return json::object{{"complete", directory.IsLogComplete()},
                        {"invitations", ToJsonArray(invitations, describe)}};
  });
}

}  // namespace

void AddMembershipCommands(LocalApiServer& server, const DaemonView& daemon) {
  Router& router = daemon.node.GetRouter();
  server.AddCommand("inspect_name", std::bind_front(InspectName, daemon));
  // The signature of the certificate or the revocation authorizes these two.
  server.AddCommand("check_certificate", std::bind_front(CheckCertificate, daemon));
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
        reply(router.GetDirectory()
                  .GetLog()
                  .CheckOverride()
                  .map([] { return json::object(); })
                  .map_error([](Error error) {
                    error.message = "this node is ready, but does not vote: " + error.message;
                    return error;
                  }));
      },
      Privilege::kAdministrator);
}

}  // namespace vantage
