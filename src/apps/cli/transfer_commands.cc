#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>
#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/progress_display.h"
#include "cli/report_format.h"
#include "cli/transfer_list.h"
#include "io/host_info.h"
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
  bool allows_empty_source = false;
  bool is_dry_run = false;
  bool is_forced = false;
  bool requires_absence = false;
  // Lists, because an empty value must not count as an absent option.
  std::vector<std::string> expected_versions;
  std::vector<std::string> commit_ids;
  std::vector<std::string> reuse_directories;
  std::vector<std::string> max_rates_mbit;
  uint32_t retry_timeout_s = 3600;
  bool is_quiet = false;
  std::shared_ptr<const bool> is_json;
};

// Returns the routes of bulk traffic to the peer, or an empty string if the daemon lists none.
std::string DescribeBulkRoutes(const std::filesystem::path& socket_path, const std::string& peer) {
  const Result<json::object> status = CallDaemon(socket_path, "status", {}, kStatusTimeout);
  if (!status) {
    return "";
  }
  std::vector<std::string> descriptions;
  for (const json::value& session : status->at("sessions").as_array()) {
    if (GetText(session, "peer") != peer || !session.at("opener").as_bool()) {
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

void PrintExtraPaths(const transfer::TruncatedList& paths, const TransferArguments& arguments) {
  if (paths.total_count == 0) {
    return;
  }
  const bool are_deleted = arguments.deletes_extra_entries;
  const char* deletion = arguments.is_dry_run ? "would delete" : "deleted";
  fmt::print("{} {} extra {} that the source lacks{}:\n", are_deleted ? deletion : "kept",
             paths.total_count, paths.total_count == 1 ? "entry" : "entries",
             are_deleted ? "" : " (see --delete)");
  for (const std::string& path : paths.items) {
    fmt::print("  {}\n", FormatFileName(path));
  }
  if (paths.total_count > paths.items.size()) {
    fmt::print("  ...\n");
  }
}

void PrintSummary(const TransferArguments& arguments, const transfer::TransferResult& result,
                  const transfer::Progress& progress, Duration elapsed) {
  const transfer::Summary& summary = result.summary;
  const auto transferred_byte_count = static_cast<double>(progress.transferred_byte_count);
  if (*arguments.is_json) {
    json::array extra_paths;
    std::ranges::transform(summary.extra_paths.items, std::back_inserter(extra_paths),
                           EncodeFileName);
    json::object report{{"version", EncodeHex(result.version)},
                        {"file_count", progress.total_file_count.load()},
                        {"unchanged_file_count", summary.unchanged_file_count},
                        {"total_bytes", progress.total_byte_count.load()},
                        {"transferred_bytes", progress.transferred_byte_count.load()},
                        {"extra_count", summary.extra_paths.total_count},
                        {"extra_paths", extra_paths},
                        {"failed_count", summary.failures.total_count},
                        {"elapsed_s", ToSeconds(elapsed)}};
    if (arguments.operation == transfer::Operation::kGet) {
      report["peer_bytes"] = progress.peer_byte_count.load();
    }
    if (!result.commit_id.empty()) {
      report["commit_id"] = result.commit_id;
    }
    PrintJson(report);
    return;
  }
  fmt::print("{}{} file{} ({} unchanged), {}; transferred {} in {:.1f} s, {}/s\n",
             arguments.is_dry_run ? "dry run: " : "", progress.total_file_count.load(),
             progress.total_file_count == 1 ? "" : "s", summary.unchanged_file_count,
             FormatByteCount(static_cast<double>(progress.total_byte_count)),
             FormatByteCount(transferred_byte_count), ToSeconds(elapsed),
             FormatByteCount(transferred_byte_count / ToSeconds(elapsed)));
  PrintExtraPaths(summary.extra_paths, arguments);
}

Result<transfer::Version> ParseVersion(const std::string& text) {
  transfer::Version version{};
  bool is_valid = text.size() == 2 * version.size();
  for (size_t index = 0; is_valid && index < version.size(); ++index) {
    const char* digits = &text[2 * index];
    is_valid = std::from_chars(digits, digits + 2, version[index], 16).ptr == digits + 2;
  }
  if (!is_valid) {
    return MakeError(ErrorCode::kInvalidArgument, "--if-version: {} is not {} hexadecimal digits",
                     QuoteText(text), 2 * version.size());
  }
  return version;
}

// Sets the fields of `options` that say which version is read, and which may be replaced.
Result<> ParseVersionArguments(const TransferArguments& arguments,
                               transfer::TransferOptions& options) {
  using transfer::Precondition;
  if (size_t{arguments.is_forced} + size_t{arguments.requires_absence} +
          arguments.expected_versions.size() >
      1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give at most one of --force, --if-absent and --if-version");
  }
  if (!arguments.commit_ids.empty()) {
    options.commit_id = arguments.commit_ids.front();
    if (arguments.commit_ids.size() > 1 || options.commit_id.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "--before takes the ID of one commit");
    }
  }
  if (!arguments.expected_versions.empty()) {
    options.precondition = Precondition::kVersion;
    return ParseVersion(arguments.expected_versions.front())
        .map([&](const transfer::Version& version) { options.expected_version = version; });
  }
  if (arguments.is_forced || arguments.requires_absence) {
    options.precondition = arguments.is_forced ? Precondition::kNone : Precondition::kAbsent;
  }
  return {};
}

// Sets the fields of `options` that reduce the traffic.
Result<> ParseTrafficArguments(const TransferArguments& arguments,
                               transfer::TransferOptions& options) {
  for (const std::string& text : arguments.max_rates_mbit) {
    double rate = 0;
    const char* end = text.data() + text.size();
    if (std::from_chars(text.data(), end, rate).ptr != end || std::isnan(rate) ||
        rate < kMinTransferRateMbit || rate > kMaxTransferRateMbit) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--max-rate-mbit: {} is not a number from {} to {}", QuoteText(text),
                       kMinTransferRateMbit, kMaxTransferRateMbit);
    }
    options.max_rate = Bandwidth::FromMbps(rate);
  }
  for (const std::string& directory : arguments.reuse_directories) {
    if (directory.empty() ||
        !std::exchange(options.reuse_directory, ConvertUserPath(directory)).empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "--reuse takes one directory");
    }
  }
  return {};
}

