#pragma once

#include <cstdint>

#include "base/units.h"
#include "wire/log_scale.h"

namespace vantage {

// What a node tells its peers about its event loop. It takes one byte.
struct CpuLoad {
  static constexpr uint8_t kSharedFlag = 1;

  static CpuLoad Decode(uint8_t code) {
    return {code > kSharedFlag ? DecodeDelay(code & ~kSharedFlag) : Duration(),
            (code & kSharedFlag) != 0};
  }
  uint8_t Encode() const {
    const int lateness_code = lateness > Duration::zero() ? EncodeDelay(lateness) : 0;
    return (lateness_code & ~kSharedFlag) | (is_shared ? kSharedFlag : 0);
  }

  // How long its input has recently waited for the CPU, or zero if it has CPU time to spare.
  Duration lateness{};
  // The node has little CPU time for each peer, so peers keep routine traffic to a minimum.
  bool is_shared = false;
};

}  // namespace vantage
