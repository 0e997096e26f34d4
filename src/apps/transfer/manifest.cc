#include "transfer/manifest.h"

#include <bit>

#include "transfer/case_folding.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

Bytes EncodeRecord(const ManifestRecord& record) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteBytes(record.stamp.GetBytes());
  writer.WriteBytes(record.digest);
  writer.WriteText(record.path);
  writer.WriteU8(static_cast<uint8_t>(record.state));
  writer.WriteU8(record.replaces_other_type ? 1 : 0);
  writer.WriteU8(record.has_old_directory ? 1 : 0);
  writer.WriteVarint(record.index);
  writer.WriteBytes(record.entry.Encode());
  return encoded;
}

Result<ManifestRecord> DecodeRecord(ByteView encoded) {
  ByteReader reader(encoded);
  ManifestRecord record;
  record.stamp = std::bit_cast<FileStamp>(reader.ReadArray<sizeof(FileStamp)>());
  record.digest = reader.ReadArray<sizeof(Sha256Digest)>();
  record.path = reader.ReadText();
  record.state = static_cast<RecordState>(reader.ReadU8());
  record.replaces_other_type = reader.ReadU8() != 0;
  record.has_old_directory = reader.ReadU8() != 0;
  record.index = reader.ReadVarint();
  ASSIGN_OR_RETURN(record.entry, Entry::Decode(reader.ReadRemaining()));
  return record;
}

}  // namespace

Manifest::Manifest(bool is_case_insensitive)
    : is_case_insensitive_(is_case_insensitive),
      database_(Database::CreateTemporary(
          "CREATE TABLE records(id INTEGER PRIMARY KEY, key "
          "UNIQUE, is_directory, state, record); CREATE TABLE collisions(key UNIQUE)")) {}

Result<bool> Manifest::AddRecord(ManifestRecord& record) {
  record.index = ++record_count_;
  const int row_count =
      database_.RunStatement("INSERT OR IGNORE INTO records VALUES(?, ?, ?, ?, ?)", record.index,
                             GetKey(record.path), record.entry.type == EntryType::kDirectory,
                             static_cast<int>(record.state), EncodeRecord(record));
  if (row_count == 0) {
    database_.RunStatement("INSERT OR IGNORE INTO collisions VALUES(?)", GetKey(record.path));
  }
  return database_.GetStatus().map([&] { return row_count != 0; });
}

Result<bool> Manifest::HasCollision(std::string_view path) {
  bool has_collision = false;
  for (std::string key = GetKey(path); !key.empty() && !has_collision; key = GetParentPath(key)) {
    has_collision = database_.RunQuery("SELECT 1 FROM collisions WHERE key = ?", key).ReadRow();
  }
  return database_.GetStatus().map([&] { return has_collision; });
}

Result<> Manifest::UpdateRecord(const ManifestRecord& record) {
  database_.RunStatement("UPDATE records SET state = ?, record = ? WHERE id = ?",
                         static_cast<int>(record.state), EncodeRecord(record), record.index);
  return database_.GetStatus();
}

Result<std::optional<ManifestRecord>> Manifest::FindRecord(std::string_view path) {
  std::optional<ManifestRecord> found;
  RETURN_IF_ERROR(
      VisitRows(database_.RunQuery("SELECT record FROM records WHERE key = ?", GetKey(path)),
                [&](ManifestRecord& record) {
                  found = std::move(record);
                  return Result<>();
                }));
  return found;
}

Result<> Manifest::VisitPendingRecords(const Visitor& visit) {
  return VisitRecords(RecordState::kPending, visit);
}

Result<> Manifest::VisitFailedRecords(const Visitor& visit) {
  return VisitRecords(RecordState::kFailed, visit);
}

Result<> Manifest::VisitUnchangedRecords(size_t max_count, const Visitor& visit) {
  return VisitRows(database_.RunQuery("SELECT record FROM records WHERE state = ? LIMIT ?",
                                      static_cast<int>(RecordState::kUnchanged), max_count),
                   visit);
}

Result<> Manifest::VisitRecords(RecordState state, const Visitor& visit) {
  return VisitRows(database_.RunQuery("SELECT record FROM records WHERE state = ? ORDER BY id",
                                      static_cast<int>(state)),
                   visit);
}

Result<> Manifest::VisitDirectories(const Visitor& visit) {
  return VisitRows(
      database_.RunQuery(
          "SELECT record FROM records WHERE is_directory AND state = ? ORDER BY id DESC",
          static_cast<int>(RecordState::kPublished)),
      visit);
}

Result<uint64_t> Manifest::CountTransferredRecords() {
  Database::Cursor row = database_.RunQuery("SELECT count(*) FROM records WHERE state != ?",
                                            static_cast<int>(RecordState::kFailed));
  const uint64_t count = row.ReadRow() ? row.GetInteger(0) : 0;
  return database_.GetStatus().map([&] { return count; });
}

std::string Manifest::GetKey(std::string_view path) const {
  return is_case_insensitive_ ? FoldCase(path) : std::string(path);
}

Result<> Manifest::VisitRows(Database::Cursor rows, const Visitor& visit) {
  while (rows.ReadRow()) {
    ASSIGN_OR_RETURN(ManifestRecord record, DecodeRecord(rows.GetBlob(0)));
    RETURN_IF_ERROR(visit(record));
  }
  return database_.GetStatus();
}

}  // namespace vantage::transfer
