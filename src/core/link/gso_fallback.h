#pragma once

#include <cstddef>

#include "base/units.h"

namespace vantage {

// Ends a link's use of UDP GSO while its batches vanish and single datagrams arrive, as on a device
// whose segmentation is broken. Such a device may pass the first packet of each batch. Trial
// batches restore GSO after a false verdict.
class GsoFallback {
 public:
  bool IsActive() const { return lost_batch_count_ >= kMaxLostBatchCount; }
  // While IsActive(), returns true if a bulk packet of `now` may join a trial batch.
  bool TryJoinTrial(Instant now);
  // Call for each reported packet, in sequence order. `is_gso` is true if it was allowed to join a
  // batch. Returns true when IsActive() becomes true.
  bool AddFeedback(Instant send_time, size_t size, bool is_gso, bool is_lost);

 private:
  static constexpr int kMaxLostBatchCount = 3;
  static constexpr Duration kMinTrialInterval = 250ms;

  // The GSO packets of one send time.
  struct Batch {
    Instant send_time = kDistantPast;
    size_t last_size = 0;
    // These exclude the first packet of each size.
    int joined_count = 0;
    int lost_count = 0;
  };

  void FinishBatch();

  Batch batch_;
  // Since the last batch that arrived. The consecutive batches that an outage takes count as one.
  int lost_batch_count_ = 0;
  bool has_delivery_since_lost_batch_ = true;
  Instant trial_time_ = kDistantPast;
  Instant last_loss_time_ = kDistantPast;
  Duration trial_interval_ = kMinTrialInterval;
};

}  // namespace vantage
