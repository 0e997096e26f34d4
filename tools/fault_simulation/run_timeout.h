#pragma once

#include <fmt/core.h>

#include <cstdlib>
#include <functional>
#include <future>

#include "fault_simulation/random_run.h"

namespace vantage::testbed {

// Returns the result of `run`. If that takes over `timeout` of real time, as an endless loop in a
// node does, names `seed` and exits with 1.
inline RandomRunResult RunWithTimeout(uint64_t seed, Duration timeout,
                                      const std::function<RandomRunResult()>& run) {
  std::future<RandomRunResult> result = std::async(std::launch::async, run);
  if (result.wait_for(timeout) == std::future_status::timeout) {
    fmt::print(stderr, "seed={} termination: the run did not end within timeout_s={:g}\n", seed,
               ToSeconds(timeout));
    std::fflush(stdout);
    std::_Exit(1);
  }
  return result.get();
}

}  // namespace vantage::testbed
