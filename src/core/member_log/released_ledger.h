#pragma once

#include <string_view>
#include <vector>

#include "member_log/registry.h"

namespace vantage {

// Where release 0.2.1 stored the offices that `vantage ca issue` had issued before this one.
inline constexpr std::string_view kReleasedReservationsName = "reservations";

// The first byte of a ledger's body.
enum class LedgerOrigin : uint8_t {
  // The office had lost its ledger, and had not caught up.
  kLost,
  kIntact,
  // Intact, and converted from release 0.1.0, whose offices did not store each other's joins.
  kUnshared,
};

// The content of a ledger that release 0.2.0 or 0.2.1 stored.
struct ReleasedLedger {
  // Omits the claims of joins that were in progress or withdrawn: no machine got those.
  std::vector<Fact> facts;
  LedgerOrigin origin = LedgerOrigin::kLost;

  // Verifies no signature.
  static Result<ReleasedLedger> Decode(ByteView stored);
};

}  // namespace vantage
