#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

// A systematic Cauchy Reed-Solomon code over GF(2^8). A block is k source packets of any sizes; any
// k of its source packets and repair symbols recover the rest. The code detects no corruption, so
// its inputs must be authenticated.

namespace vantage {

inline constexpr size_t kMaxSourceCount = 48;
inline constexpr size_t kMaxRepairCount = 24;
// A repair symbol is this much longer than the longest source packet of its block.
inline constexpr size_t kRepairOverhead = 2;
inline constexpr size_t kMaxSourceSize = 65535;

// Returns the repair symbols with indices `first_index` to `first_index + repair_count - 1`, which
// must be below kMaxRepairCount. `sources` holds 1 to kMaxSourceCount packets.
std::vector<Bytes> EncodeRepairSymbols(std::span<const ByteView> sources, size_t repair_count,
                                       size_t first_index = 0);

struct RepairSymbolView {
  size_t index = 0;
  ByteView data;
};

struct RecoveredSource {
  size_t index = 0;
  Bytes data;
};

// `sources` has one entry for each source packet of the block, empty if it is missing. Returns the
// missing packets in index order. Fails if `repairs` has fewer symbols than there are missing
// packets, or if an index, count or size is inconsistent.
Result<std::vector<RecoveredSource>> RecoverSources(
    std::span<const std::optional<ByteView>> sources, std::span<const RepairSymbolView> repairs);

}  // namespace vantage
