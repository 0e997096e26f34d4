#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/policy.h"
#include "daemon/daemon_view.h"
#include "enrolment/policy_editor.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Keeps the latest policy that this node can parse, also across restarts, and adds it to the
// owner's configuration. Serves the control commands "apply_policy" and "policy".
class PolicyService {
 public:
  // Loads the saved policy. `change_callback` runs from a timer if HasChanged().
  PolicyService(const DaemonView& daemon, LocalApiServer& server,
                std::function<void()> change_callback);

  // True if the policy or this node's groups have changed since the latest MergeConfig().
  bool HasChanged() const { return GetInputs() != inputs_; }
  Config MergeConfig(const Config& owner);
  // Logs the problems that are new. Call it after the result of MergeConfig() has been applied.
  void ReportProblems();

  // Of the policy that is in effect, or 0.
  uint64_t GetVersion() const;
  std::vector<std::string> ListProblems() const;
  // The "policy" of a status report.
  boost::json::object DescribeState() const;
  // Adds the latest document and its origin.
  boost::json::object DescribePolicy() const;

 private:
  // What MergeConfig() depends on, apart from the owner's configuration.
  struct Inputs {
    // Null unless a policy is in effect.
    std::shared_ptr<const SignedPolicy> policy;
    std::vector<std::string> groups;

    bool operator==(const Inputs&) const = default;
  };

  Result<> LoadPolicy(ByteView saved);
  void UpdateValidPolicy();
  Inputs GetInputs() const;
  void CommitPolicy(const boost::json::object& request, const ControlReply& reply);
  boost::json::array CountRuleMembers(const Policy& policy) const;

  DaemonView daemon_;
  Directory& directory_;
  const RevocationSet& revocations_;
  std::optional<PolicyEditor> editor_;
  // The latest policy that this node could parse, or null, and its rules.
  std::shared_ptr<const SignedPolicy> valid_policy_;
  Policy rules_;
  // The latest policy that this node has tried to parse, and the error.
  std::shared_ptr<const SignedPolicy> parsed_policy_;
  std::string parse_problem_;
  // As of the latest MergeConfig().
  Inputs inputs_;
  std::vector<std::string> rule_problems_;
  std::vector<std::string> owner_keys_;
  std::vector<std::string> reported_problems_;
  Timer change_timer_;
};

}  // namespace vantage
