#include "daemon/file_state_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "crypto/hash.h"
#include "io/copy_detection.h"
#include "member_log/log_format.h"
#include "membership/stored_items.h"

namespace vantage {
namespace {

constexpr std::array kTracedNames = {kRevocationsStateName, kLogStateName};
// Hidden like the generation markers, so that the same commands delete both.
constexpr std::string_view kKeyFileName = ".generation-key";
constexpr auto kSaveRetryInterval = std::chrono::seconds(5);
constexpr auto kStalledSaveDuration = std::chrono::seconds(15);

}  // namespace

FileStateStore::FileStateStore(std::filesystem::path directory, CopyDetection copy_detection)
    : directory_(std::move(directory)),
      copy_detection_(copy_detection),
      thread_([this](const std::stop_token& stop_token) { SavePendingValues(stop_token); }) {}

Result<std::optional<Bytes>> FileStateStore::ReadValue(std::string_view name) {
  if (IsMissingPath(GetLocation(name))) {
    return std::nullopt;
  }
  return ReadTracedFile(GetLocation(name), kMaxValueSize).map([&](TracedFile file) {
    if (file.origin == FileOrigin::kCopy) {
      copied_names_.emplace(name);
    }
    return std::optional(std::move(file.content));
  });
}

Result<> FileStateStore::WriteValue(std::string_view name, ByteView value) {
  const auto write_file = [&] {
    const std::string path = GetLocation(name);
    if (copy_detection_ == CopyDetection::kDisabled ||
        std::ranges::count(kTracedNames, name) == 0) {
      return WriteDurableFile(path, value, ExistingFile::kReplace, FileOwner::kDirectoryOwner);
    }
    return WriteTracedFile(path, value).map([&] { RecordDigest(name, value); });
  };
  // The next start would not read a directory that this process created again.
  Result<> result =
      IsMissingPath(directory_)
          ? MakeError(ErrorCode::kIo, "state_dir {} has been moved or deleted", directory_.string())
          : write_file();
  if (!result) {
    spdlog::error("{}", result.error().message);
  }
  return result;
}

void FileStateStore::TrackContinuity(ByteView public_key) {
  is_continuous_ = true;
  for (const std::string_view name : kTracedNames) {
    const Result<TracedFile> file = ReadTracedFile(GetLocation(name), kMaxValueSize);
    is_continuous_ = is_continuous_ && file && file->origin == FileOrigin::kOriginal;
    std::ranges::copy(ComputeSha256(file ? file->content : Bytes()), std::back_inserter(digests_));
  }
  digest_record_.emplace(fmt::format("{:02x}", fmt::join(public_key, "")));
  is_continuous_ = is_continuous_ && digest_record_->HasContent(digests_);
  if (!is_continuous_) {
    // The next process must find both files saved again, the log with this one's incarnation.
    std::ranges::fill(digests_, 0);
    digest_record_->Write(digests_);
  }
}

// It precedes the save's receipt, so nothing that the record lacks has been confirmed to a peer.
void FileStateStore::RecordDigest(std::string_view name, ByteView value) {
  if (digest_record_) {
    const Sha256Digest digest = ComputeSha256(value);
    const auto index = std::ranges::find(kTracedNames, name) - kTracedNames.begin();
    const std::scoped_lock lock(mutex_);
    std::ranges::copy(digest, digests_.begin() + (index * std::ssize(digest)));
    digest_record_->Write(digests_);
  }
}

SaveReceipt FileStateStore::WriteValueInBackground(std::string_view name, ByteView value) {
  const std::scoped_lock lock(mutex_);
  PendingValue& pending = pending_values_[std::string(name)];
  pending.value = CopyBytes(value);
  condition_.notify_one();
  return pending.receipt;
}

void FileStateStore::SavePendingValues(const std::stop_token& stop_token) {
  std::map<std::string, PendingValue> failed_values;
  auto retry_time = std::chrono::steady_clock::now();
  const auto has_values = [this] { return !pending_values_.empty(); };
  std::unique_lock lock(mutex_);
  for (bool is_stopping = false; !is_stopping;) {
    if (failed_values.empty()) {
      condition_.wait(lock, stop_token, has_values);
    } else {
      condition_.wait_until(lock, stop_token, retry_time, has_values);
    }
    is_stopping = stop_token.stop_requested();
    if (const auto now = std::chrono::steady_clock::now(); is_stopping || now >= retry_time) {
      retry_time = now + kSaveRetryInterval;
      // This keeps the newer of two values.
      pending_values_.merge(failed_values);
    }
    while (has_values()) {
      auto entry = pending_values_.extract(pending_values_.begin());
      std::vector<SaveReceipt>& earlier_receipts = entry.mapped().earlier_receipts;
      if (auto failed = failed_values.extract(entry.key())) {
        earlier_receipts = std::move(failed.mapped().earlier_receipts);
        earlier_receipts.push_back(std::move(failed.mapped().receipt));
        std::erase_if(earlier_receipts,
                      [](const auto& receipt) { return receipt.use_count() == 1; });
      }
      save_start_time_ = std::chrono::steady_clock::now();
      lock.unlock();
      const Result<> status = WriteValue(entry.key(), entry.mapped().value);
      lock.lock();
      save_start_time_.reset();
      if (status) {
        save_errors_.erase(entry.key());
        *entry.mapped().receipt = true;
        for (const SaveReceipt& receipt : earlier_receipts) {
          *receipt = true;
        }
      } else {
        save_errors_.insert_or_assign(entry.key(), status.error());
        failed_values.insert(std::move(entry));
      }
    }
  }
}

void FileStateStore::AssignToKey(ByteView public_key) {
  const std::filesystem::path path = directory_ / kKeyFileName;
  if (ReadBoundedFile(path, public_key.size()) != CopyBytes(public_key) &&
      WriteDurableFile(path, public_key, ExistingFile::kReplace, FileOwner::kDirectoryOwner)) {
    for (const std::string_view name : kTracedNames) {
      ResetFileOrigin(GetLocation(name));
    }
  }
}

bool FileStateStore::IsAssigned() const { return !IsMissingPath(directory_ / kKeyFileName); }

Result<> FileStateStore::RemoveValue(std::string_view name) {
  std::error_code error;
  std::filesystem::remove(GetLocation(name), error);
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot remove {}: {}", GetLocation(name), error.message());
  }
  return {};
}

