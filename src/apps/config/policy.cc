#include "config/policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "base/text.h"
#include "config/path_overlap.h"
#include "config/service_hosts.h"
#include "config/table_reader.h"
#include "config/toml_text.h"
#include "io/socket_address.h"
#include "membership/signed_policy.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

template <auto Field>
void CopyLimit(const Config& rule, Role /*role*/, Config& config) {
  config.*Field = rule.*Field;
}

// For a default that protects the owner.
template <auto Field>
void LowerLimit(const Config& rule, Role /*role*/, Config& config) {
  config.*Field = std::min(config.*Field, rule.*Field);
}

template <auto Field>
void CopyRelayLimit(const Config& rule, Role /*role*/, Config& config) {
  config.relay.*Field = rule.relay.*Field;
}

void LowerQuota(const Config& rule, Role role, Config& config) {
  config.relay.monthly_quota_bytes =
      std::min(rule.relay.monthly_quota_bytes.value_or(UINT64_MAX),
               role == Role::kHome ? kDefaultHomeQuotaBytes : UINT64_MAX);
}

struct Limit {
  std::string_view key;
  void (*apply)(const Config& rule, Role role, Config& config);
};

constexpr std::array<Limit, 7> kLimits = {{
    {"relay.enabled", CopyRelayLimit<&RelayConfig::enabled>},
    {"relay.max_rate_mbit", CopyRelayLimit<&RelayConfig::max_rate>},
    {"relay.monthly_quota_gb", LowerQuota},
    {"limits.max_streams", LowerLimit<&Config::max_streams>},
    {"limits.access_log_mb", LowerLimit<&Config::max_access_log_size>},
    {"limits.stall_timeout_s", CopyLimit<&Config::stall_timeout>},
    {"limits.max_isolation_s", CopyLimit<&Config::max_isolation>},
}};

bool IsOverlapping(const SocketAddress& own, const SocketAddress& added) {
  return own.port == added.port && (own == added || IsUnspecified(own));
}

bool HasListener(const Config& config, Protocol protocol, const SocketAddress& address) {
  const auto is_overlapping = [&](const std::optional<SocketAddress>& own) {
    return own && IsOverlapping(*own, address);
  };
  return (protocol == Protocol::kUdp
              ? is_overlapping(config.listen) ||
                    is_overlapping(config.resolver.value_or(ResolverConfig()).listen)
              : is_overlapping(config.listen_tcp) || is_overlapping(config.proxy_listen) ||
                    is_overlapping(config.metrics_listen)) ||
         std::ranges::any_of(config.forwards, [&](const ForwardConfig& forward) {
           return forward.protocol == protocol && is_overlapping(forward.listen);
         });
}

// Programs that have resolved a host name to `address` would reach a listener there.
bool IsResolverAddress(const Config& config, const SocketAddress& address) {
  return config.resolver && address.IsIpv4() &&
         IsHostAddress(ByteReader(ByteView(address.ip).last(sizeof(uint32_t))).ReadU32());
}

// A listener there would take the port of the owner's server while that is down, and the service's
// users would then act as this node. A name may resolve to a loopback address, and any target may
// be an address of this host.
bool MayBeTarget(const ServiceConfig& service, Protocol protocol, const SocketAddress& address) {
  if (!service.target || service.protocol != protocol) {
    return false;
  }
  const bool has_port = service.target->port != 0
                            ? service.target->port == address.port
                            : std::ranges::any_of(service.ports, [&](const PortRange& range) {
                                return range.Contains(address.port);
                              });
  const std::optional<SocketAddress> target = service.target->GetAddress();
  return has_port &&
         (!target || target->ip == address.ip || IsUnspecified(*target) || IsUnspecified(address));
}

// The service's users would act as this node.
bool MayTargetOwnListener(const ServiceConfig& service, const Config& config) {
  return IsResolverAddress(config, service.target.value().GetAddress().value()) ||
         (config.proxy_listen && MayBeTarget(service, Protocol::kTcp, *config.proxy_listen)) ||
         std::ranges::any_of(config.forwards, [&](const ForwardConfig& forward) {
           return MayBeTarget(service, forward.protocol, forward.listen);
         });
}

