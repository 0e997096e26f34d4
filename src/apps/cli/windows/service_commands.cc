#include "cli/commands.h"
#include "io/windows/service.h"

namespace vantage {

void AddPlatformCommands(Command root) {
  Command service =
      root.AddSubcommand("service", "For the installer and the service control manager");
  service.AddSubcommand("run", "Run this machine's node as the service").SetAction([root] {
    return RunAsService([&] { return RunNode(root.GetConfigPath()); });
  });
  service.AddSubcommand("configure", "Complete the service's installation")
      .SetAction(ConfigureService);
}

}  // namespace vantage
