#include <memory>

#include "cli/commands.h"
#include "cli/name_reservation.h"
#include "cli/report_format.h"
#include "daemon/file_state_store.h"
#include "directory/office_state.h"
#include "identity/ca_directory.h"
#include "identity/state_directory.h"
#include "io/system.h"

namespace vantage {
namespace {

constexpr auto kRequired = Command::Presence::kRequired;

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
          return IssueOptions{
              .name = options.name,
              .role = role,
              .groups = options.groups,
              .lifetime = lifetime,
              .is_renewable = options.lifetime.empty() || options.is_renewable,
              .with_intermediate = options.with_intermediate && !options.without_intermediate};
        });
  });
}

// An earlier `ca issue` into `state_directory` wrote what the CA knew then. The state of an office
// that has run is kept, because it can hold more than the CA knows.
Result<> RemoveUnusedOfficeState(const std::filesystem::path& state_directory) {
  FileStateStore state_store(state_directory);
  Result<> result;
  if (!state_store.IsAssigned()) {
    for (const std::string_view name : ListUnusedOfficeValues(state_store)) {
      result = result.and_then([&] { return state_store.RemoveValue(name); });
    }
  }
  return result;
}

// An office starts with the CA's revocations and names, so that it can later tell a new disk from
// one that has lost them.
Result<IssuedOffice> IssueOffice(const CaOptions& options, IssueOptions issue_options) {
  SystemRandom random;
  // This runs after every other check, so a refused command removes nothing.
  issue_options.check_name = [&, check_name = issue_options.check_name](
                                 const Certificate& certificate, WallTime time) {
    return check_name(certificate, time).and_then([&] {
      return RemoveUnusedOfficeState(options.state_directory);
    });
  };
  // Invitations and renewals need one signing office; each further one is a further risk.
  return IssueOfficeIdentity(options.directory, issue_options, !options.without_intermediate,
                             options.state_directory, ReadWallClock(), random)
      .and_then([&](const IssuedOffice& office) {
        FileStateStore state_store(options.state_directory,
                                   FileStateStore::CopyDetection::kDisabled);
        return InitializeOfficeState(state_store,
                                     {office.is_first, office.ca_contents.revocations,
                                      office.ca_contents.certificates, office.offline_revocations})
            .map([&] { return office; });
      });
}

// The identity is usable without the reservation, so only a conflict is an error.
Result<> ReserveIssuedName(const CaOptions& options, const Result<Config>& config,
                           const Certificate& certificate, WallTime revoked_until) {
  const Result<boost::json::object> report = config.and_then([&](const Config& value) {
    return ReserveName(value.socket_path, certificate, revoked_until);
  });
  if (Result<> unique = report ? CheckOtherHolder(*report, certificate, revoked_until) : Result<>();
      !unique) {
    DiscardNewIdentity(options.state_directory);
    return unique;
  }
  report.or_else([&](const Error& error) {
    fmt::print(
        stderr,
        "vantage: warning: the name {0} is not reserved at the existing offices: {1}. Until {0} "
        "runs, a token can take it. To prevent that, run \"vantage ca publish\" on a member "
        "with the file {2}\n",
        certificate.name, error.message,
        (std::filesystem::path(options.directory) / "issued" / certificate.name).string());
  });
  return {};
}

Result<> RunIssue(const CaOptions& options, const std::string& config_path) {
  SystemRandom random;
  const Result<Config> config = LoadConfig(config_path);
  WallTime revoked_until;
  bool is_first_office = false;
  return NormalizeNewMemberName(options.name)
      .and_then([&](const std::string&) { return BuildIssueOptions(options); })
      .and_then([&](IssueOptions issue_options) {
        issue_options.check_name = [&](const Certificate& certificate, WallTime time) {
          revoked_until = time;
          return config ? CheckNameInMesh(config->socket_path, certificate, time) : Result<>();
        };
        if (issue_options.role == Role::kOffice) {
          return IssueOffice(options, issue_options).map([&](const IssuedOffice& office) {
            is_first_office = office.is_first;
            return office.identity;
          });
        }
        return IssueIdentity(options.directory, issue_options, options.state_directory,
                             ReadWallClock(), random);
      })
      .and_then([&](const Identity& identity) {
        return (is_first_office
                    ? Result<>()
                    : ReserveIssuedName(options, config, identity.certificate, revoked_until))
            .map([&] { return identity; });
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
      .SetAction([ca, options] { return RunIssue(*options, ca.GetConfigPath()); });

  add_command("delegate", "Let an existing office enrol and renew homes")
      .AddOption("STATE_DIR", options->state_directory, "The office's state_dir", kRequired)
      .SetAction([options] { return RunDelegate(*options); });

  AddRevocationCommands(ca);
}

}  // namespace vantage
