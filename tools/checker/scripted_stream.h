#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "checker/history.h"
#include "checker/script.h"

namespace vantage::checker {

// One side of a stream, through any of the product's interfaces. No call blocks.
class StreamIo {
 public:
  struct ReadResult {
    size_t size = 0;
    bool is_end = false;
  };

  virtual ~StreamIo() = default;

  // Returns the size of the prefix that was taken.
  virtual Result<size_t> Write(ByteView data) = 0;
  virtual void ShutdownWrite() = 0;
  virtual Result<ReadResult> Read(MutableByteView buffer) = 0;
  // False for TCP, where the next two methods are not called.
  virtual bool SupportsCommit() const = 0;
  virtual void Commit(uint64_t offset) = 0;
  // Fails if `offset` is not committed and never will be.
  virtual Result<bool> IsCommitted(uint64_t offset) = 0;
  // Exactly one of these is the last call.
  virtual void Close() = 0;
  virtual void Reset() = 0;
};

// The clock and the history of one node's applications.
struct Recorder {
  uint32_t node = 0;
  std::function<Duration()> get_time;
  std::function<void(Event)> add_event;
};

// The application on one side of a stream. It follows a Script and records all that it does and
// sees; judging that is left to CheckHistory(). `recorder` must outlive it.
class ScriptedStream {
 public:
  using IoFactory = std::function<Result<std::unique_ptr<StreamIo>>(ByteView early_data)>;

  // The opener. `connect` is called once, and must send all of `early_data`.
  ScriptedStream(const Recorder& recorder, const Script& script, uint32_t destination,
                 const IoFactory& connect);
  // The acceptor.
  ScriptedStream(const Recorder& recorder, std::unique_ptr<StreamIo> io);

  // Does all that is possible now. Call it after each stream event, and at GetIdleDeadline().
  void Advance();
  // Records that the application died with its node, without touching the stream.
  void RecordCrash();

  bool IsFinished() const { return is_finished_; }
  // Returns whether this is the opener of a bulk script that is neither finished nor idle.
  bool IsOpenBulk() const {
    return side_ == Side::kOpener && !is_finished_ && !idle_deadline_ && script_.IsBulk();
  }
  // Returns when the script's idle period ends, if it has begun.
  std::optional<Duration> GetIdleDeadline() const { return idle_deadline_; }

 private:
  // These return false if the stream is blocked, idle or finished.
  bool ReadStreamId();
  bool WaitIdle();
  bool AdvanceOpener();
  bool AdvanceAcceptor();
  // Writes up to offset `size`, and ends the direction if `shut_down`. A failed write is latched in
  // `write_error_` and counts as done, because the reading direction ends separately.
  bool WriteUpTo(uint64_t size, bool shut_down);
  // Reads until the end of the stream, or offset `max_size`.
  bool ReadUpTo(uint64_t max_size);
  bool WaitCommitted(uint64_t offset);

  void Commit(uint64_t offset);
  void Finish(EventType type, const Error* error = nullptr);
  void Record(Event event, std::optional<Duration> time = std::nullopt) const;

  const Recorder& recorder_;
  Side side_;
  std::unique_ptr<StreamIo> io_;
  // Unset until the acceptor has read `id_bytes_`.
  std::optional<uint64_t> id_;
  Bytes id_bytes_;
  Script script_;

  uint64_t written_size_ = 0;
  uint64_t read_size_ = 0;
  uint64_t commit_offset_ = 0;
  std::optional<Error> write_error_;
  std::optional<Duration> idle_deadline_;
  bool is_shut_down_ = false;
  bool has_read_end_ = false;
  bool is_finished_ = false;
};

}  // namespace vantage::checker
