#pragma once

#include <string>
#include <vector>

#include "daemon/daemon_view.h"

namespace vantage {

// A condition that keeps this node from acting as a member. It fails the health check and
// `vantage doctor`.
struct MembershipProblem {
  // The name of the check in `vantage doctor`.
  std::string check;
  std::string detail;
  std::string fix;

  bool operator==(const MembershipProblem&) const = default;
};

// The root cause comes first.
std::vector<MembershipProblem> ListMembershipProblems(const DaemonView& daemon);

// Logs those of `problems` that `logged_problems` lacks, and then replaces that list.
void LogNewProblems(std::vector<MembershipProblem> problems,
                    std::vector<MembershipProblem>& logged_problems);

// Logs each problem when it appears.
class MembershipProblemLogger {
 public:
  explicit MembershipProblemLogger(const DaemonView& daemon);

 private:
  void CheckProblems();

  DaemonView daemon_;
  std::vector<MembershipProblem> problems_;
  Timer timer_;
};

}  // namespace vantage
