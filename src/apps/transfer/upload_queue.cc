#include "transfer/upload_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/copy_detection.h"
#include "io/system.h"
#include "transfer/case_folding.h"
#include "transfer/file_system.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFileVersion = 1;
// Saved like one of an upload's paths.
constexpr std::string_view kUnverifiedMarker = "unverified";
// Exceeds the number of transfers that a node serves at once.
constexpr size_t kMaxUploadCount = 4096;
constexpr size_t kMaxRemovedIdCount = 16'384;
constexpr size_t kMaxFileSize = size_t{64} << 20;
// Exceeds the time in which a client notices a restart and retries.
constexpr Duration kReservationDuration = 10s;
constexpr Duration kTicketPollInterval = 250ms;
// Each ticket has a descriptor.
constexpr ptrdiff_t kMaxExpiredTicketCount = 128;

Result<> DeleteDurably(const std::filesystem::path& path) {
  InvalidateLinkedBackups(path);
  std::error_code error;
  if (!std::filesystem::remove(path, error)) {
    return error ? MakeSystemError("cannot delete " + path.string(), error.value()) : Result<>();
  }
  ASSIGN_OR_RETURN(const Directory parent,
                   Directory::OpenRoot(path.parent_path(), "state_dir", Confinement::kNone));
  return parent.OpenDirectory("").and_then(&Directory::Sync);
}

}  // namespace

UploadQueue::Attempt::Attempt(UploadQueue& queue, const Sha256Digest& id,
                              const PathSet& destination, UploadStart start, bool has_arrived)
    : queue_(queue) {
  const std::lock_guard lock(queue_.mutex_);
  auto& uploads = queue_.uploads_;
  if (const auto found = std::ranges::find(uploads, id, &Upload::id); found != uploads.end()) {
    upload_ = *found;
    if (upload_->is_restored) {
      upload_->concurrency_end_time = upload_->start_time = start.time;
    }
  } else {
    upload_ = std::make_shared<Upload>(Upload{id, destination, start.time});
    upload_->is_queued = !has_arrived && !queue_.removed_ids_.contains(id);
    if (upload_->is_queued) {
      queue_.InsertUpload(upload_, start.concurrency_interval);
    }
  }
  ++upload_->attempt_count;
  upload_->reservation_deadline = {};
  if (uploads.size() > kMaxUploadCount) {
    queue_.RemoveUpload(**std::ranges::min_element(uploads, {}, &Upload::attempt_count));
  }
}

UploadQueue::Attempt::~Attempt() {
  const std::lock_guard lock(queue_.mutex_);
  --upload_->attempt_count;
  upload_->is_running &= !is_running_;
  if (is_running_) {
    upload_->ticket.reset();
  }
  queue_.attempt_ended_.notify_all();
}

bool UploadQueue::Attempt::HasTurn(const PathSet& destination) {
  const std::lock_guard lock(queue_.mutex_);
  // A restored upload precedes all that are new, so the queue alone tells whether one has passed
  // it, unless a symlink has moved its destination.
  upload_->is_restored &= std::exchange(upload_->destination, destination) == destination;
  if (upload_->is_queued && !upload_->is_restored &&
      (queue_.history_.GetLatestUploadTime(upload_->destination) > upload_->start_time ||
       upload_->PrecedesDownload(queue_.history_.GetLatestDownloadTime(upload_->destination)))) {
    queue_.RemoveUpload(*upload_);
  }
  if (upload_->is_queued) {
    queue_.RenewTicket(*upload_, GetOrderTime());
    upload_->concurrency_end_time = std::min(
        upload_->concurrency_end_time, ReadMonotonicClock() + DownloadTicket::kTimeResolution);
  }
  had_turn_ = !IsBlocked();
  upload_->has_had_turn |= had_turn_;
  return had_turn_;
}

void UploadQueue::Attempt::WaitForTurn(Duration timeout) {
  std::unique_lock lock(queue_.mutex_);
  queue_.attempt_ended_.wait_for(lock, timeout, [this] { return !had_turn_ && !IsBlocked(); });
}

bool UploadQueue::Attempt::IsSuperseded() const {
  const std::lock_guard lock(queue_.mutex_);
  return !upload_->is_queued || upload_->is_unverified;
}

