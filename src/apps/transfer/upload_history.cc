#include "transfer/upload_history.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "crypto/hash.h"
#include "io/durable_file.h"
#include "io/system.h"
#include "transfer/file_system.h"
#include "transfer/generation_file.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFileVersion = 1;
constexpr size_t kMaxContentSize = size_t{8} << 20;
constexpr const char* kRootPath = "/";
constexpr const char* kDownloadPrefix = "download ";
constexpr const char* kArrivalPrefix = "arrival ";
constexpr const char* kGenerationKey = "generation";

// The checksum detects damage, and a record that a crash has truncated.
void WriteRecord(std::string_view text, Instant time, Bytes& content) {
  const size_t offset = content.size();
  ByteWriter writer(content);
  writer.WriteText(text);
  writer.WriteU64(time.time_since_epoch().count());
  writer.WriteU64(ComputeFingerprint(ComputeSha256(ByteView(content).subspan(offset))));
}

std::pair<std::string, Instant> ReadRecord(ByteReader& reader) {
  const ByteView input = reader.PeekRemaining();
  std::pair<std::string, Instant> record;
  record.first = reader.ReadText();
  record.second = Instant(Duration(reader.ReadU64()));
  const ByteView fields = input.first(input.size() - reader.PeekRemaining().size());
  if (reader.ReadU64() != ComputeFingerprint(ComputeSha256(fields))) {
    reader.Invalidate();
  }
  return record;
}

}  // namespace

void InvalidateLinkedBackups(const std::filesystem::path& path) {
  if (struct stat status; stat(path.c_str(), &status) == 0 && status.st_nlink > 1) {
    // Neither the history nor the queue passes its checksums with another byte.
    const Descriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
    static_cast<void>(WriteFileRange(file, 0, AsBytes("x"), path.string()));
  }
}

UploadHistory::UploadHistory(std::filesystem::path file_path, std::filesystem::path generation_path)
    : file_path_(std::move(file_path)),
      generation_path_(std::move(generation_path)),
      start_times_{{kRootPath, ReadMonotonicClock()}} {}

bool UploadHistory::LoadRecords() {
  const Instant creation_time = start_times_[kRootPath];
  const Bytes content = ReadBoundedFile(file_path_, 2 * kMaxContentSize).value_or(Bytes());
  ByteReader reader(content);
  const bool has_version = reader.ReadU8() == kFileVersion;
  const auto [boot_id, birth_time] = ReadRecord(reader);
  // A copy, as from a backup, lacks the uploads since it was made.
  if (!has_version || birth_time != Instant(Duration(GetBirthTime(file_path_)))) {
    reader.Invalidate();
  }
  std::map<std::string, Instant> saved_times;
  while (reader.IsValid() && !reader.IsEmpty()) {
    const auto [path, start_time] = ReadRecord(reader);
    saved_times[path] = std::min(start_time, creation_time);
  }
  // A crash can leave the file ahead of the generation file.
  const std::optional<Instant> generation = ReadGeneration(generation_path_);
  const bool is_current = reader.IsValid() && boot_id == GetBootId() &&
                          saved_times.contains(kRootPath) && generation &&
                          saved_times[kGenerationKey] >= *generation;
  if (is_current) {
    start_times_ = std::move(saved_times);
  }
  RewriteFile();
  return is_current;
}

void UploadHistory::AdvanceGeneration() {
  const Instant generation = ReadMonotonicClock();
  AddRecord(kGenerationKey, generation);
  if (!WriteGeneration(generation_path_, generation, file_path_) &&
      !std::exchange(has_generation_write_failed_, true)) {
    spdlog::warn("a restart may fail the waiting uploads: cannot write {}",
                 generation_path_.string());
  }
}

void UploadHistory::AddRecord(const std::string& path, Instant start_time) {
  if (const auto found = start_times_.find(path);
      found != start_times_.end() && found->second >= start_time) {
    return;
  }
  start_times_[path] = start_time;
  Bytes record;
  WriteRecord(path, start_time, record);
  content_size_ += record.size();
  const bool is_full = content_size_ > kMaxContentSize;
  if (is_full) {
    EvictRecords();
  }
  if (is_full || !is_file_complete_ || !AppendToFile(record)) {
    RewriteFile();
  }
}

