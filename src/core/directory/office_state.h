#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/state_store.h"
#include "membership/revocation.h"

namespace vantage {

// What an office stores to decide, after a restart, whether it may trust its own disk.
struct OfficeState {
  static constexpr std::string_view kStateName = "office";

  // The values are stored: append only.
  enum class Peers : uint8_t {
    // The mesh has another office, or the state was lost.
    kPresent,
    // The office has not been ready yet, and its CA had issued another before it.
    kIssued,
    // The office has not been ready yet, and is its CA's first.
    kNotIssued,
    // The office was ready and knew of no other, with the seeds of `seed_digest`.
    kAbsent,
    // As kIssued, but the office has been ready, and has yet to catch up with the ledger.
    kNotVoted,
    // As kNotIssued, but the CA directory was a copy, which may predate other offices.
    kIssuedByCopy,
  };

  Peers peers = Peers::kPresent;
  uint64_t seed_digest = 0;
  // False from the loss of the saved revocations until the office has caught up and saved them.
  bool has_intact_revocations = false;

  static Result<OfficeState> Decode(ByteView encoded);
  Bytes Encode() const;

  bool operator==(const OfficeState&) const = default;
};

// What the CA knew when it issued an office.
struct OfficeOrigin {
  bool is_first_office = false;
  bool is_ca_copy = false;
  std::vector<Revocation> revocations;
  std::vector<Certificate> certificates;
  std::vector<Revocation> offline_revocations;
};

// Writes each value that an office needs to trust its disk, unless that value exists.
Result<> InitializeOfficeState(StateStore& state_store, const OfficeOrigin& origin);
// If InitializeOfficeState() has run and no office has used its values, returns their names in the
// order in which to remove them.
std::vector<std::string_view> ListUnusedOfficeValues(StateStore& state_store);

}  // namespace vantage
