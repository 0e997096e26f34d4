#include "daemon/config_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "io/host_info.h"
#include "io/socket.h"

namespace vantage {
namespace {

std::map<std::string_view, const ServiceConfig*> IndexServices(
    const std::vector<ServiceConfig>& configured) {
  std::map<std::string_view, const ServiceConfig*> services;
  for (const ServiceConfig& service : configured) {
    services[service.name] = &service;
  }
  return services;
}

}  // namespace

Result<> KeepStartupKeys(const Config& running, Config& loaded) {
  std::vector<std::string_view> changed_keys;
  const auto keep_key = [&](std::string_view key, auto member) {
    if (std::exchange(loaded.*member, running.*member) != running.*member) {
      changed_keys.push_back(key);
    }
  };
  keep_key("state_dir", &Config::state_directory);
  keep_key("socket", &Config::socket_path);
  keep_key("listen", &Config::listen);
  keep_key("listen_tcp", &Config::listen_tcp);
  keep_key("tuning", &Config::tuning);
  if (!changed_keys.empty()) {
    return MakeError(ErrorCode::kIo, "the change of {} needs a restart",
                     fmt::join(changed_keys, " and "));
  }
  return {};
}

void EndRemovedAccess(const std::vector<ServiceConfig>& previous,
                      const std::vector<ServiceConfig>& current, StreamHost& streams) {
  if (previous == current) {
    return;
  }
  const auto old_services = IndexServices(previous);
  const auto new_services = IndexServices(current);
  streams.RecheckIncomingStreams(
      [&](const StreamRequest& request, const Certificate& peer) -> Result<> {
        const std::string_view name = request.service;
        const ServiceConfig* before = old_services.contains(name) ? old_services.at(name) : nullptr;
        const ServiceConfig* after = new_services.contains(name) ? new_services.at(name) : nullptr;
        if (after != nullptr && !IsAllowed(after->allow, peer)) {
          return MakeError(ErrorCode::kDenied,
                           R"(node "{}" was removed from the allow list of service "{}")",
                           peer.name, name);
        }
        if (before != nullptr && (before->protocol == Protocol::kUdp || before->is_from_policy) &&
            (after == nullptr || after->protocol != before->protocol ||
             after->target != before->target || request.has_stale_host ||
             !after->AcceptsPort(request.port))) {
          return MakeError(ErrorCode::kReset, R"(service "{}" was reconfigured)", name);
        }
        return {};
      });
}

Result<> CheckRole(const Config& config, Role role) {
  if (!SupportsServerFeatures() &&
      (role == Role::kOffice || !config.shares.empty() || config.resolver)) {
    return MakeError(ErrorCode::kInvalidArgument, "an office, [[share]] and [resolver] need Linux");
  }
  if (role != Role::kOffice && config.listen_tcp) {
    return MakeError(ErrorCode::kInvalidArgument, "only an office may have listen_tcp");
  }
  for (const ServiceConfig& service : config.services) {
    if (role != Role::kOffice && !service.hostnames.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       R"(service "{}" has hostnames, which only an office may claim)",
                       service.name);
    }
  }
  return {};
}

Result<> CheckListenAddresses(const Config& config) {
  std::vector<SocketAddress> addresses = {config.listen, config.listen_tcp.value_or(config.listen),
                                          config.proxy_listen.value_or(config.listen),
                                          config.metrics_listen.value_or(config.listen)};
  std::ranges::transform(config.forwards, std::back_inserter(addresses), &ForwardConfig::listen);
  for (const auto& [protocol, address] : config.policy_listeners) {
    std::erase(addresses, address);
  }
  std::set<IpAddress> checked_ips;
  for (const SocketAddress& address : addresses) {
    if (checked_ips.insert(address.ip).second && IsUnassignedAddress(address)) {
      return MakeError(ErrorCode::kIo, "the listen address {} is not assigned to this host",
                       address.ToString());
    }
  }
  return {};
}

}  // namespace vantage
