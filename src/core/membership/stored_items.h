#pragma once

#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

// Names in a node's StateStore.
inline constexpr std::string_view kRevocationsStateName = "revocations";
inline constexpr std::string_view kRecordsStateName = "records";

// The stored format of both: encoded revocations and records. Its version is independent
// of the wire protocol's.
struct StoredItems {
  std::vector<Bytes> revocations;
  std::vector<Bytes> records;
  // An office saved these after it had lost its revocations, and before it had caught up.
  bool is_incomplete = false;

  // Verifies no signature.
  static Result<StoredItems> Decode(ByteView encoded);
  Bytes Encode() const;

  bool operator==(const StoredItems&) const = default;
};

}  // namespace vantage
