#include "daemon/membership_problems.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "directory/directory.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

constexpr Duration kLogInterval = 2s;

std::optional<MembershipProblem> FindCertificateProblem(const DaemonView& daemon) {
  const Certificate& certificate = daemon.identity.certificate;
  const MemberStore& members = daemon.node.GetMembers();
  const std::string enrol = "Stop the daemon, delete its state_dir, and enrol the machine again";
  if (const Revocation* revocation = members.GetRevocations().FindRevocation(certificate)) {
    return MembershipProblem{
        "certificate",
        revocation->name == certificate.name
            ? "this node's certificate has been revoked"
            : fmt::format(
                  "this node's certificate has been revoked with office {}, which signed it",
                  revocation->name),
        enrol + "."};
  }
  if (!certificate.CheckExpiry(daemon.runtime.GetWallTime())) {
    return MembershipProblem{
        "certificate",
        fmt::format("this node's certificate expired at {}",
                    FormatWallTime(certificate.expires_at)),
        certificate.is_renewable
            ? "Check the clock, and that an office with an intermediate key is up to renew it."
            : enrol + "."};
  }
  if (const MemberRecordPtr record = members.FindRecord(certificate.GetId());
      record && record->GetCertificate().key != certificate.key) {
    return MembershipProblem{"certificate", "another machine has a newer certificate for this name",
                             enrol + " under an unused name."};
  }
  if (daemon.node.GetRouter().GetDirectory().GetOwnRecord().IsCloned()) {
    return MembershipProblem{"certificate", "another machine runs a clone of this node's identity",
                             enrol + " under another name, on all but one of the machines."};
  }
  return std::nullopt;
}

// For an office that is not ready after its startup.
std::optional<MembershipProblem> FindOfficeCatchUpProblem(Directory& directory, NodeId self) {
  const CatchUpMonitor& catch_up = directory.GetCatchUpMonitor();
  const OfficeSet offices = directory.GetReplica().ListMeshOffices(catch_up.IsNew());
  std::vector<std::string> unresolved_names;
  std::vector<std::string> unlinked_names;
  const std::vector<NodeId> linked_offices = directory.GetReplica().ListLinkedOffices();
  for (const auto& [id, office] : offices) {
    if (id != self && catch_up.MayBeRevokedOffline(id)) {
      unresolved_names.push_back(office.name);
    }
    if (id != self && !Contains(linked_offices, id)) {
      unlinked_names.push_back(office.name);
    }
  }
  if (!unresolved_names.empty()) {
    return MembershipProblem{
        "catch-up",
        fmt::format("this office refuses streams: the CA signed revocations of {} with --out, and "
                    "no other office has told this one whether they were published",
                    fmt::join(unresolved_names, ", ")),
        "Make another office reachable. If that does not help, run \"vantage ca publish "
        "--revoke-homes\" here on each file from --out that was published, and then \"vantage "
        "force-ready\"."};
  }
  if (offices.size() == 1 && !catch_up.IsNew() && !catch_up.GetHealth().is_intact) {
    return MembershipProblem{
        "catch-up",
        "this office refuses streams: its saved revocations are missing, damaged or a copy, and it "
        "has not caught up with the mesh",
        "Make another office reachable. If there is none, run \"vantage ca publish "
        "--revoke-homes\" on each file in the CA's revoked/ directory, except those from --out "
        "that were never published, and then \"vantage force-ready\". After a restore, first "
        "cancel every token that is older than the backup."};
  }
  if (!unlinked_names.empty()) {
    return MembershipProblem{
        "catch-up",
        fmt::format("this office refuses streams: it has not caught up with the mesh's revocations "
                    "since it started, and has no link to {}",
                    fmt::join(unlinked_names, ", ")),
        "Start those offices, or revoke those that are gone. A new mesh needs the CA's first "
        "office. \"vantage force-ready\" ends the wait, at the risk of admitting a revoked "
        "member."};
  }
  return std::nullopt;
}

