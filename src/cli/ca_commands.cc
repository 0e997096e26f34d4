#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "crypto/hash.h"
#include "identity/ca_directory.h"
#include "io/system.h"
#include "local_api/control.h"

namespace vantage {
namespace {

constexpr auto kRequired = Command::Presence::kRequired;
// An office that is down delays the member list, and must not delay a revocation for long.
constexpr Duration kMemberListTimeout = 1s;

struct CaOptions {
  std::string directory;
  std::string name;
  std::string role = "home";
  std::vector<std::string> groups;
  std::string state_directory;
  std::string lifetime;
  bool is_renewable = false;
  bool with_intermediate = false;
  bool without_intermediate = false;
};

Result<> RunInit(const CaOptions& options) {
  SystemRandom random;
  return InitCa(options.directory, random).map([&](const VerifyingKey&) {
    fmt::print("Created a certificate authority in {}. Whoever holds its key controls the mesh.\n",
               options.directory);
  });
}

Result<IssueOptions> BuildIssueOptions(const CaOptions& options) {
  return ParseRole(options.role).and_then([&](Role role) {
    // No other office's intermediate can renew an office, so it lasts as long as an intermediate.
    const std::chrono::seconds default_lifetime =
        role == Role::kOffice ? kIntermediateLifetime : kDefaultCertificateLifetime;
    return (options.lifetime.empty() ? default_lifetime
                                     : ParseDurationOption("--lifetime", options.lifetime))
        .map([&](std::chrono::seconds lifetime) {
          // Invitations and renewals need one signing office; each further one is a further risk.
          const bool is_first_office = role == Role::kOffice && !HasIssuedOffice(options.directory);
          return IssueOptions{.name = options.name,
                              .role = role,
                              .groups = options.groups,
                              .lifetime = lifetime,
                              .is_renewable = options.lifetime.empty() || options.is_renewable,
                              .with_intermediate = !options.without_intermediate &&
                                                   (options.with_intermediate || is_first_office)};
        });
  });
}

Result<> RunIssue(const CaOptions& options) {
  SystemRandom random;
  return BuildIssueOptions(options)
      .and_then([&](const IssueOptions& issue_options) {
        return IssueIdentity(options.directory, issue_options, options.state_directory,
                             ReadWallClock(), random);
      })
      .map([&](const Identity& identity) {
        fmt::print("Issued {} {}, valid until {}. Use {} as that node's state_dir.\n", options.role,
                   identity.certificate.name, FormatWallTime(identity.certificate.expires_at),
                   options.state_directory);
        if (identity.issuer) {
          fmt::print("It holds an intermediate key, with which it enrols and renews homes.\n");
        }
      });
}

Result<> RunDelegate(const CaOptions& options) {
  SystemRandom random;
  return AddIntermediate(options.directory, options.state_directory, ReadWallClock(), random)
      .map([&] {
        fmt::print("{} now holds an intermediate key. Restart that office.\n",
                   options.state_directory);
      });
}

// A misspelt `name` would leave the intended member in the mesh. It is no error, because a member
// that has never run is not listed either.
void WarnIfNotMember(const Config& config, std::string_view name) {
  const Result<boost::json::object> list =
      CallDaemon(config.socket_path, "members", {}, kMemberListTimeout);
  if (list && list->at("complete") == true &&
      std::ranges::none_of(list->at("members").as_array(), [name](const auto& member) {
        return GetText(member, "name") == name;
      })) {
    fmt::print(stderr,
               "vantage: warning: {} is not among \"vantage members\": it is misspelt, already "
               "revoked, or has never run\n",
               name);
  }
}

Result<> RunRevoke(const CaOptions& options, const Config& config, bool is_json) {
  // Asking first keeps the CA directory from recording a revocation that cannot be distributed.
  const Result<boost::json::object> report =
      CallDaemon(config.socket_path, "status")
          .and_then([&](const boost::json::object&) { return ParseNodeName(options.name); })
          .and_then([&](const std::string& name) {
            WarnIfNotMember(config, name);
            return CreateRevocation(options.directory, name, ReadWallClock());
          })
          .and_then([&](const Revocation& revocation) {
            return CallDaemon(config.socket_path, "revoke",
                              {{"revocation", EncodeHex(revocation.Encode())}});
          });
  if (!report) {
    return tl::unexpected(report.error());
  }
  const std::string stored = JoinTexts(report->at("stored"));
  const std::string not_stored = JoinTexts(report->at("not_stored"));
  if (is_json) {
    PrintJson(*report);
  } else if (!stored.empty()) {
    fmt::print("Revoked {}. Stored by: {}\n", options.name, stored);
  }
  if (stored.empty() || !not_stored.empty()) {
    return MakeError(ErrorCode::kUnreachable,
                     "offices that have not stored the revocation yet: {}; they get it when they "
                     "next contact a node that has it",
                     not_stored.empty() ? "all" : not_stored);
  }
  return {};
}

}  // namespace

void AddCaCommands(Command ca) {
  const auto options = std::make_shared<CaOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description) {
    return ca.AddSubcommand(name, description)
        .AddOption("--dir", options->directory, "The certificate authority's directory", kRequired);
  };
  add_command("init", "Create a certificate authority").SetAction([options] {
    return RunInit(*options);
  });

  add_command("issue", "Create a member's key and certificate")
      .AddOption("--name", options->name, "The member's name, a DNS label", kRequired)
      .AddOption("--role", options->role, "office or home")
      .AddOption("--group", options->groups, "A group for allow lists; repeatable")
      .AddOption("--out", options->state_directory, "The member's new state_dir", kRequired)
      .AddOption("--lifetime", options->lifetime,
                 "Access ends after this long; by default the certificate renews itself")
      .AddFlag("--renewable", options->is_renewable, "Let a certificate with --lifetime be renewed")
      .AddFlag("--intermediate", options->with_intermediate,
               "Let this office enrol and renew homes; the default for the first office")
      .AddFlag("--no-intermediate", options->without_intermediate, "Override that default")
      .SetAction([options] { return RunIssue(*options); });

  add_command("delegate", "Let an existing office enrol and renew homes")
      .AddOption("STATE_DIR", options->state_directory, "The office's state_dir", kRequired)
      .SetAction([options] { return RunDelegate(*options); });

  Command revoke = add_command("revoke", "Remove a member from the mesh, through the local daemon");
  revoke.AddOption("NAME", options->name, "The member's name", kRequired)
      .SetConfigAction([options, is_json = AddJsonFlag(revoke)](const Config& config) {
        return RunRevoke(*options, config, *is_json);
      });
}

}  // namespace vantage
