#pragma once

#include <cstdint>
#include <set>
#include <string_view>
#include <vector>

#include "base/state_store.h"
#include "membership/revocation.h"

namespace vantage {

// What an office needs after a restart to catch up. It is stored apart from the membership log, so
// that a damaged log stops joins but no streams.
struct OfficeState {
  static constexpr std::string_view kStateName = "office";

  // The values are stored: append only.
  enum class Stage : uint8_t {
    // The state is absent or unreadable.
    kLost,
    // The office has never been ready, and is the first of a CA directory that is no copy.
    kFirst,
    // Any other office that has never been ready.
    kIssued,
    // The office has been ready, and has saved its revocations since.
    kEstablished,
  };

  Stage stage = Stage::kLost;
  // Until the office has been ready: the offices that its CA had issued before it.
  std::set<NodeId> predecessors;
  // As the log last named them.
  std::set<NodeId> offices;
  // The start of the office's lease, or an earlier one. Zero if it has none.
  WallTime lease_start_time;
  // See CatchUpMonitor::GetRepairTime().
  WallTime repair_time;
  // Until the office has been ready: the offices that it knows only from other members.
  std::set<NodeId> reported_offices;

  // Also reads the formats of releases 0.2.0 to 0.3.0, which `office` wrote.
  static Result<OfficeState> Decode(ByteView encoded, NodeId office);
  Bytes Encode() const;

  bool operator==(const OfficeState&) const = default;
};

// What the CA knew when it issued an office.
struct OfficeOrigin {
  // The CA directory is no copy, and held no other valid office.
  bool is_first_office = false;
  std::vector<Revocation> revocations;
  std::vector<Certificate> certificates;
  std::vector<Revocation> offline_revocations;
};

// Writes each value that an office needs to trust its disk, unless that value exists.
Result<> InitializeOfficeState(StateStore& state_store, const OfficeOrigin& origin);
OfficeState::Stage ReadOfficeStage(StateStore& state_store);
// If InitializeOfficeState() has run and no office has used its values, returns their names in the
// order in which to remove them.
std::vector<std::string_view> ListUnusedOfficeValues(StateStore& state_store);

}  // namespace vantage