// By the rule for destinations, a directory would become the share's root, which no `put` replaces.
Result<> CheckShareRootDestination(const TransferArguments& arguments) {
  if (std::error_code error; arguments.operation == Operation::kPut &&
                             arguments.remote_path.find('/') == std::string::npos &&
                             std::filesystem::is_directory(arguments.local_path, error)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a directory cannot become the root of a share; write {} to put it inside",
                     QuoteText(arguments.remote_path + "/"));
  }
  return {};
}

// Any other error than kOutcomeUnknown would mean that no file has changed.
Result<> ReportSummary(const TransferArguments& arguments, const transfer::TransferResult& result,
                       const transfer::Progress& progress, Duration elapsed) {
  Result<> status;
  try {
    if (*arguments.is_json || !arguments.is_quiet) {
      PrintSummary(arguments, result, progress, elapsed);
    }
    status = FlushStandardOutput();
  } catch (const std::system_error& error) {
    status = MakeError(ErrorCode::kIo, "{}", error.what());
  }
  if (status || arguments.is_dry_run) {
    return status;
  }
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "the transfer has committed, but its summary is lost: {}",
                   status.error().message);
}

Result<> RunTransferCommand(const TransferArguments& arguments, const Config& config) {
  const Result<RemotePath> remote = RemotePath::Parse(arguments.remote_path);
  if (!remote) {
    return tl::unexpected(remote.error());
  }
  transfer::Progress progress;
  transfer::TransferOptions options{.socket_path = config.socket_path,
                                    .cache_directory = GetCacheDirectory(),
                                    .operation = arguments.operation,
                                    .remote = *remote,
                                    .local_path = ConvertUserPath(arguments.local_path),
                                    .exclude_patterns = arguments.exclude_patterns,
                                    .deletes_extra_entries = arguments.deletes_extra_entries,
                                    .is_dry_run = arguments.is_dry_run,
                                    .retry_timeout = arguments.retry_timeout_s * 1s};
  if (arguments.allows_empty_source) {
    options.deletion_guard = transfer::DeletionGuard::kNone;
  }
  if (Result<> status = ParseVersionArguments(arguments, options)
                            .and_then([&] { return ParseTrafficArguments(arguments, options); })
                            .and_then([&] { return CheckShareRootDestination(arguments); });
      !status) {
    return status;
  }
  TransferReporter reporter(config.socket_path,
                            {"command", arguments.operation == Operation::kGet ? "get" : "put",
                             remote->node, transfer::JoinPath(remote->share, remote->path)},
                            progress);
  options.office_callback = [&](const std::string& office) { reporter.SetMember(office); };
  std::optional<ProgressDisplay> display;
  options.retry_callback = [&](const Error& error) {
    if (display) {
      display->ShowRetry(error);
    }
  };
  if (!arguments.is_quiet) {
    display.emplace(progress,
                    [&] { return DescribeBulkRoutes(config.socket_path, reporter.GetMember()); });
  }
  const auto start_time = std::chrono::steady_clock::now();
  const Result<transfer::TransferResult> outcome = RunTransfer(options, progress);
  const Duration elapsed = std::chrono::steady_clock::now() - start_time;
  display.reset();
  reporter.Finish(
      outcome.and_then([](const auto& result) { return CheckFailures(result.summary); }));
  return outcome.and_then([&](const transfer::TransferResult& result) {
    Result<> report = ReportSummary(arguments, result, progress, elapsed);
    for (const std::string& path : result.summary.unfinished_paths.items) {
      const std::string warning = fmt::format(
          "warning: the destination stays marked as incomplete, because an unfinished transfer "
          "wrote or deleted {} in it; repeat that transfer, or use --delete\n",
          QuoteText(path));
      std::fputs(warning.c_str(), stderr);
    }
    return CheckFailures(result.summary).and_then([&] { return std::move(report); });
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
  json::object object{{"name", EncodeFileName(entry.path)},
                      {"type", DescribeEntryType(entry.type).first},
                      {"mode", fmt::format("{:04o}", entry.mode)},
                      {"size", entry.size},
                      {"modification_time", entry.time_s}};
  if (entry.type == transfer::EntryType::kSymlink) {
    object["target"] = EncodeFileName(entry.text);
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
  const bool has_time = localtime_r(&entry.time_s, &time) != nullptr;
  fmt::print(
      "{}{} {:>9} {:16} {}{}\n", DescribeEntryType(entry.type).second, permissions,
      entry.type == transfer::EntryType::kFile ? FormatByteCount(static_cast<double>(entry.size))
                                               : "-",
      has_time ? fmt::format("{:%Y-%m-%d %H:%M}", time) : "-", FormatFileName(entry.path),
      entry.type == transfer::EntryType::kSymlink ? " -> " + FormatFileName(entry.text) : "");
}

// The attributes of such an entry are unknown, and are printed as zeros.
Result<> CheckListedEntry(const transfer::Entry& entry) {
  return entry.type == transfer::EntryType::kUnavailable
             ? MakeError(ErrorCode::kIo, "{}", MaskUnprintable(entry.text))
             : Result<>();
}

std::string FormatCommitTime(const transfer::HistoryEntry& commit) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(commit.time)));
}

