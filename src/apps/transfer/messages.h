#pragma once

// The messages of the file transfer protocol. docs/internals/transfer-protocol.md specifies it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "transfer/content.h"
#include "transfer/history.h"
#include "transfer/manifest.h"
#include "transfer/transaction.h"

namespace vantage::transfer {

inline constexpr std::string_view kServiceName = "vantage-share";
inline constexpr uint8_t kProtocolVersion = 4;

// With this reason a reader that began alone resets its stream, and continues in the swarm.
inline constexpr std::string_view kSwarmResetReason = "continues with peers";

inline constexpr size_t kMaxPayloadSize = size_t{1} << 20;
// Limits on a receiver's unanswered kNeed messages, and on the pieces of their signatures.
inline constexpr size_t kMaxWindowSegmentCount = 16'384;
inline constexpr size_t kMaxWindowPieceCount = size_t{1} << 19;
inline constexpr size_t kMaxManifestChunkCount = 1024;
inline constexpr size_t kMaxIdSize = 64;
inline constexpr Duration kMaxCommandAge = 24h * 365 * 50;

// kRequest and kError have these values in every version, so that a refusal is understood.
enum class MessageType : uint8_t {
  kRequest = 1,
  kError = 2,
  // From the server.
  kAccept = 3,
  kWaiting = 4,
  kCommit = 5,
  // From the sender.
  kHeader = 6,
  kEntry = 7,
  kSegment = 8,
  kEnd = 9,
  kChunk = 10,
  kDelta = 11,
  kChunkError = 12,
  kEarlyData = 18,
  // From the receiver.
  kNeed = 13,
  kDone = 14,
  kManifestRequest = 16,
  kEarlyDataRequest = 17,
  // From either side.
  kCompressed = 15,
  // To a mirror.
  kSourceState = 41,
  kWorking = 128,
};
// A message of this type or a higher one is optional: a peer that does not know it skips it.
inline constexpr uint8_t kFirstOptionalMessageType = 128;

enum class Operation : uint8_t { kGet = 0, kPut = 1, kList = 2, kHistory = 3 };

struct Request {
  Operation operation = Operation::kGet;
  std::string share;
  // Relative to the share.
  std::string path;
  std::vector<std::string> exclude_patterns;
  // kGet: the commit whose displaced data is the source. kPut: the transaction that it resumes.
  std::string transaction_id;

  // These fields are for kPut.
  std::string source_name;
  bool is_tree = false;
  bool deletes_extra_entries = false;
  bool is_dry_run = false;
  Precondition precondition = Precondition::kUnchanged;
  Version expected_version{};
  uint16_t source_mode = 0;
  bool allows_empty_source = false;
  // As VolumeTraits::has_modes.
  bool source_has_modes = true;
  // As in Header.
  uint64_t command_age_us = 0;

  // For the kGet of a mirror. The server sends another version only with Header::scan_position.
  std::optional<Version> announced_version;

  static Result<Request> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Request&) const = default;
};

// The server has opened the source of a kGet, or observed the destination of a kPut.
struct Accept {
  // kPut, unless it is a dry run.
  std::string transaction_id;
  // The next four fields are for kGet. This is Request::path without symlinks.
  std::string resolved_path;
  bool is_tree = false;
  // Request::path names the same entry after each "NAME/.." is removed from its text.
  bool matches_lexical_path = true;
  uint16_t source_mode = 0;
  // kPut: an earlier attempt may have applied a part of the commit.
  bool is_recovering = false;

  static Result<Accept> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Accept&) const = default;
};

// Orders a state among those of its origin, as Publication::epoch_id and scan_time_ns do.
struct ScanPosition {
  uint64_t epoch_id = 0;
  uint64_t scan_time_ns = 0;

  bool operator==(const ScanPosition&) const = default;
};

// Precedes a manifest.
struct Header {
  Version version{};
  // Totals of the regular files.
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  // kPut: how long the command had run when it sent this. At most kMaxCommandAge.
  uint64_t command_age_us = 0;
  // kGet: the reader may join the version's swarm, which has these other members.
  bool allows_peers = false;
  uint64_t reader_count = 0;
  uint64_t holder_count = 0;
  // Unless it is empty, the manifest does not follow. A swarm has its messages, in these parts.
  std::vector<Chunk> manifest_chunks;
  // Set if the version is not the Request::announced_version.
  std::optional<ScanPosition> scan_position;

  static Result<Header> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Header&) const = default;
};

// The payload of kEntry.
struct ListedEntry {
  // The number of names in the entry's path.
  uint8_t depth = 0;
  // Its `path` has only the last name.
  Entry entry;

  static ListedEntry FromEntry(Entry entry);

  static Result<ListedEntry> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const ListedEntry&) const = default;
};

// Describes old data of the receiver, to which a kDelta may refer. See delta.h.
struct Signature {
  static constexpr size_t kLowestMinPieceSize = 256;
  static constexpr size_t kHighestMinPieceSize = 2048;
  static constexpr size_t kMaxPieceCount = 32'768;

  using PieceHash = std::array<uint8_t, 8>;

  uint16_t min_piece_size = kLowestMinPieceSize;
  std::vector<PieceHash> piece_hashes;

  bool operator==(const Signature&) const = default;
};

// Requests chunks of any segment of the manifest.
struct Need {
  Sha256Digest segment_digest{};
  // Bit N stands for the chunk with index N.
  uint64_t chunk_mask = 0;
  // For the sender's progress: the bytes that the receiver has found elsewhere since its last
  // kNeed.
  uint64_t reused_byte_count = 0;
  Signature signature;

  static Result<Need> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Need&) const = default;
};

// The payload of kCommit.
Result<HistoryEntry> DecodeHistoryEntry(ByteView payload);
Bytes EncodeHistoryEntry(const HistoryEntry& entry);

// True if the chunks of a source with this `root` follow its manifest without a kNeed.
bool IsPushed(const Entry& root);
// True if a retry would fail again, so that a transaction can be aborted.
bool IsPermanentError(const Error& error);
// Returns an error that lists the failures of `summary`, if there are any.
Result<> CheckFailures(const Summary& summary);
// True for a text that a transaction's ID could be.
bool IsValidId(std::string_view id);

}  // namespace vantage::transfer
