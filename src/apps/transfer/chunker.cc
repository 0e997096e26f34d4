#include "transfer/chunker.h"

#include <algorithm>
#include <array>

#include "crypto/hash.h"

namespace vantage::transfer {
namespace {

// Each step shifts the hash by one bit, so older bytes have no effect.
constexpr size_t kGearWindowSize = 64;

std::array<uint64_t, 256> BuildGearTable() {
  std::array<uint64_t, 256> table;
  for (size_t index = 0; index < table.size(); ++index) {
    table[index] = ComputeFingerprint(std::array{static_cast<uint8_t>(index)});
  }
  return table;
}

}  // namespace

// The Gear rolling hash, skipping the minimum size as FastCDC does.
size_t FindContentBoundary(ByteView content, size_t min_size) {
  if (content.size() <= min_size) {
    return content.size();
  }
  static const std::array<uint64_t, 256> kGearTable = BuildGearTable();
  const size_t max_size = std::min(content.size(), 8 * min_size);
  const uint64_t threshold = UINT64_MAX / min_size;
  uint64_t hash = 0;
  for (const uint8_t byte : content.subspan(min_size - kGearWindowSize, kGearWindowSize)) {
    hash = 2 * hash + kGearTable[byte];
  }
#pragma GCC unroll 8
  for (size_t size = min_size; size < max_size; ++size) {
    if (hash < threshold) [[unlikely]] {
      return size;
    }
    hash = 2 * hash + kGearTable[content[size]];
  }
  return max_size;
}

}  // namespace vantage::transfer
