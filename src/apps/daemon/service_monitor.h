#pragma once

#include <functional>
#include <vector>

#include "base/timer.h"
#include "daemon/daemon_view.h"
#include "daemon/membership_problems.h"
#include "daemon/share_probe.h"

namespace vantage {
namespace transfer {
class ShareServer;
}  // namespace transfer

// Finds the lasting local causes for which a member in good standing fails requests: a server that
// does not run, a share that the daemon cannot use, and a membership log without a quorum. It logs
// each when it appears, starts such a server again, and never waits for a disk.
class ServiceMonitor {
 public:
  ServiceMonitor(const DaemonView& daemon, transfer::ShareServer& shares,
                 transfer::MirrorService& mirrors);

  // Call after a change of the configuration.
  void ProbeShares() { share_probe_.StartProbes(daemon_.config); }
  // Runs `callback` once every server has started or failed.
  void WaitForServers(std::function<void(const Result<>& status)> callback);
  // Ends the probes and restarts.
  void Stop() { timer_.Cancel(); }
  bool WaitForProbes(Duration timeout) const { return share_probe_.WaitForProbes(timeout); }

  std::vector<MembershipProblem> ListProblems() const;

 private:
  // Fails if a thread or listener that the configuration needs is missing.
  Result<> CheckServers() const;
  void RunChecks();
  void CompleteWaits();

  DaemonView daemon_;
  transfer::ShareServer& shares_;
  transfer::MirrorService& mirrors_;
  ShareProbe share_probe_;
  Instant next_probe_time_ = kDistantPast;
  // The consecutive checks that found no quorum. Unlike a time, it omits a pause of the process.
  int no_quorum_count_ = 0;
  std::vector<MembershipProblem> logged_problems_;
  std::vector<std::function<void(const Result<>& status)>> waits_;
  Timer timer_;
  Timer wait_timer_;
};

}  // namespace vantage
