#include "config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <sstream>

#include "base/text.h"
#include "config/path_overlap.h"
#include "config/service_hosts.h"
#include "config/table_reader.h"
#include "config/token_redaction.h"
#include "config/toml_text.h"
#include "congestion/circuit_controller.h"
#include "crypto/hash.h"
#include "io/durable_file.h"
#include "io/socket.h"
#include "io/socket_address.h"
#include "io/system.h"
#include "io/timed_call.h"

namespace vantage {
namespace {

constexpr size_t kMaxFileSize = size_t{4} << 20;
constexpr uint16_t kDefaultProxyPort = 1080;
constexpr uint16_t kDefaultMetricsPort = 9400;
constexpr size_t kMaxSeedCount = 256;
// The socket is bound as /proc/self/fd/NN/NAME, and sockaddr_un holds 107 bytes.
constexpr size_t kMaxSocketNameSize = 90;
constexpr Duration kMinShareTimeout = 100ms;
constexpr double kMaxRetentionDays = 36'500;
constexpr std::string_view kDefaultSocketName = "vantage.sock";

Result<SocketAddress> ParseListenAddress(std::string_view text) {
  return HostPort::Parse(text).and_then([](const HostPort& parsed) -> Result<SocketAddress> {
    if (parsed.host == "localhost") {
      return SocketAddress::FromIpv4(kLoopbackIpv4, parsed.port);
    }
    if (const std::optional<SocketAddress> address = parsed.GetAddress()) {
      return *address;
    }
    return MakeError(ErrorCode::kInvalidArgument, "{} is not an IP address",
                     QuoteText(parsed.host));
  });
}

// True if a socket that is bound to `wildcard` also occupies the IP address of `address`.
bool CoversAddress(const SocketAddress& wildcard, const SocketAddress& address) {
  return IsUnspecified(wildcard) &&
         (wildcard.IsIpv4() == address.IsIpv4() || (address.IsIpv4() && IsDualStackDefault()));
}

// The wildcard of `listen` and `listen_tcp` always covers both address families.
std::vector<SocketAddress> ListBoundAddresses(const SocketAddress& address) {
  return IsUnspecified(address) ? std::vector{SocketAddress::FromIpv4(kAnyIpv4, address.port),
                                              SocketAddress{.port = address.port}}
                                : std::vector{address};
}

Result<std::string> ParseServiceName(std::string_view text) {
  Result<std::string> name = NormalizeName(text);
  if (name && name->starts_with(kReservedServicePrefix)) {
    return MakeError(ErrorCode::kInvalidArgument, "names that start with {} are reserved",
                     QuoteText(kReservedServicePrefix));
  }
  return name;
}

Protocol ReadProtocol(TableReader& table) {
  return static_cast<Protocol>(table.ReadChoice("protocol", {"tcp", "udp"}).value_or(0));
}

template <typename Parser>
std::string ReadUniqueName(TableReader& table, Parser parse, std::set<std::string>& names) {
  const std::optional<std::string> name = table.ReadString("name", parse);
  if (name && !names.insert(*name).second) {
    table.AddError("name", fmt::format("{} is defined twice", QuoteText(*name)));
  }
  return name.value_or("");
}

std::optional<Duration> ReadStallTimeout(TableReader& table) {
  const std::optional<double> seconds = table.ReadNumber("stall_timeout_s", 1, 86'400);
  return seconds ? std::optional(FromSeconds(*seconds)) : std::nullopt;
}

// Its checks have one deadline, because many shares can be on one stalled file server.
class ShareChecker {
 public:
  Result<> CheckShare(const ShareConfig& share, const Config& config,
                      const std::filesystem::path& config_path) const {
    const auto check = [share, state_directory = config.state_directory,
                        socket_path = config.socket_path, config_path] {
      return CheckSharePath(share, state_directory, socket_path, config_path);
    };
    return RunCheck(check);
  }

  Result<> CheckMirror(const MirrorConfig& mirror, const Config& config) const {
    return RunCheck([mirror, config] { return CheckMirrorContent(mirror, config); });
  }

  Result<> RunCheck(const std::function<Result<>()>& check) const {
    return CallWithTimeout(check, std::max(deadline_ - ReadMonotonicClock(), kMinShareTimeout))
        .value_or(Result<>());
  }

 private:
  const Instant deadline_ = ReadMonotonicClock() + kShareTimeout;
};

class ConfigParser {
 public:
  ConfigParser(const toml::table& document, std::filesystem::path path, ShareCheck share_check,
               std::vector<std::string>& errors)
      : root_(document, "",
              {"state_dir", "socket", "listen", "listen_tcp", "seeds", "seed_tcp_port", "service",
               "share", "mirror", "forward", "proxy", "resolver", "metrics", "relay", "limits",
               "policy", "tuning"},
              errors),
        path_(std::move(path)),
        share_check_(share_check) {}
  explicit ConfigParser(TableReader rule) : root_(std::move(rule)), is_rule_(true) {}

  Config ParseRule() && {
    ReadMirrors();
    ReadForwards();
    ReadProxy();
    ReadRelay();
    ReadLimits();
    return std::move(config_);
  }

  Config Parse() && {
    root_.Require({"state_dir"});
    config_.file_path = path_;
    config_.state_directory = ReadPath(root_, "state_dir").value_or("");
    config_.socket_path =
        ReadPath(root_, "socket").value_or(config_.state_directory / kDefaultSocketName);
    if (const size_t size = config_.socket_path.filename().string().size();
        size == 0 || size > kMaxSocketNameSize) {
      root_.AddError("socket", fmt::format("the file name has {} bytes, but must have 1 to {}",
                                           size, kMaxSocketNameSize));
    } else if (const std::filesystem::path& path = config_.socket_path;
               path.filename() == "." || path.filename() == ".." ||
               (path / "").lexically_normal() ==
                   (config_.state_directory / "").lexically_normal()) {
      root_.AddError("socket", fmt::format("{} is a directory", QuoteText(path.string())));
    }
    config_.listen = root_.ReadString("listen", ParseListenAddress)
                         .value_or(SocketAddress::FromIpv4(kAnyIpv4, kDefaultMeshPort));
    listen_addresses_[{Protocol::kUdp, config_.listen.port}] = ListBoundAddresses(config_.listen);
    config_.seeds = root_.ReadStringArray("seeds", HostPort::Parse);
    if (config_.seeds.size() > kMaxSeedCount) {
      root_.AddError("seeds", fmt::format("{} seeds exceed the limit of {}", config_.seeds.size(),
                                          kMaxSeedCount));
    }
    ReadTcpKeys();
    ReadServices();
    ReadShares();
    ReadMirrors();
    ReadForwards();
    ReadProxy();
    ReadResolver();
    ReadMetrics();
    ReadRelay();
    ReadLimits();
    ReadPolicyTable();
    ReadTuning();
    return std::move(config_);
  }

 private:
  std::optional<std::filesystem::path> ReadPath(TableReader& table, std::string_view key) {
    const auto parse = [this](std::string_view text) -> Result<std::filesystem::path> {
      if (text.empty() || text.find('\0') != std::string_view::npos) {
        return MakeError(ErrorCode::kInvalidArgument, "{} is not a path", QuoteText(text));
      }
      std::filesystem::path path = path_.parent_path() / text;
      if (is_rule_ && (path.has_root_path() || std::ranges::count(path, "..") > 0 ||
                       path.lexically_normal() == ".")) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "{} must be relative and without \"..\": it is below each node's "
                         "policy.mirror_directory",
                         QuoteText(text));
      }
      return path;
    };
    return table.ReadString(key, parse);
  }

