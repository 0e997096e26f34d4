#include "daemon/file_state_store.h"

#include <spdlog/spdlog.h>

#include "io/durable_file.h"
#include "membership/stored_items.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kMaxValueSize = size_t{256} << 20;
// The trailer is this marker and a result of GetBirthTime().
constexpr std::string_view kTrailerMarker = "vtgbirth";
constexpr size_t kTrailerSize = kTrailerMarker.size() + sizeof(uint64_t);

// Returns the birth time in the trailer, or 0 if `content` has none.
uint64_t RemoveTrailer(Bytes& content) {
  if (content.size() < kTrailerSize ||
      !AsText(ByteView(content).last(kTrailerSize)).starts_with(kTrailerMarker)) {
    return 0;
  }
  const uint64_t birth_time = ByteReader(ByteView(content).last(sizeof(uint64_t))).ReadU64();
  content.resize(content.size() - kTrailerSize);
  return birth_time;
}

}  // namespace

FileStateStore::FileStateStore(std::filesystem::path directory, CopyDetection copy_detection)
    : directory_(std::move(directory)),
      copy_detection_(copy_detection),
      thread_([this](const std::stop_token& stop_token) { SavePendingValues(stop_token); }) {}

Result<std::optional<Bytes>> FileStateStore::ReadValue(std::string_view name) {
  if (IsMissingPath(GetLocation(name))) {
    return std::nullopt;
  }
  return ReadBoundedFile(GetLocation(name), kMaxValueSize).map([&](Bytes value) {
    if (const uint64_t birth_time = RemoveTrailer(value);
        birth_time != 0 && birth_time != GetBirthTime(GetLocation(name))) {
      copied_names_.emplace(name);
    }
    return std::optional(std::move(value));
  });
}

Result<> FileStateStore::WriteValue(std::string_view name, ByteView value) {
  const auto create_content = [&](const std::filesystem::path& path) {
    Bytes content = CopyBytes(value);
    if (copy_detection_ == CopyDetection::kEnabled &&
        (name == kRevocationsStateName || name == kLedgerStateName)) {
      ByteWriter writer(content);
      writer.WriteBytes(AsBytes(kTrailerMarker));
      writer.WriteU64(GetBirthTime(path));
    }
    return content;
  };
  // The next start would not read a directory that this process created again.
  Result<> result =
      IsMissingPath(directory_)
          ? MakeError(ErrorCode::kIo, "state_dir {} has been moved or deleted", directory_.string())
          : WriteDurableFile(GetLocation(name), create_content, ExistingFile::kReplace,
                             FileOwner::kDirectoryOwner);
  if (!result) {
    spdlog::error("{}", result.error().message);
  }
  return result;
}

SaveReceipt FileStateStore::WriteValueInBackground(std::string_view name, ByteView value) {
  const std::scoped_lock lock(mutex_);
  PendingValue& pending = pending_values_[std::string(name)];
  pending.value = CopyBytes(value);
  condition_.notify_one();
  return pending.receipt;
}

void FileStateStore::SavePendingValues(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  // After a stop request this returns false only once nothing is pending.
  while (condition_.wait(lock, stop_token, [this] { return !pending_values_.empty(); })) {
    const auto entry = pending_values_.extract(pending_values_.begin());
    lock.unlock();
    *entry.mapped().receipt = WriteValue(entry.key(), entry.mapped().value).has_value();
    lock.lock();
  }
}

std::string FileStateStore::GetLocation(std::string_view name) const {
  return directory_ / fmt::format("{}.state", name);
}

}  // namespace vantage
