#include "transfer/manifest.h"

#include <algorithm>
#include <vector>

#include "base/text.h"
#include "file_system/case_folding.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// A directory's digest covers the digests of pages of this many entries, so that a part of a large
// directory can be verified alone.
constexpr size_t kPageEntryCount = 1024;
// The rows that VisitChildren() holds in memory.
constexpr size_t kRowBatchSize = 128;
constexpr std::string_view kVersionLabel = "vantage manifest 1";

bool ContainsNul(std::string_view text) { return text.find('\0') != std::string_view::npos; }

}  // namespace

Result<Entry> Entry::Decode(std::string path, ByteView payload) {
  ByteReader reader(payload);
  Entry entry{.path = std::move(path),
              .type = static_cast<EntryType>(
                  reader.ReadBoundedU8(static_cast<uint8_t>(EntryType::kUnavailable))),
              .mode = reader.ReadU16(),
              .time_s = static_cast<int64_t>(reader.ReadU64()),
              .time_ns = reader.ReadU32()};
  if (entry.type == EntryType::kFile) {
    entry.size = reader.ReadVarint();
    entry.digest = reader.ReadArray<sizeof(Sha256Digest)>();
  } else if (entry.type != EntryType::kDirectory) {
    entry.text = reader.ReadText();
  }
  if (!reader.IsValid() || entry.text.size() > 2 * kMaxPathSize || entry.mode > 0777 ||
      entry.time_ns >= 1'000'000'000) {
    return MakeProtocolError("malformed entry");
  }
  return entry;
}

Bytes Entry::Encode() const {
  Bytes payload;
  payload.reserve(64);
  ByteWriter writer(payload);
  writer.WriteU8(static_cast<uint8_t>(type));
  writer.WriteU16(mode);
  writer.WriteU64(time_s);
  writer.WriteU32(time_ns);
  if (type == EntryType::kFile) {
    writer.WriteVarint(size);
    writer.WriteBytes(digest);
  } else if (type != EntryType::kDirectory) {
    writer.WriteText(text);
  }
  return payload;
}

// The root is the only row with an empty name.
Manifest::Manifest()
    : database_(Database::CreateTemporary(
          "CREATE TABLE entries(parent, name, entry, PRIMARY KEY(parent, name)) WITHOUT ROWID")) {}

Result<> Manifest::PutEntry(const Entry& entry) {
  version_.reset();
  has_file_or_symlink_ |= entry.type == EntryType::kFile || entry.type == EntryType::kSymlink;
  if (entry.type == EntryType::kUnavailable && !unavailable_path_) {
    unavailable_path_ = entry.path;
  }
  database_.RunStatement("REPLACE INTO entries VALUES(?, ?, ?)", GetParentPath(entry.path),
                         GetFileName(entry.path), entry.Encode());
  return database_.GetStatus();
}

Result<std::optional<Entry>> Manifest::FindEntry(std::string_view path) const {
  Database::Cursor row =
      database_.RunQuery("SELECT entry FROM entries WHERE parent = ? AND name = ?",
                         GetParentPath(path), GetFileName(path));
  if (!row.ReadRow()) {
    return database_.GetStatus().map([] { return std::optional<Entry>(); });
  }
  return Entry::Decode(std::string(path), row.GetBlob(0));
}

Result<> Manifest::VisitChildren(std::string_view path, const Visitor& visit) const {
  for (std::string last_name;;) {
    std::vector<Entry> children;
    for (Database::Cursor row = database_.RunQuery(
             "SELECT name, entry FROM entries WHERE parent = ? AND name > ? ORDER BY name", path,
             last_name);
         children.size() < kRowBatchSize && row.ReadRow();) {
      last_name = row.GetText(0);
      ASSIGN_OR_RETURN(children.emplace_back(),
                       Entry::Decode(JoinPath(path, last_name), row.GetBlob(1)));
    }
    RETURN_IF_ERROR(database_.GetStatus());
    for (const Entry& child : children) {
      RETURN_IF_ERROR(visit(child));
    }
    if (children.size() < kRowBatchSize) {
      return {};
    }
  }
}

