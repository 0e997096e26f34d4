#pragma once

#include <cstdint>

#include "base/units.h"

namespace vantage {

// Distinguishes a pool of clients that retry their refusals from an overload, for MessageAdmission.
//
// The rate of new streams in an overload does not depend on their refusals. That of a pool rises
// with each refused client, and falls once the clients are admitted. See
// journal/large_message_admission.md.
class RetryDetector {
 public:
  // `interval` is the time since the previous arrival. Returns true if the rate of arrivals has
  // halved or doubled while `is_refusing`, so the refusals must end until the queue grows again.
  bool AddArrival(Instant now, Duration interval, bool is_refusing);
  // Discards the measured rate.
  void ResetRate() { sample_count_ = 0; }

  // `is_pool_exceeded` is true if the queue is longer than any pool that is served, or than its
  // clients wait. Retries are then ignored.
  void HandleOverloadStart(Instant now, bool is_pool_exceeded);
  bool HasSeenRetries() const { return state_ == State::kPool; }
  // True if refusals have been retried, so a longer queue must be tolerated. A rate that stays high
  // without refusals is new demand.
  bool IsPool() const { return state_ == State::kPool && !HasRateRisen(); }

 private:
  enum class State : uint8_t { kNoRetries, kPool, kPoolExceeded };

  bool HasRateRisen() const;

  State state_ = State::kNoRetries;
  int sample_count_ = 0;
  Duration mean_interval_{};
  // Of the arrivals, those that start a batch.
  double leading_fraction_ = 1;
  // The rate of larger batches varies more.
  double batch_size_ = 1;
  // `mean_interval_` at the start of the overload, and its maximum during the refusals.
  Duration start_interval_{};
  Duration max_interval_{};
  Instant start_time_ = kDistantPast;
  // The last retry has arrived by then.
  Instant retry_end_time_ = kDistantPast;
};

}  // namespace vantage
