#include "cli/transfer_list.h"

#include <random>

#include "cli/progress_display.h"
#include "cli/report_format.h"
#include "io/system.h"
#include "local_api/control.h"
#include "transfer/interruptible_sleep.h"

namespace vantage {
namespace {

namespace json = boost::json;

// A shorter transfer reports only its end.
constexpr Duration kFirstReportDelay = 200ms;
// A paused daemon never answers.
constexpr Duration kReportTimeout = 1s;

std::string GenerateId() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

std::vector<std::string> FormatTransfer(const json::value& transfer) {
  const auto format_known = [&](std::string_view key, const auto& format) -> std::string {
    return transfer.at(key).is_null() ? "-" : format(GetNumber(transfer, key));
  };
  const std::string_view error = GetText(transfer, "error");
  return {
      std::string(GetText(transfer, "role")),
      std::string(GetText(transfer, "operation")),
      std::string(GetText(transfer, "member")),
      std::string(GetText(transfer, "path")),
      format_known("percent",
                   [](double percent) { return fmt::format("{}%", static_cast<int>(percent)); }),
      format_known("total_bytes", FormatByteCount),
      FormatByteCount(GetNumber(transfer, "rate_mbit") * 125'000) + "/s",
      format_known("remaining_s", FormatSeconds),
      FormatSeconds(GetNumber(transfer, "age_s")),
      fmt::format("{}{}{}", GetText(transfer, "state"), error.empty() ? "" : ": ", error)};
}

void PrintTransfers(const json::object& report) {
  std::vector<std::vector<std::string>> rows = {
      {"ROLE", "OPERATION", "MEMBER", "PATH", "DONE", "SIZE", "RATE", "LEFT", "AGE", "STATE"}};
  for (const json::value& transfer : report.at("transfers").as_array()) {
    rows.push_back(FormatTransfer(transfer));
  }
  fmt::print("{} running\n", report.at("running_count").to_number<uint64_t>());
  PrintTable(rows);
}

}  // namespace

TransferReporter::TransferReporter(std::filesystem::path socket_path,
                                   transfer::TransferDescription description,
                                   const transfer::Progress& progress)
    : socket_path_(std::move(socket_path)),
      progress_(progress),
      id_(GenerateId()),
      start_time_(ReadMonotonicClock()),
      description_(std::move(description)),
      thread_(TryStartThread([this](const std::stop_token& stop) {
        for (Duration delay = kFirstReportDelay; transfer::SleepUnlessStopped(stop, delay);
             delay = transfer::TransferLog::kReportInterval) {
          SendReport(std::nullopt);
        }
      })) {}

void TransferReporter::SetMember(const std::string& member) {
  const std::lock_guard lock(mutex_);
  description_.member = member;
}

std::string TransferReporter::GetMember() const {
  const std::lock_guard lock(mutex_);
  return description_.member;
}

void TransferReporter::Finish(const Result<>& outcome) {
  thread_ = {};
  SendReport(outcome);
}

void TransferReporter::SendReport(const std::optional<Result<>>& outcome) const {
  std::unique_lock lock(mutex_);
  const json::object report = transfer::EncodeCommandReport(
      id_, description_, progress_, ReadMonotonicClock() - start_time_, outcome);
  lock.unlock();
  static_cast<void>(CallDaemon(socket_path_, "report_transfer", report, kReportTimeout));
}

void AddTransferListCommand(Command root) {
  Command command = root.AddSubcommand("transfers", "List the running and the recent transfers");
  command.SetConfigAction([is_json = AddJsonFlag(command)](const Config& config) {
    return CallDaemon(config.socket_path, "transfers").map(*is_json ? PrintJson : PrintTransfers);
  });
}

}  // namespace vantage
