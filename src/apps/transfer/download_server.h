#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "transfer/sender.h"
#include "transfer/thread_pool.h"

namespace vantage::transfer {

// Waits until the swarm of a version knows a reader, and describes it in `header`. The swarm can
// read the source while this function exists.
using HeaderCompleter = std::function<void(Header& header)>;

// The share and the device of a download's root. Other devices can be mounted below that root.
using PoolKey = std::pair<std::string, uint64_t>;

// What equal requests for a `get` have in common.
struct DownloadSource {
  Source source;
  ExcludeList excludes;
  // Equal only for downloads of one open file or directory with equal patterns.
  std::string source_key;
  PoolKey pool_key;
  Accept accept;
};

// Gives a snapshot a position among the publications of its share. One thread at a time uses it.
class SnapshotSequencer {
 public:
  virtual ~SnapshotSequencer() = default;

  // The last call must be at an instant at which the source has the entries of the snapshot.
  virtual void ReservePosition() = 0;
  // Returns that position, once neither a restart nor a power loss can undo it.
  virtual Result<ScanPosition> CommitPosition(const Source& source, const Manifest& manifest) = 0;
};

// An accepted `get`. Its references must stay valid until `on_end` runs.
struct AcceptedDownload : DownloadSource {
  MessageStream& messages;
  Progress& progress;
  // Runs before the header is sent. It must not wait, and may return null.
  std::function<HeaderCompleter(const std::shared_ptr<const SharedSnapshot>& snapshot)> on_snapshot;
  // Runs once, and closes the stream. An error has been sent.
  std::function<void(const Result<Summary>& result)> on_end;
  // As in Request. It requires `sequencer`.
  std::optional<Version> announced_version;
  std::shared_ptr<SnapshotSequencer> sequencer;
};

// Serves any number of downloads with one scan at a time for each source, one snapshot for each
// version, and one ThreadPool for each PoolKey, so that a stalled disk delays no other share.
class DownloadServer {
 public:
  explicit DownloadServer(TransferCache& cache) : cache_(cache) {}

  // `downloads` have one source, and are not empty. Unless another thread is scanning it, this one
  // does, until no download waits for that.
  void AddDownloads(std::vector<AcceptedDownload> downloads);
  // Ends the downloads whose streams this side has reset, and forgets the old snapshots. Returns
  // true if there were any of those.
  bool Sweep();
  // As Sweep(), but waits until the downloads have ended. Reset all streams first.
  void Stop();

 private:
  struct Reader;
  using Readers = std::vector<std::shared_ptr<Reader>>;

  struct SourceState {
    bool is_scanning = false;
    // They have come after the start of the running scan, which could be too old for them.
    Readers waiting_readers;
    std::shared_ptr<const SharedSnapshot> snapshot;
    Instant scan_time;
  };

  // Returns a snapshot that was current at some instant of this call. Updates `state`.
  // `sequencer` may be null.
  Result<std::shared_ptr<const SharedSnapshot>> RefreshSnapshot(SourceState& state,
                                                                Readers& readers,
                                                                SnapshotSequencer* sequencer);
  // Starts or fails each of `readers`. Returns the duration of RefreshSnapshot(), if that has
  // succeeded.
  std::optional<Duration> ServeReaders(SourceState& state, Readers readers);
  void StartReaders(const Readers& readers, const std::shared_ptr<const SharedSnapshot>& snapshot,
                    const std::optional<ScanPosition>& position = std::nullopt,
                    const std::shared_ptr<const RecentFiles>& recent_files = nullptr);
  // Returns a function that calls ReportWork() for `readers` and those of `state`, if that is due.
  std::function<void()> CreateWorkReporter(SourceState& state, Readers& readers);
  // Tells `readers` that the scan advances, and ends those that have left.
  void ReportWork(Readers& readers);
  // The caller must own `reader`: it is waiting, or its wake count is not zero.
  void Schedule(const std::shared_ptr<Reader>& reader);
  void Wake(const std::shared_ptr<Reader>& reader);
  void Advance(const std::shared_ptr<Reader>& reader);

  TransferCache& cache_;
  std::mutex mutex_;
  std::map<std::string, SourceState> sources_;
  std::set<std::shared_ptr<Reader>> readers_;
  // The size of `readers_`, without the lock.
  std::atomic<size_t> reader_count_ = 0;
  std::map<PoolKey, ThreadPool> pools_;
};

}  // namespace vantage::transfer
