#include <array>
#include <cmath>
#include <filesystem>
#include <functional>

#include "cli/commands.h"
#include "cli/config_check.h"
#include "cli/doctor.h"
#include "cli/report_format.h"
#include "identity/state_directory.h"
#include "io/mesh_socket.h"
#include "io/system.h"
#include "io/timed_call.h"
#include "local_api/control.h"
#include "wire/link_packet.h"

namespace vantage {
namespace {

namespace json = boost::json;

// Renewal begins at least 60 days before the expiry, so by then it has failed for a month.
constexpr std::chrono::days kExpiryWarningPeriod{30};
constexpr double kMaxClockOffsetSeconds = 60;
// The limit on connections should exceed this count, and the open ones by this factor.
constexpr double kMinSocketCount = 4096;
constexpr double kMinSocketHeadroom = 1.25;

enum class Severity : uint8_t { kOk, kWarning, kError };

class Doctor {
 public:
  void RunChecks(const std::string& config_path) {
    const Result<Config> config = LoadCheckedConfig(config_path);
    if (!config) {
      AddCheck("configuration", Severity::kError, config.error().message,
               "Correct the file, or name another with --config.");
      exit_error_code_ = ErrorCode::kInvalidArgument;
      return;
    }
    const Result<> overlap = CheckOverlaps(*config);
    AddCheck("configuration", overlap ? Severity::kOk : Severity::kError,
             overlap ? config_path + " is valid" : overlap.error().message,
             "Move one of the two directories, and run \"vantage reload\".");
    CheckShares(*config);
    const Result<json::value> status = CallDaemon(config->socket_path, "status");
    if (!status) {
      ExplainMissingStatus(*config, status.error());
      return;
    }
    CheckStatus(*status);
  }

  void CheckStatus(const json::value& status) {
    if (const std::string_view problem = GetText(status, "config_problem"); !problem.empty()) {
      AddCheck("configuration", Severity::kError, std::string(problem),
               "Remove the cause and run \"vantage reload\", or restart the daemon.");
    }
    const std::string_view health = GetText(status, "health");
    AddCheck("daemon", health == "ok" ? Severity::kOk : Severity::kWarning,
             fmt::format("vantage {} is running: {}", GetText(status, "version"), health),
             "See the checks below.");
    for (const json::value& problem : status.at("membership_problems").as_array()) {
      AddProblem(problem);
      // Members refuse this node, so the network checks would report a wrong cause.
      if (problem.at("check") == "certificate") {
        return;
      }
    }
    // A daemon of an earlier release lacks the key.
    if (const json::value* problems = status.as_object().if_contains("service_problems")) {
      std::ranges::for_each(problems->as_array(), std::bind_front(&Doctor::AddProblem, this));
    }
    // A user who may command the daemon need not be able to read its key.
    CheckCertificate(GetText(status, "certificate_expiry"),
                     GetNumber(status, "certificate_remaining_s"));
    CheckPolicy(status.at("policy"));
    const json::value& network = status.at("network");
    CheckReachability(status, network);
    CheckNat(status, network);
    CheckClock(network.at("clock_offset_s"));
    CheckResources(status, network);
    for (const json::value& finding : status.at("diagnosis").as_array()) {
      if (finding.at("cause") == "mtu") {
        CheckMtu(status, finding);
        continue;
      }
      AddCheck("traffic", finding.at("cause") == "stalled" ? Severity::kWarning : Severity::kOk,
               std::string(GetText(finding, "detail")), "Run \"vantage doctor\" on that node too.");
    }
  }

  const json::array& GetChecks() const { return checks_; }

  Result<> PrintReport(bool is_json) const {
    if (is_json) {
      PrintJson({{"ok", error_count_ == 0}, {"checks", checks_}});
    } else {
      std::ranges::for_each(checks_, PrintCheck);
    }
    if (error_count_ > 0) {
      return MakeError(exit_error_code_, "{} of {} checks failed", error_count_, checks_.size());
    }
    return {};
  }

 private:
  static void PrintCheck(const json::value& check) {
    fmt::print("{:8} {:14} {}\n", GetText(check, "result"), GetText(check, "name"),
               GetText(check, "detail"));
    if (!GetText(check, "fix").empty()) {
      fmt::print("{:23} Fix: {}\n", "", GetText(check, "fix"));
    }
  }

  void AddCheck(std::string_view name, Severity severity, const std::string& detail,
                const std::string& fix = "") {
    constexpr std::array kResultNames = {"ok", "warning", "error"};
    error_count_ += severity == Severity::kError ? 1 : 0;
    checks_.push_back(json::object{{"name", name},
                                   {"result", kResultNames.at(static_cast<size_t>(severity))},
                                   {"detail", detail},
                                   {"fix", severity == Severity::kOk ? "" : fix}});
  }

  void AddProblem(const json::value& problem) {
    AddCheck(GetText(problem, "check"), Severity::kError, std::string(GetText(problem, "detail")),
             std::string(GetText(problem, "fix")));
  }

