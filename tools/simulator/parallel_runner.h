#pragma once

#include <functional>
#include <map>

#include "network/metrics.h"
#include "simulator/footprint.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {

// Called from one of the threads about once per simulated second.
using ProgressHandler = std::function<void(Duration now)>;

struct ParallelResults {
  Metrics metrics;
  std::map<ErrorCode, ErrorSummary> errors;
  RawResults raw;
  Footprints footprints;
};

// Like WorkloadRunner::Run(), with the sites divided among shards, which `thread_count` threads
// run. The shards advance in lockstep, by the least one-way delay between them, so no packet can
// arrive in a shard's past (conservative parallel discrete-event simulation). The result does not
// depend on thread timing. Packet losses are not attributed to requests. The callbacks in `options`
// must be thread-safe. Fails if the scenario has traffic outside the overlay, or no delay between
// shards.
Result<ParallelResults> RunInParallel(const Scenario& scenario, const SimulatorOptions& options,
                                      size_t thread_count,
                                      const ProgressHandler& report_progress = {});

}  // namespace vantage::testbed