PolicyRule ReadServiceRule(TableReader& table) {
  table.Require({"offices", "target"});
  const auto parse_office = [](std::string_view name) {
    return AccessRule::Parse(fmt::format("node:{}", name));
  };
  PolicyRule rule{table.GetLine(), table.ReadStringArray("offices", parse_office)};
  std::set<std::string> names;
  HostTable claims;
  ServiceConfig& service = rule.tables.services.emplace_back(ReadService(table, names, claims));
  service.is_from_policy = true;
  if (service.target && !service.target->GetAddress()) {
    table.AddError("target", fmt::format("{} is no IP address, so an office cannot compare it with "
                                         "its policy.service_networks",
                                         QuoteText(service.target->host)));
  }
  return rule;
}

// Takes the rules from the last to the first, and adds what no earlier call has set.
class RuleMerger {
 public:
  RuleMerger(const Config& owner, const CertificateClaims& member)
      : owner_(owner),
        member_(member),
        outcome_{owner},
        host_claims_(BuildHostTable(owner.services)) {}

  void AddRule(const PolicyRule& rule) {
    Config& config = outcome_.config;
    for (const ServiceConfig& service : rule.tables.services) {
      AddService(service).or_else([&](const Error& error) {
        AddProblem(rule, fmt::format("no service {}: {}", QuoteText(service.name), error.message));
      });
    }
    for (const ForwardConfig& forward : rule.tables.forwards) {
      if (std::ranges::count(owner_.forwards, forward) == 0 &&
          ClaimAddress(rule, "forward", forward.protocol, forward.listen)) {
        config.forwards.push_back(forward);
      }
    }
    if (const std::optional<SocketAddress>& address = rule.tables.proxy_listen) {
      if (owner_.proxy_listen) {
        owner_keys_.insert("proxy.listen");
      } else if (!config.proxy_listen && ClaimAddress(rule, "proxy", Protocol::kTcp, *address)) {
        config.proxy_listen = address;
      }
    }
    for (const MirrorConfig& mirror : rule.tables.mirrors) {
      AddMirror(mirror).or_else([&](const Error& error) {
        AddProblem(rule, fmt::format("no mirror at {}: {}", QuoteText(mirror.path.string()),
                                     error.message));
      });
    }
    for (const Limit& limit : kLimits) {
      const std::string key(limit.key);
      if (!rule.tables.limit_keys.contains(key)) {
        continue;
      }
      if (owner_.limit_keys.contains(key)) {
        owner_keys_.insert(key);
      } else if (config.limit_keys.insert(key).second) {
        limit.apply(rule.tables, member_.role, config);
      }
    }
  }

  PolicyOutcome Finish() && {
    outcome_.owner_keys.assign(owner_keys_.begin(), owner_keys_.end());
    return std::move(outcome_);
  }

 private:
  void AddProblem(const PolicyRule& rule, std::string_view problem) {
    outcome_.problems.push_back(fmt::format("rule at line {}: {}", rule.line, problem));
  }

  Result<> AddService(const ServiceConfig& service) {
    const SocketAddress target = service.target.value().GetAddress().value();
    if (std::ranges::none_of(owner_.policy_service_networks,
                             [&](const IpNetwork& network) { return network.Contains(target); })) {
      return MakeError(ErrorCode::kDenied, "this node's policy.service_networks lacks {}",
                       service.target.value().host);
    }
    if (MayTargetOwnListener(service, owner_)) {
      return MakeError(ErrorCode::kDenied,
                       "its target may be a forward, the proxy or a resolver address of this node");
    }
    if (std::ranges::count(owner_.services, service.name, &ServiceConfig::name) != 0) {
      return MakeError(ErrorCode::kDenied, "this node's own configuration has that name");
    }
    std::vector<ServiceConfig>& services = outcome_.config.services;
    if (std::ranges::count(services, service.name, &ServiceConfig::name) != 0) {
      return {};
    }
    return AddHostClaims(service, host_claims_).map([&] { services.push_back(service); });
  }