  void CheckShares(const Config& config) {
    for (const ShareConfig& share : config.shares) {
      const auto check_path = [path = share.path]() -> Result<> {
        if (std::error_code error; !std::filesystem::is_directory(path, error)) {
          return MakeError(ErrorCode::kIo, "{} is not an accessible directory", path.string());
        }
        return {};
      };
      if (const std::optional<Result<>> status = CallWithTimeout(check_path, kShareTimeout);
          !status) {
        AddCheck(
            "share", Severity::kWarning,
            fmt::format("{} did not answer within {} s", share.path.string(), kShareTimeout / 1s),
            fmt::format("Check the disk or file server of share {}.", share.name));
      } else if (!*status) {
        AddCheck("share", Severity::kWarning, status->error().message,
                 fmt::format("Create it, or correct the path of share {}.", share.name));
      }
    }
  }

  void ExplainMissingStatus(const Config& config, const Error& error) {
    std::string fix = "The daemon is paused, overloaded or stopping. Read its log, or restart it.";
    if (error.code == ErrorCode::kDenied) {
      fix = "Join that group (\"adduser USER GROUP\") and log in again, or run this with sudo.";
    } else if (error.code == ErrorCode::kUnreachable) {
      CheckStoredIdentity(config);
      fix =
          "Start it with \"vantage run\" or \"systemctl start vantage\". The network checks need "
          "it.";
    }
    AddCheck("daemon", Severity::kError, error.message, fix);
  }

  void CheckStoredIdentity(const Config& config) {
    const Result<Identity> identity = LoadIdentity(config.state_directory);
    if (!identity) {
      AddCheck("certificate", Severity::kError, identity.error().message,
               "Correct state_dir, or run this as the daemon's user.");
      return;
    }
    const WallTime expiry = identity->certificate.expires_at;
    CheckCertificate(FormatWallTime(expiry),
                     std::chrono::duration<double>(expiry - ReadWallClock()).count());
  }

  void CheckCertificate(std::string_view expiry, double remaining_seconds) {
    const std::string fix =
        "Keep the daemon running while an office with an intermediate key is up, which renews it. "
        "Otherwise enrol the node again.";
    if (remaining_seconds <= 0) {
      AddCheck("certificate", Severity::kError, fmt::format("expired at {}", expiry), fix);
      return;
    }
    const bool expires_soon = remaining_seconds < ToSeconds(kExpiryWarningPeriod);
    AddCheck("certificate", expires_soon ? Severity::kWarning : Severity::kOk,
             fmt::format("valid until {}", expiry), fix);
  }

  void CheckPolicy(const json::value& policy) {
    const json::array& problems = policy.at("problems").as_array();
    for (const json::value& problem : problems) {
      AddCheck("policy", Severity::kWarning, std::string(problem.as_string()),
               "Remove the cause on this node, or apply a policy that avoids it.");
    }
    if (problems.empty() && policy.at("version") != 0) {
      AddCheck("policy", Severity::kOk,
               fmt::format("version {} is in effect", GetNumber(policy, "version")));
    }
  }

  void CheckReachability(const json::value& status, const json::value& network) {
    for (const json::value& error : network.at("dns_errors").as_array()) {
      AddCheck("dns", Severity::kWarning, std::string(error.as_string()),
               "Check the seed's name and this host's resolver.");
    }
    const double link_count = GetNumber(status, "link_count");
    for (const json::value& seed : network.at("seeds").as_array()) {
      const std::string_view address = GetText(seed, "address");
      if (seed.at("state") == "no_answer") {
        AddCheck("udp", Severity::kWarning, fmt::format("seed {} does not answer", address),
                 "Check that it runs, and that firewalls pass UDP to that port.");
      } else if (seed.at("state") == "rejected") {
        // While other members accept this node, the cause is at the seed.
        const bool is_seed_fault = link_count > 0 || seed.at("revoked") == true;
        AddCheck("udp", is_seed_fault ? Severity::kWarning : Severity::kError,
                 fmt::format("seed {} is rejected: {}", address, GetText(seed, "detail")),
                 "If that office was revoked, remove it from seeds and run \"vantage reload\". "
                 "Otherwise both nodes need the same protocol version, valid certificates of the "
                 "same CA, and correct clocks.");
      }
    }
    const Severity isolation = status.at("role") == "home" ? Severity::kError : Severity::kWarning;
    AddCheck("udp", link_count > 0 ? Severity::kOk : isolation,
             fmt::format("{} links are up, {} of them to offices", link_count,
                         GetNumber(network, "linked_office_count")),
             "List a running office in seeds, and let firewalls pass UDP, or TCP to the office's "
             "listen_tcp.");
    for (const json::value& link : status.at("links").as_array()) {
      if (status.at("role") == "home" && GetText(link, "transport") == "tcp") {
        AddCheck("udp", Severity::kWarning,
                 fmt::format("the link to {} uses TCP, because UDP is blocked or throttled",
                             GetText(link, "peer")),
                 "Requests are faster on a network that passes UDP.");
      }
    }
    if (GetNumber(status.at("counters"), "incompatible_datagrams") > 0) {
      AddCheck("version", Severity::kWarning,
               "a node with an incompatible protocol version made contact",
               "Upgrade every node that runs a release before 0.4.0.");
    }
  }

