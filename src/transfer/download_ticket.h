#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/descriptor.h"

namespace vantage::transfer {

// Orders the downloads that share a cache directory and wait for overlapping destinations. A ticket
// is a set of byte-range locks in one empty file, so it ends with its process. The high bits of a
// lock's offset are the hash of a path, and the low bits the download's start time.
class DownloadTicket {
 public:
  // `start_time` is from ReadMonotonicClock(). Without a usable `cache_directory`, downloads have
  // no order.
  DownloadTicket(const std::filesystem::path& cache_directory,
                 const std::filesystem::path& destination, Instant start_time);

  // True while an earlier download has a ticket at, above or below the destination.
  bool HasPredecessor() const;

 private:
  Descriptor file_;
  const int64_t start_time_ms_;
  // The first offset of each range in which a predecessor would have a lock.
  std::vector<int64_t> conflict_offsets_;
};

}  // namespace vantage::transfer
