#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/state_store.h"
#include "io/volatile_record.h"

namespace vantage {

// Stores each value as the file NAME.state in one directory, and logs failures. A failed background
// save is repeated until it, or one that replaces it, succeeds. Destruction waits for one more try
// of each.
class FileStateStore final : public StateStore {
 public:
  // With kEnabled, the files of the revocations and the log end with the birth time of their
  // own inode, which no copy has. kDisabled is for a directory that has yet to reach its machine.
  enum class CopyDetection : uint8_t { kEnabled, kDisabled };

  static constexpr size_t kMaxValueSize = size_t{256} << 20;

  explicit FileStateStore(std::filesystem::path directory,
                          CopyDetection copy_detection = CopyDetection::kEnabled);

  bool IsCopy(std::string_view name) const override { return copied_names_.contains(name); }
  bool IsContinuous() const override { return is_continuous_; }
  // For an office's daemon, before the first load. From now on a VolatileRecord holds the digests
  // of the last saves of the revocations and the log. `public_key` names it, so that a run from
  // another path leaves no stale record.
  void TrackContinuity(ByteView public_key);
  // Records whose state this is. A new identity's files from `vantage ca issue` are not copies,
  // although the directory may still have the generation markers of an earlier identity.
  void AssignToKey(ByteView public_key);
  bool IsAssigned() const;
  // Succeeds if the value is absent. The removal is durable with the next save.
  Result<> RemoveValue(std::string_view name);
  // Release 0.2.0 wrote no birth times. If the revocations have none, and the file of
  // `evidence_name` has been copied since it was written, marks them and the log as copies.
  Result<> MarkUntracedCopies(std::string_view evidence_name);

  // The error of a background save that has yet to succeed, or that has stalled, if there is one.
  std::optional<Error> FindSaveError();
  // Sets or clears such an error for a file of the directory that the caller writes and retries.
  void RecordSaveResult(const std::string& file_name, const Result<>& result);

 private:
  struct PendingValue {
    Bytes value;
    SaveReceipt receipt = std::make_shared<std::atomic<bool>>(false);
    // Of the failed saves that this one has replaced.
    std::vector<SaveReceipt> earlier_receipts;
  };

  Result<std::optional<Bytes>> ReadValue(std::string_view name) override;
  Result<> WriteValue(std::string_view name, ByteView value) override;
  SaveReceipt WriteValueInBackground(std::string_view name, ByteView value) override;
  std::string GetLocation(std::string_view name) const override;
  void RecordDigest(std::string_view name, ByteView value);
  void SavePendingValues(const std::stop_token& stop_token);

  std::filesystem::path directory_;
  CopyDetection copy_detection_;
  std::set<std::string, std::less<>> copied_names_;
  bool is_continuous_ = false;
  std::optional<VolatileRecord> digest_record_;
  // The content of `digest_record_`.
  Bytes digests_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::map<std::string, PendingValue> pending_values_;
  std::map<std::string, Error> save_errors_;
  // Of the background save in progress.
  std::optional<std::chrono::steady_clock::time_point> save_start_time_;
  std::jthread thread_;
};

}  // namespace vantage