bool UploadQueue::Attempt::HasEarlierDownload() const {
  const std::lock_guard lock(queue_.mutex_);
  return upload_->ticket && upload_->ticket->HasPredecessor();
}

bool UploadQueue::Attempt::MayHaveMissedDownload(bool may_miss_any_download) const {
  const std::lock_guard lock(queue_.mutex_);
  const UploadHistory& history = queue_.history_;
  const PathSet& paths = upload_->destination;
  return upload_->start_time < (may_miss_any_download ? history.GetLatestDownloadTime(paths)
                                                      : history.GetLatestInnerDownloadTime(paths));
}

Instant UploadQueue::Attempt::GetOrderTime() const {
  Instant time = upload_->start_time;
  for (auto next = queue_.uploads_.begin(); upload_->is_queued && *next != upload_; ++next) {
    time = std::max(time, (*next)->start_time);
  }
  return time;
}

void UploadQueue::Attempt::SavePosition() {
  const std::lock_guard lock(queue_.mutex_);
  if (upload_->is_queued && !upload_->is_saved) {
    for (const std::shared_ptr<Upload>& upload : queue_.uploads_) {
      upload->is_saved |= upload->IsPresent() && upload->Overlaps(*upload_);
    }
    // If this fails, a restart makes the upload fail.
    static_cast<void>(queue_.SaveUploads());
  }
}

void UploadQueue::Attempt::VerifyWaitingUploads() {
  const std::lock_guard lock(queue_.mutex_);
  for (auto next = std::ranges::find(queue_.uploads_, upload_);
       upload_->is_restored && next != queue_.uploads_.end(); ++next) {
    if (Upload& upload = **next;
        upload.is_unverified && upload_->destination.Contains(upload.destination)) {
      upload.is_unverified = false;
      queue_.is_file_stale_ = true;
    }
  }
}

Result<> UploadQueue::Attempt::SupersedeEarlierUploads() {
  const std::lock_guard lock(queue_.mutex_);
  is_running_ = upload_->is_running = true;
  // A user who reaches the destination through a bind mount may be unable to see its lock.
  if (upload_->destination.roots.size() <= 1) {
    upload_->ticket.reset();
  }
  for (const std::string& path : upload_->destination.roots) {
    queue_.history_.AddRecord(path, upload_->start_time);
  }
  RETURN_IF_ERROR(queue_.history_.EnsureFileIsNotStale());
  for (auto next = queue_.uploads_.begin(); upload_->is_queued && *next != upload_;) {
    if (Upload& earlier = **next++; earlier.Overlaps(*upload_)) {
      queue_.RemoveUpload(earlier);
    }
  }
  return queue_.CommitOrder();
}

void UploadQueue::Attempt::ReservePosition() {
  const std::lock_guard lock(queue_.mutex_);
  upload_->reservation_deadline = Clock::now() + kReservationDuration;
}

void UploadQueue::Attempt::FinishUpload() {
  const std::lock_guard lock(queue_.mutex_);
  if (upload_->is_queued) {
    queue_.RemoveUpload(*upload_);
  }
  // SupersedeEarlierUploads() repeats this after a failure.
  static_cast<void>(queue_.is_file_stale_ ? queue_.SaveUploads() : Result<>());
}

bool UploadQueue::Attempt::IsBlocked() const {
  const auto& uploads = queue_.uploads_;
  const auto is_obstacle = [this](const std::shared_ptr<Upload>& earlier) {
    return earlier->Overlaps(*upload_) && earlier->IsPresent();
  };
  return (upload_->is_running && !is_running_) ||
         (upload_->is_queued &&
          std::any_of(uploads.begin(), std::ranges::find(uploads, upload_), is_obstacle));
}

UploadQueue::UploadQueue(const std::filesystem::path& state_directory,
                         std::filesystem::path ticket_path, std::filesystem::path generation_path)
    : file_path_(state_directory / "upload-queue"),
      ticket_path_(std::move(ticket_path)),
      history_(state_directory / "upload-history", std::move(generation_path)) {}

void UploadQueue::RenewTicket(Upload& upload, Instant order_time) const {
  upload.ticket = DownloadTicket({ticket_path_}, upload.destination, order_time,
                                 DownloadTicket::Holder::kUpload);
}

