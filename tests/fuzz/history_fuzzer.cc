#include "checker/checker.h"
#include "fuzz/fuzz_target.h"

namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  using enum checker::EventType;
  checker::History history;
  for (const auto type : {kOpen, kWrite, kAccept, kRead, kIdle, kCut, kCommitted, kError}) {
    history.push_back({.time = 1s * history.size(), .type = type, .value = 100});
  }
  return {CopyBytes(AsBytes(checker::FormatHistory(history)))};
}

void RunInput(ByteView input) {
  if (const auto history = checker::ParseHistory(AsText(input))) {
    CheckInvariant(checker::ParseHistory(checker::FormatHistory(*history)).value() == *history,
                   "a history survives a round trip");
    checker::CheckHistory(*history);
  }
}

}  // namespace vantage::fuzz
