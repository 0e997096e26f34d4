#include "transfer/compression.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>

#include "base/units.h"
#include "transfer/manifest.h"

namespace vantage::transfer {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMinBlockSize = 512;
// The sample has the start of each of this many equal parts of a block.
constexpr size_t kSampleSliceCount = 16;
constexpr size_t kMinSampleSliceSize = 256;
constexpr size_t kSampleDivisor = 32;

// A slow link leaves time for a high level. A fast link, or many readers, lower it.
class LevelController {
 public:
  int GetLevel() {
    const std::lock_guard lock(mutex_);
    return kLevels[level_index_];
  }

  void AddBusyTime(Clock::time_point start_time) {
    const std::lock_guard lock(mutex_);
    const Clock::time_point now = Clock::now();
    busy_time_ += now - start_time;
    if (const Duration elapsed_time = now - interval_start_; elapsed_time >= kInterval) {
      if (busy_time_ > elapsed_time * 2 / 3) {
        level_index_ -= level_index_ > 0 ? 1 : 0;
      } else if (busy_time_ < elapsed_time / 3) {
        level_index_ = std::min(level_index_ + 1, kLevels.size() - 1);
      }
      interval_start_ = now;
      busy_time_ = {};
    }
  }

 private:
  // Each takes up to twice the time of the previous one.
  static constexpr std::array kLevels = {1, 3, 5, 6, 8};
  static constexpr Duration kInterval = 200ms;

  std::mutex mutex_;
  size_t level_index_ = 2;
  Clock::time_point interval_start_ = Clock::now();
  Duration busy_time_{};
};

// Returns nothing unless it saves a 32nd.
std::optional<Bytes> Compress(ByteView block, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> kContext(ZSTD_createCCtx(),
                                                                                 ZSTD_freeCCtx);
  const size_t max_size = block.size() - block.size() / 32;
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(max_size);
  const size_t size = kContext ? ZSTD_compressCCtx(kContext.get(), buffer.get(), max_size,
                                                   block.data(), block.size(), level)
                               : max_size;
  return size < max_size ? std::optional(CopyBytes({buffer.get(), size})) : std::nullopt;
}

bool IsSampleCompressible(ByteView block) {
  const size_t part_size = block.size() / kSampleSliceCount;
  const size_t slice_size = std::max(kMinSampleSliceSize, part_size / kSampleDivisor);
  if (part_size < 2 * slice_size) {
    return true;
  }
  Bytes sample(kSampleSliceCount * slice_size);
  for (size_t index = 0; index < kSampleSliceCount; ++index) {
    std::ranges::copy(block.subspan(index * part_size, slice_size), &sample[index * slice_size]);
  }
  return Compress(sample, /*level=*/1).has_value();
}

}  // namespace

std::optional<Bytes> CompressBlock(ByteView block, int max_level) {
  static LevelController controller;
  if (block.size() < kMinBlockSize || !IsSampleCompressible(block)) {
    return std::nullopt;
  }
  const Clock::time_point start_time = Clock::now();
  std::optional<Bytes> frame = Compress(block, std::min(controller.GetLevel(), max_level));
  controller.AddBusyTime(start_time);
  return frame;
}

Result<Bytes> DecompressBlock(ByteView frame, size_t max_size) {
  // The values for an unknown size and for an error are the two highest.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  Bytes block(size <= max_size ? size : 0);
  if (size > max_size || ZSTD_decompress(block.data(), size, frame.data(), frame.size()) != size) {
    return MakeProtocolError(fmt::format("malformed compressed block: max_size={}", max_size));
  }
  return block;
}

}  // namespace vantage::transfer
