#include "transfer/messages.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/text.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

bool ContainsNul(std::string_view text) { return text.find('\0') != std::string_view::npos; }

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
  const bool is_valid = request.operation == Operation::kGet ||
                        (request.operation == Operation::kPut && IsValidName(request.source_name));
  if (!reader.IsComplete() || !is_valid || request.path.size() > kMaxPathSize ||
      ContainsNul(request.path)) {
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
  entry.content = AsText(reader.ReadRemaining());
  if (!reader.IsComplete() || entry.type > EntryType::kSymlink || entry.mode > 0777 ||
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
  writer.WriteBytes(AsBytes(content));
  return payload;
}

Result<FileCounts> FileCounts::Decode(ByteView payload) {
  ByteReader reader(payload);
  const FileCounts counts{.file_count = reader.ReadU64(), .byte_count = reader.ReadU64()};
  if (!reader.IsComplete()) {
    return MakeProtocolError("malformed file counts");
  }
  return counts;
}

Bytes FileCounts::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU64(file_count);
  writer.WriteU64(byte_count);
  return payload;
}

Result<uint64_t> DecodeOffset(ByteView payload) {
  ByteReader reader(payload);
  const uint64_t offset = reader.ReadVarint();
  if (!reader.IsComplete()) {
    return MakeProtocolError("malformed offset");
  }
  return offset;
}

Bytes EncodeOffset(uint64_t offset) {
  Bytes payload;
  ByteWriter(payload).WriteVarint(offset);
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

std::string JoinPath(std::string_view directory, std::string_view name) {
  const bool needs_separator = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return fmt::format("{}{}{}", directory, needs_separator ? "/" : "", name);
}

tl::unexpected<Error> MakeProtocolError(std::string_view problem) {
  return MakeError(ErrorCode::kIo, "the peer violated the transfer protocol: {}", problem);
}

}  // namespace vantage::transfer