json::value EncodeCommit(const transfer::HistoryEntry& commit) {
  return {{"id", commit.id},
          {"member", MaskUnprintable(commit.member)},
          {"time", FormatCommitTime(commit)},
          {"version", EncodeHex(commit.version)},
          {"path", EncodeFileName(commit.path)},
          {"complete", commit.is_complete}};
}

void PrintCommit(const transfer::HistoryEntry& commit) {
  fmt::print("{} {} {} {} {}{}\n", commit.id, FormatCommitTime(commit),
             MaskUnprintable(commit.member), EncodeHex(commit.version), FormatFileName(commit.path),
             commit.is_complete ? "" : " (interrupted)");
}

// Adds a command that prints the items of a remote path, as the array `key` in JSON.
template <typename Item>
void AddListCommand(
    Command command, const char* key,
    Result<std::vector<Item>> (*list_items)(const std::filesystem::path&, const RemotePath&),
    void (*print_item)(const Item&), json::value (*encode_item)(const Item&),
    Result<> (*check_item)(const Item&) = [](const Item&) { return Result<>(); }) {
  const auto path = std::make_shared<std::string>();
  const std::shared_ptr<const bool> is_json = AddJsonFlag(command);
  const auto print_items = [=](const std::vector<Item>& items) {
    if (!*is_json) {
      std::ranges::for_each(items, print_item);
      return;
    }
    json::array values;
    std::ranges::transform(items, std::back_inserter(values), encode_item);
    PrintJson({{key, std::move(values)}});
  };
  command.AddOption("PATH", *path, "NODE:SHARE/PATH", Command::Presence::kRequired)
      .SetConfigAction([=](const Config& config) {
        return RemotePath::Parse(*path)
            .and_then(
                [&](const RemotePath& remote) { return list_items(config.socket_path, remote); })
            .and_then([&](const std::vector<Item>& items) {
              print_items(items);
              const auto failed =
                  std::ranges::find_if(items, [&](const Item& item) { return !check_item(item); });
              return failed == items.end() ? Result<>() : check_item(*failed);
            });
      });
}

