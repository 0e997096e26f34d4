#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>

#include "base/error.h"
#include "base/units.h"
#include "crypto/hash.h"
#include "transfer/download_record.h"
#include "transfer/download_ticket.h"
#include "transfer/upload_history.h"

namespace vantage::transfer {

// When an upload began its first attempt, on this node's ReadMonotonicClock().
struct UploadStart {
  // Of a first attempt. Exceeds the scheduling delays of a busy host.
  static constexpr Duration kMinConcurrencyInterval = 500ms;

  Instant time;
  // Transfers that start up to this long after `time` are concurrent with the upload. If they have
  // passed it, it follows them instead of being superseded. Zero for a retry.
  Duration concurrency_interval{};
};

// Orders the uploads to overlapping paths by their start times. An upload waits for the earlier
// ones that are connected, and supersedes the others, including those that arrive afterwards. A
// superseded upload may continue only if it still owns its destination, so it cannot overwrite a
// later one.
//
// A waiting upload has a ticket until it starts to write or is superseded, even while it is
// disconnected, so that later downloads of this node wait for it. A download that writes
// nevertheless, as before the upload has arrived, supersedes it.
//
// While an upload waits, the queue is saved, so that the order survives a restart. A waiting upload
// that the queue has forgotten counts as superseded. So does one from a file that may be out of
// date, until an upload that still owns a destination around it shows that nothing has passed it.
class UploadQueue {
  struct Upload;

 public:
  // One connection of an upload, for one thread.
  class Attempt {
   public:
    // `has_arrived` says that an earlier attempt was answered.
    Attempt(UploadQueue& queue, const Sha256Digest& id, const PathSet& destination,
            UploadStart start, bool has_arrived);
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt();

    // True if no earlier upload precedes this one, which now writes `destination`.
    bool HasTurn(const PathSet& destination);
    // Returns when the result of HasTurn() would be true after being false, or after `timeout`.
    void WaitForTurn(Duration timeout);
    bool IsSuperseded() const;
    // True while an earlier download has yet to lock its destination. Call it after HasTurn().
    bool HasEarlierDownload() const;
    // True if a later download has begun to write at or below the destination.
    // With `may_miss_any_download`, true unless the history rules out every later download.
    bool MayHaveMissedDownload(bool may_miss_any_download) const;
    // Call it before telling the client to wait.
    void SavePosition();
    // Call it if this upload has resumed as the owner of its destination. No later transfer has
    // then written there, which verifies the restored uploads that wait at or below that path.
    void VerifyWaitingUploads();
    // Call it with the destination's lock, before accepting data.
    Result<> SupersedeEarlierUploads();
    // Keeps later uploads waiting for a few seconds, in which the client may reconnect.
    void ReservePosition();
    // Removes an upload whose client will not retry.
    void FinishUpload();

   private:
    bool IsBlocked() const;
    // The latest start time of this upload and those before it, which follows the queue's order.
    Instant GetOrderTime() const;

    UploadQueue& queue_;
    std::shared_ptr<Upload> upload_;
    bool had_turn_ = false;
    bool is_running_ = false;
  };

  // Performs no I/O.
  UploadQueue(const std::filesystem::path& state_directory, std::filesystem::path ticket_path,
              std::filesystem::path generation_path);

  // Call it before the other methods and the first Attempt. Further calls have no effect.
  void LoadUploads();
  // See UploadHistory::EnsureFileIsWritable().
  Result<> EnsureHistoryIsWritable();
  // Supersedes the earlier uploads that overlap `download`, including those that arrive afterwards.
  // The download holds its destination's lock, and writes only after this has succeeded.
  Result<> RecordDownload(const DownloadRecord& download);
  // For an upload that does not report its age: it starts when its first attempt arrives.
  UploadStart RecordArrival(const Sha256Digest& id);
  // Until `stop`, supersedes each disconnected upload whose reservation has expired and for which
  // a later download waits, and the earliest of too many such uploads with tickets.
  void ExpireTickets(const std::stop_token& stop);

 private:
  using Clock = std::chrono::steady_clock;
  struct Upload {
    Sha256Digest id{};
    PathSet destination;
    Instant start_time;
    // A download that starts after this time is later than the upload. It is
    // at most the time of its first ticket, for which no download could wait before.
    Instant concurrency_end_time;
    Clock::time_point reservation_deadline;
    size_t attempt_count = 0;
    bool is_running = false;
    bool is_queued = true;
    bool is_saved = false;
    // It has its position from the file, and `start_time` only from its next attempt.
    bool is_restored = false;
    // Its file may have been rolled back, so a later transfer may have passed it.
    bool is_unverified = false;
    bool has_had_turn = false;
    std::optional<DownloadTicket> ticket;

    bool IsPresent() const { return attempt_count != 0 || Clock::now() < reservation_deadline; }
    bool PrecedesDownload(Instant download_start_time) const {
      return concurrency_end_time < download_start_time;
    }
    bool Overlaps(const Upload& other) const { return destination.Overlaps(other.destination); }
  };

  // These six require `mutex_`.
  void RestoreUploads();
  void RenewTicket(Upload& upload, Instant order_time) const;
  void InsertUpload(const std::shared_ptr<Upload>& upload, Duration concurrency_interval);
  void RemoveUpload(Upload& upload);
  Result<> SaveUploads();
  // Brings both files up to date, and invalidates their earlier states.
  Result<> CommitOrder();

  const std::filesystem::path file_path_;
  const std::filesystem::path ticket_path_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  std::condition_variable_any attempt_ended_;
  UploadHistory history_;
  // The restored uploads, and then the others by start time.
  std::list<std::shared_ptr<Upload>> uploads_;
  // The latest removed uploads. Their clients may not know that they had arrived.
  std::set<Sha256Digest> removed_ids_;
  std::deque<Sha256Digest> removal_order_;
  // The file lists an upload that has been removed.
  bool is_file_stale_ = false;
  bool is_loaded_ = false;
};

}  // namespace vantage::transfer
