#include "transfer/download_server.h"

#include <algorithm>
#include <atomic>

#include "file_system/activity.h"
#include "io/system.h"
#include "transfer/early_data.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Within this time of a scan, one walk over the stamps can confirm its snapshot.
constexpr Duration kMaxSnapshotAge = 30s;
constexpr Duration kWorkReportInterval = 500ms;
// While readers keep arriving, a pause of this many times its duration follows each such walk.
constexpr int kWalkPauseFactor = 4;
constexpr Duration kMaxWalkPause = 500ms;
// The readers share it, down to the smallest window. Even 8,192 that stop one after another then
// leave under 200 MiB in the daemon, which aborts the streams of all local clients at 256.
constexpr size_t kTotalWindowSize = size_t{32} << 20;

}  // namespace

struct DownloadServer::Reader {
  std::optional<AcceptedDownload> download;
  ThreadPool& pool;
  ThreadPool::Reservation reservation;
  // The events since its task began. Whoever raises it from zero schedules a task.
  std::atomic<int> wake_count = 1;
  std::shared_ptr<const SharedSnapshot> snapshot;
  HeaderCompleter complete_header;
  std::optional<Sender> sender;
  // It only has to send this, and end.
  std::optional<Error> error;
  // Runs during the scan.
  std::jthread early_sender;

  void Fail(const Error& cause) {
    early_sender = {};
    download->messages.QueueError(cause);
    error = cause;
  }

  // Any thread can hold the last reference to this object, and close() can block, so a thread of
  // `pool` releases everything that holds a file.
  void CloseFiles() {
    sender.reset();
    complete_header = nullptr;
    download.reset();
    reservation.reset();
  }
};

void DownloadServer::AddDownloads(std::vector<AcceptedDownload> downloads) {
  std::unique_lock lock(mutex_);
  ThreadPool& pool = pools_[downloads.front().pool_key];
  ThreadPool::Reservation reservation = pool.ReserveThread();
  if (!reservation) {
    lock.unlock();
    const Error error{ErrorCode::kOverloaded, "cannot start a thread"};
    for (const AcceptedDownload& download : downloads) {
      download.messages.QueueError(error);
      download.messages.TryFlush(/*is_complete=*/true);
      download.on_end(tl::unexpected(error));
    }
    return;
  }
  SourceState& state = sources_[downloads.front().source_key];
  for (AcceptedDownload& download : std::exchange(downloads, {})) {
    const auto added = std::make_shared<Reader>(std::move(download), pool, pool.ReserveThread());
    readers_.insert(added);
    state.waiting_readers.push_back(added);
  }
  reader_count_ = readers_.size();
  reservation.reset();
  if (std::exchange(state.is_scanning, true)) {
    return;
  }
  while (!state.waiting_readers.empty()) {
    Readers readers = std::exchange(state.waiting_readers, {});
    lock.unlock();
    const Instant start_time = ReadMonotonicClock();
    const size_t reader_count = readers.size();
    const std::optional<Duration> walk_time = ServeReaders(state, std::move(readers));
    lock.lock();
    if (walk_time && state.scan_time < start_time &&
        reader_count + state.waiting_readers.size() > 1) {
      lock.unlock();
      std::this_thread::sleep_for(std::min(kWalkPauseFactor * *walk_time, kMaxWalkPause));
      lock.lock();
    }
  }
  state.is_scanning = false;
}

