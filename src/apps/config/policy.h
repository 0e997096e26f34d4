#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "config/config.h"

// The mesh's policy, and what it adds to a node's configuration. docs/policy.md describes both.

namespace vantage {

// A [[rule]], or a [[service]] with its offices as `members`.
struct PolicyRule {
  bool HasMember(const CertificateClaims& member) const;

  // Of its header.
  size_t line = 0;
  AccessList members;
  // Only the fields of the tables that a rule may have are meaningful.
  Config tables;
};

struct Policy {
  // Those with a service are last.
  std::vector<PolicyRule> rules;
};

// An error names `path`, the line and the key.
Result<Policy> ParsePolicy(std::string_view text, const std::filesystem::path& path);

struct PolicyOutcome {
  Config config;
  // Each names a part of a rule that does not apply, and the cause.
  std::vector<std::string> problems;
  // The keys of the rules, such as "relay.enabled", whose value the owner's file decides.
  std::vector<std::string> owner_keys;
};

// Adds the rules that name `member` to the configuration of its owner. The owner's settings precede
// every rule, and a later rule precedes an earlier one. Performs no I/O.
PolicyOutcome ApplyPolicy(const Config& owner, const Policy& policy,
                          const CertificateClaims& member);

}  // namespace vantage
