#include <fmt/chrono.h>
#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <memory>

#include "base/text.h"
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
  std::vector<std::string> exclude_patterns;
  bool deletes_extra_entries = false;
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

// Follows the XDG Base Directory Specification.
std::filesystem::path GetCacheDirectory() {
  for (const auto& [variable, suffix] :
       {std::pair("XDG_CACHE_HOME", "vantage"), std::pair("HOME", ".cache/vantage")}) {
    if (const char* value = std::getenv(variable); value != nullptr && value[0] == '/') {
      return std::filesystem::path(value) / suffix;
    }
  }
  const passwd* user = getpwuid(geteuid());
  return std::filesystem::path(user != nullptr ? user->pw_dir : "/") / ".cache/vantage";
}

// The JSON parser validates the encoding of strings.
bool IsValidUtf8(const std::string& text) {
  json::error_code error;
  return json::parse(json::serialize(json::string_view(text)), error).is_string();
}

// Returns a file name as it is, or quoted and escaped if it is not UTF-8 or has a control
// character.
std::string FormatFileName(const std::string& name) {
  const auto is_c0_control = [](uint8_t byte) { return byte < 0x20 || byte == 0x7f; };
  const auto is_c1_control = [](uint8_t first, uint8_t second) {
    return first == 0xc2 && second < 0xa0;
  };
  const bool is_printable = IsValidUtf8(name) && std::ranges::none_of(name, is_c0_control) &&
                            std::ranges::adjacent_find(name, is_c1_control) == name.end();
  return is_printable ? name : QuoteText(name, name.size());
}

// JSON text must be UTF-8, which a file name need not be.
json::value EncodeFileName(const std::string& name) {
  return json::string(IsValidUtf8(name) ? name : MaskUnprintable(name));
}

void PrintExtraPaths(const transfer::TruncatedList& paths, bool are_deleted) {
  if (paths.total_count == 0) {
    return;
  }
  fmt::print("{} {} extra {} that the source lacks{}:\n", are_deleted ? "deleted" : "kept",
             paths.total_count, paths.total_count == 1 ? "entry" : "entries",
             are_deleted ? "" : " (see --delete)");
  for (const std::string& path : paths.items) {
    fmt::print("  {}\n", FormatFileName(path));
  }
  if (paths.total_count > paths.items.size()) {
    fmt::print("  ...\n");
  }
}

void PrintSummary(const TransferArguments& arguments, const transfer::Summary& summary,
                  const transfer::Progress& progress, Duration elapsed) {
  const auto transferred_byte_count = static_cast<double>(progress.transferred_byte_count);
  if (*arguments.is_json) {
    json::array extra_paths;
    std::ranges::transform(summary.extra_paths.items, std::back_inserter(extra_paths),
                           EncodeFileName);
    PrintJson({{"file_count", progress.total_file_count.load()},
               {"unchanged_file_count", summary.unchanged_file_count},
               {"total_bytes", progress.total_byte_count.load()},
               {"transferred_bytes", progress.transferred_byte_count.load()},
               {"extra_count", summary.extra_paths.total_count},
               {"extra_paths", extra_paths},
               {"failed_count", summary.failures.total_count},
               {"elapsed_s", ToSeconds(elapsed)}});
    return;
  }
  fmt::print("{} file{} ({} unchanged), {}; transferred {} in {:.1f} s, {}/s\n",
             progress.total_file_count.load(), progress.total_file_count == 1 ? "" : "s",
             summary.unchanged_file_count,
             FormatByteCount(static_cast<double>(progress.total_byte_count)),
             FormatByteCount(transferred_byte_count), ToSeconds(elapsed),
             FormatByteCount(transferred_byte_count / ToSeconds(elapsed)));
  PrintExtraPaths(summary.extra_paths, arguments.deletes_extra_entries);
}

