#pragma once

#include <string_view>
#include <vector>

#include "member_log/registry.h"

namespace vantage {

// Where release 0.2.1 stored the offices that `vantage ca issue` had issued before this one.
inline constexpr std::string_view kReleasedReservationsName = "reservations";

// The content of a ledger that release 0.2.0 or 0.2.1 stored.
struct ReleasedLedger {
  // Omits the claims of joins that were in progress or withdrawn: no machine got those.
  std::vector<Fact> facts;
  // False if the office had lost its ledger, and had not caught up.
  bool is_intact = false;

  // Verifies no signature.
  static Result<ReleasedLedger> Decode(ByteView stored);
};

}  // namespace vantage