void UploadQueue::ExpireTickets(const std::stop_token& stop) {
  const auto is_disconnected = [](const std::shared_ptr<Upload>& upload) {
    return upload->ticket && upload->attempt_count == 0;
  };
  const auto is_expired = [](const std::shared_ptr<Upload>& upload) {
    return upload->ticket && !upload->IsPresent();
  };
  std::unique_lock lock(mutex_);
  while (true) {
    attempt_ended_.wait(lock, stop, [&] { return std::ranges::any_of(uploads_, is_disconnected); });
    attempt_ended_.wait_for(lock, stop, kTicketPollInterval, [] { return false; });
    if (stop.stop_requested()) {
      return;
    }
    // They are released after the save, so that a restart cannot restore a passed upload.
    std::vector<std::optional<DownloadTicket>> removed_tickets;
    ptrdiff_t excess_count = std::ranges::count_if(uploads_, is_expired) - kMaxExpiredTicketCount;
    for (auto next = uploads_.begin(); next != uploads_.end();) {
      if (const std::shared_ptr<Upload> upload = *next++;
          is_expired(upload) && (excess_count-- > 0 || upload->ticket->HasSuccessor())) {
        removed_tickets.push_back(std::move(upload->ticket));
        RemoveUpload(*upload);
      }
    }
    static_cast<void>(is_file_stale_ && !removed_tickets.empty() ? SaveUploads() : Result<>());
  }
}

void UploadQueue::InsertUpload(const std::shared_ptr<Upload>& upload,
                               Duration concurrency_interval) {
  Instant& start_time = upload->start_time;
  upload->concurrency_end_time = start_time + concurrency_interval;
  const auto follow_if_concurrent = [&](Instant other_start_time) {
    if (other_start_time <= upload->concurrency_end_time) {
      start_time = std::max(start_time, other_start_time);
    }
  };
  follow_if_concurrent(history_.GetLatestUploadTime(upload->destination));
  for (const std::shared_ptr<Upload>& other : uploads_) {
    if (other->has_had_turn && other->Overlaps(*upload)) {
      follow_if_concurrent(other->start_time);
    }
  }
  const auto is_later = [&](const std::shared_ptr<Upload>& other) {
    return !other->is_restored && other->start_time > start_time;
  };
  uploads_.insert(std::ranges::find_if(uploads_, is_later), upload);
}

void UploadQueue::RemoveUpload(Upload& upload) {
  upload.is_queued = false;
  upload.ticket.reset();
  is_file_stale_ |= upload.is_saved;
  removed_ids_.insert(upload.id);
  removal_order_.push_back(upload.id);
  if (removal_order_.size() > kMaxRemovedIdCount) {
    removed_ids_.erase(removal_order_.front());
    removal_order_.pop_front();
  }
  uploads_.erase(std::ranges::find(uploads_, &upload, &std::shared_ptr<Upload>::get));
}

void UploadQueue::LoadUploads() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_loaded_, true)) {
    return;
  }
  if (!IsMissingPath(file_path_)) {
    RestoreUploads();
  }
  // It syncs, during which a download must already see the restored tickets.
  if (!history_.LoadRecords()) {
    for (const std::shared_ptr<Upload>& upload : uploads_) {
      is_file_stale_ = upload->is_unverified = true;
    }
  }
  // Each transfer repeats this before it writes.
  static_cast<void>(CommitOrder());
}

Result<> UploadQueue::CommitOrder() {
  is_file_stale_ |= history_.TakeRollbackFlag();
  RETURN_IF_ERROR(is_file_stale_ ? SaveUploads() : Result<>());
  history_.AdvanceGeneration();
  return history_.EnsureFileIsNotStale();
}

Result<> UploadQueue::EnsureHistoryIsWritable() {
  const std::lock_guard lock(mutex_);
  return history_.EnsureFileIsWritable();
}

