#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/name_reservation.h"
#include "cli/report_format.h"
#include "directory/reports.h"
#include "identity/ca_directory.h"
#include "io/durable_file.h"
#include "io/system.h"
#include "local_api/control.h"

namespace vantage {
namespace {

namespace json = boost::json;

constexpr auto kRequired = Command::Presence::kRequired;
// Counted from the last adoption that the command has seen.
constexpr Duration kAdoptionTimeout = 6s;
constexpr Duration kVoterRemovalTimeout = 4s;
constexpr Duration kPollInterval = 200ms;

struct RevocationOptions {
  std::string directory;
  std::string name;
  // The file that carries a revocation from the CA's machine to a member.
  std::string path;
  // Unix seconds.
  uint32_t min_issued_until = 0;
  bool revokes_homes = false;
  // Implies `revokes_homes`, which alone declares an office stolen.
  bool keeps_changes = false;
  std::shared_ptr<const bool> is_json;
};

Result<json::value> InspectName(const Config& config, const std::string& name,
                                bool is_quick = true) {
  json::object request = {{"name", name}};
  if (is_quick) {
    request["quick"] = true;
  }
  return CallDaemon(config.socket_path, "inspect_name", request).map([](json::object inspection) {
    return json::value(std::move(inspection));
  });
}

bool IsSilent(const json::value& inspection, const std::string& office) {
  return std::ranges::count(inspection.at("silent_offices").as_array(), json::value(office)) > 0;
}

double CountDependentChanges(const json::value& inspection) {
  return GetNumber(inspection, "dependent_addition_count") +
         (inspection.at("dependent_policy") == true ? 1 : 0);
}

// If `awaits_adoption`, waits while the other offices adopt the changes of a retired one, and while
// the adoptions spread, because a member that gets the revocation first ends their streams.
Result<json::value> InspectTarget(const Config& config, const std::string& name,
                                  bool awaits_adoption) {
  double least_count = HUGE_VAL;
  for (Instant deadline = kDistantFuture;; std::this_thread::sleep_for(kPollInterval)) {
    Result<json::value> inspection = InspectName(config, name);
    if (!inspection || !awaits_adoption || inspection->at("retired") != true) {
      return inspection;
    }
    const double change_count = CountDependentChanges(*inspection);
    if (change_count < least_count) {
      least_count = change_count;
      deadline = ReadMonotonicClock() + (change_count == 0 ? kMaxSpreadingTime : kAdoptionTimeout);
    }
    if ((change_count == 0 && inspection->at("spreading_changes") != true) ||
        ReadMonotonicClock() >= deadline) {
      return inspection;
    }
  }
}

WallTime GetLatestIssueTime(const json::value& inspection) {
  return WallTime(std::chrono::seconds(inspection.at("latest_issued_at").to_number<int64_t>()));
}

tl::unexpected<Error> MakeConfirmationError(std::string_view office,
                                            std::optional<double> home_count,
                                            bool may_keep_changes) {
  return MakeError(
      ErrorCode::kDenied,
      "revoking {0} would also revoke {1} home(s) whose certificates it signed. Move "
      "them first with \"vantage ca retire --dir CA {0}\", or confirm with --revoke-homes{2}",
      office, home_count ? fmt::to_string(*home_count) : "an unknown number of",
      may_keep_changes ? ", which also ends its group additions and policy. If it was not stolen, "
                         "confirm with --keep-changes instead"
                       : "");
}

// A declaration of theft is final once it is published. Only --keep-changes overrides one that may
// be unpublished: a mesh that holds both revocations adopts nothing anyway.
bool MayKeepChanges(const RevocationOptions& options, const Revocation& revocation) {
  return !revocation.is_retirement && (options.keeps_changes || !options.revokes_homes) &&
         (!HasEndedChanges(options.directory, revocation.name) ||
          (options.keeps_changes && HasOfflineRevocation(options.directory, revocation.name)));
}

// An office that lacks the revocation may be adopting the changes that it ends. The adoptions that
// precede a revocation which ends no change stay, because --revoke-homes may confirm only homes.
bool MustEndAdoptions(const RevocationOptions& options, const Revocation& revocation,
                      const json::value& inspection) {
  return options.revokes_homes && !revocation.keeps_changes && !revocation.is_retirement &&
         CountDependentChanges(inspection) > 0;
}

Result<> CheckKeepChangesOption(const RevocationOptions& options, const Revocation& revocation) {
  if (!options.keeps_changes || revocation.keeps_changes) {
    return {};
  }
  return MakeError(ErrorCode::kDenied,
                   "--keep-changes does not apply to {}: {}. Nothing was revoked", revocation.name,
                   IsRetiredOffice(options.directory, revocation.name) &&
                           HasEndedChanges(options.directory, revocation.name)
                       ? "an earlier revocation ends its group additions and policy"
                       : "it is not a retired office; run \"vantage ca retire\" first");
}

Result<> CheckDependentChanges(const RevocationOptions& options, const Revocation& revocation,
                               const json::value& inspection) {
  if (CountDependentChanges(inspection) == 0) {
    return {};
  }
  const std::string changes = fmt::format(
      "the {} group addition(s){} that {} signed",
      GetNumber(inspection, "dependent_addition_count"),
      inspection.at("dependent_policy") == true ? " and the policy" : "", revocation.name);
  const bool is_adoptable = revocation.keeps_changes && inspection.at("retired") == true;
  // Each adoption is a further change.
  const double excess_count = GetNumber(inspection, "group_change_count") +
                              GetNumber(inspection, "dependent_addition_count") -
                              RevocationSet::kMaxGroupChangeCount;
  if (is_adoptable && excess_count > 0) {
    const std::string loss = fmt::format(
        "this ends {} group addition(s) of {}, because a mesh stores at most {} changes of groups",
        excess_count, revocation.name, RevocationSet::kMaxGroupChangeCount);
    if (!options.revokes_homes) {
      return MakeError(ErrorCode::kOverloaded, "{}. Confirm with --keep-changes", loss);
    }
    fmt::print(stderr, "vantage: warning: {}\n", loss);
  } else if (is_adoptable && (IsSilent(inspection, revocation.name) || options.revokes_homes)) {
    // The revocation of an office that is down may be what restores the quorum for the adoption.
    fmt::print(stderr,
               "vantage: warning: another signing office adopts {} once it has a quorum. Until "
               "then the additions do not apply\n",
               changes);
  } else if (is_adoptable) {
    return MakeError(ErrorCode::kUnreachable,
                     "no other office has adopted {} yet. Start another signing office, or stop {} "
                     "if it cannot vote, and repeat the command",
                     changes, revocation.name);
  } else if (options.revokes_homes) {
    fmt::print(stderr, "vantage: warning: this also ends {}\n", changes);
  } else {
    return MakeError(
        ErrorCode::kDenied,
        "this would also end {0}. To keep them, run \"vantage ca retire --dir CA {1}\" "
        "and sign the revocation again, with --keep-changes if it needs a confirmation. If {1} was "
        "stolen, confirm with "
        "--revoke-homes",
        changes, revocation.name);
  }
  return {};
}

Result<> CheckConsequences(const RevocationOptions& options, const Revocation& revocation,
                           const json::value& inspection) {
  const std::string& name = revocation.name;
  const double home_count = GetNumber(inspection, "dependent_home_count");
  if (revocation.is_retirement) {
    // An office that has expired counts in no quorum, but homes may still depend on it.
    const bool is_known_office =
        inspection.at("office") == true || home_count > 0 ||
        (!options.directory.empty() && IsIssuedOffice(options.directory, name));
    if (!is_known_office || inspection.at("other_signer") == false) {
      return MakeError(ErrorCode::kDenied,
                       "{} must be an office, and another office must hold an intermediate key to "
                       "renew its homes; "
                       "\"vantage ca delegate\" gives it one",
                       name);
    }
    return {};
  }
  const bool is_office = inspection.at("office") == true ||
                         (inspection.at("answered") == false && !options.directory.empty() &&
                          IsIssuedOffice(options.directory, name));
  const bool is_count_unknown = is_office && inspection.at("home_count_complete") == false;
  if ((home_count > 0 || is_count_unknown) && !options.revokes_homes) {
    return MakeConfirmationError(name, is_count_unknown ? std::nullopt : std::optional(home_count),
                                 revocation.keeps_changes && !options.directory.empty());
  }
  if (inspection.at("disconnects_node") == true && !options.directory.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "revoking {} revokes this node, to which no office could then confirm it. "
                     "Nothing was revoked; run the command on another member",
                     name);
  }
  // A misspelt name would leave the intended member in the mesh. It is no error, because a member
  // that has never run may be unknown too.
  if (inspection.at("answered") == true && inspection.at("member") == false) {
    fmt::print(stderr,
               "vantage: warning: {} is not among \"vantage members\": it is misspelt, already "
               "revoked, or has never run\n",
               name);
  }
  return CheckDependentChanges(options, revocation, inspection);
}

// An office whose clock is ahead of the CA's may have issued a certificate that `revocation`
// misses. The CA covers its own earlier certificates, so a later one of those is a replacement. An
// office may also know another one that the storage `report` lacks.
Result<> CheckCoverage(const Config& config, const Revocation& revocation,
                       const json::object& report, bool is_from_file) {
  return InspectName(config, revocation.name, /*is_quick=*/false)
      .and_then([&](const json::value& inspection) -> Result<> {
        const WallTime issued_at = GetLatestIssueTime(inspection);
        const bool is_uncovered = !revocation.is_retirement && inspection.at("member") == true &&
                                  issued_at > revocation.issued_until;
        if (is_uncovered && is_from_file && inspection.at("issued_by_ca") == true) {
          fmt::print(stderr,
                     "vantage: warning: the certificate that the CA issued for {} at {} is later "
                     "than the revocation, and stays valid\n",
                     revocation.name, FormatWallTime(issued_at));
        } else if (is_uncovered) {
          return MakeError(ErrorCode::kDenied,
                           "{} is still a member: its certificate was issued at {}, and the "
                           "revocation covers those until {}. "
                           "Unless that certificate is of a machine that replaced the revoked one, "
                           "revoke it again with --issued-until {}",
                           revocation.name, FormatWallTime(issued_at),
                           FormatWallTime(revocation.issued_until),
                           issued_at.time_since_epoch().count());
        }
        if (const std::string_view token = GetText(inspection, "open_token");
            !token.empty() && !is_uncovered) {
          fmt::print(stderr,
                     "vantage: warning: this also cancels token {}, which {} joined with and which "
                     "has uses left. Its other members stay; create a new one for further joins\n",
                     token, revocation.name);
        }
        if (const std::string offices = JoinTexts(inspection.at("silent_offices"));
            !offices.empty()) {
          return MakeError(
              ErrorCode::kUnreachable,
              "offices that have not confirmed the state of {}: {}; repeat the command",
              revocation.name, offices);
        }
        if (const auto& stored = report.at("stored").as_array(); !std::ranges::all_of(
                inspection.at("offices").as_array(), [&](const json::value& office) {
                  return std::ranges::count(stored, office) > 0;
                })) {
          return MakeError(ErrorCode::kUnreachable,
                           "this node did not know all of the offices {}; repeat the command",
                           JoinTexts(inspection.at("offices")));
        }
        return {};
      });
}

// A revoked voter still counts towards the majority, and cannot vote for its own removal, which
// matters if another one is down or is revoked next. The revocation is more urgent than the log, so
// it follows even if this fails.
void RemoveVoter(const Config& config, const Revocation& revocation) {
  const json::object request = {
      {"name", revocation.name}, {"quick", true}, {"revocation", EncodeHex(revocation.Encode())}};
  for (const Instant deadline = ReadMonotonicClock() + kVoterRemovalTimeout;
       ReadMonotonicClock() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    const Result<json::object> inspection = CallDaemon(config.socket_path, "inspect_name", request);
    if (!inspection || inspection->at("voter") != true) {
      return;
    }
  }
  fmt::print(
      stderr,
      "vantage: warning: {} is still a voter, so joins may wait until another office is up\n",
      revocation.name);
}

// --revoke-homes ends every adoption if one is incomplete, so the outcome of the next command must
// not depend on how soon it follows.
void AwaitAdoption(const Config& config, const std::string& name) {
  const Result<json::value> inspection = InspectTarget(config, name, /*awaits_adoption=*/true);
  if (!inspection || CountDependentChanges(*inspection) > 0) {
    fmt::print(stderr,
               "vantage: warning: the other offices have yet to adopt the group additions or the "
               "policy of {}. Unless it was stolen, do not revoke it with --revoke-homes, but with "
               "--keep-changes\n",
               name);
  }
}

Result<> DistributeRevocation(const RevocationOptions& options, const Config& config,
                              const Revocation& revocation, const json::value& inspection) {
  if (inspection.at("retired") == true && MustEndAdoptions(options, revocation, inspection)) {
    fmt::print(stderr, "vantage: warning: what other offices have adopted from {} {}\n",
               revocation.name,
               revocation.ends_adoptions_since
                   ? "ends too"
                   : "stays, because this file cannot end it. Check \"vantage group list\" and "
                     "\"vantage policy show\"");
  }
  if (!revocation.is_retirement && inspection.at("voter") == true &&
      !IsSilent(inspection, revocation.name)) {
    RemoveVoter(config, revocation);
  }
  return CallDaemon(config.socket_path, "revoke", {{"revocation", EncodeHex(revocation.Encode())}})
      .and_then([&](const json::object& report) {
        if (revocation.is_retirement && CountDependentChanges(inspection) > 0) {
          AwaitAdoption(config, revocation.name);
        }
        const bool needs_check = report.at("not_stored").as_array().empty();
        return (needs_check ? CheckCoverage(config, revocation, report, options.directory.empty())
                            : Result<>())
            .and_then([&] {
              return PrintStorageReport(
                  fmt::format("{} {}", revocation.is_retirement ? "Retired" : "Revoked",
                              revocation.name),
                  report, *options.is_json);
            });
      });
}

Result<> CheckSameCa(const std::string& ca_directory, const json::value& inspection) {
  return LoadRootIssuer(ca_directory).and_then([&](const Issuer& root) -> Result<> {
    if (GetText(inspection, "ca_fingerprint") !=
        std::to_string(ComputeFingerprint(root.key.GetVerifyingKey().bytes))) {
      return MakeError(
          ErrorCode::kDenied,
          "this node's certificate was not signed by the CA in --dir {}. Nothing was revoked",
          ca_directory);
    }
    return {};
  });
}

// The CA directory records the revocation only once the daemon can distribute it.
Result<> RevokeThroughDaemon(const RevocationOptions& options, const std::string& config_path,
                             Revocation revocation) {
  if (IsMissingPath(config_path)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} does not exist. Name a member's configuration with --config or, on a "
                     "machine outside the mesh, "
                     "add --out FILE and run \"vantage ca publish FILE\" on a member",
                     config_path);
  }
  return LoadConfig(config_path).and_then([&](const Config& config) {
    const bool may_keep_changes = MayKeepChanges(options, revocation);
    return InspectTarget(config, revocation.name, may_keep_changes)
        .and_then([&](const json::value& inspection) {
          const bool is_theft_published = inspection.at("member") == false &&
                                          HasEndedChanges(options.directory, revocation.name);
          revocation.keeps_changes =
              may_keep_changes && inspection.at("retired") == true && !is_theft_published;
          revocation.issued_until =
              std::max(revocation.issued_until, GetLatestIssueTime(inspection));
          return CheckSameCa(options.directory, inspection)
              .and_then([&] { return CheckKeepChangesOption(options, revocation); })
              .and_then([&] { return CheckConsequences(options, revocation, inspection); })
              .and_then([&] {
                return MustEndAdoptions(options, revocation, inspection)
                           ? SignAdoptionEnding(options.directory, revocation,
                                                GetLatestIssueTime(inspection))
                           : revocation;
              })
              .and_then([&](const Revocation& selected) {
                // The repair of an office publishes this record, which must end the adoptions too.
                return CreateRevocation(options.directory, selected);
              })
              .and_then([&](const Revocation& created) {
                return DistributeRevocation(options, config, created, inspection);
              });
        });
  });
}