std::optional<Duration> DownloadServer::ServeReaders(SourceState& state, Readers readers) {
  std::shared_ptr<SnapshotSequencer> sequencer;
  for (const std::shared_ptr<Reader>& reader : readers) {
    sequencer = sequencer ? sequencer : reader->download->sequencer;
  }
  const Instant start_time = ReadMonotonicClock();
  std::optional<Duration> walk_time;
  const Result<> status = CatchThreadFailure([&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto snapshot, RefreshSnapshot(state, readers, sequencer.get()));
    walk_time = ReadMonotonicClock() - start_time;
    const Version& version = snapshot->snapshot.header.version;
    // Only the readers that need a position wait for it.
    const auto others = std::ranges::stable_partition(readers, [&](const auto& reader) {
      return reader->download->announced_version.value_or(version) != version;
    });
    const Readers ready_readers(others.begin(), others.end());
    readers.erase(others.begin(), others.end());
    StartReaders(ready_readers, snapshot);
    if (readers.empty()) {
      return {};
    }
    const Source source = readers.back()->download->source;
    std::optional<ActivityObserver> observer(CreateWorkReporter(state, readers));
    const Manifest& manifest = snapshot->snapshot.manifest;
    const auto recent_files = std::make_shared<RecentFiles>(ReadRecentFiles(source, manifest));
    ASSIGN_OR_RETURN(const ScanPosition position, sequencer->CommitPosition(source, manifest));
    observer.reset();
    StartReaders(std::exchange(readers, {}), snapshot, position, recent_files);
    return {};
  });
  for (const std::shared_ptr<Reader>& reader : readers) {
    reader->Fail(status.error());
    Schedule(reader);
  }
  return walk_time;
}

// All readers share one wait for the event loop.
void DownloadServer::StartReaders(const Readers& readers,
                                  const std::shared_ptr<const SharedSnapshot>& snapshot,
                                  const std::optional<ScanPosition>& position,
                                  const std::shared_ptr<const RecentFiles>& recent_files) {
  for (const std::shared_ptr<Reader>& reader : readers) {
    reader->early_sender = {};
    reader->snapshot = snapshot;
    reader->complete_header = reader->download->on_snapshot(snapshot);
  }
  for (const std::shared_ptr<Reader>& reader : readers) {
    AcceptedDownload& download = *reader->download;
    Header header = snapshot->snapshot.header;
    if (reader->complete_header) {
      reader->complete_header(header);
    }
    header.scan_position = position;
    download.messages.QueueMessage(MessageType::kHeader, header.Encode());
    reader->sender.emplace(download.messages, download.source, *snapshot, download.progress);
    reader->sender->SetRecentFiles(recent_files);
    if (!header.manifest_chunks.empty()) {
      reader->sender->WithholdManifest();
    }
    Schedule(reader);
  }
}

std::function<void()> DownloadServer::CreateWorkReporter(SourceState& state, Readers& readers) {
  return [this, &state, &readers, report_time = ReadMonotonicClock()]() mutable {
    if (const Instant now = ReadMonotonicClock(); now >= report_time + kWorkReportInterval) {
      report_time = now;
      std::unique_lock lock(mutex_);
      Readers waiting_readers = std::exchange(state.waiting_readers, {});
      lock.unlock();
      ReportWork(readers);
      ReportWork(waiting_readers);
      lock.lock();
      std::ranges::move(waiting_readers, std::back_inserter(state.waiting_readers));
    }
  };
}

Result<std::shared_ptr<const SharedSnapshot>> DownloadServer::RefreshSnapshot(
    SourceState& state, Readers& readers, SnapshotSequencer* sequencer) {
  const Source source = readers.back()->download->source;
  const ExcludeList excludes = readers.back()->download->excludes;
  const Instant start_time = ReadMonotonicClock();
  const std::function<void()> report_work = CreateWorkReporter(state, readers);
  const ActivityObserver observer(std::ref(report_work));
  const auto reserve_position = [&] {
    if (sequencer != nullptr) {
      sequencer->ReservePosition();
    }
  };
  const auto check_readers = [&]() -> Result<> {
    report_work();
    return readers.empty() ? MakeError(ErrorCode::kReset, "every reader has left") : Result<>();
  };
  // The error of a temporary file is permanent, even if its disk has space again.
  if (state.snapshot && (!state.snapshot->snapshot.manifest.GetStatus() ||
                         !state.snapshot->snapshot.segments.GetStatus())) {
    state.snapshot.reset();
  }
  const SourceSnapshot* old = state.snapshot ? &state.snapshot->snapshot : nullptr;
  const auto send_early_data = [&] {
    // Several readers would each get the same data from this node, instead of from each other.
    if (readers.size() == 1 && !readers.front()->early_sender.joinable()) {
      AcceptedDownload& download = *readers.front()->download;
      readers.front()->early_sender =
          SendEarlyData(download.messages, download.source, download.excludes, download.progress);
    }
  };
  const bool may_reuse_snapshot =
      old != nullptr && old->stamp_digest && start_time < state.scan_time + kMaxSnapshotAge;
  if (!may_reuse_snapshot) {
    send_early_data();
  } else {
    reserve_position();
  }
  ASSIGN_OR_RETURN(const Sha256Digest digest, source.ComputeStampDigest(excludes, check_readers));
  if (may_reuse_snapshot && digest == old->stamp_digest) {
    return state.snapshot;
  }
  // After this, a symlink such as `latest` may move while the files are hashed.
  RETURN_IF_ERROR(source.CheckLocation());
  send_early_data();
  ASSIGN_OR_RETURN(SourceSnapshot snapshot,
                   source.TakeSnapshot(excludes, cache_, check_readers, [&] {
                     reserve_position();
                     return digest;
                   }));
  if (old == nullptr || !old->stamp_digest || old->stamp_digest != snapshot.stamp_digest ||
      old->header != snapshot.header) {
    ASSIGN_OR_RETURN(state.snapshot, SharedSnapshot::Create(std::move(snapshot)));
  }
  state.scan_time = ReadMonotonicClock();
  return state.snapshot;
}

