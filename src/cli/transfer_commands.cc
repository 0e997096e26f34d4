#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/progress_display.h"
#include "cli/report_format.h"
#include "local_api/control.h"
#include "transfer/transfer_client.h"

namespace vantage {
namespace {

namespace json = boost::json;
using transfer::Operation;

// The progress display waits for this call, which a paused daemon never answers.
constexpr Duration kStatusTimeout = 1s;

struct TransferArguments {
  Operation operation = Operation::kGet;
  std::string remote_path;
  std::string local_path;
  uint32_t retry_timeout_s = 3600;
  bool is_quiet = false;
  std::shared_ptr<const bool> is_json;
};

// Returns the routes of bulk traffic to the peer, or an empty string if the daemon lists none.
std::string DescribeBulkRoutes(const transfer::TransferOptions& options) {
  const Result<json::object> status = CallDaemon(options.socket_path, "status", {}, kStatusTimeout);
  if (!status) {
    return "";
  }
  std::vector<std::string> descriptions;
  for (const json::value& session : status->at("sessions").as_array()) {
    if (GetText(session, "peer") != options.remote.node || !session.at("opener").as_bool()) {
      continue;
    }
    if (session.at("stalled").as_bool()) {
      return "no working route";
    }
    for (const json::value& route : session.at("routes").as_array()) {
      if (std::ranges::count(route.at("roles").as_array(), json::value("bulk")) != 0) {
        descriptions.push_back(FormatRelays(route.at("relays")));
      }
    }
  }
  return fmt::format("{}", fmt::join(descriptions, " + "));
}

void PrintSummary(const transfer::Progress& progress, Duration elapsed, bool is_json) {
  const auto transferred_byte_count = static_cast<double>(progress.transferred_byte_count);
  if (is_json) {
    PrintJson({{"file_count", progress.total_file_count.load()},
               {"unchanged_file_count", progress.unchanged_file_count.load()},
               {"total_bytes", progress.total_byte_count.load()},
               {"transferred_bytes", progress.transferred_byte_count.load()},
               {"elapsed_s", ToSeconds(elapsed)}});
    return;
  }
  fmt::print("{} file{} ({} unchanged), {}; transferred {} in {:.1f} s, {}/s\n",
             progress.total_file_count.load(), progress.total_file_count == 1 ? "" : "s",
             progress.unchanged_file_count.load(),
             FormatByteCount(static_cast<double>(progress.total_byte_count)),
             FormatByteCount(transferred_byte_count), ToSeconds(elapsed),
             FormatByteCount(transferred_byte_count / ToSeconds(elapsed)));
}

Result<> RunTransferCommand(const TransferArguments& arguments, const Config& config) {
  const Result<transfer::RemotePath> remote = transfer::RemotePath::Parse(arguments.remote_path);
  if (!remote) {
    return tl::unexpected(remote.error());
  }
  transfer::Progress progress;
  transfer::TransferOptions options{.socket_path = config.socket_path,
                                    .operation = arguments.operation,
                                    .remote = *remote,
                                    .local_path = arguments.local_path,
                                    .retry_timeout = arguments.retry_timeout_s * 1s};
  std::optional<ProgressDisplay> display;
  options.retry_callback = [&](const Error& error) {
    if (display) {
      display->ShowRetry(error);
    }
  };
  if (!arguments.is_quiet) {
    display.emplace(progress, [&] { return DescribeBulkRoutes(options); });
  }
  const auto start_time = std::chrono::steady_clock::now();
  Result<> status = RunTransfer(options, progress);
  display.reset();
  if (status && (*arguments.is_json || !arguments.is_quiet)) {
    PrintSummary(progress, std::chrono::steady_clock::now() - start_time, *arguments.is_json);
  }
  return status;
}

void AddTransferCommand(Command command, Operation operation) {
  constexpr auto kRequired = Command::Presence::kRequired;
  const auto arguments = std::make_shared<TransferArguments>(operation);
  if (operation == Operation::kGet) {
    command.AddOption("SOURCE", arguments->remote_path, "NODE:SHARE/PATH", kRequired)
        .AddOption("DEST", arguments->local_path,
                   "The copy's path, or with a final / the directory for it", kRequired);
  } else {
    command.AddOption("SOURCE", arguments->local_path, "A local file or directory", kRequired)
        .AddOption("DEST", arguments->remote_path,
                   "NODE:SHARE/PATH of the copy, or with a final / of the directory for it",
                   kRequired);
  }
  arguments->is_json = AddJsonFlag(command);
  command
      .AddOption("--retry-timeout", arguments->retry_timeout_s,
                 "Seconds without progress after which an interrupted transfer fails")
      .AddFlag("-q,--quiet", arguments->is_quiet, "Print only errors")
      .SetConfigAction(
          [arguments](const Config& config) { return RunTransferCommand(*arguments, config); });
}

}  // namespace

void AddTransferCommands(Command root) {
  AddTransferCommand(root.AddSubcommand("get", "Pull a file or a tree from a share"),
                     Operation::kGet);
  AddTransferCommand(root.AddSubcommand("put", "Push a file or a tree to a share"),
                     Operation::kPut);
}

}  // namespace vantage
