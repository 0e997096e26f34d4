#include "daemon/service_monitor.h"

#include <algorithm>
#include <utility>

#include "base/combine_errors.h"
#include "directory/directory.h"
#include "mirror/mirror_service.h"
#include "node/node.h"
#include "routing/router.h"
#include "transfer/share_server.h"

namespace vantage {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kProbeInterval = 5s;
constexpr Duration kServerPollInterval = 5ms;
// As for an office that is cut off, so that the restart of a voter raises no alarm.
constexpr int kNoQuorumAlarmCount = OfficeLease::kAlarmAge / kCheckInterval;

// Fails at a ready office whose log cannot commit.
Result<> CheckQuorum(const DaemonView& daemon) {
  Router& router = daemon.node.GetRouter();
  if (!router.GetContext().is_office || !router.GetDirectory().GetCatchUpMonitor().IsReady()) {
    return {};
  }
  return router.GetDirectory().GetLog().CheckQuorum();
}

}  // namespace

ServiceMonitor::ServiceMonitor(const DaemonView& daemon, transfer::ShareServer& shares,
                               transfer::MirrorService& mirrors)
    : daemon_(daemon),
      shares_(shares),
      mirrors_(mirrors),
      timer_(daemon.runtime, [this] { RunChecks(); }),
      wait_timer_(daemon.runtime, [this] { CompleteWaits(); }) {
  RunChecks();
}

Result<> ServiceMonitor::CheckServers() const {
  if (daemon_.config.shares.empty()) {
    return mirrors_.GetStartStatus();
  }
  return CombineErrors({shares_.GetThread().GetStatus(), mirrors_.GetServerThread().GetStatus(),
                        mirrors_.GetStartStatus()});
}

void ServiceMonitor::WaitForServers(std::function<void(const Result<>& status)> callback) {
  waits_.push_back(std::move(callback));
  CompleteWaits();
}

void ServiceMonitor::CompleteWaits() {
  if (shares_.GetThread().IsStarting() || mirrors_.GetServerThread().IsStarting()) {
    wait_timer_.ArmAfter(kServerPollInterval);
    return;
  }
  const Result<> status = CheckServers();
  for (const auto& callback : std::exchange(waits_, {})) {
    callback(status);
  }
}

std::vector<MembershipProblem> ServiceMonitor::ListProblems() const {
  std::vector<MembershipProblem> problems;
  if (const Result<> status = CheckServers(); !status) {
    problems.push_back({"daemon", status.error().message,
                        "Raise the limit that is reached, or end the programs that use it up. The "
                        "daemon keeps trying."});
  }
  for (std::string& detail : share_probe_.ListProblems()) {
    problems.push_back({"share", std::move(detail),
                        "Check the share's path and disk. The daemon's user must be able to read "
                        "it, and with allow_write to write it."});
  }
  // A membership problem names the cause more exactly.
  if (no_quorum_count_ == kNoQuorumAlarmCount && ListMembershipProblems(daemon_).empty()) {
    if (const Result<> status = CheckQuorum(daemon_); !status) {
      problems.push_back(
          {"quorum", "joins and changes of groups and policy fail: " + status.error().message,
           "Start the voting offices that are down, or revoke those that are gone."});
    }
  }
  return problems;
}

void ServiceMonitor::RunChecks() {
  if (!CheckServers()) {
    shares_.StartThread();
    mirrors_.Reconfigure(daemon_.config);
  }
  if (const Instant now = daemon_.runtime.GetNow(); now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    ProbeShares();
  }
  no_quorum_count_ = CheckQuorum(daemon_) ? 0 : std::min(no_quorum_count_ + 1, kNoQuorumAlarmCount);
  if (no_quorum_count_ > 0) {
    daemon_.node.GetRouter().GetDirectory().GetLog().ProbeMissingVoters();
  }
  LogNewProblems(ListProblems(), logged_problems_);
  timer_.ArmAfter(kCheckInterval);
}

}  // namespace vantage
