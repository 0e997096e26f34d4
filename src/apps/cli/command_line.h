#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "config/config.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}  // namespace CLI

namespace vantage {

// Parses the value of `option`: a positive integer and one of the units s, m, h and d.
Result<std::chrono::seconds> ParseDurationOption(std::string_view option, std::string_view text);

// One command of the `vantage` program. Keeps CLI11, which compiles slowly, in one source file.
// The variables given to its methods must outlive the parse: share them with the action.
class Command {
 public:
  // An error is printed to stderr. The exit code is 2 for kInvalidArgument and otherwise 1.
  using Action = std::function<Result<>()>;
  using ConfigAction = std::function<Result<>(const Config& config)>;

  enum class Presence : uint8_t { kOptional, kRequired };

  // Parses the arguments, runs the selected action and returns the exit code.
  static int RunProgram(int argument_count, const char* const* arguments,
                        const std::function<void(Command root)>& add_commands);

  Command AddSubcommand(const std::string& name, const std::string& description);
  // `name` is "--option", or "NAME" for a positional argument. T is std::string,
  // std::vector<std::string>, uint32_t or double.
  template <typename T>
  Command& AddOption(const std::string& name, T& value, const std::string& description,
                     Presence presence = Presence::kOptional);
  // An option that takes one value each time it is given, so positional arguments may follow it.
  Command& AddRepeatedOption(const std::string& name, std::vector<std::string>& values,
                             const std::string& description);
  Command& AddFlag(const std::string& name, bool& value, const std::string& description);

  void SetAction(Action action);
  // Loads the configuration that --config, VANTAGE_CONFIG or the default path names.
  void SetConfigAction(ConfigAction action);
  // Makes the help say which configuration the command reads.
  Command& AddConfigFooter();
  // Valid in an action.
  const std::string& GetConfigPath() const;

 private:
  struct Invocation;

  Command(CLI::App& app, Invocation& invocation) : app_(&app), invocation_(&invocation) {}

  CLI::App* app_;
  Invocation* invocation_;
};

// A report or a token that did not reach its file is a failure.
Result<> FlushStandardOutput();

}  // namespace vantage
