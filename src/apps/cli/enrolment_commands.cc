#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "daemon/file_state_store.h"
#include "daemon/json_values.h"
#include "directory/join_address.h"
#include "enrolment/join_client.h"
#include "identity/state_directory.h"
#include "io/durable_file.h"
#include "io/host_info.h"
#include "io/mesh_socket.h"
#include "io/system.h"
#include "local_api/control.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

struct InviteOptions {
  std::vector<std::string> groups;
  std::string lifetime = "7d";
  uint32_t use_count = 1;
  std::string name;
  std::vector<std::string> addresses;
};

Result<> RunInvite(const InviteOptions& options, const Config& config, bool is_json) {
  return ParseDurationOption("--expires", options.lifetime)
      .and_then([&](std::chrono::seconds lifetime) {
        return CallDaemon(config.socket_path, "invite",
                          {{"groups", ToJsonArray(options.groups)},
                           {"lifetime_s", lifetime.count()},
                           {"uses", options.use_count},
                           {"name", options.name},
                           {"addresses", ToJsonArray(options.addresses)}});
      })
      .map([&](const boost::json::value& report) {
        if (is_json) {
          PrintJson(report.as_object());
          return;
        }
        fmt::print(stderr,
                   "Run \"vantage join TOKEN\" on the new machine with this token. It is secret, "
                   "admits {} machine(s) until {}, and leads to {}. Its ID is {}.\n",
                   options.use_count, GetText(report, "expires"), JoinTexts(report.at("addresses")),
                   GetText(report, "id"));
        fmt::print("{}\n", GetText(report, "token"));
      });
}

void PrintInvitations(const boost::json::object& report) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "STATE", "USES", "EXPIRES", "OFFICE", "NAME", "GROUPS"}};
  for (const boost::json::value& invitation : report.at("invitations").as_array()) {
    const auto get_field = [&](std::string_view key) {
      return std::string(GetText(invitation, key));
    };
    rows.push_back(
        {get_field("id"), get_field("state"),
         fmt::format("{}/{}", GetNumber(invitation, "use_count"), GetNumber(invitation, "uses")),
         get_field("expires"), get_field("office"), get_field("name"),
         JoinTexts(invitation.at("groups"))});
  }
  fmt::print(
      "{} invitation(s){}\n", rows.size() - 1,
      report.at("complete") == true ? "" : "; this office has not caught up with the others yet");
  PrintTable(rows);
}

void AddInvitationCommands(Command ca) {
  Command list = ca.AddSubcommand("invitations", "List the mesh's tokens, on a running office");
  list.SetConfigAction([is_json = AddJsonFlag(list)](const Config& config) {
    return CallDaemon(config.socket_path, "invitations")
        .map(*is_json ? PrintJson : PrintInvitations);
  });

  const auto id = std::make_shared<std::string>();
  Command cancel = ca.AddSubcommand("cancel", "Cancel a token; the members that used it stay");
  cancel.AddOption("ID", *id, "From \"vantage ca invitations\"", Command::Presence::kRequired)
      .SetConfigAction([id, is_json = AddJsonFlag(cancel)](const Config& config) {
        return CallDaemon(config.socket_path, "cancel", {{"id", *id}})
            .and_then([&](const boost::json::object& report) {
              return PrintStorageReport("Cancelled " + *id, report, *is_json);
            });
      });
}

struct JoinOptions {
  std::string token;
  std::string name;
  std::string mirror_directory;
  std::vector<std::string> resolver_domains;
};

Result<std::string> ChooseName(const JoinOptions& options, const JoinToken& token) {
  if (!options.name.empty() || !token.name.empty()) {
    return NormalizeNewMemberName(options.name.empty() ? token.name : options.name);
  }
  const std::string host_name = GetHostName();
  return NormalizeNewMemberName(host_name.substr(0, host_name.find('.')))
      .map_error([](Error error) {
        error.message = "the host name is unsuitable; pass --name: " + error.message;
        return error;
      });
}

// Prefers the standard port. Another daemon on this machine may have it.
uint16_t ChooseMeshPort() {
  constexpr uint16_t kMaxAttemptCount = 100;
  for (uint16_t port = kDefaultMeshPort; port < kDefaultMeshPort + kMaxAttemptCount; ++port) {
    if (MeshSocket::Bind(SocketAddress::FromIpv4(0, port))) {
      return port;
    }
  }
  return kDefaultMeshPort;
}

std::string FormatResolverTable(const JoinOptions& options) {
  if (options.resolver_domains.empty()) {
    return "";
  }
  return fmt::format("\n[resolver]\ndomains = {}\n",
                     boost::json::serialize(ToJsonArray(options.resolver_domains)));
}

std::string FormatPolicyTable(const JoinOptions& options) {
  if (options.mirror_directory.empty()) {
    return "";
  }
  return fmt::format(
      "\n[policy]\nmirror_directory = {}\n",
      boost::json::serialize(boost::json::string(fs::absolute(options.mirror_directory).string())));
}

std::string FormatConfig(const JoinToken& token, std::string_view state_directory) {
  // A JSON array of strings is valid TOML.
  return fmt::format(
      "state_dir = \"{}\"\n"
      "listen = \"0.0.0.0:{}\"\n"
      "seeds = {}\n{}\n"
      "# Offers a service of the mesh at a local port:\n"
      "# [[forward]]\n"
      "# listen = \"127.0.0.1:9000\"\n"
      "# to = \"SERVICE.{}\"\n",
      state_directory, ChooseMeshPort(),
      boost::json::serialize(ToJsonArray(token.addresses, &HostPort::ToString)),
      token.tcp_port != 0 ? fmt::format("seed_tcp_port = {}\n", token.tcp_port) : "", token.office);
}

