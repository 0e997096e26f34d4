#pragma once

// How much time has provably passed since a transaction wrote its record. The wall clock proves
// nothing, so only the uptime within one boot counts. A checkpoint carries the sum to later boots
// and to other machines. It is the name of an empty file in the transaction's directory, so that
// updating it is atomic, and needs neither a sync nor free space.

#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {

UptimeReading ReadUptime(FileSystem& file_system);

struct AgeCheckpoint {
  // TransactionRecord::write_uptime.milliseconds, so that writing the record voids the checkpoint.
  uint64_t record_key = 0;
  uint64_t age_ms = 0;
  // When the record had that age.
  UptimeReading uptime;

  static std::optional<AgeCheckpoint> Parse(std::string_view name);
  std::string ToString() const;
};

// Returns a lower bound of the age of `record`, which is in `directory`.
Result<Duration> ComputeRecordAge(FileSystem& file_system, const Directory& directory,
                                  const TransactionRecord& record);
// Saves that age. For an upload, the time between the last call in one boot and the first in the
// next is lost.
Result<> SaveRecordAge(FileSystem& file_system, const Directory& directory,
                       const TransactionRecord& record);

}  // namespace vantage::transfer
