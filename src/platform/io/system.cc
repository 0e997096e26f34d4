#include "io/system.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "io/system_primitives.h"

namespace vantage {

WallTime ReadWallClock() {
  return WallTime(std::chrono::floor<std::chrono::seconds>(ReadPreciseWallClock()));
}

void TimestampConverter::UpdateOffset() {
  constexpr Duration kTolerance = 20us;
  // The two wall clock readings bracket the true offset even if the thread is preempted.
  const Duration before = ReadPreciseWallClock();
  const Duration monotonic = ReadMonotonicClock().time_since_epoch();
  const Duration after = ReadPreciseWallClock();
  const Duration min_offset = before - monotonic;
  const Duration max_offset = after - monotonic;
  const bool was_stepped =
      min_offset > max_offset_ + kTolerance || max_offset < min_offset_ - kTolerance;
  min_offset_ = was_stepped ? min_offset : std::max(min_offset_, min_offset);
  max_offset_ = was_stepped ? max_offset : std::min(max_offset_, max_offset);
  lowest_offset_ = std::min(lowest_offset_, min_offset_);
}

void SystemRandom::Fill(MutableByteView output) {
  for (uint8_t& byte : output) {
    if (available_size_ == 0) {
      FillWithEntropy(buffer_);
      available_size_ = buffer_.size();
    }
    byte = std::exchange(buffer_[--available_size_], 0);
  }
}

std::jthread TryStartThread(std::function<void(const std::stop_token&)> function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

Result<> CatchThreadFailure(const std::function<Result<>()>& function) {
  try {
    return function();
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kOverloaded, "cannot start a thread: {}", error.what());
  }
}

}  // namespace vantage
