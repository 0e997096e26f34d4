#include "transfer/stored_format.h"

#include <algorithm>

#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
// A SnapshotTable of kFormatVersion lacks Snapshot::mode.
constexpr uint8_t kSnapshotFormatVersion = 2;
constexpr size_t kChecksumSize = 8;

tl::unexpected<Error> MakeFormatError(std::string_view kind) {
  return MakeError(ErrorCode::kIo, "the {} is damaged, or its format_version is unknown", kind);
}

// A stored file is the format version, a payload, and a checksum of both.
Bytes AppendChecksum(Bytes content) {
  const Sha256Digest checksum = ComputeSha256(content);
  content.insert(content.end(), checksum.begin(), checksum.begin() + kChecksumSize);
  return content;
}

// The reader is invalid unless the version and the checksum match.
ByteReader OpenPayload(ByteView content, uint8_t version = kFormatVersion) {
  const ByteView covered = content.first(content.size() - std::min(content.size(), kChecksumSize));
  const Sha256Digest checksum = ComputeSha256(covered);
  ByteReader reader(covered);
  if (reader.ReadU8() != version ||
      !std::ranges::equal(content.last(kChecksumSize), ByteView(checksum).first(kChecksumSize))) {
    reader.Invalidate();
  }
  return reader;
}

bool IsValid(const Summary& summary) {
  return std::ranges::all_of(
      std::array{&summary.extra_paths, &summary.failures, &summary.unfinished_paths},
      [](const TruncatedList* list) {
        return list->items.size() <=
               std::min<uint64_t>(list->total_count, TruncatedList::kMaxItemCount);
      });
}

}  // namespace

void TruncatedList::AddItem(std::string item) {
  if (++total_count <= kMaxItemCount) {
    items.push_back(std::move(item));
  }
}

Result<Summary> Summary::Decode(ByteView payload) {
  const std::optional<Summary> summary = DecodeFields<Summary>(payload);
  return summary && IsValid(*summary) ? Result<Summary>(*summary)
                                      : MakeProtocolError("malformed summary");
}

Bytes Summary::Encode() const { return EncodeFields(*this); }

Result<TransactionRecord> TransactionRecord::Decode(ByteView content) {
  ByteReader stored = OpenPayload(content);
  Bytes payload = CopyBytes(stored.ReadRemaining());
  // The fields that an earlier release lacks read as zeros.
  payload.resize(payload.size() + EncodeFields(TransactionRecord{}).size());
  ByteReader reader(payload);
  auto record = ReadFields<TransactionRecord>(reader);
  if (!stored.IsValid() || !reader.IsValid() || record.state > TransactionState::kCommitted ||
      !IsValid(record.summary)) {
    return MakeFormatError("transaction record");
  }
  return record;
}

Bytes TransactionRecord::Encode() const {
  return AppendChecksum(EncodeFields(kFormatVersion, *this));
}

Snapshot Snapshot::FromStatus(const FileStatus& status, VolumeTraits traits) {
  if (status.type == FileType::kDirectory) {
    return {.type = status.type};
  }
  Snapshot snapshot{status.type, status.size, status.modification_time, status.change_time,
                    traits.is_native ? status.inode : 0};
  if (status.type == FileType::kFile) {
    snapshot.mode = status.mode & kPermissionBits;
  }
  return snapshot;
}

bool Snapshot::HasEqualStamp(const Snapshot& other) const {
  if (type == FileType::kDirectory) {
    return other.type == type;
  }
  return type == other.type && size == other.size && modification_time == other.modification_time &&
         change_time == other.change_time && inode == other.inode;
}

SnapshotTable::SnapshotTable()
    : database_(Database::CreateTemporary(
          "CREATE TABLE snapshots(path PRIMARY KEY, snapshot) WITHOUT ROWID")) {}

Result<> SnapshotTable::PutSnapshot(std::string_view path,
                                    const std::optional<Snapshot>& snapshot) {
  if (snapshot) {
    database_.RunStatement("REPLACE INTO snapshots VALUES(?, ?)", path, EncodeFields(*snapshot));
  } else {
    database_.RunStatement("DELETE FROM snapshots WHERE path = ?", path);
  }
  return database_.GetStatus();
}

Result<std::optional<Snapshot>> SnapshotTable::FindSnapshot(std::string_view path) const {
  Database::Cursor row = database_.RunQuery("SELECT snapshot FROM snapshots WHERE path = ?", path);
  if (!row.ReadRow()) {
    return database_.GetStatus().map([] { return std::optional<Snapshot>(); });
  }
  return DecodeFields<Snapshot>(row.GetBlob(0));
}

Result<> SnapshotTable::VisitSnapshots(const Visitor& visit) const {
  for (Database::Cursor row = database_.RunQuery("SELECT * FROM snapshots"); row.ReadRow();) {
    RETURN_IF_ERROR(visit(row.GetText(0), DecodeFields<Snapshot>(row.GetBlob(1)).value()));
  }
  return database_.GetStatus();
}

Result<> SnapshotTable::Decode(ByteView content) {
  const bool has_modes = content.empty() || content.front() != kFormatVersion;
  ByteReader reader = OpenPayload(content, has_modes ? kSnapshotFormatVersion : kFormatVersion);
  while (!reader.IsEmpty()) {
    const std::string_view path = reader.ReadText();
    Snapshot snapshot;
    boost::pfr::for_each_field(snapshot, [&]<typename Field>(Field& field) {
      if (has_modes || !std::is_same_v<Field, decltype(Snapshot::mode)>) {
        field = ReadFields<Field>(reader);
      }
    });
    RETURN_IF_ERROR(PutSnapshot(path, snapshot));
  }
  return reader.IsValid() ? Result<>() : MakeFormatError("list of snapshots");
}

Result<Bytes> SnapshotTable::Encode() const {
  Bytes content = {kSnapshotFormatVersion};
  ByteWriter writer(content);
  for (Database::Cursor row = database_.RunQuery("SELECT * FROM snapshots"); row.ReadRow();) {
    writer.WriteBlob(row.GetBlob(0));
    writer.WriteBytes(row.GetBlob(1));
  }
  return database_.GetStatus().map([&] { return AppendChecksum(std::move(content)); });
}

Result<std::vector<std::string>> DecodeNames(ByteView content) {
  ByteReader reader = OpenPayload(content);
  auto names = ReadFields<std::vector<std::string>>(reader);
  const auto is_path = [](const std::string& name) {
    return name.empty() || name == "." || name == ".." || name.find('/') != std::string::npos;
  };
  if (!reader.IsValid() || std::ranges::any_of(names, is_path)) {
    return MakeFormatError("list of names");
  }
  return names;
}

Bytes EncodeNames(const std::vector<std::string>& names) {
  return AppendChecksum(EncodeFields(kFormatVersion, names));
}

// Each field ends with a NUL. One that starts with "/" is the header of the following paths, and
// exactly three slashes mean that those were unchanged.
std::vector<std::string> DecodeOldChangeLog(ByteView content) {
  std::vector<std::string> paths;
  bool is_changed = true;
  for (std::string_view rest = AsText(content); rest.find('\0') != std::string_view::npos;) {
    const std::string_view field = rest.substr(0, rest.find('\0'));
    rest.remove_prefix(field.size() + 1);
    if (field.starts_with('/')) {
      is_changed = !field.starts_with("///") || field.starts_with("////");
    } else if (is_changed && !field.empty()) {
      paths.emplace_back(field);
    }
  }
  return paths;
}

}  // namespace vantage::transfer
