#pragma once

#include <vector>

#include "base/error.h"

namespace vantage {

// Returns the first error of `results`, with the messages of all of them.
inline Result<> CombineErrors(const std::vector<Result<>>& results) {
  Result<> combined;
  for (const Result<>& result : results) {
    if (combined) {
      combined = result;
    } else if (!result) {
      combined.error().message += "; " + result.error().message;
    }
  }
  return combined;
}

}  // namespace vantage
