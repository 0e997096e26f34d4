#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "checker/history.h"

namespace vantage::checker {

// The opener's payload starts with the stream ID, little-endian, which identifies the stream to the
// acceptor.
inline constexpr size_t kStreamIdSize = 8;

// Fills `output` with the bytes that `writer` sends at `offset`. They differ by stream, direction
// and offset, so the checker detects a misplaced byte as it does a corrupted one.
void GeneratePayload(uint64_t stream, Side writer, uint64_t offset, MutableByteView output);

// CRC-32.
uint32_t ComputeChecksum(ByteView bytes);

}  // namespace vantage::checker
