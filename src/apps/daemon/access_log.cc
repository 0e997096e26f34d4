#include "daemon/access_log.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <iterator>
#include <utility>

#include "base/text.h"
#include "io/descriptor.h"
#include "io/durable_file.h"

namespace vantage {
namespace {

constexpr Duration kWriteInterval = 250ms;
// So much of a batch may follow the line that fills a file.
constexpr size_t kMaxExcessSize = 1024;

}  // namespace

AccessLog::AccessLog(EventLoop& loop, std::filesystem::path path, uint64_t max_size)
    : runtime_(loop.GetRuntime()),
      path_(std::move(path)),
      max_size_(max_size),
      timer_(runtime_, [this] { StartWrite(); }),
      writer_(std::in_place, loop, /*max_thread_count=*/1) {}

AccessLog::~AccessLog() {
  writer_.reset();
  if (in_flight_) {
    if (!write_status_) {
      write_status_ = WriteBatch(*in_flight_, max_size_);
    }
    FinishWrite();
  }
  if (const Batch batch = TakeBatch(); !batch.text.empty()) {
    std::ignore = WriteBatch(batch, max_size_);
  }
}

void AccessLog::Record(const StreamAccess& access) {
  if (max_size_ == 0) {
    return;
  }
  if (pending_.text.size() >= kMaxBacklogSize &&
      (is_disk_behind_ || pending_.text.size() >= max_size_ / 2)) {
    ++dropped_count_;
    return;
  }
  AppendTime();
  fmt::format_to(std::back_inserter(pending_.text),
                 " member={} service={} result={} accepted={} received_bytes={} sent_bytes={}\n",
                 QuoteText(access.member), QuoteText(access.service),
                 access.error != nullptr ? GetErrorName(access.error->code) : "ok",
                 access.is_accepted, access.received_bytes, access.sent_bytes);
  ++pending_.stream_count;
  timer_.ArmNoLaterThan(runtime_.GetNow() + kWriteInterval);
}

void AccessLog::AppendTime() {
  if (time_text_.empty() || time_ != runtime_.GetWallTime()) {
    time_ = runtime_.GetWallTime();
    time_text_ = fmt::format("{:%FT%TZ}", fmt::gmtime(time_.time_since_epoch().count()));
  }
  pending_.text += time_text_;
}

AccessLog::Batch AccessLog::TakeBatch() {
  if (dropped_count_ > 0) {
    AppendTime();
    pending_.text += fmt::format(" dropped_count={}\n", dropped_count_);
    pending_.stream_count += std::exchange(dropped_count_, 0);
  }
  return std::exchange(pending_, {});
}

void AccessLog::StartWrite() {
  if (in_flight_) {
    is_disk_behind_ = true;
    timer_.ArmAfter(kWriteInterval);
    return;
  }
  in_flight_ = TakeBatch();
  writer_->Submit(
      [this, max_size = max_size_] { write_status_ = WriteBatch(*in_flight_, max_size); },
      [this] { FinishWrite(); });
}

void AccessLog::FinishWrite() {
  const Result<> status = *std::exchange(write_status_, std::nullopt);
  if (!status) {
    dropped_count_ += in_flight_->stream_count;
    if (!is_failing_) {
      spdlog::warn("the access log is dropping lines: {}", status.error().message);
    }
  }
  is_failing_ = !status;
  is_disk_behind_ = false;
  in_flight_.reset();
}

Result<> AccessLog::WriteBatch(const Batch& batch, uint64_t max_size) const {
  std::error_code error;
  uint64_t size = std::filesystem::file_size(path_, error);
  size = error ? 0 : size;
  const uint64_t rotation_size = max_size > 0 ? max_size / 2 : UINT64_MAX;
  for (std::string_view rest = batch.text; !rest.empty(); size = 0) {
    // Up to the line that fills the file.
    const size_t line_end = rest.find('\n', std::max(rotation_size, size + 1) - size - 1);
    const bool is_split = line_end < rest.size() && rest.size() - line_end > kMaxExcessSize;
    const std::string_view lines = is_split ? rest.substr(0, line_end + 1) : rest;
    rest.remove_prefix(lines.size());
    const Result<uint64_t> new_size = AppendToFile(path_, AsBytes(lines));
    if (!new_size) {
      return tl::unexpected(new_size.error());
    }
    if (*new_size >= rotation_size) {
      std::filesystem::rename(path_, path_.string() + ".1", error);
      if (error) {
        spdlog::warn("rotate {}: {}", path_.string(), error.message());
      }
    }
  }
  return {};
}

}  // namespace vantage
