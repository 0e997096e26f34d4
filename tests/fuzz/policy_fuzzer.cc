#include "config/policy.h"
#include "fuzz/fuzz_target.h"
#include "io/socket_address.h"

namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  return {CopyBytes(AsBytes(R"([[rule]]
members = ["*", "group:artists"]
forward = [{listen = "127.0.0.1:9000", to = "assets.any", protocol = "udp", allow_remote = false}]
mirror = [{from = "london:builds/latest", path = "builds/./latest/", delete = true}]
proxy = {listen = "[::1]:1080"}
relay = {enabled = true, max_rate_mbit = 20, monthly_quota_gb = 500}
limits = {max_streams = 200000, stall_timeout_s = 10}
[[service]]
offices = ["london", "home-1"]
name = "assets"
target = "10.1.0.5:443"
allow = ["*"]
hostnames = ["assets.example.com"]
)"))};
}

void RunInput(ByteView input) {
  const Result<Policy> policy = ParsePolicy(AsText(input), "policy.toml");
  if (!policy) {
    CheckInvariant(policy.error().message.starts_with("policy.toml"), "an error names the file");
    return;
  }
  static const Config kOwner = ParseConfig(
                                   "state_dir = 'state'\nrelay = {max_rate_mbit = 5}\n"
                                   "policy = {mirror_directory = '/srv/mirrors', "
                                   "service_networks = ['10.1.0.0/16']}",
                                   "/etc/vantage.toml")
                                   .value();
  const Config config = ApplyPolicy(kOwner, *policy, {.name = "home-1"}).config;
  CheckInvariant(config.relay.max_rate == kOwner.relay.max_rate &&
                     config.relay.monthly_quota_bytes <= kDefaultHomeQuotaBytes &&
                     config.max_streams <= kOwner.max_streams,
                 "a policy keeps the owner's limits");
  CheckInvariant(config.services.empty() && config.shares.empty() &&
                     (!config.proxy_listen || IsLoopback(*config.proxy_listen)) &&
                     std::ranges::all_of(config.forwards, IsLoopback, &ForwardConfig::listen),
                 "a policy offers nothing to other hosts");
  for (const MirrorConfig& mirror : config.mirrors) {
    const std::string path = mirror.path.lexically_normal();
    CheckInvariant(path.starts_with("/srv/mirrors/") && !path.ends_with('/'),
                   "a mirror is below the owner's directory");
  }
  const Config office =
      ApplyPolicy(kOwner, *policy, {.name = "london", .role = Role::kOffice}).config;
  for (const ServiceConfig& service : office.services) {
    CheckInvariant(service.target.value().GetAddress().value().ToString().starts_with("10.1."),
                   "a service's target is in the owner's networks");
  }
}

}  // namespace vantage::fuzz
