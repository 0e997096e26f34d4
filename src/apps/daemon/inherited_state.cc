#include "daemon/inherited_state.h"

#include <algorithm>
#include <set>

#include "daemon/file_state_store.h"
#include "directory/ledger_replica.h"
#include "io/copy_detection.h"
#include "membership/stored_items.h"

namespace vantage {
namespace {

constexpr size_t kMaxSize = FileStateStore::kMaxValueSize;

bool ContainsRevocations(ByteView container, ByteView value) {
  const Result<StoredItems> held = StoredItems::Decode(container);
  const Result<StoredItems> expected = StoredItems::Decode(value);
  if (!held || !expected) {
    return false;
  }
  const std::set<Bytes> revocations(held->revocations.begin(), held->revocations.end());
  return std::ranges::all_of(expected->revocations, [&](const Bytes& revocation) {
    return revocations.contains(revocation);
  });
}

bool ContainsLedger(ByteView container, ByteView value) {
  EnrolmentLedger ledger;
  if (!MergeStoredLedger(container, ledger)) {
    return false;
  }
  const uint64_t digest = ledger.GetDigest();
  return MergeStoredLedger(value, ledger) && ledger.GetDigest() == digest;
}

}  // namespace

InheritedState::InheritedState(std::string_view name, const std::filesystem::path& path)
    : is_ledger_(name == kLedgerStateName),
      path_(path),
      copy_path_(path.parent_path() / fmt::format(".{}.inherited", name)) {}

// Without the copy, a second upgrade merely needs `vantage force-ready`, so errors are ignored.
void InheritedState::UpdateCopy() const {
  const Result<TracedFile> file = ReadTracedFile(path_, kMaxSize);
  if (file && file->origin == FileOrigin::kOriginal) {
    return;
  }
  std::error_code ignored;
  std::filesystem::remove(copy_path_, ignored);
  if (file && file->origin == FileOrigin::kUnknown) {
    std::ignore = WriteTracedFile(copy_path_, file->content);
  }
}

// The save syncs the directory, which makes the deletion durable.
Result<> InheritedState::PrepareSave(ByteView value) const {
  if (IsMissingPath(copy_path_)) {
    return {};
  }
  std::error_code error;
  if (const Result<Bytes> copy = ReadCopy(); !copy || !ContainsValue(*copy, value)) {
    std::filesystem::remove(copy_path_, error);
  }
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot delete {}: {}", copy_path_.string(), error.message());
  }
  return {};
}

bool InheritedState::IsFileComplete() const {
  const Result<Bytes> copy = ReadCopy();
  const Result<TracedFile> file =
      copy.and_then([this](const Bytes&) { return ReadTracedFile(path_, kMaxSize); });
  return file && !file->has_trailer && ContainsValue(file->content, *copy);
}

bool InheritedState::ContainsValue(ByteView container, ByteView value) const {
  return is_ledger_ ? ContainsLedger(container, value) : ContainsRevocations(container, value);
}

// A backup can bring back a copy that was deleted.
Result<Bytes> InheritedState::ReadCopy() const {
  return ReadTracedFile(copy_path_, kMaxSize).and_then([this](TracedFile file) -> Result<Bytes> {
    if (file.origin != FileOrigin::kOriginal) {
      return MakeError(ErrorCode::kIo, "{} has been restored", copy_path_.string());
    }
    return std::move(file.content);
  });
}

}  // namespace vantage
