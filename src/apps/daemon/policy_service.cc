#include "daemon/policy_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "config/token_redaction.h"
#include "daemon/json_values.h"
#include "enrolment/signer_check.h"
#include "gateway/gateway.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

constexpr std::string_view kPolicyStateName = "policy";
// Stands for the file in the messages about a policy's lines.
constexpr std::string_view kDocumentName = "policy";

}  // namespace

PolicyService::PolicyService(const DaemonView& daemon, LocalApiServer& server,
                             std::function<void()> change_callback)
    : daemon_(daemon),
      directory_(daemon.node.GetRouter().GetDirectory()),
      revocations_(daemon.node.GetMembers().GetRevocations()),
      change_timer_(daemon.runtime, [this, change_callback = std::move(change_callback)] {
        UpdateValidPolicy();
        if (HasChanged()) {
          change_callback();
        }
      }) {
  MemberStore& members = daemon.node.GetRouter().GetContext().members;
  if (daemon.identity.issuer) {
    editor_.emplace(daemon.runtime, daemon.identity, members, directory_);
  }
  daemon.state_store.Load(kPolicyStateName, std::bind_front(&PolicyService::LoadPolicy, this));
  UpdateValidPolicy();
  directory_.GetPolicy().AddChangeCallback([this] { change_timer_.ArmAfter(Duration::zero()); });
  members.AddRevocationCallback(
      [this](const Revocation&) { change_timer_.ArmAfter(Duration::zero()); });
  server.AddCommand("apply_policy", std::bind_front(&PolicyService::CommitPolicy, this),
                    Privilege::kAdministrator);
  server.AddCommand("policy", [this](const json::object&, const ControlReply& reply) {
    json::object report = DescribePolicy();
    report["complete"] = directory_.IsReady();
    reply(report);
  });
}

Result<> PolicyService::LoadPolicy(ByteView saved) {
  const MemberStore& members = daemon_.node.GetMembers();
  return SignedPolicy::Decode(saved).and_then([&](const SignedPolicy& policy) {
    return policy.VerifyChain(members.GetCaKey(), members.GetCache()).and_then([&] {
      if (Result<Policy> rules = ParsePolicy(policy.document, kDocumentName)) {
        rules_ = std::move(*rules);
        valid_policy_ = std::make_shared<const SignedPolicy>(policy);
      }
      return directory_.GetPolicy().Add(policy, RevocationSet::Source::kOfficeOrDisk);
    });
  });
}

// A policy from a later release may have keys that this one does not know.
void PolicyService::UpdateValidPolicy() {
  const std::shared_ptr<const SignedPolicy>& latest = directory_.GetPolicy().Get();
  if (std::exchange(parsed_policy_, latest) == latest ||
      (valid_policy_ && *valid_policy_ == *latest)) {
    return;
  }
  Result<Policy> rules = ParsePolicy(latest->document, kDocumentName);
  if (!rules) {
    parse_problem_ = fmt::format(
        "version {} is invalid here, so the previous one stays: {}", latest->version,
        MaskUnprintable(rules.error().message.substr(0, HealthReport::kMaxProblemSize)));
    return;
  }
  parse_problem_.clear();
  rules_ = std::move(*rules);
  valid_policy_ = latest;
  daemon_.state_store.SaveInBackground(kPolicyStateName, latest->Encode());
}

PolicyService::Inputs PolicyService::GetInputs() const {
  if (!valid_policy_ ||
      revocations_.IsDistrusted(valid_policy_->signer, valid_policy_->former_signer)) {
    return {};
  }
  return {valid_policy_, revocations_.GetGroups(daemon_.identity.certificate)};
}

Config PolicyService::MergeConfig(const Config& owner) {
  const Inputs previous = std::exchange(inputs_, GetInputs());
  if (inputs_.policy && inputs_.policy != previous.policy && owner.accepts_policy) {
    spdlog::info("applying policy {} from {}", inputs_.policy->version,
                 inputs_.policy->signer.name);
  }
  CertificateClaims member = daemon_.identity.certificate;
  member.groups = inputs_.groups;
  const Policy no_rules;
  PolicyOutcome outcome = ApplyPolicy(owner, inputs_.policy ? rules_ : no_rules, member);
  rule_problems_ = std::move(outcome.problems);
  owner_keys_ = std::move(outcome.owner_keys);
  directory_.GetHealthExchange().ReportChange();
  return std::move(outcome.config);
}

