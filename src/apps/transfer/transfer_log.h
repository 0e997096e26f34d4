#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/units.h"
#include "transfer/progress.h"

namespace vantage::transfer {

struct TransferDescription {
  // "share" if this node serves it, "command" or "mirror" if this node has started it.
  std::string role;
  // "get" or "put".
  std::string operation;
  // The other node.
  std::string member;
  // SHARE/PATH.
  std::string path;
};

// Returns the argument of TransferLog::HandleCommandReport(). `outcome` is absent while it runs.
boost::json::object EncodeCommandReport(const std::string& id,
                                        const TransferDescription& description,
                                        const Progress& progress, Duration elapsed,
                                        const std::optional<Result<>>& outcome);

// The running and the recent transfers of a daemon, for `vantage transfers`. Thread-safe.
class TransferLog : public std::enable_shared_from_this<TransferLog> {
 public:
  // A command that does not report for ten times this long counts as interrupted.
  static constexpr Duration kReportInterval = 1s;

  // A running transfer. Without Finish(), its destruction counts as an interruption.
  class Handle {
   public:
    Handle(std::shared_ptr<TransferLog> log, uint64_t id) : log_(std::move(log)), id_(id) {}
    Handle(const Handle&) = delete;
    Handle& operator=(const Handle&) = delete;
    ~Handle();

    // Only the first call has an effect.
    void Finish(const Result<>& outcome);

   private:
    const std::shared_ptr<TransferLog> log_;
    const uint64_t id_;
  };

  // `progress` must outlive the handle.
  std::unique_ptr<Handle> Begin(TransferDescription description, const Progress& progress);
  // `report` is untrusted.
  Result<> HandleCommandReport(const boost::json::object& report);
  // Call it every few seconds.
  void UpdateRates();
  // The running transfers from the oldest, and then the ended ones from the newest.
  boost::json::object ListTransfers();

 private:
  struct Counters {
    std::optional<uint64_t> total_byte_count;
    uint64_t finished_byte_count = 0;
    uint64_t transferred_byte_count = 0;
  };
  struct Sample {
    Instant time;
    Counters counters;
  };
  struct Record {
    TransferDescription description;
    // Null for a command, and after the end.
    const Progress* progress = nullptr;
    Instant start_time;
    Sample latest;
    // A few earlier values of `latest`, from the oldest.
    std::deque<Sample> samples;
    std::optional<Result<>> outcome;
  };

  // These require `mutex_`.
  uint64_t AddRecord(TransferDescription description, const Progress* progress, Duration age);
  void EndRecord(uint64_t id, const Result<>& outcome);
  static void RefreshRecord(Record& record);
  static boost::json::object DescribeRecord(const Record& record);

  std::mutex mutex_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Record> running_;
  // The keys in `running_`, by the ID that a command has chosen.
  std::map<std::string, uint64_t> commands_;
  std::deque<Record> ended_;
};

}  // namespace vantage::transfer
