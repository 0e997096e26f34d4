#include "mirror/source_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <semaphore>
#include <unordered_set>

#include "file_system/activity.h"
#include "file_system/native_file_system.h"
#include "io/system.h"
#include "mirror/path_trace.h"
#include "mirror/source_state.h"
#include "transfer/chunk_reader.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {
namespace {

constexpr Duration kActivityInterval = 500ms;
// A sync shows no progress. Until this timeout it counts as I/O, and afterwards as a stall.
constexpr Duration kStallTimeout = 1min;
// Each sync of an entry flushes the disk's cache, so more of them cost one sync of their mount.
// The limit grows with the duration of the last such sync, which can outlast each version.
constexpr size_t kMinEntryLimit = 64;
constexpr size_t kMaxEntryLimit = 1024;
constexpr Duration kEntrySyncTime = 10ms;
// A write can end this long after its change time, or share that with an earlier write.
constexpr uint64_t kChangeTimeErrorNs = 2s / 1ns;
// A file server ignores the sync of a mount, but has written back what is older than this.
constexpr uint64_t kRemoteWritebackTimeNs = 5min / 1ns;
constexpr size_t kMaxStampCount = 65'536;
constexpr size_t kMaxMountCount = 1024;

struct MountSync {
  // Each entry of the mount with an earlier change time is durable. Zero if that is unknown.
  uint64_t time_ns = 0;
  size_t entry_limit = kMinEntryLimit;
};

// What this process has synced. Forgetting any of it only costs another sync.
class SyncHistory {
 public:
  // Returns the instance. It is never destroyed, because detached threads use it.
  static SyncHistory& GetInstance() {
    static auto* const kHistory = new SyncHistory();
    return *kHistory;
  }

  MountSync GetLastSync(uint64_t mount_id) {
    const std::lock_guard lock(mutex_);
    // After a step of the wall clock, a later change can have an earlier time.
    const Duration lead = Duration(ReadWallClockNs()) - ReadMonotonicClock().time_since_epoch();
    if (std::chrono::abs(lead - wall_clock_lead_) > 1s || sync_times_.size() >= kMaxMountCount) {
      wall_clock_lead_ = lead;
      sync_times_.clear();
    }
    return sync_times_[mount_id];
  }

  // Requires a call of GetLastSync() before `start_time_ns`.
  void AddMount(uint64_t mount_id, uint64_t start_time_ns, Duration duration) {
    const std::lock_guard lock(mutex_);
    if (const auto item = sync_times_.find(mount_id); item != sync_times_.end()) {
      item->second = {
          start_time_ns - kChangeTimeErrorNs,
          std::clamp<size_t>(duration / kEntrySyncTime, kMinEntryLimit, kMaxEntryLimit)};
    }
  }

  bool HasEntry(const FileStatus& status) {
    const std::lock_guard lock(mutex_);
    return stamps_.contains(ComputeFingerprint(AsBytes(EncodeStamp(status))));
  }

  // `status` is from before `start_time_ns`, the start of its sync.
  void AddEntry(const FileStatus& status, uint64_t start_time_ns) {
    const std::lock_guard lock(mutex_);
    if (stamps_.size() >= kMaxStampCount) {
      stamps_.clear();
    }
    if (ConvertToNs(status.change_time) + kChangeTimeErrorNs < start_time_ns) {
      stamps_.insert(ComputeFingerprint(AsBytes(EncodeStamp(status))));
    }
  }

 private:
  std::mutex mutex_;
  Duration wall_clock_lead_{};
  std::map<uint64_t, MountSync> sync_times_;
  std::unordered_set<uint64_t> stamps_;
};

// Returns false after an error. An entry that cannot be opened is not sent either.
bool SyncHandle(const Result<FilePointer>& file, SyncScope scope) {
  if (!file) {
    return false;
  }
  Result<> status;
  std::binary_semaphore end(0);
  const auto sync = [&](const std::stop_token&) {
    status = (*file)->Sync(scope);
    end.release();
  };
  std::jthread thread = TryStartThread(sync);
  if (!thread.joinable()) {
    sync({});
  }
  for (Duration time{}; time < kStallTimeout && !end.try_acquire_for(kActivityInterval);
       time += kActivityInterval) {
    ReportActivity();
  }
  thread = {};
  if (!status) {
    spdlog::warn("a power loss can undo a publication: {}", status.error().message);
  }
  return status.has_value();
}

// Syncs the directory of each entry that `path` depends on. The mount table, and no disk, stores
// where a mount is, so this omits mount points, and each mount that `path` only passes through.
void SyncPath(const Directory& root, const std::string& path) {
  SyncHistory& history = SyncHistory::GetInstance();
  const uint64_t start_time_ns = ReadWallClockNs();
  const PathTrace trace = PathTrace::Resolve(root, path).value_or(PathTrace());
  std::vector<std::pair<std::string, FileStatus>> entries;
  std::unordered_set<uint64_t> mount_ids;
  for (const Entry& entry : trace.entries) {
    if (const Result<FileStatus> status = root.GetChildStatus(entry.path)) {
      entries.emplace_back(entry.path, *status);
      if (entry.type == EntryType::kSymlink || entry.path == trace.resolved_path) {
        mount_ids.insert(status->mount_id);
      }
    }
  }
  for (auto& [entry_path, status] : entries) {
    // This stamp stands for the name of the entry, and not for its content.
    status.size = ~status.size;
    if (!mount_ids.contains(status.mount_id) || history.HasEntry(status)) {
      continue;
    }
    const Result<FilePointer> parent = root.OpenFile(GetParentPath(entry_path), OpenMode::kRead);
    const bool is_mount_point =
        parent && (*parent)->GetStatus().value_or(status).mount_id != status.mount_id;
    if (!is_mount_point && SyncHandle(parent, SyncScope::kSelf)) {
      history.AddEntry(status, start_time_ns);
    }
  }
}

// The entries of a source on one mount that may not be durable.
struct MountChanges {
  Result<FilePointer> handle;
  bool is_remote = false;
  MountSync last_sync;
  // By path. It is incomplete if NeedsMountSync().
  std::vector<std::pair<std::string, FileStatus>> entries;

