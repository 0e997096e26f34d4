#include <boost/algorithm/hex.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "identity/ca_directory.h"
#include "io/system.h"
#include "local_api/control.h"

namespace vantage {
namespace {

constexpr auto kRequired = Command::Presence::kRequired;
constexpr uint32_t kMaxLifetimeDays = 7300;

struct CaOptions {
  std::string directory;
  std::string name;
  std::string role = "home";
  std::vector<std::string> groups;
  std::string output_directory;
  uint32_t lifetime_days = kDefaultCertificateLifetime.count();
  bool with_intermediate = false;
};

Result<> RunInit(const CaOptions& options) {
  SystemRandom random;
  return InitCa(options.directory, random).map([&](const VerifyingKey&) {
    fmt::print("Created a certificate authority in {}. Whoever holds its key controls the mesh.\n",
               options.directory);
  });
}

Result<> RunIssue(const CaOptions& options) {
  if (options.lifetime_days == 0 || options.lifetime_days > kMaxLifetimeDays) {
    return MakeError(ErrorCode::kInvalidArgument, "--days {} is not between 1 and {}",
                     options.lifetime_days, kMaxLifetimeDays);
  }
  SystemRandom random;
  return ParseRole(options.role)
      .and_then([&](Role role) {
        return IssueIdentity(options.directory,
                             {.name = options.name,
                              .role = role,
                              .groups = options.groups,
                              .lifetime = std::chrono::days(options.lifetime_days),
                              .with_intermediate = options.with_intermediate},
                             options.output_directory, ReadWallClock(), random);
      })
      .map([&](const Identity& identity) {
        fmt::print("Issued {} {}, valid until {}. Use {} as that node's state_dir.\n", options.role,
                   identity.certificate.name, FormatWallTime(identity.certificate.expires_at),
                   options.output_directory);
      });
}

Result<> RunRevoke(const CaOptions& options, const Config& config, bool is_json) {
  // Asking first keeps the CA directory from recording a revocation that cannot be distributed.
  const Result<boost::json::object> report =
      CallDaemon(config.socket_path, "status")
          .and_then([&](const boost::json::object&) {
            return CreateRevocation(options.directory, options.name, ReadWallClock());
          })
          .and_then([&](const Revocation& revocation) {
            const std::string encoded(AsText(revocation.Encode()));
            return CallDaemon(config.socket_path, "revoke",
                              {{"revocation", boost::algorithm::hex(encoded)}});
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
      .AddOption("--out", options->output_directory, "The member's new state_dir", kRequired)
      .AddOption("--days", options->lifetime_days, "The certificate's lifetime")
      .AddFlag("--intermediate", options->with_intermediate,
               "Let this office enrol members and renew certificates")
      .SetAction([options] { return RunIssue(*options); });

  Command revoke = add_command("revoke", "Remove a member from the mesh, through the local daemon");
  revoke.AddOption("NAME", options->name, "The member's name", kRequired)
      .SetConfigAction([options, is_json = AddJsonFlag(revoke)](const Config& config) {
        return RunRevoke(*options, config, *is_json);
      });
}

}  // namespace vantage
