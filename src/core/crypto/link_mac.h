#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "crypto/hash.h"

namespace vantage {

inline constexpr size_t kLinkTagSize = 8;
using LinkTag = std::array<uint8_t, kLinkTagSize>;

// SipHash-2-4 over a sequence number and two byte ranges, for one direction of one link. The
// boundary between the ranges is authenticated.
class LinkMac {
 public:
  explicit LinkMac(const Secret& secret);

  // Compare a received tag with IsEqualConstantTime().
  LinkTag ComputeTag(uint64_t sequence_number, ByteView first, ByteView second = {}) const;

 private:
  std::array<uint8_t, 16> key_{};
};

}  // namespace vantage
