#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "crypto/hash.h"
#include "transfer/stall_guard.h"

namespace vantage::transfer {

// A persistent key-value cache that threads and processes share. It holds the chunk hashes of
// files. Any value can be missing, but none is wrong: each has a checksum, a corrupt file is
// replaced, and an empty, unusable or stalled `directory` caches nothing.
class TransferCache {
 public:
  // Holds the hashes of about 900 GB of large files, or of three million small ones.
  static constexpr int64_t kDefaultCapacity = int64_t{512} << 20;

  // The oldest values are evicted beyond `capacity` bytes.
  explicit TransferCache(const std::filesystem::path& directory,
                         int64_t capacity = kDefaultCapacity);
  ~TransferCache();

  std::optional<Bytes> FindValue(const Sha256Digest& key);
  void StoreValue(const Sha256Digest& key, ByteView value);
  // Of the threads that miss one key at the same time, only one calls `compute`. Its file I/O
  // counts as activity of the others too.
  Result<Bytes> FindOrComputeValue(const Sha256Digest& key,
                                   const std::function<Result<Bytes>()>& compute);

 private:
  struct Storage;

  // Only the tasks of `guard_` use it. Null if nothing is cached.
  std::shared_ptr<Storage> storage_;
  const StallGuard guard_;
  std::mutex active_keys_mutex_;
  std::condition_variable key_released_;
  // At most one per thread, with the number of steps of file I/O that this thread has completed.
  std::map<Sha256Digest, std::atomic<uint64_t>> active_keys_;
};

}  // namespace vantage::transfer