Result<> RunJoin(const JoinOptions& options, const std::string& config_path) {
  constexpr size_t kMaxWrittenConfigSize = 65'536;
  const Result<JoinToken> token = JoinToken::Parse(options.token);
  const Result<std::string> name =
      token.and_then([&](const JoinToken& parsed) { return ChooseName(options, parsed); });
  if (!name) {
    return tl::unexpected(name.error());
  }
  const bool has_config = IsExistingPath(config_path);
  const Bytes kept_config = ReadBoundedFile(config_path, kMaxWrittenConfigSize).value_or(Bytes());
  // An interrupted `join` has left the tables of the same options.
  const auto lacks_table = [&](const std::string& table) {
    return has_config && AsText(kept_config).find(table) == std::string_view::npos;
  };
  if (lacks_table(FormatPolicyTable(options))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} exists; set policy.mirror_directory there instead of --mirror-directory",
                     config_path);
  }
  if (lacks_table(FormatResolverTable(options))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} exists; set resolver.domains there instead of --resolve", config_path);
  }
  const Installation installation = GetInstallation();
  const bool is_system_node = config_path == installation.config_path;
  const std::string state_directory =
      is_system_node ? installation.state_directory : *name + "-state";
  // The configuration holds no secret, and the daemon and its users read it under other accounts.
  const Result<> written =
      has_config ? Result<>()
                 : CreatePublicFile(config_path, AsBytes(FormatConfig(*token, state_directory) +
                                                         FormatResolverTable(options) +
                                                         FormatPolicyTable(options)));
  bool has_concurrent_success = false;
  const Result<> joined =
      written.and_then([&] { return LoadConfig(config_path); }).and_then([&](const Config& config) {
        SystemRandom random;
        const Result<> absent = CheckIdentityAbsent(config.state_directory);
        return absent
            .and_then([&] {
              return options.mirror_directory.empty()
                         ? Result<>()
                         : CreatePublicDirectory(options.mirror_directory, is_system_node);
            })
            .and_then([&] { return AcquireJoinKey(config.state_directory, random); })
            .and_then([&](const SigningKey& key) { return JoinMesh(*token, *name, key); })
            .and_then([&](const Enrolment& enrolment) {
              // A referral may have led to an office that is not among the seeds.
              FileStateStore state_store(config.state_directory);
              return SaveJoinAddress(state_store, enrolment.office_address).and_then([&] {
                return SaveNewIdentity(config.state_directory, enrolment.identity);
              });
            })
            .and_then([&] {
              // A concurrent command that has failed removes the file that it has written.
              return !kept_config.empty() && IsMissingPath(config_path)
                         ? CreatePublicFile(config_path, kept_config)
                         : Result<>();
            })
            .or_else([&](const Error&) {
              has_concurrent_success = absent && !CheckIdentityAbsent(config.state_directory);
            });
      });
  if (joined) {
    fmt::print("Joined as {}. {} {}. Start the node with \"{}\".\n", *name,
               has_config ? "Kept" : "Wrote", config_path,
               is_system_node ? installation.start_command : "vantage run --config " + config_path);
  } else if (written && !has_config && !has_concurrent_success) {
    fs::remove(config_path);
  }
  return joined;
}

}  // namespace

void AddEnrolmentCommands(Command root, Command ca) {
  const auto invite_options = std::make_shared<InviteOptions>();
  Command invite =
      ca.AddSubcommand("invite", "Create a token for \"vantage join\", on a running office");
  invite.AddOption("--group", invite_options->groups, "A group of the new members; repeatable")
      .AddOption("--expires", invite_options->lifetime,
                 "The token's lifetime, such as 30m, 12h or 7d")
      .AddOption("--uses", invite_options->use_count, "How many machines may join")
      .AddOption("--name", invite_options->name, "The only name that may join")
      .AddOption("--address", invite_options->addresses,
                 "HOST:PORT of this office, if its seeds and interfaces lack it; repeatable")
      .SetConfigAction([invite_options, is_json = AddJsonFlag(invite)](const Config& config) {
        return RunInvite(*invite_options, config, *is_json);
      });

  AddInvitationCommands(ca);

  root.AddSubcommand("force-ready", "Make this node trust its own revocations and invitations")
      .SetConfigAction([](const Config& config) {
        return CallDaemon(config.socket_path, "force_ready").map([](const boost::json::object&) {
          fmt::print(
              "This node is ready. It admits any member whose revocation it has missed, until it "
              "hears from a node that has it.\n");
        });
      });

  const auto join_options = std::make_shared<JoinOptions>();
  root.AddSubcommand("join", "Enrol this machine, and write the file that --config names")
      .AddOption("TOKEN", join_options->token, "From \"vantage ca invite\"",
                 Command::Presence::kRequired)
      .AddOption("--name", join_options->name, "The member's name; default: the host name")
      .AddOption("--mirror-directory", join_options->mirror_directory,
                 "Where the mesh's policy may keep mirrors; created if it is missing")
      .AddRepeatedOption("--resolve", join_options->resolver_domains,
                         "A domain in which the offices' host names lead into the mesh; repeatable")
      .SetAction([root, join_options] { return RunJoin(*join_options, root.GetConfigPath()); });
}

}  // namespace vantage