void DownloadServer::ReportWork(Readers& readers) {
  std::erase_if(readers, [this](const std::shared_ptr<Reader>& reader) {
    MessageStream& messages = reader->download->messages;
    messages.ReportWork();
    const std::optional<Error> error = messages.GetStream().GetError();
    if (error) {
      reader->Fail(*error);
      Schedule(reader);
    }
    return error.has_value();
  });
}

void DownloadServer::Schedule(const std::shared_ptr<Reader>& reader) {
  reader->download->messages.GetStream().SetEventCallback([this, weak = std::weak_ptr(reader)] {
    if (const std::shared_ptr<Reader> strong = weak.lock()) {
      Wake(strong);
    }
  });
  reader->pool.AddTask([this, reader] { Advance(reader); });
}

void DownloadServer::Wake(const std::shared_ptr<Reader>& reader) {
  if (reader->wake_count++ == 0) {
    reader->pool.AddTask([this, reader] { Advance(reader); });
  }
}

void DownloadServer::Advance(const std::shared_ptr<Reader>& reader) {
  const int wake_count = reader->wake_count;
  MessageStream& messages = reader->download->messages;
  const std::optional<Error> stream_error = messages.GetStream().GetError();
  messages.SetWindowSize(kTotalWindowSize / reader_count_);
  Sender::State state = Sender::State::kWaitingForStream;
  if (!reader->error) {
    const ActivityObserver observer([&] { messages.ReportWork(); });
    state = reader->sender->Advance()
                .or_else([&](const Error& error) { reader->Fail(error); })
                .value_or(state);
  }
  const bool has_sent_error = reader->error && messages.TryFlush(/*is_complete=*/true);
  if (state == Sender::State::kDone) {
    reader->download->on_end(reader->sender->GetSummary());
  } else if (has_sent_error || (stream_error && state != Sender::State::kRunnable)) {
    reader->download->on_end(tl::unexpected(reader->error ? *reader->error : *stream_error));
  } else {
    if (state == Sender::State::kRunnable ||
        reader->wake_count.fetch_sub(wake_count) != wake_count) {
      reader->pool.AddTask([this, reader] { Advance(reader); });
    }
    return;
  }
  reader->CloseFiles();
  const std::lock_guard lock(mutex_);
  readers_.erase(reader);
  reader_count_ = readers_.size();
}

bool DownloadServer::Sweep() {
  std::unique_lock lock(mutex_);
  const size_t dropped_count =
      std::erase_if(sources_, [now = ReadMonotonicClock()](const auto& item) {
        const SourceState& state = item.second;
        return !state.is_scanning && state.snapshot.use_count() <= 1 &&
               now >= state.scan_time + kMaxSnapshotAge;
      });
  const Readers readers(readers_.begin(), readers_.end());
  lock.unlock();
  for (const std::shared_ptr<Reader>& reader : readers) {
    Wake(reader);
  }
  return dropped_count != 0;
}

void DownloadServer::Stop() {
  for (std::unique_lock lock(mutex_); !readers_.empty(); lock.lock()) {
    lock.unlock();
    Sweep();
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace vantage::transfer