// A new office gets the CA directory's revocations, so signing one needs the confirmation too.
Result<> RevokeOffline(const RevocationOptions& options, Revocation revocation) {
  revocation.keeps_changes =
      MayKeepChanges(options, revocation) && IsRetiredOffice(options.directory, revocation.name);
  if (!revocation.is_retirement && !options.revokes_homes &&
      IsIssuedOffice(options.directory, revocation.name)) {
    return MakeConfirmationError(revocation.name, std::nullopt, revocation.keeps_changes);
  }
  if (!IsMissingPath(options.path) && !ReadRevocationFile(options.path)) {
    return MakeError(ErrorCode::kInvalidArgument, "--out {} exists and is not a revocation",
                     options.path);
  }
  if (revocation.keeps_changes && HasEndedChanges(options.directory, revocation.name)) {
    fmt::print(stderr,
               "vantage: warning: if the earlier revocation of {} was published, its group "
               "additions and policy stay ended\n",
               revocation.name);
  }
  return CheckKeepChangesOption(options, revocation)
      .and_then(
          [&] { return CreateRevocation(options.directory, revocation, /*is_offline=*/true); })
      .and_then([&](const Revocation& created) {
        // An office can be retired between the signing and the publication.
        if (!IsIssuedOffice(options.directory, created.name) || created.is_retirement ||
            created.keeps_changes) {
          return WriteRevocationFile(options.path, created);
        }
        return SignAdoptionEnding(options.directory, created).and_then([&](const auto& ending) {
          return WriteRevocationFile(options.path, created, ending);
        });
      })
      .map([&] {
        fmt::print(
            stderr,
            "Wrote {0}. It has no effect until you run \"vantage ca publish {0}\" on a member.\n",
            options.path);
      });
}

