#include "relay/relay_quota.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "relay_quota";
constexpr uint8_t kFormatVersion = 2;
constexpr size_t kMaxMonthCount = 8;
// In months since January of year 0, as version 1 stores them.
constexpr uint64_t kMaxMonthIndex = uint64_t{30'000} * 12;

std::chrono::year_month GetMonth(WallTime time) {
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  return date.year() / date.month();
}

WallTime GetMonthStart(uint64_t month_index) {
  const std::chrono::months offset(std::min(month_index, kMaxMonthIndex));
  return std::chrono::sys_days((std::chrono::year(0) / std::chrono::January + offset) / 1);
}

}  // namespace

RelayQuota::RelayQuota(Runtime& runtime, StateStore& state_store, const NodeCounters& counters)
    : runtime_(runtime),
      state_store_(state_store),
      counters_(counters),
      months_{{.last_time = runtime.GetWallTime()}},
      is_usage_unknown_(state_store.Load(kStateName, [this](ByteView saved) {
        return ParseUsage(saved);
      }) == LoadOutcome::kUnreadable) {
  Update();
}

Result<> RelayQuota::ParseUsage(ByteView saved) {
  const bool is_version_1 = !saved.empty() && saved.front() == 1;
  return CheckStoredVersion(saved, is_version_1 ? 1 : kFormatVersion).and_then([&]() -> Result<> {
    ByteReader reader(saved.subspan(1));
    std::vector<Month> months;
    if (is_version_1) {
      months.push_back({.last_time = GetMonthStart(reader.ReadVarint())});
    } else {
      months.resize(reader.ReadU8());
      for (Month& month : months) {
        month.last_time = WallTime(std::chrono::seconds(static_cast<int64_t>(reader.ReadU64())));
        month.start_bytes = reader.ReadVarint();
      }
    }
    const uint64_t total_bytes = reader.ReadVarint();
    if (!reader.IsComplete() || months.empty() ||
        std::ranges::max(months, {}, &Month::start_bytes).start_bytes > total_bytes) {
      return MakeCorruptionError(saved);
    }
    months_ = std::move(months);
    saved_bytes_ = total_bytes;
    return {};
  });
}

// The clock cannot show which of two times was wrong, so only a step forward to a time that it has
// not passed before starts a new count.
bool RelayQuota::SelectMonth() {
  const WallTime now = runtime_.GetWallTime();
  const Month previous = months_.back();
  if (GetMonth(now) == GetMonth(previous.last_time)) {
    months_.back().last_time = now;
    return false;
  }
  const bool is_forward = now > previous.last_time;
  if (is_forward) {
    std::erase_if(months_, [&](const Month& month) { return month.last_time > now; });
  }
  Month current{now, is_forward ? GetTotalBytes() : previous.start_bytes};
  if (const auto known = std::ranges::find(
          months_, GetMonth(now), [](const Month& month) { return GetMonth(month.last_time); });
      known != months_.end()) {
    current.start_bytes = std::min(current.start_bytes, known->start_bytes);
    months_.erase(known);
  }
  if (months_.size() >= kMaxMonthCount) {
    months_.erase(months_.begin());
  }
  months_.push_back(current);
  return true;
}

void RelayQuota::Update() {
  // A new month is saved once the clock has shown it twice.
  const bool has_month_changed = std::exchange(is_month_unsaved_, SelectMonth());
  const uint64_t unsaved_bytes = GetProcessBytes() - counted_bytes_;
  if ((has_month_changed && GetTotalBytes() > 0) ||
      (limit_ && unsaved_bytes > 0 && (unsaved_bytes > *limit_ / 100 || IsExhausted()))) {
    StoreUsage();
  }
}

void RelayQuota::Save() {
  if (GetProcessBytes() != counted_bytes_ || (is_month_unsaved_ && GetTotalBytes() > 0)) {
    StoreUsage();
  }
}

void RelayQuota::StoreUsage() {
  saved_bytes_ = GetTotalBytes();
  counted_bytes_ = GetProcessBytes();
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU8(kFormatVersion);
  writer.WriteU8(static_cast<uint8_t>(months_.size()));
  for (const Month& month : months_) {
    writer.WriteU64(static_cast<uint64_t>(month.last_time.time_since_epoch().count()));
    writer.WriteVarint(month.start_bytes);
  }
  writer.WriteVarint(saved_bytes_);
  state_store_.SaveInBackground(kStateName, encoded);
}

}  // namespace vantage
