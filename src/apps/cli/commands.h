#pragma once

#include "cli/command_line.h"

// Each function adds the subcommands that one source file implements.

namespace vantage {

// run, config check
void AddDaemonCommands(Command root);
// What `run` does.
Result<> RunNode(const std::string& config_path);
// status, ping, members
void AddReportCommands(Command root);
void AddDoctorCommand(Command root);
// sync-hosts on Linux, and service on Windows
void AddPlatformCommands(Command root);
// nc
void AddStreamCommands(Command root);
// get, put
void AddTransferCommands(Command root);
// ca init, ca issue, ca delegate
void AddCaCommands(Command ca);
// ca revoke, ca retire, ca publish
void AddRevocationCommands(Command ca);
// join, force-ready, ca invite, ca invitations, ca cancel
void AddEnrolmentCommands(Command root, Command ca);
// group add, group remove, group list
void AddGroupCommands(Command root);
// policy check, policy apply, policy show
void AddPolicyCommands(Command root);
// services, support-bundle
void AddSupportCommands(Command root);

}  // namespace vantage
