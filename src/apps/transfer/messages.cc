#include "transfer/messages.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/text.h"
#include "wire/byte_io.h"

// Decoders ignore bytes after the fields that they know, so a later version can append fields.

namespace vantage::transfer {
namespace {

// Sending a lone file of this size again costs less than the round trip of asking.
constexpr uint64_t kMaxPushedFileSize = uint64_t{64} << 10;
// Keeps arithmetic on an age from overflowing.
constexpr Duration kMaxUploadAge = std::chrono::years(100);

bool ContainsNul(std::string_view text) { return text.find('\0') != std::string_view::npos; }

bool IsValidPath(std::string_view path) {
  return path.size() <= kMaxPathSize && !ContainsNul(path);
}

// Version 0.2.0 sends these two messages without Entry::is_unsupported.
bool IsUnsupportedEntryMessage(std::string_view message) {
  return message.starts_with("symlink \"") ||
         message.ends_with("\" is not a regular file, directory or symlink");
}

std::vector<std::string> ReadTexts(ByteReader& reader, size_t max_count) {
  const uint64_t count = reader.ReadVarint();
  if (count > max_count) {
    reader.Invalidate();
  }
  std::vector<std::string> texts;
  while (reader.IsValid() && texts.size() < count) {
    texts.emplace_back(reader.ReadText());
  }
  return texts;
}

void WriteTexts(const std::vector<std::string>& texts, ByteWriter& writer) {
  writer.WriteVarint(texts.size());
  for (const std::string& text : texts) {
    writer.WriteText(text);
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
  Request request;
  request.operation = static_cast<Operation>(reader.ReadU8());
  request.share = reader.ReadText();
  request.path = reader.ReadText();
  request.source_name = reader.ReadText();
  request.transfer_id = reader.ReadText();
  request.version = reader.ReadArray<sizeof(Sha256Digest)>();
  request.is_resumed = reader.ReadBoundedU8(1) != 0;
  request.is_destination_empty = reader.ReadBoundedU8(1) != 0;
  request.deletes_extra_entries = reader.ReadBoundedU8(1) != 0;
  request.exclude_patterns = ReadTexts(reader, kMaxExcludePatternCount);
  request.has_waited = !reader.IsEmpty() && reader.ReadBoundedU8(1) != 0;
  request.has_extensions = !reader.IsEmpty() && reader.ReadBoundedU8(1) != 0;
  if (!reader.IsEmpty()) {
    request.source_path_digest = reader.ReadArray<sizeof(Sha256Digest)>();
  }
  const bool is_valid_put =
      IsValidName(request.source_name) && request.transfer_id.size() == kTransferIdSize;
  if (!reader.IsValid() || request.operation > Operation::kList ||
      (request.operation == Operation::kPut && !is_valid_put) || !IsValidPath(request.path) ||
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
  writer.WriteText(source_name);
  writer.WriteText(transfer_id);
  writer.WriteBytes(version);
  for (const bool flag : {is_resumed, is_destination_empty, deletes_extra_entries}) {
    writer.WriteU8(flag ? 1 : 0);
  }
  WriteTexts(exclude_patterns, writer);
  if (has_waited || has_extensions || source_path_digest != Sha256Digest{}) {
    writer.WriteU8(has_waited ? 1 : 0);
    writer.WriteU8(has_extensions ? 1 : 0);
    writer.WriteBytes(source_path_digest);
  }
  return payload;
}

Result<UploadAge> UploadAge::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint64_t microsecond_count = reader.ReadVarint();
  const bool is_retry = reader.ReadBoundedU8(1) != 0;
  if (!reader.IsValid() || microsecond_count > uint64_t{kMaxUploadAge / 1us}) {
    return MakeProtocolError("malformed age");
  }
  return UploadAge{std::chrono::microseconds(microsecond_count), is_retry};
}

Bytes UploadAge::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteVarint(elapsed_time / 1us);
  writer.WriteU8(is_retry ? 1 : 0);
  return payload;
}

Result<Entry> Entry::Decode(ByteView payload) {
  ByteReader reader(payload);
  Entry entry;
  entry.type = static_cast<EntryType>(reader.ReadU8());
  entry.name = reader.ReadText();
  entry.mode = reader.ReadU16();
  entry.modification_time.seconds = static_cast<int64_t>(reader.ReadU64());
  entry.modification_time.nanoseconds = reader.ReadU32();
  entry.size = reader.ReadVarint();
  entry.content = reader.ReadText();
  if (entry.type == EntryType::kUnavailable) {
    entry.is_unsupported = (!reader.IsEmpty() && reader.ReadBoundedU8(1) != 0) ||
                           IsUnsupportedEntryMessage(entry.content);
  }
  if (!reader.IsValid() || entry.type > EntryType::kUnavailable || entry.name.size() > NAME_MAX ||
      entry.content.size() > PATH_MAX || entry.mode > 0777 ||
      entry.modification_time.nanoseconds >= 1'000'000'000) {
    return MakeProtocolError("malformed entry");
  }
  return entry;
}

Bytes Entry::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(static_cast<uint8_t>(type));
  writer.WriteText(name);
  writer.WriteU16(mode);
  writer.WriteU64(modification_time.seconds);
  writer.WriteU32(modification_time.nanoseconds);
  writer.WriteVarint(size);
  writer.WriteText(content);
  if (is_unsupported) {
    writer.WriteU8(1);
  }
  return payload;
}

bool Header::IsPushed(bool is_destination_empty) const {
  return is_destination_empty || (root.type == EntryType::kFile && root.size <= kMaxPushedFileSize);
}

Result<Header> Header::Decode(ByteView payload) {
  ByteReader reader(payload);
  return Entry::Decode(reader.ReadBlob()).and_then([&](Entry root) -> Result<Header> {
    Header header{.root = std::move(root),
                  .version = reader.ReadArray<sizeof(Sha256Digest)>(),
                  .file_count = reader.ReadU64(),
                  .byte_count = reader.ReadU64(),
                  .resolved_path = std::string(reader.ReadText()),
                  .has_extensions = !reader.IsEmpty() && reader.ReadU8() != 0,
                  .matches_lexical_path = !reader.IsEmpty() && reader.ReadU8() != 0};
    if (!reader.IsValid() || header.root.type > EntryType::kDirectory ||
        !header.root.content.empty() || !IsValidPath(header.resolved_path)) {
      return MakeProtocolError("malformed header");
    }
    return header;
  });
}

Bytes Header::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBlob(root.Encode());
  writer.WriteBytes(version);
  writer.WriteU64(file_count);
  writer.WriteU64(byte_count);
  writer.WriteText(resolved_path);
  writer.WriteU8(has_extensions ? 1 : 0);
  writer.WriteU8(matches_lexical_path ? 1 : 0);
  return payload;
}

