#include "config/config.h"
#include "fuzz/fuzz_target.h"

namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  return {CopyBytes(AsBytes(R"(state_dir = "state"
listen = "0.0.0.0:7400"
seeds = ["london.example.com:7400", "[2001:db8::1]:7400"]
service = [{name = "a", target = "127.0.0.1:80", allow = ["*"], class = "bulk", protocol = "udp"}]
share = [{name = "builds", path = "/srv", allow = ["group:artists"], allow_write = ["node:a"]}]
forward = [{listen = "127.0.0.1:9000", to = "assets.london", allow_remote = false}]
proxy = {listen = "127.0.0.1:1080"}
metrics = {listen = "127.0.0.1:9400"}
policy = {service_networks = ["10.1.0.0/16", "fd00::1"]}
relay = {enabled = true, max_rate_mbit = 20, monthly_quota_gb = 100}
[limits]
max_streams = 131072
stall_timeout_s = 10
)"))};
}

void RunInput(ByteView input) {
  const Result<Config> config = ParseConfig(AsText(input), "/etc/vantage/vantage.toml");
  if (!config) {
    CheckInvariant(config.error().message.find("vantage.toml") != std::string::npos,
                   "an error names the file");
    return;
  }
  CheckInvariant(config->stall_timeout.value_or(1s) > 0s && config->state_directory.is_absolute(),
                 "a configuration is validated");
  for (const HostPort& seed : config->seeds) {
    CheckInvariant(HostPort::Parse(seed.ToString()).value().ToString() == seed.ToString(),
                   "a seed survives a round trip");
  }
}

}  // namespace vantage::fuzz
