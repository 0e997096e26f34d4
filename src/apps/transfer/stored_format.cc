#include "transfer/stored_format.h"

#include <algorithm>
#include <ranges>

#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kChecksumSize = 8;

tl::unexpected<Error> MakeFormatError(std::string_view kind) {
  return MakeError(ErrorCode::kIo, "the {} is damaged, or its format_version is not {}", kind,
                   kFormatVersion);
}

// A stored file is the format version, a payload, and a checksum of both.
Bytes EncodeFile(const std::function<void(ByteWriter& writer)>& write_payload) {
  Bytes content;
  ByteWriter writer(content);
  writer.WriteU8(kFormatVersion);
  write_payload(writer);
  const Sha256Digest checksum = ComputeSha256(content);
  writer.WriteBytes(ByteView(checksum).first(kChecksumSize));
  return content;
}

// The reader is invalid unless the version and the checksum match.
ByteReader OpenPayload(ByteView content) {
  const ByteView covered = content.first(content.size() - std::min(content.size(), kChecksumSize));
  const Sha256Digest checksum = ComputeSha256(covered);
  ByteReader reader(covered);
  if (reader.ReadU8() != kFormatVersion ||
      !std::ranges::equal(content.last(kChecksumSize), ByteView(checksum).first(kChecksumSize))) {
    reader.Invalidate();
  }
  return reader;
}

void WriteTexts(ByteWriter& writer, const auto& texts) {
  writer.WriteVarint(texts.size());
  for (const std::string& text : texts) {
    writer.WriteText(text);
  }
}

template <typename Container = std::vector<std::string>>
Container ReadTexts(ByteReader& reader) {
  Container texts;
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
    texts.insert(texts.end(), std::string(reader.ReadText()));
  }
  return texts;
}

void WriteSnapshot(ByteWriter& writer, const Snapshot& snapshot) {
  writer.WriteU8(static_cast<uint8_t>(snapshot.type));
  writer.WriteU64(snapshot.size);
  for (const FileTime& time : {snapshot.modification_time, snapshot.change_time}) {
    writer.WriteU64(time.seconds);
    writer.WriteU32(time.nanoseconds);
  }
  writer.WriteU64(snapshot.inode);
  writer.WriteU8(snapshot.digest ? 1 : 0);
  writer.WriteBytes(snapshot.digest ? ByteView(*snapshot.digest) : ByteView());
}

Snapshot ReadSnapshot(ByteReader& reader) {
  const auto read_time = [&] {
    return FileTime{static_cast<int64_t>(reader.ReadU64()), reader.ReadU32()};
  };
  return {
      .type = static_cast<FileType>(reader.ReadBoundedU8(static_cast<size_t>(FileType::kSpecial))),
      .size = reader.ReadU64(),
      .modification_time = read_time(),
      .change_time = read_time(),
      .inode = reader.ReadU64(),
      .digest = reader.ReadBoundedU8(1) != 0
                    ? std::optional(reader.ReadArray<sizeof(Sha256Digest)>())
                    : std::nullopt};
}

}  // namespace

void TruncatedList::AddItem(std::string item) {
  if (++total_count <= kMaxItemCount) {
    items.push_back(std::move(item));
  }
}

Result<Summary> Summary::Decode(ByteView payload) {
  ByteReader reader(payload);
  Summary summary{.unchanged_file_count = reader.ReadVarint()};
  for (TruncatedList* list : {&summary.extra_paths, &summary.failures, &summary.unfinished_paths}) {
    *list = {reader.ReadVarint(), ReadTexts(reader)};
    if (list->items.size() > std::min(list->total_count, TruncatedList::kMaxItemCount)) {
      reader.Invalidate();
    }
  }
  return reader.IsValid() ? Result<Summary>(summary) : MakeProtocolError("malformed summary");
}

Bytes Summary::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteVarint(unchanged_file_count);
  for (const TruncatedList* list : {&extra_paths, &failures, &unfinished_paths}) {
    writer.WriteVarint(list->total_count);
    WriteTexts(writer, list->items);
  }
  return payload;
}