  // While another link is usable, the cause is probably at the peer.
  void CheckMtu(const json::value& status, const json::value& finding) {
    const bool has_usable_link =
        std::ranges::any_of(status.at("links").as_array(), [](const json::value& link) {
          return GetNumber(link, "max_datagram_size") >= kBaseDatagramSize;
        });
    AddCheck("mtu", has_usable_link ? Severity::kWarning : Severity::kError,
             std::string(GetText(finding, "detail")),
             "Raise the MTU of the interface, tunnel or VPN on that path.");
  }

  void CheckNat(const json::value& status, const json::value& network) {
    const std::string_view kind = GetText(network, "nat");
    const std::string addresses = JoinTexts(network.at("observed_addresses"));
    if (kind == "unknown") {
      AddCheck("nat", Severity::kOk, "no other office has reported this node's address");
    } else if (kind == "none") {
      AddCheck("nat", Severity::kOk, "none; offices see " + addresses);
    } else {
      AddCheck(
          "nat", kind == "symmetric" ? Severity::kWarning : Severity::kOk,
          fmt::format("{}; offices see {}", kind, addresses),
          fmt::format("Nodes that are behind NAT too reach this {} only through a relay. Forward a "
                      "UDP port on the router to {}.",
                      GetText(status, "role"), GetText(network, "listen")));
    }
  }

  void CheckClock(const json::value& offset) {
    if (offset.is_null()) {
      AddCheck("clock", Severity::kOk, "no other office to compare with");
      return;
    }
    const auto seconds = offset.to_number<double>();
    AddCheck("clock",
             std::abs(seconds) > kMaxClockOffsetSeconds ? Severity::kWarning : Severity::kOk,
             fmt::format("differs from the offices' by {:.0f} s", std::abs(seconds)),
             "Certificate expiry depends on it. Run \"timedatectl set-ntp true\".");
  }

  void CheckResources(const json::value& status, const json::value& network) {
    const double buffer_size = GetNumber(network, "receive_buffer_bytes");
    AddCheck(
        "socket buffers",
        buffer_size < MeshSocket::kRequestedBufferSize ? Severity::kWarning : Severity::kOk,
        fmt::format("the UDP receive buffer is {}, and has dropped {} datagrams",
                    FormatByteCount(buffer_size),
                    GetNumber(status.at("counters"), "socket_receive_drops")),
        fmt::format("Run \"sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}\" and restart the "
                    "daemon.",
                    MeshSocket::kRequestedBufferSize));
    const double socket_count = GetNumber(status, "socket_count");
    const double max_socket_count = GetNumber(status, "max_socket_count");
    const bool is_limited =
        max_socket_count < std::max(kMinSocketCount, kMinSocketHeadroom * socket_count);
    AddCheck("descriptors", is_limited ? Severity::kWarning : Severity::kOk,
             fmt::format("{} of at most {} connections are open", socket_count, max_socket_count),
             "Raise the daemon's hard limit (ulimit -Hn, or LimitNOFILE in its systemd unit).");
    const json::value& cpu = status.at("cpu");
    AddCheck("cpu", cpu.at("bulk_limit_mbit").is_null() ? Severity::kOk : Severity::kWarning,
             FormatCpu(cpu),
             "Give the daemon a core of its own, or a higher priority (Nice in its systemd unit).");
  }

  json::array checks_;
  size_t error_count_ = 0;
  ErrorCode exit_error_code_ = ErrorCode::kIo;
};

}  // namespace

json::array ListStatusChecks(const json::value& status) {
  Doctor doctor;
  doctor.CheckStatus(status);
  return doctor.GetChecks();
}

void AddDoctorCommand(Command root) {
  Command command = root.AddSubcommand("doctor", "Check this node's setup and say how to fix it");
  const auto node = std::make_shared<std::string>();
  AddNodeOption(command, *node);
  command.SetAction([root, node, is_json = AddJsonFlag(command)] {
    Doctor doctor;
    if (node->empty()) {
      doctor.RunChecks(root.GetConfigPath());
      return doctor.PrintReport(*is_json);
    }
    return LoadConfig(root.GetConfigPath())
        .and_then([&](const Config& config) {
          return CallDaemon(config.socket_path, "inspect", {{"node", *node}});
        })
        .and_then([&](const json::object& status) {
          doctor.CheckStatus(status);
          return doctor.PrintReport(*is_json);
        });
  });
}

}  // namespace vantage
