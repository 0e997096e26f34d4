#include "cli/stream_commands.h"

#include <memory>

#include "cli/commands.h"

namespace vantage {

void AddStreamCommands(Command root) {
  const auto address = std::make_shared<std::string>();
  Command command =
      root.AddSubcommand("nc", "Connect stdin and stdout to a service, as ssh's ProxyCommand does")
          .AddOption("ADDRESS", *address, "SERVICE.NODE, or SERVICE.any for the best office",
                     Command::Presence::kRequired);
  command.SetConfigAction([address, action = PrepareStreamCommand(command)](const Config& config) {
    return action([&] {
      return ServiceAddress::Parse(*address)
          .and_then([&](const ServiceAddress&) { return client::Client::Open(config.socket_path); })
          .and_then([&](client::Client client) { return client.Connect(*address); });
    });
  });
}

}  // namespace vantage