  bool NeedsMountSync() const {
    return !is_remote && (last_sync.time_ns == 0 || entries.size() > last_sync.entry_limit);
  }
};

// Concurrent syncs share a commit of the journal, and overlap their round trips to a server. They
// can also exhaust the descriptors, so each entry that has failed to open is tried again alone.
Result<> SyncEntries(const Source& source, const MountChanges& mount, uint64_t start_time_ns,
                     const std::function<Result<>()>& check_cancellation) {
  std::mutex mutex;
  std::vector<std::pair<std::string, FileStatus>> unopened_entries;
  const auto sync_file = [&](const Result<FilePointer>& file, const FileStatus& status) {
    if (SyncHandle(file, SyncScope::kSelf)) {
      SyncHistory::GetInstance().AddEntry(status, start_time_ns);
    }
  };
  RETURN_IF_ERROR(VisitInParallel(mount.entries, [&](const auto& entry) {
    return check_cancellation().map([&] {
      const Result<FilePointer> file = source.OpenFile(entry.first);
      sync_file(file, entry.second);
      if (!file) {
        const std::lock_guard lock(mutex);
        unopened_entries.push_back(entry);
      }
    });
  }));
  for (const auto& [path, status] : unopened_entries) {
    RETURN_IF_ERROR(check_cancellation());
    const Result<FilePointer> file = source.OpenFile(path);
    if (!file && file.error().code == ErrorCode::kOverloaded) {
      return tl::unexpected(file.error());
    }
    sync_file(file, status);
  }
  return {};
}

}  // namespace

Result<> SyncSource(const std::filesystem::path& share_path, const Directory& share_root,
                    const Request& request, const Source& source,
                    const std::function<Result<>()>& check_cancellation) {
  SyncHistory& history = SyncHistory::GetInstance();
  std::map<uint64_t, MountChanges> mounts;
  const auto add_entry = [&](const Entry& entry, const FileStatus& status) {
    // The sync of its directory covers a symlink.
    if (entry.type != EntryType::kFile && entry.type != EntryType::kDirectory) {
      return Result<>();
    }
    const auto [item, is_new] = mounts.try_emplace(status.mount_id);
    MountChanges& mount = item->second;
    if (is_new) {
      mount.handle = source.OpenFile(entry.path);
      const VolumeTraits traits =
          mount.handle ? (*mount.handle)->GetVolumeTraits() : VolumeTraits();
      mount.is_remote = traits.is_remote;
      if (traits.is_remote) {
        mount.last_sync.time_ns = ReadWallClockNs() - kRemoteWritebackTimeNs;
      } else if (traits.has_modes) {
        // The file systems without modes have no change times either.
        mount.last_sync = history.GetLastSync(status.mount_id);
      }
    }
    if (!mount.NeedsMountSync() && ConvertToNs(status.change_time) >= mount.last_sync.time_ns &&
        !history.HasEntry(status)) {
      mount.entries.emplace_back(entry.path, status);
    }
    return Result<>();
  };
  // A commit that has begun since the snapshot ends the walk.
  const bool is_complete =
      source.VisitMetadata(ExcludeList(request.exclude_patterns), add_entry).has_value();
  if (mounts.empty()) {
    SyncHandle(source.OpenFile(""), SyncScope::kVolume);
  }
  for (const auto& [mount_id, mount] : mounts) {
    const uint64_t start_time_ns = ReadWallClockNs();
    if (!mount.is_remote && (mount.NeedsMountSync() || !is_complete)) {
      const Instant start_time = ReadMonotonicClock();
      if (SyncHandle(mount.handle, SyncScope::kVolume)) {
        history.AddMount(mount_id, start_time_ns, ReadMonotonicClock() - start_time);
      }
      continue;
    }
    RETURN_IF_ERROR(SyncEntries(source, mount, start_time_ns, check_cancellation));
  }
  SyncPath(share_root, request.path);
  if (const auto root = GetNativeFileSystem().OpenRoot("/", "/", Confinement::kNone)) {
    SyncPath(**root, share_path.generic_string());
  }
  return {};
}

}  // namespace vantage::transfer
