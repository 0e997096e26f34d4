#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "checker/script.h"

namespace vantage::checker {

struct WorkloadOptions {
  // Poisson arrivals of interactive scripts.
  double requests_per_second = 5;
  // Bulk scripts are opened until this many are unfinished.
  size_t bulk_stream_count = 1;
  uint64_t max_bulk_size = 1'000'000;
};

// Decides which streams one node opens, and when.
class Workload {
 public:
  static constexpr uint32_t kMaxNodeCount = 64;

  // `node` must be below kMaxNodeCount.
  Workload(const WorkloadOptions& options, uint32_t node, uint64_t seed);

  // Returns a script to open now. Call it until it returns std::nullopt. Arrivals that were due
  // more than a second ago are skipped, as on a machine that was suspended.
  std::optional<Script> Poll(Duration now, size_t unfinished_bulk_count);
  Duration GetNextArrival() const { return next_arrival_; }
  RandomSource& GetRandom() { return random_; }

 private:
  WorkloadOptions options_;
  SeededRandom random_;
  uint32_t next_sequence_;
  Duration next_arrival_ = kDistantPast.time_since_epoch();
  Duration next_bulk_time_ = next_arrival_;
};

}  // namespace vantage::checker