Result<> Manifest::VisitEntries(const Visitor& visit) const {
  ASSIGN_OR_RETURN(const std::optional<Entry> root, FindEntry(""));
  return root ? VisitSubtree(*root, visit) : Result<>();
}

Result<> Manifest::VisitSubtree(const Entry& entry, const Visitor& visit) const {
  RETURN_IF_ERROR(visit(entry));
  if (entry.type != EntryType::kDirectory) {
    return {};
  }
  return VisitChildren(entry.path, [&](const Entry& child) { return VisitSubtree(child, visit); });
}

Result<Version> Manifest::ComputeVersion() const {
  if (version_) {
    return *version_;
  }
  ASSIGN_OR_RETURN(const std::optional<Entry> root, FindEntry(""));
  CheckInvariant(root && root->IsTransferred(), "a manifest has a root");
  ASSIGN_OR_RETURN(const Bytes content, EncodeContent(*root));
  return version_.emplace(ComputeSha256({AsBytes(kVersionLabel), content}));
}

Result<Bytes> Manifest::EncodeContent(const Entry& entry) const {
  Sha256Digest digest = entry.digest;
  if (entry.type == EntryType::kDirectory) {
    ASSIGN_OR_RETURN(digest, ComputeDirectoryDigest(entry.path));
  } else if (entry.type == EntryType::kSymlink) {
    digest = ComputeSha256(AsBytes(entry.text));
  }
  Bytes content(sizeof(uint8_t) + sizeof(uint64_t) + sizeof(digest));
  ByteWriter writer{MutableByteView(content)};
  writer.WriteU8(static_cast<uint8_t>(entry.type));
  writer.WriteU64(entry.size);
  writer.WriteBytes(digest);
  return content;
}

Result<Sha256Digest> Manifest::ComputeDirectoryDigest(std::string_view path) const {
  Sha256Hasher directory_hasher;
  Sha256Hasher page_hasher;
  uint64_t entry_count = 0;
  RETURN_IF_ERROR(VisitChildren(path, [&](const Entry& child) -> Result<> {
    if (!child.IsTransferred()) {
      return {};
    }
    ASSIGN_OR_RETURN(const Bytes content, EncodeContent(child));
    const std::string name = GetFileName(child.path);
    page_hasher.Update(std::array{static_cast<uint8_t>(name.size())});
    page_hasher.Update(AsBytes(name));
    page_hasher.Update(content);
    if (++entry_count % kPageEntryCount == 0) {
      directory_hasher.Update(page_hasher.Finish());
    }
    return {};
  }));
  if (entry_count % kPageEntryCount != 0) {
    directory_hasher.Update(page_hasher.Finish());
  }
  return directory_hasher.Finish();
}

bool IsReservedName(std::string_view name) {
  return name.starts_with(kReservedPrefix) ||
         (name.starts_with('.') && FoldCase(name).starts_with(kReservedPrefix));
}

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && !ContainsNul(name) && !IsReservedName(name);
}

// ".." after a name could follow another symlink upwards, so it is legal only at the start, where
// it passes through real directories.
Result<> CheckSymlinkTarget(std::string_view path, std::string_view target) {
  auto remaining_depth = std::ranges::count(path, '/');
  bool is_contained = !target.empty() && target.size() <= kMaxPathSize && !ContainsNul(target) &&
                      !target.starts_with('/');
  for (const std::string_view name : SplitPath(target)) {
    is_contained &= name == ".." ? remaining_depth > 0 : !IsReservedName(name);
    remaining_depth = name == ".." ? remaining_depth - 1 : 0;
  }
  if (!is_contained) {
    return MakeError(ErrorCode::kDenied, "symlink {} can leave the transferred tree: target={}",
                     QuoteText(path), QuoteText(target));
  }
  return {};
}

tl::unexpected<Error> MakeProtocolError(std::string_view problem) {
  return MakeError(ErrorCode::kIo, "the peer violated the transfer protocol: {}", problem);
}

}  // namespace vantage::transfer