Chunk Chunk::FromContent(ByteView content) {
  return {static_cast<uint32_t>(content.size()), ComputeSha256(content)};
}

uint64_t Segment::GetSize() const {
  uint64_t size = 0;
  for (const Chunk& chunk : chunks) {
    size += chunk.size;
  }
  return size;
}

void Segment::ExtendFileDigest(Sha256Digest& file_digest) const {
  file_digest = ComputeSha256({file_digest, Encode()});
}

Result<Segment> Segment::Decode(ByteView payload) {
  ByteReader reader(payload);
  Segment segment;
  segment.chunks.resize(reader.ReadBoundedU8(kMaxSegmentChunkCount));
  for (Chunk& chunk : segment.chunks) {
    chunk = {reader.ReadU24(), reader.ReadArray<sizeof(Sha256Digest)>()};
    if (chunk.size == 0 || chunk.size > kMaxChunkSize) {
      reader.Invalidate();
    }
  }
  if (!reader.IsValid() || segment.chunks.empty()) {
    return MakeProtocolError("malformed segment");
  }
  return segment;
}

Bytes Segment::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(chunks.size());
  for (const Chunk& chunk : chunks) {
    writer.WriteU24(chunk.size);
    writer.WriteBytes(chunk.digest);
  }
  return payload;
}

Result<Need> Need::Decode(ByteView payload) {
  ByteReader reader(payload);
  Need need{.chunk_mask = reader.ReadU64()};
  Signature& signature = need.signature;
  signature.min_piece_size = reader.ReadVarint();
  ByteReader hashes(reader.ReadBlob());
  while (!hashes.IsEmpty()) {
    signature.piece_hashes.push_back(hashes.ReadU64());
  }
  if (!reader.IsValid() || !hashes.IsValid() ||
      signature.min_piece_size < Signature::kLowestMinPieceSize ||
      signature.min_piece_size > Signature::kHighestMinPieceSize) {
    return MakeProtocolError("malformed answer to a segment");
  }
  return need;
}

