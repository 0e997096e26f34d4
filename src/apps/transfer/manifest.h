#pragma once

#include <functional>
#include <optional>
#include <string>

#include "transfer/database.h"
#include "transfer/file_system.h"

namespace vantage::transfer {

enum class RecordState : uint8_t {
  // Not yet under its final name.
  kPending,
  // A file whose content the destination already had.
  kUnchanged,
  kPublished,
  // Not transferred. Whatever the destination has at this path is left alone.
  kFailed,
};

struct ManifestRecord {
  // Relative to the directory that receives the transfer.
  std::string path;
  Entry entry;
  RecordState state = RecordState::kPending;
  // The destination has an entry of another type at `path`, which is to be deleted.
  bool replaces_other_type = false;
  // The entry is a directory that the destination already has.
  bool has_old_directory = false;
  // A file's digest, and the stamp of the local copy when it was found to have that digest.
  Sha256Digest digest{};
  FileStamp stamp;
  // The position in the sender's order. Set by Manifest::AddRecord().
  int64_t index = 0;
};

// The receiver's copy of the source's entries, in constant memory.
class Manifest {
 public:
  using Visitor = std::function<Result<>(ManifestRecord& record)>;

  explicit Manifest(bool is_case_insensitive);

  // Returns false, and adds nothing, if a record has a path that the destination treats as equal.
  Result<bool> AddRecord(ManifestRecord& record);
  // True if AddRecord() has refused `path` or a directory above it.
  Result<bool> HasCollision(std::string_view path);
  Result<> UpdateRecord(const ManifestRecord& record);
  Result<std::optional<ManifestRecord>> FindRecord(std::string_view path);

  // Visits the kPending records, parents first. `visit` may update its record.
  Result<> VisitPendingRecords(const Visitor& visit);
  Result<> VisitFailedRecords(const Visitor& visit);
  Result<> VisitUnchangedRecords(size_t max_count, const Visitor& visit);
  // Visits the published directories, children first.
  Result<> VisitDirectories(const Visitor& visit);
  // Counts the records that have not failed.
  Result<uint64_t> CountTransferredRecords();

 private:
  std::string GetKey(std::string_view path) const;
  Result<> VisitRecords(RecordState state, const Visitor& visit);
  Result<> VisitRows(Database::Cursor rows, const Visitor& visit);

  const bool is_case_insensitive_;
  Database database_;
  int64_t record_count_ = 0;
};

}  // namespace vantage::transfer