Instant UploadHistory::GetLatestStartTime(const std::string& path) const {
  Instant latest_time = start_times_.at(kRootPath);
  for (size_t index = 0; index < path.size(); index = path.find('/', index + 1)) {
    if (const auto ancestor = start_times_.find(path.substr(0, index + 1));
        ancestor != start_times_.end()) {
      latest_time = std::max(latest_time, ancestor->second);
    }
  }
  return std::max(latest_time, GetLatestDescendantTime(path));
}

Instant UploadHistory::GetLatestDescendantTime(const std::string& path) const {
  Instant latest_time = Instant::min();
  for (auto descendant = start_times_.lower_bound(path);
       descendant != start_times_.end() && descendant->first.starts_with(path); ++descendant) {
    latest_time = std::max(latest_time, descendant->second);
  }
  return latest_time;
}

void UploadHistory::AddDownloadRecord(const std::string& path, Instant start_time) {
  AddRecord(kDownloadPrefix + path, start_time);
}

Instant UploadHistory::GetLatestUploadTime(const PathSet& paths) const {
  return GetLatestTime("", paths);
}

Instant UploadHistory::GetLatestDownloadTime(const PathSet& paths) const {
  return GetLatestTime(kDownloadPrefix, paths);
}

Instant UploadHistory::GetLatestInnerDownloadTime(const PathSet& paths) const {
  Instant latest_time = Instant::min();
  for (const std::string& path : paths.roots) {
    latest_time = std::max(latest_time, GetLatestDescendantTime(kDownloadPrefix + path));
  }
  return latest_time;
}

Instant UploadHistory::GetUnknownTime() const { return start_times_.at(kRootPath); }

Instant UploadHistory::GetLatestTime(const std::string& key_prefix, const PathSet& paths) const {
  Instant latest_time = start_times_.at(kRootPath);
  for (const std::string& path : paths.roots) {
    latest_time = std::max(latest_time, GetLatestStartTime(key_prefix + path));
  }
  return latest_time;
}

std::optional<Instant> UploadHistory::RecordArrival(ByteView upload_id, Instant time) {
  const std::string key = kArrivalPrefix + EncodeHex(upload_id);
  if (const auto found = start_times_.find(key); found != start_times_.end()) {
    return found->second;
  }
  AddRecord(key, time);
  return std::nullopt;
}

Result<> UploadHistory::EnsureFileIsNotStale() {
  if (is_file_complete_ || IsMissingPath(file_path_) || unlink(file_path_.c_str()) == 0) {
    return {};
  }
  return MakeFileError("record the order of transfers in", "state_dir");
}

Result<> UploadHistory::EnsureFileIsWritable() {
  if (is_file_complete_ ? !AppendToFile({}) : !IsMissingPath(file_path_)) {
    RewriteFile();
  }
  return EnsureFileIsNotStale();
}

void UploadHistory::EvictRecords() {
  const auto values = start_times_ | std::views::values;
  std::vector<Instant> times(values.begin(), values.end());
  std::ranges::sort(times);
  const Instant median_time = std::max(times[times.size() / 2], start_times_[kRootPath]);
  std::erase_if(start_times_, [&](const auto& record) {
    return record.second <= median_time && record.first != kGenerationKey;
  });
  start_times_[kRootPath] = median_time;
}

Result<> UploadHistory::AppendToFile(ByteView record) {
  const Descriptor file(open(file_path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file.IsOpen()) {
    return MakeFileError("open", file_path_.string());
  }
  if (std::cmp_not_equal(lseek(file.Get(), 0, SEEK_END), file_size_)) {
    has_seen_rollback_ = true;
    return MakeChangedFileError(file_path_.string());
  }
  file_size_ += record.size();
  return WriteFileRange(file, 0, record, file_path_.string());
}

void UploadHistory::RewriteFile() {
  Bytes records;
  for (const auto& [path, start_time] : start_times_) {
    WriteRecord(path, start_time, records);
  }
  content_size_ = records.size();
  const auto create_content = [&](const std::filesystem::path& path) {
    Bytes content = {kFileVersion};
    WriteRecord(GetBootId(), Instant(Duration(GetBirthTime(path))), content);
    ByteWriter(content).WriteBytes(records);
    file_size_ = content.size();
    return content;
  };
  InvalidateLinkedBackups(file_path_);
  is_file_complete_ =
      WriteDurableFile(file_path_, create_content, ExistingFile::kReplace, FileOwner::kCurrentUser)
          .has_value();
  if (!is_file_complete_) {
    // Without the file, the next daemon assumes that any path may have been written.
    unlink(file_path_.c_str());
  }
}

}  // namespace vantage::transfer
