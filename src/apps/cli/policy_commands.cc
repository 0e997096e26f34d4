#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/report_format.h"
#include "config/policy.h"
#include "config/token_redaction.h"
#include "io/durable_file.h"
#include "local_api/control.h"
#include "membership/signed_policy.h"

namespace vantage {
namespace {

namespace json = boost::json;

struct PolicyFile {
  std::string document;
  size_t rule_count = 0;
};

Result<PolicyFile> LoadPolicyFile(const std::string& path) {
  const Result<Bytes> content = ReadBoundedFile(path, SignedPolicy::kMaxDocumentSize);
  if (!content) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", content.error().message);
  }
  if (std::error_code error; content->empty() && std::filesystem::is_fifo(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the pipe {} is empty, as after a command that failed; use an empty file to "
                     "remove every rule",
                     path);
  }
  return CheckNoJoinToken(AsText(*content), path)
      .and_then([&] { return ParsePolicy(AsText(*content), path); })
      .map([&](const Policy& policy) {
        return PolicyFile{std::string(AsText(*content)), policy.rules.size()};
      });
}

Result<> CheckPolicyFile(const std::string& path, bool is_json) {
  const Result<PolicyFile> file = LoadPolicyFile(path);
  if (is_json) {
    PrintJson({{"file", path},
               {"valid", file.has_value()},
               {"error", file ? json::value() : json::value(file.error().message)}});
  } else if (file) {
    fmt::print("{} is valid: {} rule(s)\n", path, file->rule_count);
  }
  return file.map([](const PolicyFile&) {});
}

void PrintCommittedPolicy(const json::object& report) {
  fmt::print("Policy {} is committed. \"vantage members --health\" shows which members have it.\n",
             json::serialize(report.at("version")));
  std::vector<std::vector<std::string>> rows = {{"RULE AT LINE", "MEMBERS"}};
  for (const json::value& rule : report.at("rules").as_array()) {
    rows.push_back({json::serialize(rule.at("line")), json::serialize(rule.at("member_count"))});
  }
  PrintTable(rows);
}

// Prints only the document to stdout, so that it can be saved, edited and applied.
void PrintPolicy(const json::object& object) {
  const json::value report = object;
  if (report.at("complete") != true) {
    fmt::print(
        stderr,
        "Warning: this node has not caught up with the mesh, which may have a later policy.\n");
  }
  if (report.at("version") == 0) {
    fmt::print(stderr, "This node has no policy.\n");
    return;
  }
  fmt::print(stderr, "Policy {}, signed by {} at {}\n", json::serialize(report.at("version")),
             GetText(report, "signer"), GetText(report, "time"));
  for (const json::value& problem : report.at("node").at("problems").as_array()) {
    fmt::print(stderr, "Problem here: {}\n", std::string_view(problem.as_string()));
  }
  fmt::print("{}", MaskControlCharacters(GetText(report, "document")));
}

std::shared_ptr<const std::string> AddFileArgument(Command& command) {
  const auto path = std::make_shared<std::string>();
  command.AddOption("FILE", *path, "The policy, in TOML", Command::Presence::kRequired);
  return path;
}

}  // namespace

void AddPolicyCommands(Command root) {
  Command policy = root.AddSubcommand("policy", "Configure the members from one machine");

  Command check = policy.AddSubcommand("check", "Validate a policy; needs no daemon");
  check.SetAction([path = AddFileArgument(check), is_json = AddJsonFlag(check)] {
    return CheckPolicyFile(*path, *is_json);
  });

  Command apply = policy.AddSubcommand("apply", "Replace the mesh's policy, on a signing office");
  apply.SetConfigAction(
      [path = AddFileArgument(apply), is_json = AddJsonFlag(apply)](const Config& config) {
        return LoadPolicyFile(*path)
            .and_then([&](const PolicyFile& file) {
              return CallDaemon(config.socket_path, "apply_policy", {{"document", file.document}});
            })
            .map(*is_json ? PrintJson : PrintCommittedPolicy);
      });

  Command show = policy.AddSubcommand("show", "Print the latest policy that this node has");
  show.SetConfigAction([is_json = AddJsonFlag(show)](const Config& config) {
    return CallDaemon(config.socket_path, "policy").map(*is_json ? PrintJson : PrintPolicy);
  });
}

}  // namespace vantage
