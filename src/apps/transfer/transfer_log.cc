#include "transfer/transfer_log.h"

#include <algorithm>
#include <boost/json/value_to.hpp>

#include "base/text.h"
#include "config/transfer_arguments.h"
#include "io/system.h"

namespace vantage::transfer {
namespace {

namespace json = boost::json;

constexpr size_t kMaxEndedCount = 200;
constexpr size_t kMaxCommandCount = 1024;
// Keeps the response within the limit of the local protocol, and the event loop's pause short.
constexpr size_t kMaxListedRunningCount = 1000;
constexpr size_t kSampleCount = 4;

Result<> MakeInterruption() { return MakeError(ErrorCode::kReset, "interrupted"); }

// JSON text must be UTF-8, and the result reaches a terminal.
std::string CleanText(std::string_view text) {
  return MaskUnprintable(text.substr(0, kMaxPathSize));
}

uint64_t CountNetworkBytes(const Progress& progress) { return progress.transferred_byte_count; }

template <typename T>
json::value EncodeOptional(const std::optional<T>& value) {
  return value ? json::value(*value) : json::value();
}

}  // namespace

json::object EncodeCommandReport(const std::string& id, const TransferDescription& description,
                                 const Progress& progress, Duration elapsed,
                                 const std::optional<Result<>>& outcome) {
  json::object report{{"id", id},
                      {"operation", description.operation},
                      {"member", description.member},
                      {"path", CleanText(description.path)},
                      {"elapsed_ns", elapsed.count()},
                      {"finished_bytes", progress.finished_byte_count.load()},
                      {"transferred_bytes", CountNetworkBytes(progress)}};
  if (progress.has_totals) {
    report["total_bytes"] = progress.total_byte_count.load();
  }
  if (outcome) {
    // Other users can list the transfers, and a message can name local files.
    report["error"] = *outcome ? "" : GetErrorName(outcome->error().code);
  }
  return report;
}

TransferLog::Handle::~Handle() { Finish(MakeInterruption()); }

void TransferLog::Handle::Finish(const Result<>& outcome) {
  const std::lock_guard lock(log_->mutex_);
  log_->EndRecord(id_, outcome);
}

std::unique_ptr<TransferLog::Handle> TransferLog::Begin(TransferDescription description,
                                                        const Progress& progress) {
  const std::lock_guard lock(mutex_);
  return std::make_unique<Handle>(shared_from_this(),
                                  AddRecord(std::move(description), &progress, 0s));
}

Result<> TransferLog::HandleCommandReport(const json::object& report) {
  const auto get_text = [&](const char* key) { return CleanText(report.at(key).as_string()); };
  const auto get_count = [&](const char* key) { return report.at(key).to_number<uint64_t>(); };
  std::string command_id;
  TransferDescription description;
  Counters counters;
  Duration age{};
  std::optional<std::string> error;
  try {
    command_id = get_text("id");
    description = {"command", get_text("operation"), get_text("member"), get_text("path")};
    counters = {
        report.contains("total_bytes") ? std::optional(get_count("total_bytes")) : std::nullopt,
        get_count("finished_bytes"), get_count("transferred_bytes")};
    age = Duration(std::min<uint64_t>(get_count("elapsed_ns"), Duration(8760h).count()));
    error = report.contains("error") ? std::optional(get_text("error")) : std::nullopt;
  } catch (const std::exception&) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed transfer report");
  }
  const std::lock_guard lock(mutex_);
  if (!commands_.contains(command_id)) {
    if (commands_.size() == kMaxCommandCount) {
      return MakeError(ErrorCode::kOverloaded, "too many transfers: max_command_count={}",
                       kMaxCommandCount);
    }
    commands_[command_id] = AddRecord({}, nullptr, age);
  }
  const uint64_t id = commands_[command_id];
  running_[id].description = std::move(description);
  running_[id].latest = {ReadMonotonicClock(), counters};
  if (error) {
    EndRecord(id, error->empty() ? Result<>() : MakeError(ErrorCode::kIo, "{}", *error));
    commands_.erase(command_id);
  }
  return {};
}