  // Returns a lexically normal path, which is empty if `key` is absent.
  std::filesystem::path ReadNormalPath(TableReader& table, std::string_view key) {
    const std::filesystem::path path = ReadPath(table, key).value_or("");
    if (share_check_ == ShareCheck::kPerformed && std::ranges::count(path, "..") != 0) {
      ShareChecker()
          .RunCheck([path] { return CheckNormalForm(path); })
          .or_else([&](const Error& error) { table.AddError(key, error.message); });
    }
    return path.lexically_normal();
  }

  SocketAddress ReadListenAddress(TableReader& table, Protocol protocol, uint16_t default_port) {
    const SocketAddress address =
        table.ReadString("listen", ParseListenAddress)
            .value_or(SocketAddress::FromIpv4(kLoopbackIpv4, default_port));
    if (address.port == 0) {
      return address;
    }
    std::vector<SocketAddress>& others = listen_addresses_[{protocol, address.port}];
    const auto conflict = std::ranges::find_if(others, [&](const SocketAddress& other) {
      return other == address || CoversAddress(other, address) || CoversAddress(address, other);
    });
    if (conflict == others.end()) {
      others.push_back(address);
    } else {
      table.AddError("listen", fmt::format("{} is used twice: another listener has {}",
                                           address.ToString(), conflict->ToString()));
    }
    return address;
  }