uint64_t PolicyService::GetVersion() const {
  return inputs_.policy && daemon_.config.accepts_policy ? inputs_.policy->version : 0;
}

std::vector<std::string> PolicyService::ListProblems() const {
  if (parsed_policy_ && !daemon_.config.accepts_policy) {
    return {"this node's configuration has policy.enabled = false"};
  }
  std::vector<std::string> problems;
  if (parsed_policy_ && revocations_.IsAdoptionEnded(parsed_policy_->former_signer)) {
    problems.push_back(fmt::format(
        R"(version {} is suspended, because its first signer is revoked; run "vantage policy apply" again)",
        parsed_policy_->version));
  } else if (parsed_policy_ && revocations_.IsDistrusted(parsed_policy_->signer, std::nullopt)) {
    problems.push_back(fmt::format(
        R"(version {} is suspended, because office {} is revoked; run "vantage policy apply" again)",
        parsed_policy_->version, parsed_policy_->signer.name));
  } else if (!parse_problem_.empty()) {
    problems.push_back(parse_problem_);
  }
  problems.insert(problems.end(), rule_problems_.begin(), rule_problems_.end());
  for (const Error& error : daemon_.gateway.GetPolicyErrors()) {
    problems.push_back(error.message);
  }
  return problems;
}

void PolicyService::ReportProblems() {
  const std::vector<std::string> previous = std::exchange(reported_problems_, ListProblems());
  for (const std::string& problem : reported_problems_) {
    if (!Contains(previous, problem)) {
      spdlog::warn("policy: {}", problem);
    }
  }
  if (previous != reported_problems_) {
    directory_.GetHealthExchange().ReportChange();
  }
}

json::object PolicyService::DescribeState() const {
  return {{"version", GetVersion()},
          {"problems", ToJsonArray(ListProblems())},
          {"owner_keys", ToJsonArray(owner_keys_)}};
}

json::object PolicyService::DescribePolicy() const {
  const std::shared_ptr<const SignedPolicy>& latest = directory_.GetPolicy().Get();
  if (!latest) {
    return {{"version", 0}, {"document", ""}, {"node", DescribeState()}};
  }
  return {{"version", latest->version},
          {"signer", latest->signer.name},
          {"time", FormatWallTime(latest->signed_at)},
          // A document that has not parsed need not be UTF-8.
          {"document", latest == parsed_policy_ && parse_problem_.empty()
                           ? latest->document
                           : MaskUnprintable(latest->document)},
          {"node", DescribeState()}};
}

void PolicyService::CommitPolicy(const json::object& request, const ControlReply& reply) {
  const std::string document(GetString(request, "document"));
  const Result<Policy> rules =
      CheckSigner(daemon_.identity, revocations_).and_then([&]() -> Result<Policy> {
        if (!request.contains("document") || !request.at("document").is_string()) {
          return MakeError(ErrorCode::kInvalidArgument, "the request has no document");
        }
        return CheckNoJoinToken(document, kDocumentName).and_then([&] {
          return ParsePolicy(document, kDocumentName);
        });
      });
  if (!rules) {
    reply(tl::unexpected(rules.error()));
    return;
  }
  editor_.value().CommitDocument(
      document, reply.has_client, [this, reply, rules](const Result<SignedPolicy>& committed) {
        reply(committed.map([&](const SignedPolicy& policy) {
          spdlog::info("committed policy {}", policy.version);
          return json::object{{"version", policy.version}, {"rules", CountRuleMembers(*rules)}};
        }));
      });
}

// A count of 0 shows a misspelt name.
json::array PolicyService::CountRuleMembers(const Policy& policy) const {
  std::map<std::string, Certificate> members;
  const Registry& registry = directory_.GetLog().GetRegistry();
  for (Certificate& certificate : registry.ListCertificates()) {
    if (daemon_.node.GetMembers().CheckCertificate(certificate, daemon_.runtime.GetWallTime()) &&
        !registry.IsRevokedWithOffice(certificate, daemon_.node.GetMembers())) {
      certificate.groups = revocations_.GetGroups(certificate);
      members.try_emplace(certificate.name, certificate);
    }
  }
  return ToJsonArray(policy.rules, [&](const PolicyRule& rule) {
    return json::object{{"line", rule.line},
                        {"member_count", std::ranges::count_if(members, [&](const auto& member) {
                           return rule.HasMember(member.second);
                         })}};
  });
}

}  // namespace vantage