void AddTransferCommand(Command command, Operation operation) {
  constexpr auto kRequired = Command::Presence::kRequired;
  const auto arguments = std::make_shared<TransferArguments>(operation);
  if (operation == Operation::kGet) {
    command
        .AddOption("SOURCE", arguments->remote_path,
                   "NODE:SHARE/PATH, or any:SHARE/PATH for the best office", kRequired)
        .AddOption("DEST", arguments->local_path,
                   "The copy's path, or with a final / the directory for it", kRequired)
        .AddRepeatedOption("--reuse", arguments->reuse_directories,
                           "Also take data from this local directory, such as the previous build")
        .AddRepeatedOption("--before", arguments->commit_ids,
                           "Pull what the commit with this ID replaced or deleted at SOURCE");
  } else {
    command.AddOption("SOURCE", arguments->local_path, "A local file or directory", kRequired)
        .AddOption("DEST", arguments->remote_path,
                   "NODE:SHARE/PATH of the copy, or with a final / of the directory for it",
                   kRequired)
        .AddFlag("--if-absent", arguments->requires_absence,
                 "Commit only if the destination does not exist")
        .AddRepeatedOption("--if-version", arguments->expected_versions,
                           "Commit only if the destination has this version");
  }
  arguments->is_json = AddJsonFlag(command);
  command
      .AddFlag("--delete", arguments->deletes_extra_entries,
               "Delete the entries of the destination tree that the source lacks")
      .AddFlag("--allow-empty-source", arguments->allows_empty_source,
               "Let --delete delete files even if the source has none")
      .AddFlag("--force", arguments->is_forced,
               "Commit even if the destination has changed since the command started")
      .AddFlag("--dry-run", arguments->is_dry_run, "Compare, and write nothing")
      .AddRepeatedOption("--exclude", arguments->exclude_patterns,
                         "Neither copy nor delete the entries that match this rsync pattern")
      .AddRepeatedOption("--max-rate-mbit", arguments->max_rates_mbit,
                         "Limit the data on the network to this many Mbit/s")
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
  AddListCommand(root.AddSubcommand("ls", "List a directory of a share"), "entries",
                 transfer::ListRemotePath, PrintListedEntry, EncodeListedEntry, CheckListedEntry);
  AddListCommand(root.AddSubcommand("history", "List the retained commits to a path of a share"),
                 "commits", transfer::ListRemoteHistory, PrintCommit, EncodeCommit);
  AddTransferListCommand(root);
}

}  // namespace vantage
