#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/error.h"
#include "base/units.h"
#include "crypto/hash.h"

namespace vantage::transfer {

// Orders the uploads to overlapping paths by their first arrival. An upload waits for the earlier
// ones that are connected, and supersedes those that are not. A superseded upload may continue only
// if it still owns its destination, so it cannot overwrite a later one.
//
// While an upload waits, the queue is saved, so that the order survives a restart. A waiting upload
// that the queue has forgotten counts as superseded.
class UploadQueue {
  struct Upload;

 public:
  // One connection of an upload, for one thread.
  class Attempt {
   public:
    // `path` is the destination, absolute and without symlinks. `has_arrived` says that an earlier
    // attempt was answered.
    Attempt(UploadQueue& queue, const Sha256Digest& id, const std::string& path, bool has_arrived);
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt();

    // True if no earlier upload precedes this one, whose destination is now `path`.
    bool HasTurn(const std::string& path);
    // Returns when the result of HasTurn() would be true after being false, or after `timeout`.
    void WaitForTurn(Duration timeout);
    bool IsSuperseded() const;
    // Call it before telling the client to wait.
    void SavePosition();
    // Call it with the destination's lock, before accepting data.
    Result<> SupersedeEarlierUploads();
    // Keeps later uploads waiting for a few seconds, in which the client may reconnect.
    void ReservePosition();
    // Removes an upload whose client will not retry.
    void FinishUpload();

   private:
    bool IsBlocked() const;

    UploadQueue& queue_;
    std::shared_ptr<Upload> upload_;
    bool had_turn_ = false;
    bool is_running_ = false;
  };

  explicit UploadQueue(const std::filesystem::path& state_directory);

 private:
  using Clock = std::chrono::steady_clock;
  struct Upload {
    Sha256Digest id{};
    // Case-folded, and with a final "/".
    std::string path;
    Clock::time_point reservation_deadline;
    size_t attempt_count = 0;
    bool is_running = false;
    bool is_queued = true;
    bool is_saved = false;

    bool IsPresent() const { return attempt_count != 0 || Clock::now() < reservation_deadline; }
    bool Overlaps(const Upload& other) const {
      return path.starts_with(other.path) || other.path.starts_with(path);
    }
  };

  // These three require `mutex_`.
  void RemoveUpload(Upload& upload);
  void LoadUploads();
  Result<> SaveUploads();

  const std::filesystem::path file_path_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  std::condition_variable attempt_ended_;
  // In the order of their arrival.
  std::list<std::shared_ptr<Upload>> uploads_;
  // The latest removed uploads. Their clients may not know that they had arrived.
  std::set<Sha256Digest> removed_ids_;
  std::deque<Sha256Digest> removal_order_;
  bool is_loaded_ = false;
  // The file lists an upload that has been removed.
  bool is_file_stale_ = false;
};

}  // namespace vantage::transfer
