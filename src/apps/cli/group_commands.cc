#include <fmt/format.h>

#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "daemon/json_values.h"
#include "local_api/control.h"

namespace vantage {
namespace {

struct GroupOptions {
  std::string group;
  std::string member;
};

void AddChangeCommand(Command command, bool is_addition) {
  const auto options = std::make_shared<GroupOptions>();
  command.AddOption("GROUP", options->group, "As in \"group:GROUP\"", Command::Presence::kRequired)
      .AddOption("MEMBER", options->member, "The member's name", Command::Presence::kRequired)
      .SetConfigAction([options, is_addition,
                        is_json = AddJsonFlag(command)](const Config& config) {
        return CallDaemon(
                   config.socket_path, "change_group",
                   {{"group", options->group}, {"member", options->member}, {"add", is_addition}})
            .and_then([&](const boost::json::object& report) {
              return PrintStorageReport(fmt::format("{} is {} the group {}", options->member,
                                                    is_addition ? "in" : "not in", options->group),
                                        report, *is_json);
            });
      });
}

void PrintGroups(const boost::json::object& report) {
  std::vector<std::vector<std::string>> rows = {{"GROUP", "MEMBER"}};
  for (const boost::json::value& group : report.at("groups").as_array()) {
    for (const boost::json::value& member : group.at("members").as_array()) {
      rows.push_back({std::string(GetText(group, "name")), std::string(member.as_string())});
    }
  }
  fmt::print(
      "{} group(s){}\n", report.at("groups").as_array().size(),
      report.at("complete") == true ? "" : "; this office has not caught up with the others yet");
  PrintTable(rows);
}

}  // namespace

void AddGroupCommands(Command root) {
  Command group = root.AddSubcommand("group", "Manage the groups of allow lists");
  AddChangeCommand(group.AddSubcommand("add", "Add a member to a group, on a signing office"),
                   /*is_addition=*/true);
  AddChangeCommand(
      group.AddSubcommand("remove", "Remove a member from a group, on a signing office"),
      /*is_addition=*/false);

  const auto name = std::make_shared<std::string>();
  Command list = group.AddSubcommand("list", "List the members of each group, on an office");
  list.AddOption("GROUP", *name, "Only this group")
      .SetConfigAction([name, is_json = AddJsonFlag(list)](const Config& config) {
        boost::json::object request;
        if (!name->empty()) {
          request["group"] = *name;
        }
        return CallDaemon(config.socket_path, "groups", request)
            .map(*is_json ? PrintJson : PrintGroups);
      });
}

}  // namespace vantage