Result<TransactionRecord> TransactionRecord::Decode(ByteView content) {
  ByteReader reader = OpenPayload(content);
  TransactionRecord record{.state = static_cast<TransactionState>(reader.ReadBoundedU8(
                               static_cast<size_t>(TransactionState::kCommitted))),
                           .is_upload = reader.ReadBoundedU8(1) != 0,
                           .home_path = std::string(reader.ReadText()),
                           .name = std::string(reader.ReadText()),
                           .member = std::string(reader.ReadText()),
                           .lock_scope = std::string(reader.ReadText()),
                           .time = FileSystem::Time(std::chrono::nanoseconds(reader.ReadVarint())),
                           .version = reader.ReadArray<sizeof(Version)>(),
                           .staged_directories = ReadTexts<std::set<std::string>>(reader),
                           .marked_directories = ReadTexts<std::set<std::string>>(reader)};
  const Result<Summary> summary = Summary::Decode(reader.ReadBlob());
  if (!summary || !reader.IsValid()) {
    return MakeFormatError("transaction record");
  }
  record.summary = *summary;
  return record;
}

Bytes TransactionRecord::Encode() const {
  return EncodeFile([this](ByteWriter& writer) {
    writer.WriteU8(static_cast<uint8_t>(state));
    writer.WriteU8(is_upload ? 1 : 0);
    for (const std::string* text : {&home_path, &name, &member, &lock_scope}) {
      writer.WriteText(*text);
    }
    writer.WriteVarint(std::max<int64_t>(time.time_since_epoch().count(), 0));
    writer.WriteBytes(version);
    WriteTexts(writer, staged_directories);
    WriteTexts(writer, marked_directories);
    writer.WriteBlob(summary.Encode());
  });
}

Snapshot Snapshot::FromStatus(const FileStatus& status, VolumeTraits traits) {
  if (status.type == FileType::kDirectory) {
    return {.type = status.type};
  }
  return {status.type, status.size, status.modification_time, status.change_time,
          traits.is_native ? status.inode : 0};
}

bool Snapshot::HasEqualStamp(const Snapshot& other) const {
  return type == other.type && size == other.size && modification_time == other.modification_time &&
         change_time == other.change_time && inode == other.inode;
}

SnapshotTable::SnapshotTable()
    : database_(Database::CreateTemporary(
          "CREATE TABLE snapshots(path PRIMARY KEY, snapshot) WITHOUT ROWID")) {}

Result<> SnapshotTable::PutSnapshot(std::string_view path,
                                    const std::optional<Snapshot>& snapshot) {
  if (snapshot) {
    Bytes encoded;
    ByteWriter writer(encoded);
    WriteSnapshot(writer, *snapshot);
    database_.RunStatement("REPLACE INTO snapshots VALUES(?, ?)", path, encoded);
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
  ByteReader reader(row.GetBlob(0));
  return ReadSnapshot(reader);
}

Result<> SnapshotTable::Decode(ByteView content) {
  ByteReader reader = OpenPayload(content);
  while (!reader.IsEmpty()) {
    const std::string_view path = reader.ReadText();
    RETURN_IF_ERROR(PutSnapshot(path, ReadSnapshot(reader)));
  }
  return reader.IsValid() ? Result<>() : MakeFormatError("list of snapshots");
}

Result<Bytes> SnapshotTable::Encode() const {
  Bytes content = EncodeFile([this](ByteWriter& writer) {
    for (Database::Cursor row = database_.RunQuery("SELECT * FROM snapshots"); row.ReadRow();) {
      writer.WriteBlob(row.GetBlob(0));
      writer.WriteBytes(row.GetBlob(1));
    }
  });
  return database_.GetStatus().map([&] { return std::move(content); });
}

Result<std::vector<std::string>> DecodeNames(ByteView content) {
  ByteReader reader = OpenPayload(content);
  std::vector<std::string> names = ReadTexts(reader);
  const auto is_path = [](const std::string& name) {
    return name.empty() || name == "." || name == ".." || name.find('/') != std::string::npos;
  };
  if (!reader.IsValid() || std::ranges::any_of(names, is_path)) {
    return MakeFormatError("list of names");
  }
  return names;
}

Bytes EncodeNames(const std::vector<std::string>& names) {
  return EncodeFile([&](ByteWriter& writer) { WriteTexts(writer, names); });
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