Result<> UploadQueue::RecordDownload(const DownloadRecord& download) {
  if (download.start_time == DownloadRecord::kProbeTime) {
    return EnsureHistoryIsWritable();
  }
  const std::lock_guard lock(mutex_);
  const PathSet destination{.roots = {download.path}};
  const Instant latest_time = std::max(history_.GetLatestUploadTime(destination),
                                       history_.GetLatestDownloadTime(destination));
  if (!download.has_ticket && latest_time > history_.GetUnknownTime() &&
      latest_time > download.start_time + UploadStart::kMinConcurrencyInterval) {
    return MakeError(ErrorCode::kIo,
                     "a later transfer has written its destination, because it could not see this "
                     "command in {}; check the destination before repeating it",
                     ticket_path_.string());
  }
  // In a container, the download can have missed the lock of a tree around its volume.
  const auto is_writing = [&](const std::shared_ptr<Upload>& upload) {
    return upload->is_running && upload->destination.Contains(destination);
  };
  if (std::ranges::any_of(uploads_, is_writing)) {
    return MakeError(ErrorCode::kOverloaded, "another transfer is writing a tree around it");
  }
  history_.AddDownloadRecord(download.path, download.start_time);
  RETURN_IF_ERROR(history_.EnsureFileIsNotStale());
  // The history does not apply to a restored upload, so the saved queue must lose these now.
  for (auto next = uploads_.begin(); next != uploads_.end();) {
    if (Upload& upload = **next++;
        upload.destination.Overlaps(destination) && upload.PrecedesDownload(download.start_time)) {
      RemoveUpload(upload);
    }
  }
  return CommitOrder();
}

UploadStart UploadQueue::RecordArrival(const Sha256Digest& id) {
  const Instant now = ReadMonotonicClock();
  const std::lock_guard lock(mutex_);
  const std::optional<Instant> first_time = history_.RecordArrival(id, now);
  return {.time = first_time.value_or(now),
          .concurrency_interval = first_time ? Duration() : UploadStart::kMinConcurrencyInterval};
}

void UploadQueue::RestoreUploads() {
  const TracedFile file = ReadTracedFile(file_path_, kMaxFileSize).value_or(TracedFile());
  ByteReader reader(file.content);
  const Sha256Digest checksum = reader.ReadArray<sizeof(Sha256Digest)>();
  // A copy, as from a backup, may list uploads that have been superseded since.
  is_file_stale_ = file.origin != FileOrigin::kOriginal ||
                   checksum != ComputeSha256(reader.PeekRemaining()) ||
                   reader.ReadU8() != kFileVersion;
  while (!is_file_stale_ && reader.IsValid() && !reader.IsEmpty()) {
    const auto id = reader.ReadArray<sizeof(Sha256Digest)>();
    if (uploads_.empty() || uploads_.back()->id != id) {
      uploads_.push_back(std::make_shared<Upload>(
          Upload{.id = id,
                 .concurrency_end_time = Instant(),
                 .reservation_deadline = start_time_ + kReservationDuration,
                 .is_saved = true,
                 .is_restored = true}));
    }
    if (const std::string_view path = reader.ReadText(); path == kUnverifiedMarker) {
      uploads_.back()->is_unverified = true;
    } else {
      uploads_.back()->destination.roots.emplace(path);
    }
    // Its start time is unknown until it reconnects.
    RenewTicket(*uploads_.back(), Instant());
  }
}

Result<> UploadQueue::SaveUploads() {
  Bytes content;
  ByteWriter writer(content);
  writer.WriteU8(kFileVersion);
  bool has_uploads = false;
  for (const std::shared_ptr<Upload>& upload : uploads_) {
    if (upload->is_saved) {
      has_uploads = true;
      if (upload->is_unverified) {
        writer.WriteBytes(upload->id);
        writer.WriteText(kUnverifiedMarker);
      }
      for (const std::string& path : upload->destination.roots) {
        writer.WriteBytes(upload->id);
        writer.WriteText(path);
      }
    }
  }
  const Sha256Digest checksum = ComputeSha256(content);
  content.insert(content.begin(), checksum.begin(), checksum.end());
  const auto log_error = [](const Error& error) {
    spdlog::warn("a restart will fail the waiting uploads: {}", error.message);
  };
  if (!has_uploads || !WriteTracedFile(file_path_, content).or_else(log_error)) {
    RETURN_IF_ERROR(DeleteDurably(file_path_));
  }
  is_file_stale_ = false;
  return {};
}

}  // namespace vantage::transfer
