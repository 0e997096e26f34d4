#include "daemon/membership_problems.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/state_store.h"

namespace vantage {
namespace {

constexpr Duration kLogInterval = 2s;

}  // namespace

std::vector<MembershipProblem> ListMembershipProblems(const DaemonView& daemon) {
  std::vector<MembershipProblem> problems;
  for (const auto& [name, error] : daemon.state_store.GetLoadErrors()) {
    problems.push_back({"state", error.message,
                        "The file is left unchanged. Correct its permissions, restore it from a "
                        "backup or move it out of state_dir, then restart the daemon."});
  }
  return problems;
}

MembershipProblemLogger::MembershipProblemLogger(const DaemonView& daemon)
    : daemon_(daemon), timer_(daemon.runtime, [this] { LogNewProblems(); }) {
  LogNewProblems();
}

void MembershipProblemLogger::LogNewProblems() {
  const std::vector<MembershipProblem> previous =
      std::exchange(problems_, ListMembershipProblems(daemon_));
  for (const MembershipProblem& problem : problems_) {
    if (std::ranges::find(previous, problem) == previous.end()) {
      spdlog::error("{}. {}", problem.detail, problem.fix);
    }
  }
  timer_.ArmAfter(kLogInterval);
}

}  // namespace vantage
