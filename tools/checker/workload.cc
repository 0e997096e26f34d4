#include "checker/workload.h"

#include <cmath>

#include "base/error.h"

namespace vantage::checker {
namespace {

// Bounds the rate of bulk streams that fail at once.
constexpr Duration kMinBulkInterval = 100ms;

}  // namespace

Workload::Workload(const WorkloadOptions& options, uint32_t node, uint64_t seed)
    : options_(options), random_((seed * kMaxNodeCount) + node), next_sequence_(node) {
  CheckInvariant(node < kMaxNodeCount, "node < kMaxNodeCount");
}

std::optional<Script> Workload::Poll(Duration now, size_t unfinished_bulk_count) {
  std::optional<Script> script;
  if (now >= next_arrival_) {
    const double interval = -std::log1p(-random_.DrawFraction()) / options_.requests_per_second;
    next_arrival_ = (now - next_arrival_ > 1s ? now : next_arrival_) + FromSeconds(interval);
    script = DrawInteractiveScript(next_sequence_, random_);
  } else if (unfinished_bulk_count < options_.bulk_stream_count && now >= next_bulk_time_) {
    next_bulk_time_ = now + kMinBulkInterval;
    script = DrawBulkScript(next_sequence_, options_.max_bulk_size, random_);
  }
  next_sequence_ += script ? kMaxNodeCount : 0;
  return script;
}

}  // namespace vantage::checker