void TransferLog::UpdateRates() {
  const std::lock_guard lock(mutex_);
  std::erase_if(commands_, [this, now = ReadMonotonicClock()](const auto& command) {
    const bool is_silent = now - running_[command.second].latest.time > 10 * kReportInterval;
    if (is_silent) {
      EndRecord(command.second, MakeInterruption());
    }
    return is_silent;
  });
  for (auto& [id, record] : running_) {
    RefreshRecord(record);
    if (record.samples.size() == kSampleCount) {
      record.samples.pop_front();
    }
    record.samples.push_back(record.latest);
  }
}

json::object TransferLog::ListTransfers() {
  const std::lock_guard lock(mutex_);
  json::array transfers;
  for (auto entry = running_.begin();
       entry != running_.end() && transfers.size() < kMaxListedRunningCount; ++entry) {
    RefreshRecord(entry->second);
    transfers.push_back(DescribeRecord(entry->second));
  }
  for (const Record& record : ended_) {
    transfers.push_back(DescribeRecord(record));
  }
  return {{"running_count", running_.size()}, {"transfers", std::move(transfers)}};
}

uint64_t TransferLog::AddRecord(TransferDescription description, const Progress* progress,
                                Duration age) {
  const Instant start_time = ReadMonotonicClock() - age;
  description.path = CleanText(description.path);
  running_[next_id_] = {std::move(description), progress, start_time, {start_time}, {{start_time}}};
  return next_id_++;
}

void TransferLog::EndRecord(uint64_t id, const Result<>& outcome) {
  auto entry = running_.extract(id);
  if (entry.empty()) {
    return;
  }
  Record& record = ended_.emplace_front(std::move(entry.mapped()));
  RefreshRecord(record);
  record.progress = nullptr;
  record.outcome = outcome;
  record.samples = {{record.start_time}};
  ended_.resize(std::min(ended_.size(), kMaxEndedCount));
}

void TransferLog::RefreshRecord(Record& record) {
  if (const Progress* progress = record.progress) {
    record.latest = {
        ReadMonotonicClock(),
        {progress->has_totals ? std::optional(progress->total_byte_count.load()) : std::nullopt,
         progress->finished_byte_count, CountNetworkBytes(*progress)}};
  }
}

json::object TransferLog::DescribeRecord(const Record& record) {
  const Counters& counters = record.latest.counters;
  const Sample& oldest = record.samples.front();
  const double interval_s = std::max(ToSeconds(record.latest.time - oldest.time), 1e-3);
  const auto get_rate = [&](uint64_t Counters::* count) {
    return static_cast<double>(counters.*count -
                               std::min(counters.*count, oldest.counters.*count)) /
           interval_s;
  };
  const bool has_succeeded = record.outcome && *record.outcome;
  const uint64_t total = counters.total_byte_count.value_or(0);
  const uint64_t finished = has_succeeded ? total : std::min(total, counters.finished_byte_count);
  std::optional<double> percent = has_succeeded ? std::optional(100.0) : std::nullopt;
  if (total != 0) {
    percent = 100 * (static_cast<double>(finished) / static_cast<double>(total));
  }
  // Reused data finishes in bursts, so the estimate assumes that the rest crosses the network.
  const double rate = get_rate(&Counters::transferred_byte_count);
  const std::optional<double> remaining_s =
      !record.outcome && total != 0 && rate > 0
          ? std::optional(static_cast<double>(total - finished) / rate)
          : std::nullopt;
  const char* ended_state = has_succeeded ? "ok" : "failed";
  return {
      {"role", record.description.role},
      {"operation", record.description.operation},
      {"member", record.description.member},
      {"path", record.description.path},
      {"state", record.outcome ? ended_state : "running"},
      {"error", record.outcome && !has_succeeded ? CleanText(record.outcome->error().message) : ""},
      {"percent", EncodeOptional(percent)},
      {"total_bytes", EncodeOptional(counters.total_byte_count)},
      {"finished_bytes", finished},
      {"transferred_bytes", counters.transferred_byte_count},
      {"rate_mbit", rate * 8e-6},
      {"remaining_s", EncodeOptional(remaining_s)},
      {"elapsed_s", ToSeconds(record.latest.time - record.start_time)},
      {"age_s", ToSeconds(ReadMonotonicClock() - record.start_time)}};
}

}  // namespace vantage::transfer
