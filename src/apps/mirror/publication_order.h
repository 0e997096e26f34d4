#pragma once

// Decides whether a mirror may replace its copy. docs/internals/transfer-protocol.md has the rules.

#include "mirror/source_state.h"

namespace vantage::transfer {

struct OrderContext {
  // The mirror names its source, so that no other origin competes with the offered one.
  bool has_named_source = false;
  // The origin of the copy no longer publishes the path, so waiting would never order the two.
  bool has_origin_retired = false;
  // The mirror has `allow_empty_source`, its owner's consent to what a restored origin publishes.
  bool trusts_restored_origin = false;
  // Some office has had the offered version before the copy's, and not since.
  bool has_witness_of_reverse_order = false;
  // When that origin was last seen to publish the path. Both times count from 1970.
  uint64_t origin_contact_time_ns = 0;
  uint64_t now_ns = 0;
};

// Returns what a mirror that has `current` records when it takes `offered`, or nothing unless
// `offered` is known to be at least as recent. Both name their origins, unless `current` describes
// a copy whose origin is unknown.
std::optional<Publication> ComputeSuccessor(const Publication& current, const Publication& offered,
                                            const OrderContext& context);

// Returns a time if `offered` replaces `current` only provided that each entry in which they differ
// has been written after it. That is so if their origin has lost `current` in a restore.
std::optional<uint64_t> GetRequiredWriteTime(const Publication& current, const Publication& offered,
                                             const OrderContext& context);

// True if the history of `witness` has `later` after each occurrence of `earlier`, and has both.
bool HasSeenInOrder(const Publication& witness, const Version& earlier, const Version& later);

// True if an `any:` mirror would replace `current` by `offered`, and never the reverse.
bool IsStrictlyLater(const Publication& offered, const Publication& current, uint64_t now_ns);

}  // namespace vantage::transfer