  // For a socket whose users act as this node.
  SocketAddress ReadGuardedListenAddress(TableReader& table, Protocol protocol,
                                         uint16_t default_port) {
    const SocketAddress address = ReadListenAddress(table, protocol, default_port);
    const bool allows_remote = table.ReadBoolean("allow_remote").value_or(false);
    if (is_rule_ && (allows_remote || !IsLoopback(address))) {
      table.AddError(allows_remote ? "allow_remote" : "listen",
                     "a policy can listen on loopback only; only a node's own configuration can "
                     "lend its identity to other hosts");
    } else if (!allows_remote && !IsLoopback(address)) {
      table.AddError("listen",
                     fmt::format("{} is not a loopback address; listening there lends this node's "
                                 "identity to other hosts and needs allow_remote = true",
                                 address.ToString()));
    }
    return address;
  }

  void ReadTcpKeys() {
    config_.seed_tcp_port =
        static_cast<uint16_t>(root_.ReadInteger("seed_tcp_port", 1, 65'535).value_or(0));
    config_.listen_tcp = root_.ReadString("listen_tcp", ParseListenAddress);
    if (config_.listen_tcp) {
      listen_addresses_[{Protocol::kTcp, config_.listen_tcp->port}] =
          ListBoundAddresses(*config_.listen_tcp);
    }
  }

  void ReadServices() {
    std::set<std::string> names;
    HostTable claims;
    for (TableReader& table : root_.ReadTableArray("service", ListServiceKeys())) {
      config_.services.push_back(ReadService(table, names, claims));
    }
  }

  void ReadShares() {
    const ShareChecker checker;
    std::set<std::string> names;
    for (TableReader& table : root_.ReadTableArray(
             "share",
             {"name", "path", "allow", "allow_write", "retention_days", "peer_distribution"})) {
      table.Require({"name", "path", "allow"});
      config_.shares.push_back({
          .name = ReadUniqueName(table, NormalizeName, names),
          .path = ReadPath(table, "path").value_or(""),
          .allow = table.ReadStringArray("allow", AccessRule::Parse),
          .allow_write = table.ReadStringArray("allow_write", AccessRule::Parse),
          .retention_days = table.ReadNumber("retention_days", 0, kMaxRetentionDays)
                                .value_or(ShareConfig().retention_days),
          .allows_peers = table.ReadBoolean("peer_distribution").value_or(true),
      });
      if (share_check_ == ShareCheck::kSkipped) {
        continue;
      }
      if (const Result<> status = checker.CheckShare(config_.shares.back(), config_, path_);
          !status) {
        table.AddError("path", status.error().message);
      }
    }
  }

  MirrorConfig ReadMirror(TableReader& table) {
    table.Require({"from", "path"});
    const std::filesystem::path path = ReadNormalPath(table, "path");
    MirrorConfig mirror{
        .from = table.ReadString("from", RemotePath::Parse).value_or(RemotePath{}),
        .path = path.has_filename() ? path : path.parent_path(),
        .deletes_extra_entries = table.ReadBoolean("delete").value_or(false),
        .allows_empty_source = table.ReadBoolean("allow_empty_source").value_or(false),
        .exclude_patterns = table.ReadStringArray(
            "exclude", [](std::string_view text) { return Result<std::string>(text); }),
        .hours = table.ReadString("hours", HourRange::Parse)};
    if (const auto rate =
            table.ReadNumber("max_rate_mbit", kMinTransferRateMbit, kMaxTransferRateMbit)) {
      mirror.max_rate = Bandwidth::FromMbps(*rate);
    }
    if (const Result<> status = is_rule_ ? CheckRuleExcludePatterns(mirror.exclude_patterns)
                                         : CheckUserExcludePatterns(mirror.exclude_patterns);
        !status) {
      table.AddError("exclude", status.error().message);
    }
    return mirror;
  }

  void ReadMirrors() {
    const ShareChecker checker;
    for (TableReader& table :
         root_.ReadTableArray("mirror", {"from", "path", "delete", "allow_empty_source", "exclude",
                                         "max_rate_mbit", "hours"})) {
      if (config_.mirrors.size() == kMaxMirrorCount) {
        root_.AddError("mirror", fmt::format("there may be at most {} tables", kMaxMirrorCount));
        return;
      }
      MirrorConfig mirror = ReadMirror(table);
      CheckMirrorSource(mirror, config_).or_else([&](const Error& error) {
        table.AddError("from", error.message);
      });
      if (mirror.path.empty()) {
        continue;
      }
      Result<> status = CheckMirrorsAreNotNested(mirror, config_);
      if (status && share_check_ == ShareCheck::kPerformed) {
        status = checker.CheckMirror(mirror, config_);
      }
      status.or_else([&](const Error& error) { table.AddError("path", error.message); });
      config_.mirrors.push_back(std::move(mirror));
    }
  }

  void ReadForwards() {
    for (TableReader& table :
         root_.ReadTableArray("forward", {"listen", "to", "allow_remote", "protocol"})) {
      table.Require({"listen", "to"});
      const Protocol protocol = ReadProtocol(table);
      config_.forwards.push_back({
          .listen = ReadGuardedListenAddress(table, protocol, /*default_port=*/0),
          .to = table.ReadString("to", ServiceAddress::Parse).value_or(ServiceAddress{}),
          .protocol = protocol,
      });
    }
  }

  void ReadProxy() {
    if (std::optional<TableReader> table = root_.ReadTable("proxy", {"listen", "allow_remote"})) {
      config_.proxy_listen = ReadGuardedListenAddress(*table, Protocol::kTcp, kDefaultProxyPort);
    }
  }

  void ReadResolver() {
    std::optional<TableReader> table = root_.ReadTable("resolver", {"domains", "listen"});
    if (!table) {
      return;
    }
    table->Require({"domains"});
    config_.resolver = {.domains = table->ReadStringArray("domains", NormalizeDomain)};
    if (const SocketAddress address = ReadListenAddress(*table, Protocol::kUdp, /*default_port=*/0);
        !IsLoopback(address)) {
      table->AddError("listen", "expected a loopback address, because the answers are such");
    } else if (address.port != 0) {
      config_.resolver->listen = address;
    }
  }

  void ReadMetrics() {
    if (std::optional<TableReader> table = root_.ReadTable("metrics", {"listen"})) {
      config_.metrics_listen = ReadListenAddress(*table, Protocol::kTcp, kDefaultMetricsPort);
    }
  }

  void RecordLimitKeys(const TableReader& table) {
    std::ranges::move(table.ListKeys(),
                      std::inserter(config_.limit_keys, config_.limit_keys.end()));
  }

  void ReadRelay() {
    std::optional<TableReader> table =
        root_.ReadTable("relay", {"enabled", "max_rate_mbit", "monthly_quota_gb"});
    if (!table) {
      return;
    }
    RecordLimitKeys(*table);
    config_.relay.enabled = table->ReadBoolean("enabled").value_or(true);
    if (const auto rate = table->ReadNumber("max_rate_mbit", 0.01, 1e6)) {
      config_.relay.max_rate = Bandwidth::FromMbps(*rate);
    }
    if (const auto quota = table->ReadNumber("monthly_quota_gb", 0, 1e9)) {
      config_.relay.monthly_quota_bytes = static_cast<uint64_t>(*quota * 1e9);
    }
  }

  void ReadLimits() {
    std::optional<TableReader> table = root_.ReadTable(
        "limits", {"max_streams", "stall_timeout_s", "access_log_mb", "max_isolation_s"});
    if (!table) {
      return;
    }
    RecordLimitKeys(*table);
    if (const auto count = table->ReadInteger("max_streams", 1, 16'777'216)) {
      config_.max_streams = *count;
    }
    if (const auto size_mb = table->ReadInteger("access_log_mb", 0, 1'000'000)) {
      config_.max_access_log_size = static_cast<uint64_t>(*size_mb) * 1'000'000;
    }
    config_.stall_timeout = ReadStallTimeout(*table);
    if (const auto seconds = table->ReadInteger("max_isolation_s", 60, 365 * 86'400)) {
      config_.max_isolation = std::chrono::seconds(*seconds);
    }
  }

  void ReadPolicyTable() {
    if (std::optional<TableReader> table =
            root_.ReadTable("policy", {"enabled", "mirror_directory", "service_networks"})) {
      config_.policy_mirror_directory = ReadNormalPath(*table, "mirror_directory");
      config_.policy_service_networks =
          table->ReadStringArray("service_networks", IpNetwork::Parse);
      config_.accepts_policy = table->ReadBoolean("enabled").value_or(true);
    }
  }

  void ReadTuning() {
    root_.VisitFreeFormTable("tuning", [this](std::string_view name, std::string_view value) {
      return config_.tuning.Set(name, value).and_then([&] {
        return name == "controller" ? CheckControllerName(value) : Result<>();
      });
    });
  }

  TableReader root_;
  // Absolute.
  std::filesystem::path path_;
  ShareCheck share_check_ = ShareCheck::kSkipped;
  bool is_rule_ = false;
  Config config_;
  // Keyed by protocol and port.
  std::map<std::pair<Protocol, uint16_t>, std::vector<SocketAddress>> listen_addresses_;
};

std::string FormatJson(const toml::table& document) {
  std::ostringstream text;
  text << toml::json_formatter(document);
  return std::move(text).str();
}

std::string ComputeSettingsDigest(toml::table document) {
  document.erase("state_dir");
  document.erase("socket");
  return document.empty()
             ? ""
             : fmt::format("{:016x}", ComputeFingerprint(AsBytes(FormatJson(document))));
}

}  // namespace

Result<Config> LoadConfig(const std::filesystem::path& path, ShareCheck share_check) {
  // A reload would find it empty.
  if (std::error_code error; std::filesystem::is_fifo(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is a pipe; expected a file", path.string());
  }
  const Result<Bytes> content = ReadBoundedFile(path, kMaxFileSize);
  if (!content) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", content.error().message);
  }
  return ParseConfig(AsText(*content), path, share_check);
}

Result<Config> ParseConfig(std::string_view text, const std::filesystem::path& path,
                           ShareCheck share_check) {
  Result<toml::table> document = ParseTomlDocument(text, path);
  if (!document) {
    return tl::unexpected(document.error());
  }
  std::vector<std::string> errors;
  Config config =
      ConfigParser(*document, std::filesystem::absolute(path), share_check, errors).Parse();
  if (!errors.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{}",
                     RedactJoinTokens(fmt::format("{}", fmt::join(errors, "\n"))));
  }
  config.settings_json = RedactJoinTokens(FormatJson(*document));
  config.settings_digest = ComputeSettingsDigest(std::move(*document));
  return config;
}

Config ReadRuleTables(const TableReader& rule) { return ConfigParser(rule).ParseRule(); }

std::vector<std::string_view> ListServiceKeys() {
  return {"name",           "target",
          "allow",          "class",
          "protocol",       "stall_timeout_s",
          "hostnames",      "ports",
          "proxy_protocol", "proxy_protocol_groups"};
}

ServiceConfig ReadService(TableReader& table, std::set<std::string>& names, HostTable& claims) {
  table.Require({"name", "allow"});
  ServiceConfig service{
      .name = ReadUniqueName(table, ParseServiceName, names),
      .allow = table.ReadStringArray("allow", AccessRule::Parse),
      .stream_class = static_cast<StreamClass>(
          table.ReadChoice("class", {"auto", "interactive", "bulk"}).value_or(0)),
      .protocol = ReadProtocol(table),
      .stall_timeout = ReadStallTimeout(table),
  };
  ReadServiceHosts(table, service, claims);
  return service;
}

std::optional<std::filesystem::path> FindSocketPath(const std::filesystem::path& path) {
  const Bytes content = ReadBoundedFile(path, kMaxFileSize).value_or(Bytes());
  std::istringstream lines(NarrowUtf16(AsText(content)));
  toml::table document;
  std::string valid_text;
  // The top-level keys precede the first table. A line that does not parse is skipped.
  for (std::string line; std::getline(lines >> std::ws, line) && !line.starts_with('[');) {
    line += '\n';
    try {
      if (const toml::table keys = ParseToml(line, path);
          keys.contains("state_dir") || keys.contains("socket")) {
        document = ParseToml(valid_text + line, path);
        valid_text += line;
      }
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  if (document.empty()) {
    return std::nullopt;
  }
  std::vector<std::string> errors;
  const Config config =
      ConfigParser(document, std::filesystem::absolute(path), ShareCheck::kSkipped, errors).Parse();
  return config.socket_path.is_absolute() ? std::optional(config.socket_path) : std::nullopt;
}

Result<> CheckMirrorSource(const MirrorConfig& mirror, const Config& config) {
  if (mirror.from.IsAnycast() &&
      std::ranges::count(config.shares, mirror.from.share, &ShareConfig::name) != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this node offers share {} too, so it could follow its own copy; name the "
                     "node that has the original",
                     QuoteText(mirror.from.share));
  }
  return {};
}

Result<> CheckOverlaps(const Config& config) {
  const ShareChecker checker;
  Result<> status;
  for (auto share = config.shares.begin(); status && share != config.shares.end(); ++share) {
    status = checker.RunCheck([share = *share, state_directory = config.state_directory] {
      return CheckShareAvoidsState(share, state_directory);
    });
  }
  for (auto mirror = config.mirrors.begin(); status && mirror != config.mirrors.end(); ++mirror) {
    status =
        checker.RunCheck([mirror = *mirror, config] { return CheckMirrorPath(mirror, config); });
  }
  return status.map_error([&](const Error& error) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}: {}; the daemon runs without that mirror or share",
                             config.file_path.string(), error.message)};
  });
}

Result<> CheckShares(const std::vector<ShareConfig>& shares, const Config& config,
                     const std::filesystem::path& config_path) {
  const ShareChecker checker;
  for (const ShareConfig& share : shares) {
    if (Result<> status = checker.CheckShare(share, config, config_path); !status) {
      return status;
    }
  }
  return {};
}

}  // namespace vantage
