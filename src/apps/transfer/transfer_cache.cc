#include "transfer/transfer_cache.h"

#include <utility>

#include "base/units.h"
#include "file_system/activity.h"
#include "transfer/database.h"

namespace vantage::transfer {
namespace {

// WAL mode would map its index, and a store to that raises SIGBUS on a full copy-on-write disk.
// A crash within a write can corrupt the file, which is then replaced.
// `position` is the total size of all rows stored so far, so eviction deletes a range of it.
constexpr const char* kSetupSql = R"(
    PRAGMA busy_timeout = 100; PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;
    CREATE TABLE IF NOT EXISTS cache(
        position INTEGER PRIMARY KEY, key INTEGER UNIQUE, checksum INTEGER, value BLOB))";
constexpr int64_t kRowOverheadSize = 64;
constexpr Duration kStallTimeout = 2s;

// Covers the whole key, of which the table indexes only a fingerprint.
int64_t ComputeRowChecksum(const Sha256Digest& key, ByteView value) {
  return ComputeFingerprint(ComputeSha256({key, value}));
}

}  // namespace

struct TransferCache::Storage {
  // Reopens the database after an error.
  Database& GetDatabase();

  std::optional<Bytes> FindValue(const Sha256Digest& key) {
    Database::Cursor row = GetDatabase().RunQuery("SELECT checksum, value FROM cache WHERE key = ?",
                                                  ComputeFingerprint(key));
    if (!row.ReadRow() || row.GetInteger(0) != ComputeRowChecksum(key, row.GetBlob(1))) {
      return std::nullopt;
    }
    return CopyBytes(row.GetBlob(1));
  }

  void StoreValue(const Sha256Digest& key, ByteView value) {
    Database& current = GetDatabase();
    current.RunStatement(
        "REPLACE INTO cache VALUES(ifnull((SELECT max(position) FROM cache), 0) + ?, ?, ?, ?)",
        value.size() + kRowOverheadSize, ComputeFingerprint(key), ComputeRowChecksum(key, value),
        value);
    current.RunStatement(
        "DELETE FROM cache WHERE position <= (SELECT max(position) FROM cache) - ?", capacity);
  }

  const std::filesystem::path path;
  const int64_t capacity;
  std::optional<Database> database;
  std::atomic<bool> was_opened = false;
};

TransferCache::TransferCache(const std::filesystem::path& directory, int64_t capacity)
    : storage_(directory.empty()
                   ? nullptr
                   : new Storage{directory / "transfer-cache" / "v2.sqlite", capacity}),
      guard_(kStallTimeout) {}

// Closing the database can block too.
TransferCache::~TransferCache() {
  if (storage_ && storage_->was_opened) {
    guard_.RunTask([storage = std::move(storage_)] {});
  }
}

std::optional<Bytes> TransferCache::FindValue(const Sha256Digest& key) {
  if (!storage_) {
    return std::nullopt;
  }
  const auto value = std::make_shared<std::optional<Bytes>>();
  return guard_.RunTask([storage = storage_, key, value] { *value = storage->FindValue(key); })
             ? std::move(*value)
             : std::nullopt;
}

void TransferCache::StoreValue(const Sha256Digest& key, ByteView value) {
  if (storage_) {
    guard_.RunTask(
        [storage = storage_, key, copy = CopyBytes(value)] { storage->StoreValue(key, copy); },
        value.size());
  }
}

Result<Bytes> TransferCache::FindOrComputeValue(const Sha256Digest& key,
                                                const std::function<Result<Bytes>()>& compute) {
  std::unique_lock lock(active_keys_mutex_);
  for (uint64_t reported_step_count = 0; !key_released_.wait_for(
           lock, 100ms, [&] { return active_keys_.try_emplace(key).second; });) {
    if (const uint64_t count = active_keys_.at(key);
        std::exchange(reported_step_count, count) != count) {
      lock.unlock();
      ReportActivity();
      lock.lock();
    }
  }
  std::atomic<uint64_t>& step_count = active_keys_.at(key);
  lock.unlock();
  const std::optional<Bytes> cached_value = FindValue(key);
  // A thread that always follows another one through a file does no file I/O of its own.
  ReportActivity();
  Result<Bytes> value = [&] {
    const ActivityObserver observer([&] { ++step_count; });
    return cached_value ? *cached_value : compute();
  }();
  if (!cached_value && value) {
    StoreValue(key, *value);
  }
  lock.lock();
  active_keys_.erase(key);
  key_released_.notify_all();
  return value;
}

Database& TransferCache::Storage::GetDatabase() {
  if (database && database->GetStatus()) {
    return *database;
  }
  was_opened = true;
  const bool is_corrupt = database && database->IsCorrupt();
  database.reset();
  // A failure here makes the queries fail, which is a cache miss.
  std::error_code error;
  if (is_corrupt) {
    std::filesystem::remove_all(path.parent_path(), error);
  }
  std::filesystem::create_directories(path.parent_path(), error);
  std::filesystem::permissions(path.parent_path(), std::filesystem::perms::owner_all, error);
  // The hashes of version 1 can describe data that the disk never held.
  for (const char* name : {"v1.sqlite", "v1.sqlite-wal", "v1.sqlite-shm"}) {
    std::filesystem::remove(path.parent_path() / name, error);
  }
  return database.emplace(path.string(), kSetupSql);
}

}  // namespace vantage::transfer
