#pragma once

#include "cli/command_line.h"

// Each function adds the subcommands that one source file implements.

namespace vantage {

// run, config check
void AddDaemonCommands(Command root);
// status, ping, members
void AddReportCommands(Command root);
void AddDoctorCommand(Command root);
// nc
void AddStreamCommands(Command root);
// get, put
void AddTransferCommands(Command root);
// ca init, ca issue, ca delegate, ca revoke
void AddCaCommands(Command ca);
// join, ca invite
void AddEnrolmentCommands(Command root, Command ca);

}  // namespace vantage
