#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <charconv>
#include <cstdio>
#include <map>
#include <stdexcept>
#include <utility>

#include "base/text.h"
#include "cli/config_check.h"
#include "io/descriptor.h"
#include "io/host_info.h"
#include "io/standard_streams.h"

namespace vantage {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

int ReportResult(const Result<>& result) {
  if (result) {
    return 0;
  }
  const Error& error = result.error();
  // The other codes are the stable names of stream errors, which scripts match.
  const bool has_name = error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kIo;
  std::fflush(stdout);
  fmt::print(stderr, "vantage: {}\n", has_name ? error.ToString() : error.message);
  return error.code == ErrorCode::kInvalidArgument ? kUsageExitCode : kFailureExitCode;
}

// CLI11 would take the next argument as the value of "--option=".
Result<> CheckEmptyOptionValues(int argument_count, const char* const* arguments) {
  for (int index = 1; index < argument_count; ++index) {
    const std::string_view argument = arguments[index];
    if (argument == "--") {
      break;
    }
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      return MakeError(ErrorCode::kInvalidArgument, "option {} has an empty value",
                       QuoteText(argument));
    }
  }
  return {};
}

}  // namespace

Result<> FlushStandardOutput() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return MakeSystemError("cannot write to stdout", errno);
  }
  return {};
}

Result<std::chrono::seconds> ParseDurationOption(std::string_view option, std::string_view text) {
  constexpr std::chrono::days kMaxDuration{7300};
  const std::map<std::string_view, std::chrono::seconds> units = {
      {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  uint32_t count = 0;
  const auto unit = units.find({std::from_chars(text.begin(), text.end(), count).ptr, text.end()});
  if (unit == units.end() || count == 0 || count * unit->second > kMaxDuration) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} {}: expected a duration from 1s to {}d, such as 30m, 12h or 7d", option,
                     QuoteText(text), kMaxDuration.count());
  }
  return count * unit->second;
}

struct Command::Invocation {
  std::string config_path = GetInstallation().config_path;
  Action action;
};

int Command::RunProgram(int argument_count, const char* const* arguments,
                        const std::function<void(Command root)>& add_commands) {
  if (const Result<> status = PrepareStandardStreams().and_then(
          [&] { return CheckEmptyOptionValues(argument_count, arguments); });
      !status) {
    return ReportResult(status);
  }
  Invocation invocation;
  CLI::App app("Moves byte streams between the machines of a mesh over the fastest route.",
               "vantage");
  app.set_version_flag("--version", "vantage " VANTAGE_VERSION);
  app.add_option("-c,--config", invocation.config_path, "The node's configuration file")
      ->envname("VANTAGE_CONFIG")
      ->type_name("FILE")
      ->capture_default_str();
  // Subcommands inherit these, so --config may stand anywhere.
  app.fallthrough();
  app.footer("Exit codes: 0 success, 1 the operation failed, 2 bad usage or configuration.");
  add_commands(Command(app, invocation));
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ReportResult(FlushStandardOutput()) : kUsageExitCode;
  }
  if (!invocation.action) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitCode;
  }
  try {
    return ReportResult(invocation.action().and_then(FlushStandardOutput));
  } catch (const std::logic_error& error) {
    // A reply lacks a key, or has a value of another type.
    return ReportResult(tl::unexpected(ExplainException(invocation.config_path, error.what())));
  } catch (const std::exception& error) {
    // Such as exhausted kernel resources.
    return ReportResult(MakeError(ErrorCode::kIo, "{}", error.what()));
  }
}

Command Command::AddSubcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  return {*app_->add_subcommand(name, description), *invocation_};
}

template <typename T>
Command& Command::AddOption(const std::string& name, T& value, const std::string& description,
                            Presence presence) {
  CLI::Option* option = app_->add_option(name, value, description);
  if (presence == Presence::kRequired) {
    option->required();
  } else if (value != T{}) {
    option->capture_default_str();
  }
  // The commands take an empty value for an absent option.
  if (std::is_same_v<T, std::string> && option->nonpositional()) {
    option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  }
  return *this;
}

template Command& Command::AddOption(const std::string&, std::string&, const std::string&,
                                     Presence);
template Command& Command::AddOption(const std::string&, std::vector<std::string>&,
                                     const std::string&, Presence);
template Command& Command::AddOption(const std::string&, uint32_t&, const std::string&, Presence);
template Command& Command::AddOption(const std::string&, double&, const std::string&, Presence);

Command& Command::AddRepeatedOption(const std::string& name, std::vector<std::string>& values,
                                    const std::string& description) {
  app_->add_option(name, values, description)->allow_extra_args(false);
  return *this;
}

Command& Command::AddFlag(const std::string& name, bool& value, const std::string& description) {
  app_->add_flag(name, value, description);
  return *this;
}

void Command::SetAction(Action action) {
  app_->callback(
      [invocation = invocation_, action = std::move(action)] { invocation->action = action; });
}

Command& Command::AddConfigFooter() {
  app_->footer("Reads the configuration named by --config FILE, else VANTAGE_CONFIG, else " +
               invocation_->config_path + ".");
  return *this;
}

void Command::SetConfigAction(ConfigAction action) {
  AddConfigFooter();
  SetAction([invocation = invocation_, action = std::move(action)] {
    return LoadConfig(invocation->config_path).and_then(action);
  });
}

const std::string& Command::GetConfigPath() const { return invocation_->config_path; }

}  // namespace vantage