// For an office that is ready.
std::optional<MembershipProblem> FindQuorumProblem(const DaemonView& daemon, Directory& directory) {
  const OfficeLease& lease = directory.GetCatchUpMonitor().GetLease();
  if (lease.GetAge() >= OfficeLease::kAlarmAge) {
    return MembershipProblem{
        "quorum",
        lease.IsValid()
            ? fmt::format("this office is cut off from most of the offices and may miss "
                          "revocations; it stops admitting members after max_isolation_s={}",
                          lease.GetDuration() / 1s)
            : fmt::format("this office refuses streams: it has been cut off from most of the "
                          "offices for max_isolation_s={}",
                          lease.GetDuration() / 1s),
        "Make the other offices reachable, or revoke those that are gone. \"vantage force-ready\" "
        "restarts that time, at the risk of admitting a revoked member."};
  }
  if (const MemberLog& log = directory.GetLog(); daemon.identity.issuer && lease.IsOnlyOffice() &&
                                                 (log.HasLostDisk() || log.GetVoters().empty())) {
    return MembershipProblem{
        "catch-up",
        "this office enrols nobody: its saved invitations and members' names are missing, damaged "
        "or a copy",
        "Wait until every member has connected, and run \"vantage force-ready\": a token can then "
        "take any name that this office does not know. After a restore, first cancel every token "
        "that is older than the backup."};
  }
  return std::nullopt;
}

std::optional<MembershipProblem> FindCatchUpProblem(const DaemonView& daemon) {
  Directory& directory = daemon.node.GetRouter().GetDirectory();
  const CatchUpMonitor& catch_up = directory.GetCatchUpMonitor();
  const Certificate& certificate = daemon.identity.certificate;
  const bool is_office = certificate.role == Role::kOffice;
  // The network checks report the cause at a home that reaches nobody.
  if (catch_up.IsStarting() || (!is_office && daemon.node.GetNeighbors().ListNeighbors().empty())) {
    return std::nullopt;
  }
  if (directory.GetLog().HasLostMajority()) {
    return MembershipProblem{
        "catch-up",
        fmt::format(
            "{}: most of the voting offices that it knows are revoked or expired",
            catch_up.GetHealth().is_ready ? "nobody can join" : "this office refuses streams"),
        "Make any office reachable that was added meanwhile. If there is none, start all remaining "
        "offices, and run \"vantage force-ready\" at one that votes. Any other names those."};
  }
  if (!catch_up.IsReady()) {
    return (is_office ? FindOfficeCatchUpProblem(directory, certificate.GetId()) : std::nullopt)
        .value_or(MembershipProblem{
            "catch-up",
            "this node refuses streams: it has not caught up with the mesh's revocations since it "
            "started",
            "Make an office reachable, other than this node. \"vantage force-ready\" ends the "
            "wait, at the risk of admitting a revoked member."});
  }
  if (is_office) {
    return FindQuorumProblem(daemon, directory);
  }
  if (!catch_up.GetLease().IsValid()) {
    return MembershipProblem{
        "catch-up",
        fmt::format("this node refuses new streams from and to other homes: it has not heard from "
                    "a ready office for {} s",
                    OfficeLease::kHomeDuration / 1s),
        "Make a ready office reachable. \"vantage force-ready\" ends the wait, at the risk of "
        "admitting a revoked member."};
  }
  return std::nullopt;
}

}  // namespace

std::vector<MembershipProblem> ListMembershipProblems(const DaemonView& daemon) {
  std::vector<MembershipProblem> problems;
  if (std::optional<MembershipProblem> problem = FindCertificateProblem(daemon)) {
    problems.push_back(std::move(*problem));
  }
  const bool has_valid_certificate = problems.empty();
  for (const auto& [name, error] : daemon.state_store.GetLoadErrors()) {
    problems.push_back({"state", error.message,
                        "The file is left unchanged. Correct its permissions, restore it from a "
                        "backup or move it out of state_dir, then restart the daemon."});
  }
  if (const std::optional<Error> error = daemon.state_store.FindSaveError()) {
    problems.push_back({"state", "this node cannot save its state: " + error->message,
                        "Make room in state_dir, or repair it. The daemon keeps trying."});
  }
  if (std::optional<MembershipProblem> problem = FindCatchUpProblem(daemon);
      problem && has_valid_certificate) {
    problems.push_back(std::move(*problem));
  }
  return problems;
}

void LogNewProblems(std::vector<MembershipProblem> problems,
                    std::vector<MembershipProblem>& logged_problems) {
  for (const MembershipProblem& problem : problems) {
    if (std::ranges::find(logged_problems, problem) == logged_problems.end()) {
      spdlog::error("{}. {}", problem.detail, problem.fix);
    }
  }
  logged_problems = std::move(problems);
}

MembershipProblemLogger::MembershipProblemLogger(const DaemonView& daemon)
    : daemon_(daemon), timer_(daemon.runtime, [this] { CheckProblems(); }) {
  CheckProblems();
}

void MembershipProblemLogger::CheckProblems() {
  LogNewProblems(ListMembershipProblems(daemon_), problems_);
  timer_.ArmAfter(kLogInterval);
}

}  // namespace vantage
