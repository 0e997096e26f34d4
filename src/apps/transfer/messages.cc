#include "transfer/messages.h"

#include <algorithm>
#include <cctype>

#include "base/text.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

// Decoders ignore bytes after the fields that they know, so a later version can append fields.

namespace vantage::transfer {
namespace {

// Sending a lone file of this size again costs less than the round trip of asking.
constexpr uint64_t kMaxPushedFileSize = uint64_t{64} << 10;

bool IsValidText(std::string_view text, size_t max_size) {
  return text.size() <= max_size && text.find('\0') == std::string_view::npos;
}

bool ReadFlag(ByteReader& reader) { return reader.ReadBoundedU8(1) != 0; }

void WriteFlags(std::initializer_list<bool> flags, ByteWriter& writer) {
  for (const bool flag : flags) {
    writer.WriteU8(flag ? 1 : 0);
  }
}

}  // namespace

Result<Request> Request::Decode(ByteView payload) {
  ByteReader reader(payload);
  if (const uint8_t version = reader.ReadU8(); version != kProtocolVersion) {
    return MakeError(ErrorCode::kIo,
                     "incompatible transfer protocol: client_version={}, server_version={}",
                     version, kProtocolVersion);
  }
  Request request{.operation = static_cast<Operation>(reader.ReadU8()),
                  .share = std::string(reader.ReadText()),
                  .path = std::string(reader.ReadText())};
  request.exclude_patterns.resize(
      std::min<uint64_t>(reader.ReadVarint(), kMaxExcludePatternCount + 1));
  for (std::string& pattern : request.exclude_patterns) {
    pattern = reader.ReadText();
  }
  request.transaction_id = reader.ReadText();
  request.source_name = reader.ReadText();
  request.is_tree = ReadFlag(reader);
  request.deletes_extra_entries = ReadFlag(reader);
  request.is_dry_run = ReadFlag(reader);
  request.precondition = static_cast<Precondition>(reader.ReadU8());
  request.expected_version = reader.ReadArray<sizeof(Version)>();
  request.source_mode = reader.ReadU16() & 0777;
  if (!reader.IsValid() || request.operation > Operation::kHistory ||
      request.precondition > Precondition::kNone ||
      (request.operation == Operation::kPut && !IsValidName(request.source_name)) ||
      !IsValidText(request.path, kMaxPathSize) || !IsValidId(request.transaction_id) ||
      !CheckExcludePatterns(request.exclude_patterns)) {
    return MakeProtocolError("malformed request");
  }
  return request;
}

Bytes Request::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(kProtocolVersion);
  writer.WriteU8(static_cast<uint8_t>(operation));
  writer.WriteText(share);
  writer.WriteText(path);
  writer.WriteVarint(exclude_patterns.size());
  for (const std::string& pattern : exclude_patterns) {
    writer.WriteText(pattern);
  }
  writer.WriteText(transaction_id);
  writer.WriteText(source_name);
  WriteFlags({is_tree, deletes_extra_entries, is_dry_run}, writer);
  writer.WriteU8(static_cast<uint8_t>(precondition));
  writer.WriteBytes(expected_version);
  writer.WriteU16(source_mode);
  return payload;
}

Result<Accept> Accept::Decode(ByteView payload) {
  ByteReader reader(payload);
  Accept accept{std::string(reader.ReadText()), std::string(reader.ReadText()), ReadFlag(reader),
                ReadFlag(reader)};
  accept.source_mode = reader.ReadU16() & 0777;
  if (!reader.IsValid() || !IsValidId(accept.transaction_id) ||
      !IsValidText(accept.resolved_path, kMaxPathSize)) {
    return MakeProtocolError("malformed acceptance");
  }
  return accept;
}

Bytes Accept::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteText(transaction_id);
  writer.WriteText(resolved_path);
  WriteFlags({is_tree, matches_lexical_path}, writer);
  writer.WriteU16(source_mode);
  return payload;
}

Result<Header> Header::Decode(ByteView payload) {
  ByteReader reader(payload);
  Header header{reader.ReadArray<sizeof(Version)>(),
                reader.ReadU64(),
                reader.ReadU64(),
                ReadFlag(reader),
                ReadFlag(reader),
                reader.ReadU64(),
                reader.ReadU64()};
  while (reader.ReadBoundedU8(1) != 0) {
    const Chunk& chunk = header.manifest_chunks.emplace_back(
        Chunk{reader.ReadU24(), reader.ReadArray<sizeof(Sha256Digest)>()});
    if (chunk.size > kMaxChunkSize || header.manifest_chunks.size() > kMaxManifestChunkCount) {
      reader.Invalidate();
    }
  }
  return reader.IsValid() ? Result<Header>(header) : MakeProtocolError("malformed header");
}

