#pragma once

#include <cstdint>

#include "congestion/link_pacer.h"

namespace vantage {

// Decides whether a link's bulk may leave in UDP GSO batches.
//
// A shaper on the sender's own machine releases a batch in one piece, which hides its rate from
// packet trains. Any other bottleneck spaces the packets, so that GSO changes nothing on the path.
// A link therefore sends single trial batches, and uses GSO while its batches arrive spaced.
class GsoPolicy {
 public:
  // Call before each bulk packet. Returns true if it may join the batch of `now`.
  bool TryUseGso(Instant now);
  // Call for each reported packet, in sequence order. `is_gso` is TryUseGso()'s result for it.
  void AddFeedback(const PacketFeedback& feedback, bool is_gso, const LinkPacer& pacer);

 private:
  void ScoreBatch(bool is_spaced);

  Instant trial_time_ = kDistantPast;
  Instant next_trial_time_ = kDistantPast;
  // The batch whose feedback is arriving. Its first packet only marks the start.
  DelaySample first_sample_{.send_time = kDistantPast};
  Duration span_{};
  uint32_t byte_count_ = 0;
  // Rises with each spaced batch, and falls with any other.
  int score_ = 0;
};

}  // namespace vantage
