#include "crypto/replay_window.h"

#include <algorithm>

namespace vantage {

bool ReplayWindow::IsFresh(uint64_t number) const {
  if (number >= next_expected_) {
    return true;
  }
  return next_expected_ - number <= kSize &&
         ((words_[(number / kWordBits) % kWordCount] >> (number % kWordBits)) & 1) == 0;
}

void ReplayWindow::Insert(uint64_t number) {
  if (!IsFresh(number)) {
    return;
  }
  const uint64_t word_index = number / kWordBits;
  if (number >= next_expected_) {
    const uint64_t first_unused_index = (next_expected_ + kWordBits - 1) / kWordBits;
    const uint64_t end_index = std::min(word_index + 1, first_unused_index + kWordCount);
    for (uint64_t index = first_unused_index; index < end_index; ++index) {
      words_[index % kWordCount] = 0;
    }
    next_expected_ = number + 1;
  }
  words_[word_index % kWordCount] |= uint64_t{1} << (number % kWordBits);
}

}  // namespace vantage
