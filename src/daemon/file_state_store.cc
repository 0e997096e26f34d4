#include "daemon/file_state_store.h"

#include <spdlog/spdlog.h>

#include "io/durable_file.h"

namespace vantage {
namespace {

constexpr size_t kMaxValueSize = size_t{256} << 20;

}  // namespace

FileStateStore::FileStateStore(std::filesystem::path directory)
    : directory_(std::move(directory)),
      thread_([this](const std::stop_token& stop_token) { SavePendingValues(stop_token); }) {}

Result<std::optional<Bytes>> FileStateStore::ReadValue(std::string_view name) {
  if (IsMissingPath(GetLocation(name))) {
    return std::nullopt;
  }
  return ReadBoundedFile(GetLocation(name), kMaxValueSize).map([](Bytes value) {
    return std::optional(std::move(value));
  });
}

Result<> FileStateStore::WriteValue(std::string_view name, ByteView value) {
  Result<> result = WriteDurableFile(GetLocation(name), value, ExistingFile::kReplace,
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