Result<> FileStateStore::MarkUntracedCopies(std::string_view evidence_name) {
  const std::string path = GetLocation(kRevocationsStateName);
  const Result<TracedFile> file = ReadTracedFile(path, kMaxValueSize);
  if (!file || file->origin != FileOrigin::kUnknown ||
      !HasPreservedModificationTime(GetLocation(evidence_name))) {
    return {};
  }
  return (IsAbsent(kLogStateName) ? Result<>() : MarkFileAsCopy(GetLocation(kLogStateName)))
      .and_then([&] { return MarkFileAsCopy(path); });
}

std::optional<Error> FileStateStore::FindSaveError() {
  const std::scoped_lock lock(mutex_);
  if (save_start_time_ &&
      std::chrono::steady_clock::now() >= *save_start_time_ + kStalledSaveDuration) {
    return Error{ErrorCode::kTimeout,
                 fmt::format("the disk of state_dir {} has not completed a write within {} s",
                             directory_.string(), kStalledSaveDuration.count())};
  }
  return save_errors_.empty() ? std::nullopt : std::optional(save_errors_.begin()->second);
}

void FileStateStore::RecordSaveResult(const std::string& file_name, const Result<>& result) {
  const std::scoped_lock lock(mutex_);
  save_errors_.erase(file_name);
  if (!result) {
    save_errors_.emplace(file_name, result.error());
  }
}

std::string FileStateStore::GetLocation(std::string_view name) const {
  return (directory_ / fmt::format("{}.state", name)).string();
}

}  // namespace vantage
