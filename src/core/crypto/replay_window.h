#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace vantage {

// Detects repeated sequence numbers (RFC 6479). Call IsFresh() before authenticating a packet and
// Insert() after. Numbers are below 2^64 - 1.
class ReplayWindow {
 public:
  // A number this far or further below the largest inserted one is never fresh.
  static constexpr uint64_t kSize = 2048;

  bool IsFresh(uint64_t number) const;
  // Has no effect unless IsFresh(`number`).
  void Insert(uint64_t number);
  // Returns the largest inserted number plus one, or 0.
  uint64_t GetNextExpected() const { return next_expected_; }

 private:
  static constexpr uint64_t kWordBits = 64;
  // The extra word lets the window advance by clearing whole words.
  static constexpr size_t kWordCount = (kSize / kWordBits) + 1;

  uint64_t next_expected_ = 0;
  std::array<uint64_t, kWordCount> words_{};
};

}  // namespace vantage
