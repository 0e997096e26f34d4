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

std::optional<Bytes> FileStateStore::Load(std::string_view name) {
  Result<Bytes> value = ReadBoundedFile(GetPath(name), kMaxValueSize);
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

Result<> FileStateStore::Save(std::string_view name, ByteView value) {
  Result<> result = WriteDurableFile(GetPath(name), value, ExistingFile::kReplace);
  if (!result) {
    spdlog::error("{}", result.error().message);
  }
  return result;
}

void FileStateStore::SaveInBackground(std::string_view name, ByteView value) {
  const std::scoped_lock lock(mutex_);
  pending_values_[std::string(name)] = CopyBytes(value);
  condition_.notify_one();
}

void FileStateStore::SavePendingValues(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  // After a stop request this returns false only once nothing is pending.
  while (condition_.wait(lock, stop_token, [this] { return !pending_values_.empty(); })) {
    const auto entry = pending_values_.extract(pending_values_.begin());
    lock.unlock();
    std::ignore = Save(entry.key(), entry.mapped());
    lock.lock();
  }
}

std::filesystem::path FileStateStore::GetPath(std::string_view name) const {
  return directory_ / fmt::format("{}.state", name);
}

}  // namespace vantage