Result<> RunRevoke(const RevocationOptions& options, const std::string& config_path,
                   bool is_retirement) {
  return ParseNodeName(options.name).and_then([&](const std::string& name) -> Result<> {
    const Revocation revocation{
        .name = name,
        .issued_until =
            std::max(ReadWallClock(), WallTime(std::chrono::seconds(options.min_issued_until))),
        .is_retirement = is_retirement,
        .declares_theft = options.revokes_homes && !options.keeps_changes};
    if (options.path.empty()) {
      return RevokeThroughDaemon(options, config_path, revocation);
    }
    return RevokeOffline(options, revocation);
  });
}

Result<> PublishCertificate(const Config& config, const Certificate& certificate, bool is_json) {
  return ReserveName(config.socket_path, certificate).and_then([&](const json::object& report) {
    return CheckOtherHolder(report, certificate).and_then([&] {
      return PrintStorageReport("Reserved " + certificate.name, report, is_json);
    });
  });
}

Result<> RunPublish(const RevocationOptions& options, const Config& config) {
  // A pipe can be read only once.
  if (std::error_code error; std::filesystem::is_regular_file(options.path, error)) {
    if (const Result<Certificate> certificate = ReadCertificateFile(options.path)) {
      return PublishCertificate(config, *certificate, *options.is_json);
    }
  }
  return ReadRevocationAlternatives(options.path).and_then([&](const RevocationFile& file) {
    const Revocation& revocation = file.revocation;
    return InspectTarget(config, revocation.name,
                         revocation.keeps_changes && !options.revokes_homes)
        .and_then([&](const json::value& inspection) {
          // Signing the file took the confirmation. An office that has lost its revocations
          // counts homes that are already revoked. So does one restored from its issued directory,
          // which counts as new.
          RevocationOptions effective_options = options;
          effective_options.revokes_homes |=
              inspection.at("lost_revocations") == true ||
              (inspection.at("new_office") == true && IsDistributedRevocation(options.path));
          return CheckConsequences(effective_options, revocation, inspection).and_then([&] {
            return DistributeRevocation(options, config,
                                        MustEndAdoptions(options, revocation, inspection)
                                            ? file.adoption_ending.value_or(revocation)
                                            : revocation,
                                        inspection);
          });
        });
  });
}