Result<> RunTransferCommand(const TransferArguments& arguments, const Config& config) {
  const Result<transfer::RemotePath> remote = transfer::RemotePath::Parse(arguments.remote_path);
  if (!remote) {
    return tl::unexpected(remote.error());
  }
  transfer::Progress progress;
  transfer::TransferOptions options{.socket_path = config.socket_path,
                                    .cache_directory = GetCacheDirectory(),
                                    .operation = arguments.operation,
                                    .remote = *remote,
                                    .local_path = arguments.local_path,
                                    .exclude_patterns = arguments.exclude_patterns,
                                    .deletes_extra_entries = arguments.deletes_extra_entries,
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
  const Result<transfer::Summary> result = RunTransfer(options, progress);
  display.reset();
  return result.and_then([&](const transfer::Summary& summary) {
    if (*arguments.is_json || !arguments.is_quiet) {
      PrintSummary(arguments, summary, progress, std::chrono::steady_clock::now() - start_time);
    }
    for (const std::string& path : summary.unfinished_paths.items) {
      const std::string warning = fmt::format(
          "warning: the destination stays marked as incomplete, because an unfinished transfer "
          "wrote or deleted {} in it; repeat that transfer, or use --delete\n",
          QuoteText(path));
      std::fputs(warning.c_str(), stderr);
    }
    return summary.CheckFailures();
  });
}

// Returns the name of `type` in JSON, and its letter in the output of `ls -l`.
std::pair<const char*, char> DescribeEntryType(transfer::EntryType type) {
  switch (type) {
    case transfer::EntryType::kFile:
      return {"file", '-'};
    case transfer::EntryType::kDirectory:
      return {"directory", 'd'};
    case transfer::EntryType::kSymlink:
      return {"symlink", 'l'};
    default:
      return {"other", '?'};
  }
}

json::value EncodeListedEntry(const transfer::Entry& entry) {
  json::object object{{"name", EncodeFileName(entry.name)},
                      {"type", DescribeEntryType(entry.type).first},
                      {"mode", fmt::format("{:04o}", entry.mode)},
                      {"size", entry.size},
                      {"modification_time", entry.modification_time.seconds}};
  if (entry.type == transfer::EntryType::kSymlink) {
    object["target"] = EncodeFileName(entry.content);
  }
  return object;
}

void PrintListedEntry(const transfer::Entry& entry) {
  std::string permissions = "rwxrwxrwx";
  for (size_t index = 0; index < permissions.size(); ++index) {
    if ((entry.mode & (0400 >> index)) == 0) {
      permissions[index] = '-';
    }
  }
  std::tm time{};
  const bool has_time = localtime_r(&entry.modification_time.seconds, &time) != nullptr;
  fmt::print(
      "{}{} {:>9} {:16} {}{}\n", DescribeEntryType(entry.type).second, permissions,
      entry.type == transfer::EntryType::kFile ? FormatByteCount(static_cast<double>(entry.size))
                                               : "-",
      has_time ? fmt::format("{:%Y-%m-%d %H:%M}", time) : "-", FormatFileName(entry.name),
      entry.type == transfer::EntryType::kSymlink ? " -> " + FormatFileName(entry.content) : "");
}

void AddListCommand(Command command) {
  const auto path = std::make_shared<std::string>();
  const std::shared_ptr<const bool> is_json = AddJsonFlag(command);
  const auto print_entries = [is_json](const std::vector<transfer::Entry>& entries) {
    if (!*is_json) {
      std::ranges::for_each(entries, PrintListedEntry);
      return;
    }
    json::array values;
    std::ranges::transform(entries, std::back_inserter(values), EncodeListedEntry);
    PrintJson({{"entries", std::move(values)}});
  };
  command.AddOption("PATH", *path, "NODE:SHARE/PATH", Command::Presence::kRequired)
      .SetConfigAction([=](const Config& config) {
        return transfer::RemotePath::Parse(*path)
            .and_then([&](const transfer::RemotePath& remote) {
              return ListRemotePath(config.socket_path, remote);
            })
            .map(print_entries);
      });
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
      .AddFlag("--delete", arguments->deletes_extra_entries,
               "Delete the entries of the destination tree that the source lacks")
      .AddRepeatedOption("--exclude", arguments->exclude_patterns,
                         "Neither copy nor delete the entries that match this rsync pattern")
      .AddOption("--retry-timeout", arguments->retry_timeout_s,
                 "Seconds without progress after which the transfer fails")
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
  AddListCommand(root.AddSubcommand("ls", "List a directory of a share"));
}

}  // namespace vantage
