#include "transfer/messages.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "base/text.h"
#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Sending a lone file of this size again costs less than the round trip of asking.
constexpr uint64_t kMaxPushedFileSize = uint64_t{64} << 10;

bool IsValidText(std::string_view text, size_t max_size) {
  return text.size() <= max_size && text.find('\0') == std::string_view::npos;
}

bool IsValidAge(uint64_t age_us) { return std::cmp_less_equal(age_us, kMaxCommandAge / 1us); }

template <typename T>
Result<T> DecodeMessage(ByteView payload, std::string_view name, bool (*is_valid)(const T&)) {
  std::optional<T> message = DecodeFields<T>(payload);
  if (!message || !is_valid(*message)) {
    return MakeProtocolError(fmt::format("malformed {}", name));
  }
  return std::move(*message);
}

}  // namespace

Result<Request> Request::Decode(ByteView payload) {
  ByteReader reader(payload);
  if (const uint8_t version = reader.ReadU8(); version != kProtocolVersion) {
    return MakeError(ErrorCode::kIo,
                     "incompatible transfer protocol: client_version={}, server_version={}",
                     version, kProtocolVersion);
  }
  return DecodeMessage<Request>(reader.ReadRemaining(), "request", [](const Request& request) {
    return request.operation <= Operation::kHistory &&
           request.precondition <= Precondition::kNone &&
           (request.operation != Operation::kPut || IsValidName(request.source_name)) &&
           request.source_mode <= kPermissionBits && IsValidText(request.path, kMaxPathSize) &&
           IsValidAge(request.command_age_us) && IsValidId(request.transaction_id) &&
           CheckExcludePatterns(request.exclude_patterns);
  });
}

Bytes Request::Encode() const { return EncodeFields(kProtocolVersion, *this); }

Result<Accept> Accept::Decode(ByteView payload) {
  return DecodeMessage<Accept>(payload, "acceptance", [](const Accept& accept) {
    return IsValidId(accept.transaction_id) && IsValidText(accept.resolved_path, kMaxPathSize) &&
           accept.source_mode <= kPermissionBits;
  });
}

Bytes Accept::Encode() const { return EncodeFields(*this); }

Result<Header> Header::Decode(ByteView payload) {
  return DecodeMessage<Header>(payload, "header", [](const Header& header) {
    return IsValidAge(header.command_age_us) &&
           header.manifest_chunks.size() <= kMaxManifestChunkCount &&
           std::ranges::all_of(header.manifest_chunks,
                               [](const Chunk& chunk) { return chunk.size <= kMaxChunkSize; });
  });
}

Bytes Header::Encode() const { return EncodeFields(*this); }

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
  return DecodeMessage<Need>(payload, "request for chunks", [](const Need& need) {
    return need.signature.min_piece_size >= Signature::kLowestMinPieceSize &&
           need.signature.min_piece_size <= Signature::kHighestMinPieceSize &&
           need.signature.piece_hashes.size() <= Signature::kMaxPieceCount;
  });
}

Bytes Need::Encode() const { return EncodeFields(*this); }

Result<HistoryEntry> DecodeHistoryEntry(ByteView payload) {
  return DecodeMessage<HistoryEntry>(payload, "commit",
                                     [](const HistoryEntry& entry) { return IsValidId(entry.id); });
}

Bytes EncodeHistoryEntry(const HistoryEntry& entry) { return EncodeFields(entry); }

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