  Result<> AddMirror(MirrorConfig mirror) {
    // A rule for all members also names the source. It makes no copy, which another of its shares
    // could offer to further members.
    if (mirror.from.node == member_.name) {
      return {};
    }
    if (owner_.policy_mirror_directory.empty()) {
      return MakeError(ErrorCode::kDenied, "this node has no policy.mirror_directory");
    }
    mirror.confinement_directory = owner_.policy_mirror_directory;
    mirror.path = mirror.confinement_directory / mirror.path;
    std::vector<MirrorConfig>& mirrors = outcome_.config.mirrors;
    for (const MirrorConfig& other : mirrors) {
      if (other.path == mirror.path && !other.confinement_directory.empty()) {
        return {};
      }
    }
    if (mirrors.size() >= kMaxMirrorCount) {
      return MakeError(ErrorCode::kOverloaded, "max_mirror_count={}", kMaxMirrorCount);
    }
    return CheckMirrorPathText(mirror, outcome_.config)
        .and_then([&] { return CheckUserExcludePatterns(mirror.exclude_patterns); })
        .and_then([&] { return CheckMirrorSource(mirror, owner_); })
        .map([&] { mirrors.push_back(std::move(mirror)); });
  }

  bool ClaimAddress(const PolicyRule& rule, std::string_view table, Protocol protocol,
                    const SocketAddress& address) {
    const auto may_be_target = [&](const ServiceConfig& service) {
      return MayBeTarget(service, protocol, address);
    };
    if (HasListener(owner_, protocol, address) || IsResolverAddress(owner_, address) ||
        std::ranges::any_of(owner_.services, may_be_target)) {
      AddProblem(rule, fmt::format("no {} at {}, because this node's own configuration uses it",
                                   table, address.ToString()));
      return false;
    }
    // This office runs the server at the port that the rule's other members get for it.
    if (std::ranges::any_of(outcome_.config.services, may_be_target)) {
      return false;
    }
    return outcome_.config.policy_listeners.emplace(protocol, address).second;
  }

  const Config& owner_;
  const CertificateClaims& member_;
  PolicyOutcome outcome_;
  HostTable host_claims_;
  std::set<std::string> owner_keys_;
};

}  // namespace

bool PolicyRule::HasMember(const CertificateClaims& member) const {
  return IsAllowed(members, member) && (tables.services.empty() || member.role == Role::kOffice);
}

Result<Policy> ParsePolicy(std::string_view text, const std::filesystem::path& path) {
  if (text.size() > SignedPolicy::kMaxDocumentSize) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is too large: size={}, max_size={}",
                     path.string(), text.size(), SignedPolicy::kMaxDocumentSize);
  }
  return ParseTomlDocument(text, path).and_then([](const toml::table& document) -> Result<Policy> {
    std::vector<std::string> errors;
    Policy policy;
    TableReader root(document, "", {"rule", "service"}, errors);
    for (TableReader& table : root.ReadTableArray(
             "rule", {"members", "forward", "proxy", "mirror", "relay", "limits"})) {
      table.Require({"members"});
      policy.rules.push_back({table.GetLine(), table.ReadStringArray("members", AccessRule::Parse),
                              ReadRuleTables(table)});
    }
    std::vector<std::string_view> service_keys = ListServiceKeys();
    service_keys.emplace_back("offices");
    for (TableReader& table : root.ReadTableArray("service", service_keys)) {
      policy.rules.push_back(ReadServiceRule(table));
    }
    if (!errors.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{}", fmt::join(errors, "\n"));
    }
    return policy;
  });
}

PolicyOutcome ApplyPolicy(const Config& owner, const Policy& policy,
                          const CertificateClaims& member) {
  RuleMerger merger(owner, member);
  for (const PolicyRule& rule : std::views::reverse(policy.rules)) {
    if (owner.accepts_policy && rule.HasMember(member)) {
      merger.AddRule(rule);
    }
  }
  return std::move(merger).Finish();
}

}  // namespace vantage
