#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "base/tuning.h"
#include "base/units.h"
#include "config/host_port.h"
#include "config/ip_network.h"
#include "config/transfer_arguments.h"
#include "membership/access_rule.h"
#include "membership/host_table.h"
#include "membership/lease_duration.h"
#include "membership/name.h"
#include "wire/stream_class.h"

// The configuration file, validated. Names are normalized and paths are absolute.
// docs/configuration.md describes each key.

namespace vantage {

class TableReader;

inline constexpr uint16_t kDefaultMeshPort = 7400;
inline constexpr uint64_t kDefaultHomeQuotaBytes = 100'000'000'000;
// Each has a thread.
inline constexpr size_t kMaxMirrorCount = 64;
// Of the services that Vantage itself offers.
inline constexpr std::string_view kReservedServicePrefix = "vantage-";

struct ServiceConfig {
  std::string name;
  // Absent if a program offers the service through the client library. Port 0 stands for the
  // one of `ports` that a connection names.
  std::optional<HostPort> target;
  AccessList allow;
  StreamClass stream_class = StreamClass::kAuto;
  Protocol protocol = Protocol::kTcp;
  // Replaces Config::stall_timeout at both ends of the service's streams.
  std::optional<Duration> stall_timeout;
  std::vector<std::string> hostnames;
  // The ports under which members reach the service. If empty, `hostnames` have that of `target`.
  std::vector<PortRange> ports;
  bool has_proxy_protocol = false;
  bool has_proxy_groups = true;
  // Its open streams end when the mesh's policy withdraws it.
  bool is_from_policy = false;

  // False if the target has no port of its own, and `ports` lacks the one that a stream names.
  bool AcceptsPort(uint16_t requested_port) const;
  bool operator==(const ServiceConfig&) const = default;
};

struct ResolverConfig {
  // Only the claimed host names in these domains are resolved.
  std::vector<std::string> domains;
  // Where to answer DNS queries.
  std::optional<SocketAddress> listen;

  // `name` is normalized.
  bool AllowsName(std::string_view name) const;

  bool operator==(const ResolverConfig&) const = default;
};

struct ShareConfig {
  std::string name;
  std::filesystem::path path;
  AccessList allow;
  AccessList allow_write;
  // How long the share keeps what a `put` has replaced or deleted.
  double retention_days = 7;
  // `peer_distribution`: readers may also fetch from each other.
  bool allows_peers = true;

  bool operator==(const ShareConfig&) const = default;
};

struct MirrorConfig {
  RemotePath from;
  // Lexically normal, and without a final "/".
  std::filesystem::path path;
  bool deletes_extra_entries = false;
  // Deletes files even for a source that has none, or that is on new storage.
  bool allows_empty_source = false;
  std::vector<std::string> exclude_patterns;
  std::optional<Bandwidth> max_rate;
  // In local time. Absent means always.
  std::optional<HourRange> hours;
  // Unless this is empty, `path` is below it, and no symlink below it is followed.
  std::filesystem::path confinement_directory;

  bool operator==(const MirrorConfig&) const = default;
};

struct ForwardConfig {
  SocketAddress listen;
  ServiceAddress to;
  Protocol protocol = Protocol::kTcp;

  auto operator<=>(const ForwardConfig&) const = default;
};

struct RelayConfig {
  bool enabled = true;
  std::optional<Bandwidth> max_rate;
  // Absent selects the default of the node's role.
  std::optional<uint64_t> monthly_quota_bytes;
};

struct Config {
  std::filesystem::path state_directory;
  // The daemon's Unix socket.
  std::filesystem::path socket_path;
  SocketAddress listen;
  std::optional<SocketAddress> listen_tcp;
  std::vector<HostPort> seeds;
  // Zero if absent.
  uint16_t seed_tcp_port = 0;
  std::vector<ServiceConfig> services;
  std::vector<ShareConfig> shares;
  std::vector<MirrorConfig> mirrors;
  std::vector<ForwardConfig> forwards;
  std::optional<SocketAddress> proxy_listen;
  std::optional<ResolverConfig> resolver;
  std::optional<SocketAddress> metrics_listen;
  RelayConfig relay;
  size_t max_streams = 131'072;
  std::optional<Duration> stall_timeout;
  Duration max_isolation = kDefaultMaxIsolation;
  uint64_t max_access_log_size = 200'000'000;
  Tuning tuning;
  // The keys of [relay] and [limits] that are set, such as "relay.enabled".
  std::set<std::string> limit_keys;
  bool accepts_policy = true;
  // Empty if the policy may not write.
  std::filesystem::path policy_mirror_directory;
  // The only addresses that a service of the policy may have as its target.
  std::vector<IpNetwork> policy_service_networks;
  // The forwards and the proxy that the mesh's policy has added.
  std::set<std::pair<Protocol, SocketAddress>> policy_listeners;
  // The file that holds this configuration.
  std::filesystem::path file_path;
  // Of all keys but `state_dir` and `socket`. Empty for a file that only locates a daemon.
  std::string settings_digest;
  // The file's keys and values, without its comments.
  std::string settings_json;
};

// How long a command or a reload waits for the file systems of the shares.
inline constexpr Duration kShareTimeout = 3s;

// With kPerformed, loading includes CheckShares(). Otherwise it accesses no share's path.
enum class ShareCheck : uint8_t { kSkipped, kPerformed };

// An error names the file, the line and the key.
Result<Config> LoadConfig(const std::filesystem::path& path,
                          ShareCheck share_check = ShareCheck::kSkipped);
// Parses `text` as if it were the content of the file at `path`.
Result<Config> ParseConfig(std::string_view text, const std::filesystem::path& path,
                           ShareCheck share_check = ShareCheck::kSkipped);
// Reads the tables of one rule of a policy, whose listeners must be on loopback. The paths of its
// mirrors stay relative.
Config ReadRuleTables(const TableReader& rule);
// Returns the keys of a [[service]] table.
std::vector<std::string_view> ListServiceKeys();
// `names` and `claims` hold those of the node's earlier services, and gain this one's.
ServiceConfig ReadService(TableReader& table, std::set<std::string>& names, HostTable& claims);
// Reads only the keys that locate the daemon's socket, so that the rest of the file may be invalid.
std::optional<std::filesystem::path> FindSocketPath(const std::filesystem::path& path);
// Fails if a share would let members read the state directory of `config`, or replace it, the
// socket or the file at `config_path`. Passes a share whose file system does not answer within a
// few seconds, because each request repeats the check.
Result<> CheckShares(const std::vector<ShareConfig>& shares, const Config& config,
                     const std::filesystem::path& config_path);
// Fails for the first mirror or share that the daemon would not run because its path overlaps
// another. Passes those on stalled file systems.
Result<> CheckOverlaps(const Config& config);
// Fails if `mirror` could take a share of `config` for its source.
Result<> CheckMirrorSource(const MirrorConfig& mirror, const Config& config);

}  // namespace vantage