Bytes Header::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBytes(version);
  writer.WriteU64(file_count);
  writer.WriteU64(byte_count);
  WriteFlags({is_late, allows_peers}, writer);
  writer.WriteU64(reader_count);
  writer.WriteU64(holder_count);
  for (const Chunk& chunk : manifest_chunks) {
    writer.WriteU8(1);
    writer.WriteU24(chunk.size);
    writer.WriteBytes(chunk.digest);
  }
  writer.WriteU8(0);
  return payload;
}

ListedEntry ListedEntry::FromEntry(Entry entry) {
  const auto depth = entry.path.empty() ? 0 : std::ranges::count(entry.path, '/') + 1;
  entry.path = GetFileName(entry.path);
  return {static_cast<uint8_t>(depth), std::move(entry)};
}

Result<ListedEntry> ListedEntry::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t depth = reader.ReadU8();
  std::string name(reader.ReadText());
  if (depth == 0 ? !name.empty() : !IsValidName(name)) {
    return MakeProtocolError("illegal name");
  }
  ASSIGN_OR_RETURN(Entry entry, Entry::Decode(std::move(name), reader.ReadRemaining()));
  return ListedEntry{depth, std::move(entry)};
}

Bytes ListedEntry::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(depth);
  writer.WriteText(entry.path);
  writer.WriteBytes(entry.Encode());
  return payload;
}

Result<Need> Need::Decode(ByteView payload) {
  ByteReader reader(payload);
  Need need{reader.ReadArray<sizeof(Sha256Digest)>(), reader.ReadU64(), reader.ReadVarint()};
  Signature& signature = need.signature;
  signature.min_piece_size = reader.ReadVarint();
  ByteReader hashes(reader.ReadBlob());
  while (!hashes.IsEmpty()) {
    signature.piece_hashes.push_back(hashes.ReadU64());
  }
  if (!reader.IsValid() || !hashes.IsValid() ||
      signature.min_piece_size < Signature::kLowestMinPieceSize ||
      signature.min_piece_size > Signature::kHighestMinPieceSize) {
    return MakeProtocolError("malformed request for chunks");
  }
  return need;
}

Bytes Need::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBytes(segment_digest);
  writer.WriteU64(chunk_mask);
  writer.WriteVarint(reused_byte_count);
  writer.WriteVarint(signature.min_piece_size);
  writer.WriteVarint(signature.piece_hashes.size() * sizeof(uint64_t));
  for (const uint64_t hash : signature.piece_hashes) {
    writer.WriteU64(hash);
  }
  return payload;
}

Result<HistoryEntry> DecodeHistoryEntry(ByteView payload) {
  ByteReader reader(payload);
  HistoryEntry entry{.id = std::string(reader.ReadText()),
                     .member = std::string(reader.ReadText()),
                     .time = FileSystem::Time(Duration(static_cast<int64_t>(reader.ReadU64()))),
                     .version = reader.ReadArray<sizeof(Version)>(),
                     .path = std::string(reader.ReadText()),
                     .is_complete = ReadFlag(reader)};
  if (!reader.IsValid() || !IsValidId(entry.id)) {
    return MakeProtocolError("malformed commit");
  }
  return entry;
}

Bytes EncodeHistoryEntry(const HistoryEntry& entry) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteText(entry.id);
  writer.WriteText(entry.member);
  writer.WriteU64(entry.time.time_since_epoch().count());
  writer.WriteBytes(entry.version);
  writer.WriteText(entry.path);
  WriteFlags({entry.is_complete}, writer);
  return payload;
}

bool IsPushed(const Entry& root) {
  return root.type == EntryType::kFile && root.size <= kMaxPushedFileSize;
}

bool IsPermanentError(const Error& error) {
  return error.code == ErrorCode::kIo || error.code == ErrorCode::kDenied ||
         error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kConflict;
}

Result<> CheckFailures(const Summary& summary) {
  const TruncatedList& failures = summary.failures;
  if (failures.total_count == 0) {
    return {};
  }
  std::string lines;
  for (const std::string& message : failures.items) {
    lines += "\n  " + MaskUnprintable(message);
  }
  return MakeError(ErrorCode::kIo, "{} {} failed, and the rest was transferred:{}{}",
                   failures.total_count, failures.total_count == 1 ? "entry" : "entries", lines,
                   failures.total_count > failures.items.size() ? "\n  ..." : "");
}

bool IsValidId(std::string_view id) {
  return id.size() <= kMaxIdSize && std::ranges::all_of(id, [](uint8_t character) {
           return std::isalnum(character) != 0 || character == '-';
         });
}

}  // namespace vantage::transfer
