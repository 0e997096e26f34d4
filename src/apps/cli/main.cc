#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return vantage::Command::RunProgram(argument_count, arguments, [](vantage::Command root) {
    AddDaemonCommands(root);
    AddReportCommands(root);
    AddDoctorCommand(root);
    AddPlatformCommands(root);
    AddSupportCommands(root);
    AddStreamCommands(root);
    AddTransferCommands(root);
    const vantage::Command ca = root.AddSubcommand("ca", "Manage the mesh's membership");
    AddCaCommands(ca);
    AddEnrolmentCommands(root, ca);
    AddGroupCommands(root);
    AddPolicyCommands(root);
  });
}
