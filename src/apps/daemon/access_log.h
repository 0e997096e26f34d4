#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/timer.h"
#include "io/event_loop.h"
#include "io/worker_pool.h"
#include "stream/stream_types.h"

namespace vantage {

// Appends one line for each incoming stream to a file. The event loop only formats, and another
// thread writes batches. Lines that a slow or failing disk does not take are counted in a later
// line.
class AccessLog {
 public:
  // The limit of unwritten lines while the disk is behind. Otherwise a burst may fill a whole file.
  static constexpr size_t kMaxBacklogSize = size_t{4} << 20;

  // The file at `path` becomes "`path`.1" at half of `max_size` bytes. Zero disables the log.
  AccessLog(EventLoop& loop, std::filesystem::path path, uint64_t max_size);
  AccessLog(const AccessLog&) = delete;
  AccessLog& operator=(const AccessLog&) = delete;
  // Writes the remaining lines. The loop must not run afterwards.
  ~AccessLog();

  void SetMaxSize(uint64_t max_size) { max_size_ = max_size; }
  void Record(const StreamAccess& access);

 private:
  struct Batch {
    std::string text;
    // The streams that `text` describes or counts.
    uint64_t stream_count = 0;
  };

  void AppendTime();
  // Starts the next batch.
  Batch TakeBatch();
  void StartWrite();
  void FinishWrite();
  // Any thread may call it.
  Result<> WriteBatch(const Batch& batch, uint64_t max_size) const;

  Runtime& runtime_;
  const std::filesystem::path path_;
  uint64_t max_size_;
  Batch pending_;
  uint64_t dropped_count_ = 0;
  // Formatted once a second.
  WallTime time_{};
  std::string time_text_;
  // While a batch is in flight, only `writer_` uses it and `write_status_`, which it then sets.
  std::optional<Batch> in_flight_;
  std::optional<Result<>> write_status_;
  bool is_failing_ = false;
  // The batch in flight has delayed the next one.
  bool is_disk_behind_ = false;
  Timer timer_;
  std::optional<WorkerPool> writer_;
};

}  // namespace vantage
