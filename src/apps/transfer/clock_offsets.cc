#include "transfer/clock_offsets.h"

namespace vantage::transfer {
namespace {

// Offsets that differ by less count as equal.
constexpr Duration kMinStep = 20ms;
constexpr int kMaxReadingCount = 16;
constexpr size_t kMaxSampleCount = 16;

}  // namespace

Duration ReadClockOffset(FileSystem& file_system) {
  // A pause between the two clocks' readings would look like a step.
  for (int reading_count = 1;; ++reading_count) {
    const Duration uptime = file_system.GetUptime();
    const Duration offset = file_system.GetTime().time_since_epoch() - uptime;
    if (file_system.GetUptime() - uptime < kMinStep / 4 || reading_count == kMaxReadingCount) {
      return offset;
    }
  }
}

void ClockOffsetLog::RecordOffset(FileSystem& file_system) {
  const std::lock_guard lock(mutex_);
  const Duration offset = ReadClockOffset(file_system);
  std::erase_if(samples_, [&](const Sample& sample) {
    return std::chrono::abs(sample.offset - offset) < kMinStep;
  });
  if (samples_.size() == kMaxSampleCount) {
    samples_.pop_front();
  }
  samples_.push_back({offset, file_system.GetUptime()});
}

std::vector<Duration> ClockOffsetLog::ListClockLeads(Duration offset, Duration min_uptime) const {
  const std::lock_guard lock(mutex_);
  std::vector<Duration> leads;
  for (const Sample& sample : samples_) {
    if (sample.uptime > min_uptime && std::chrono::abs(sample.offset - offset) >= kMinStep) {
      leads.push_back(sample.offset - offset);
    }
  }
  return leads;
}

}  // namespace vantage::transfer