void AddRevokeHomesFlag(Command& command, RevocationOptions& options) {
  command.AddFlag(
      "--revoke-homes", options.revokes_homes,
      "Confirm that the homes, group additions and policy that this office signed end too");
}

void AddSigningCommand(Command command, bool is_retirement) {
  const auto options = std::make_shared<RevocationOptions>();
  options->is_json = AddJsonFlag(command);
  command.AddOption("--dir", options->directory, "The certificate authority's directory", kRequired)
      .AddOption("NAME", options->name, "The member's name", kRequired)
      .AddOption("--out", options->path,
                 "Write a file for \"vantage ca publish\" instead of using a daemon")
      .SetAction([command, options, is_retirement] {
        options->revokes_homes |= options->keeps_changes;
        return RunRevoke(*options, command.GetConfigPath(), is_retirement);
      });
  if (!is_retirement) {
    command.AddOption("--issued-until", options->min_issued_until,
                      "Cover certificates issued until this Unix time, if it is later");
    AddRevokeHomesFlag(command, *options);
    command.AddFlag("--keep-changes", options->keeps_changes,
                    "Like --revoke-homes, but keep a retired office's group additions and policy");
  }
}

}  // namespace

void AddRevocationCommands(Command ca) {
  AddSigningCommand(ca.AddSubcommand("revoke", "Remove a member from the mesh"), false);
  AddSigningCommand(
      ca.AddSubcommand("retire", "Stop an office from signing, and move its homes to the others"),
      true);

  const auto options = std::make_shared<RevocationOptions>();
  Command publish = ca.AddSubcommand(
      "publish", "Distribute a revocation or a certificate that was signed offline");
  options->is_json = AddJsonFlag(publish);
  AddRevokeHomesFlag(publish, *options);
  publish
      .AddOption(
          "FILE", options->path,
          "From --out of \"vantage ca revoke\" or \"retire\", or from the CA's issued/ directory",
          kRequired)
      .SetConfigAction([options](const Config& config) { return RunPublish(*options, config); });
}

}  // namespace vantage
