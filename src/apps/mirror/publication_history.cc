#include "mirror/publication_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/durable_file.h"
#include "mirror/damaged_file.h"
#include "transfer/field_codec.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
// Members choose the paths and patterns. This is four times as many as they can watch at once.
constexpr size_t kMaxFileCount = 4096;

Bytes EncodeKey(const Request& request) {
  return EncodeFields(request.share, NormalizePath(request.path), request.exclude_patterns);
}

}  // namespace

uint64_t PublicationHistory::GetId(const Request& request) {
  return ComputeFingerprint(EncodeKey(request)) | 1;
}

std::optional<Publication> PublicationHistory::LoadLatest(const Request& request) {
  const std::lock_guard lock(mutex_);
  const std::filesystem::path path = GetFilePath(request);
  const Result<Bytes> content = ReadBoundedFile(path, kMaxPublicationFileSize);
  if (!content) {
    return std::nullopt;
  }
  ByteReader reader(*content);
  const uint8_t format_version = reader.ReadU8();
  auto publication = ReadFields<Publication>(reader);
  if (!reader.IsValid() || format_version != kFormatVersion || !publication.IsValid()) {
    SetAsideDamagedFile(path);
    return std::nullopt;
  }
  return publication;
}

ScanClock& PublicationHistory::OpenClock(const std::string& share) {
  const std::lock_guard lock(mutex_);
  return clocks_.try_emplace(share, directory_ / "clocks" / share).first->second;
}

void PublicationHistory::StoreLatest(const Request& request, const Publication& publication,
                                     const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  if (stop.stop_requested()) {
    return;
  }
  const std::filesystem::path path = GetFilePath(request);
  if (IsMissingPath(path)) {
    EvictOldestFile();
  }
  // Mirrors still get the publication. After a restart, it is announced as a new one.
  if (const Result<> status =
          WriteDurableFile(path, EncodeFields(kFormatVersion, publication), ExistingFile::kReplace);
      !status) {
    spdlog::warn("cannot record a publication: {}", status.error().message);
    // If the source returned to the older publication, mirrors would take that for a restore.
    std::error_code error;
    std::filesystem::remove(path, error);
  }
}

std::filesystem::path PublicationHistory::GetFilePath(const Request& request) const {
  return directory_ / EncodeHex(ComputeSha256(EncodeKey(request)));
}

void PublicationHistory::EvictOldestFile() const {
  std::vector<std::pair<std::filesystem::file_time_type, std::filesystem::path>> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    if (entry->is_regular_file(error)) {
      files.emplace_back(entry->last_write_time(error), entry->path());
    }
  }
  if (files.size() >= kMaxFileCount) {
    std::filesystem::remove(std::ranges::min(files).second, error);
  }
}

Publication AppendPublication(const std::optional<Publication>& latest, Publication scanned) {
  if (!latest) {
    scanned.history_start_time_ns =
        std::max(scanned.discovery_time_ns, scanned.discovery_epoch.last_scan_time_ns);
    return scanned;
  }
  // A backup keeps the times, or rounds them down.
  if (scanned.identity == latest->identity && scanned.change_time_ns <= latest->change_time_ns) {
    Publication unchanged = *latest;
    unchanged.storage_id = scanned.storage_id;
    unchanged.reset_time_ns = std::max(latest->reset_time_ns, scanned.reset_time_ns);
    return unchanged;
  }
  // A change from a clock that was ahead would hide the later ones.
  ChangeList old_changes = latest->changes;
  std::erase_if(old_changes, [&](const PathChange& change) {
    return change.time_ns > scanned.discovery_epoch.last_scan_time_ns;
  });
  scanned.changes = MergeChanges(std::move(scanned.changes), old_changes);
  scanned.reset_time_ns = std::max(latest->reset_time_ns, scanned.reset_time_ns);
  scanned.history_start_time_ns = latest->history_start_time_ns;
  scanned.ancestors = latest->ancestors;
  // Repetitions of one version must not displace the others.
  if (scanned.ancestors.empty() || scanned.ancestors.back() != latest->identity.version) {
    scanned.ancestors.push_back(latest->identity.version);
  }
  scanned.DropOldestAncestors();
  return scanned;
}

}  // namespace vantage::transfer
