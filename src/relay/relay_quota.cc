#include "relay/relay_quota.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "relay_quota";
constexpr uint8_t kFormatVersion = 1;

uint64_t GetMonth(WallTime time) {
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  return (static_cast<uint64_t>(std::max(0, static_cast<int>(date.year()))) * 12) +
         static_cast<unsigned>(date.month()) - 1;
}

}  // namespace

RelayQuota::RelayQuota(Runtime& runtime, StateStore& state_store, const NodeCounters& counters)
    : runtime_(runtime),
      state_store_(state_store),
      counters_(counters),
      month_(GetMonth(runtime.GetWallTime())),
      clock_month_(month_),
      is_usage_unknown_(state_store.Load(kStateName, [this](ByteView saved) {
        return ParseUsage(saved);
      }) == LoadOutcome::kUnreadable) {}

Result<> RelayQuota::ParseUsage(ByteView saved) {
  return CheckStoredVersion(saved, kFormatVersion).and_then([&]() -> Result<> {
    ByteReader reader(saved.subspan(1));
    const uint64_t month = reader.ReadVarint();
    const uint64_t used_bytes = reader.ReadVarint();
    if (!reader.IsComplete()) {
      return MakeCorruptionError(saved);
    }
    if (month >= month_) {
      month_ = month;
      used_bytes_ = used_bytes;
    }
    return {};
  });
}

void RelayQuota::Update() {
  // A clock that steps back keeps the count, also when it returns to the counted month.
  const uint64_t month = GetMonth(runtime_.GetWallTime());
  if (month > std::exchange(clock_month_, month) && month != month_) {
    month_ = month;
    used_bytes_ = 0;
    counted_bytes_ = counters_.relayed_bytes;
  }
  const uint64_t unsaved_bytes = counters_.relayed_bytes - counted_bytes_;
  if (limit_ && unsaved_bytes > 0 && (unsaved_bytes > *limit_ / 100 || IsExhausted())) {
    Save();
  }
}

void RelayQuota::Save() {
  if (counters_.relayed_bytes == counted_bytes_) {
    return;
  }
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU8(kFormatVersion);
  writer.WriteVarint(month_);
  writer.WriteVarint(GetUsedBytes());
  state_store_.SaveInBackground(kStateName, encoded);
  used_bytes_ = GetUsedBytes();
  counted_bytes_ = counters_.relayed_bytes;
}

}  // namespace vantage