Bytes Need::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU64(chunk_mask);
  writer.WriteVarint(signature.min_piece_size);
  writer.WriteVarint(signature.piece_hashes.size() * sizeof(uint64_t));
  for (const uint64_t hash : signature.piece_hashes) {
    writer.WriteU64(hash);
  }
  return payload;
}

void TruncatedList::AddItem(std::string item) {
  if (++total_count <= kMaxItemCount) {
    items.push_back(std::move(item));
  }
}

Result<> Summary::CheckFailures() const {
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

Result<Summary> Summary::Decode(ByteView payload) {
  ByteReader reader(payload);
  Summary summary{.unchanged_file_count = reader.ReadVarint()};
  for (TruncatedList* list : {&summary.extra_paths, &summary.failures}) {
    *list = {reader.ReadVarint(), ReadTexts(reader, TruncatedList::kMaxItemCount)};
  }
  if (!reader.IsEmpty()) {
    summary.unfinished_paths = {reader.ReadVarint(),
                                ReadTexts(reader, TruncatedList::kMaxItemCount)};
  }
  if (!reader.IsValid()) {
    return MakeProtocolError("malformed summary");
  }
  return summary;
}

Bytes Summary::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteVarint(unchanged_file_count);
  for (const TruncatedList* list : {&extra_paths, &failures, &unfinished_paths}) {
    writer.WriteVarint(list->total_count);
    WriteTexts(list->items, writer);
  }
  return payload;
}

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= NAME_MAX && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && !ContainsNul(name) &&
         !name.starts_with(kStagingPrefix);
}

// ".." after a name could follow another symlink upwards, so it is legal only at the start, where
// it passes through real directories.
Result<> CheckSymlinkTarget(std::string_view path, std::string_view target) {
  auto remaining_depth = std::ranges::count(path, '/');
  bool is_contained = !target.empty() && target.size() <= kMaxPathSize && !ContainsNul(target) &&
                      !target.starts_with('/');
  for (const std::filesystem::path& component : std::filesystem::path(target)) {
    if (component == "..") {
      is_contained &= --remaining_depth >= 0;
    } else if (component != ".") {
      remaining_depth = 0;
    }
  }
  if (!is_contained) {
    return MakeError(ErrorCode::kDenied, "symlink {} can leave the transferred tree: target={}",
                     QuoteText(path), QuoteText(target));
  }
  return {};
}

Result<> CheckExcludePatterns(const std::vector<std::string>& patterns) {
  const bool is_valid = patterns.size() <= kMaxExcludePatternCount &&
                        std::ranges::all_of(patterns, [](const std::string& pattern) {
                          return !pattern.empty() && pattern.size() <= kMaxExcludePatternSize &&
                                 !ContainsNul(pattern);
                        });
  if (!is_valid) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--exclude takes at most {} patterns of 1 to {} bytes",
                     kMaxExcludePatternCount, kMaxExcludePatternSize);
  }
  return {};
}

Result<> CheckPatternsForOldPeer(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    const std::string text =
        pattern.substr(0, pattern.size() - (pattern.ends_with("/***") ? 3 : 0));
    const auto contains = [&](std::string_view part) {
      return text.find(part) != std::string::npos;
    };
    if (contains("***") || contains("\\/") || pattern == "/***" ||
        pattern.find("**/**") != std::string::npos ||
        (contains("\\") && pattern.find_first_of("*?[") == std::string::npos)) {
      return MakeError(ErrorCode::kIo,
                       "--delete is unsafe with pattern {}, which one side's release 0.2.0 matches "
                       "differently; rewrite it or upgrade that node",
                       QuoteText(pattern));
    }
  }
  return {};
}

std::string JoinPath(std::string_view directory, std::string_view name) {
  const bool needs_separator = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return fmt::format("{}{}{}", directory, needs_separator ? "/" : "", name);
}

tl::unexpected<Error> MakeProtocolError(std::string_view problem) {
  return MakeError(ErrorCode::kIo, "the peer violated the transfer protocol: {}", problem);
}

}  // namespace vantage::transfer
