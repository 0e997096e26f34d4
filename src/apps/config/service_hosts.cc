#include "config/service_hosts.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "config/table_reader.h"

namespace vantage {
namespace {

HostTable ListClaims(const ServiceConfig& service) {
  HostTable claims;
  for (const PortRange& range : service.ports) {
    claims.push_back({"", service.protocol, range, service.name});
  }
  const uint16_t target_port = service.target ? service.target->port : 0;
  for (const std::string& hostname : service.hostnames) {
    for (const PortRange& range :
         service.ports.empty() ? std::vector{PortRange{target_port, target_port}} : service.ports) {
      claims.push_back({hostname, service.protocol, range, service.name});
    }
  }
  return claims;
}

}  // namespace

bool ServiceConfig::AcceptsPort(uint16_t requested_port) const {
  return !target || target->port != 0 || std::ranges::any_of(ports, [&](const PortRange& range) {
    return range.Contains(requested_port);
  });
}

bool ResolverConfig::AllowsName(std::string_view name) const {
  return name.ends_with(kDomainSuffix) ||
         std::ranges::any_of(domains, [&](const auto& domain) { return IsInDomain(name, domain); });
}

void ReadServiceHosts(TableReader& table, ServiceConfig& service, HostTable& claims) {
  const bool has_ports = table.HasKey("ports");
  service.target =
      table.ReadString("target", has_ports ? HostPort::ParseWithOptionalPort : HostPort::Parse);
  service.hostnames = table.ReadStringArray("hostnames", NormalizeHostname);
  service.ports = table.ReadString("ports", ParsePortRanges).value_or(std::vector<PortRange>());
  service.has_proxy_protocol = table.ReadBoolean("proxy_protocol").value_or(false);
  service.has_proxy_groups = table.ReadBoolean("proxy_protocol_groups").value_or(true);
  if (has_ports && service.name.size() > kMaxNameSizeWithPort) {
    table.AddError("name", fmt::format("the name of a service with ports has at most {} bytes",
                                       kMaxNameSizeWithPort));
  }
  if (!service.hostnames.empty() && !has_ports && !table.HasKey("target")) {
    table.AddError("hostnames", "a service without a target needs ports for its host names");
  }
  if (service.has_proxy_protocol &&
      (service.protocol != Protocol::kTcp || !table.HasKey("target"))) {
    table.AddError("proxy_protocol", "it needs a TCP target");
  }
  AddHostClaims(service, claims).or_else([&](const Error& error) {
    table.AddError(error.code == ErrorCode::kOverloaded ? "name" : "hostnames", error.message);
  });
}

Result<> AddHostClaims(const ServiceConfig& service, HostTable& claims) {
  if (claims.size() + (service.hostnames.size() * std::max<size_t>(service.ports.size(), 1)) +
          service.ports.size() >
      kMaxHostClaimCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "the host names and port ranges of all services exceed {}",
                     kMaxHostClaimCount);
  }
  const size_t previous_count = claims.size();
  for (const HostClaim& claim : ListClaims(service)) {
    const auto conflict = std::ranges::find_if(claims, [&](const HostClaim& other) {
      return other.ports.first <= claim.ports.last && claim.ports.first <= other.ports.last &&
             other.protocol == claim.protocol && other.hostname == claim.hostname;
    });
    if (conflict != claims.end() && !claim.hostname.empty()) {
      Result<> status = MakeError(
          ErrorCode::kInvalidArgument, "{}:{} already belongs to service {}", claim.hostname,
          std::max(claim.ports.first, conflict->ports.first), QuoteText(conflict->service));
      claims.resize(previous_count);
      return status;
    }
    claims.push_back(claim);
  }
  return {};
}

HostTable BuildHostTable(const std::vector<ServiceConfig>& services) {
  HostTable table;
  for (const ServiceConfig& service : services) {
    std::ranges::move(ListClaims(service), std::back_inserter(table));
  }
  std::ranges::sort(table);
  return table;
}

}  // namespace vantage
