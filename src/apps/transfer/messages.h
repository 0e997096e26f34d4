#pragma once

// The messages of the file transfer protocol. docs/transfer-protocol.md specifies it.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/units.h"
#include "crypto/hash.h"

namespace vantage::transfer {

inline constexpr std::string_view kServiceName = "vantage-share";
inline constexpr uint8_t kProtocolVersion = 2;
// Names with this prefix hold partial data. They are never transferred.
inline constexpr std::string_view kStagingPrefix = ".vantage-partial-";

// Only the last chunk of a file may be smaller than kMinChunkSize.
inline constexpr size_t kMinChunkSize = size_t{32} << 10;
inline constexpr size_t kMaxChunkSize = size_t{256} << 10;
inline constexpr size_t kMaxPayloadSize = size_t{1} << 20;
inline constexpr size_t kMaxSegmentChunkCount = 64;
// Limits on the segments that the sender has listed but not yet served, and on their file bytes.
inline constexpr size_t kMaxWindowSegmentCount = 16'384;
inline constexpr uint64_t kMaxWindowSize = uint64_t{1} << 30;
// The receiver sends no further signature while those of the window have this many pieces.
inline constexpr size_t kMaxWindowPieceCount = size_t{1} << 19;
// Below PATH_MAX, because the kernel resolves each path whole.
inline constexpr size_t kMaxPathSize = 4000;
// The sender keeps one descriptor open per level.
inline constexpr size_t kMaxDirectoryDepth = 128;
inline constexpr size_t kMaxExcludePatternCount = 256;
inline constexpr size_t kMaxExcludePatternSize = 512;

enum class MessageType : uint8_t {
  kRequest = 1,
  kError = 2,
  // From the sender.
  kHeader = 3,
  kEntry = 4,
  kSegment = 5,
  kChunk = 6,
  kDelta = 7,
  kEnd = 8,
  // From the receiver.
  kAccept = 9,
  kNeed = 10,
  kDone = 11,
  // The server's query and the client's answer, only if Request::has_extensions.
  kAgeQuery = 12,
  kAge = 13,
  // From the sender of a tree, with a message: these two replace the last listed file's remaining
  // segments, and the oldest needed chunk. That file fails.
  kFileError = 14,
  kChunkError = 15,
  // From the server.
  kWaiting = 128,
  kWorking = 129,
  // Before the refusal of a kGet.
  kSourceIsFile = 130,
};
// A message of this type or a higher one is optional: a peer that does not know it skips it.
inline constexpr uint8_t kFirstOptionalMessageType = 128;

enum class Operation : uint8_t { kGet = 0, kPut = 1, kList = 2 };

struct Request {
  Operation operation = Operation::kGet;
  std::string share;
  // Relative to the share.
  std::string path;
  // kPut: the name of the uploaded file or directory.
  std::string source_name;
  // kPut: random, and the same in every attempt of one command.
  std::string transfer_id;
  // kGet: the Header::version of an earlier attempt. Valid if `is_resumed`.
  Sha256Digest version{};
  // An earlier attempt received kHeader (kGet) or kAccept (kPut).
  bool is_resumed = false;
  // kGet: the client has no data that it could reuse.
  bool is_destination_empty = false;
  // kPut: entries that the source lacks are deleted.
  bool deletes_extra_entries = false;
  std::vector<std::string> exclude_patterns;
  // kPut: an earlier attempt received kWaiting.
  bool has_waited = false;
  // The client knows the types 12 to 15. So does a server that sends kAgeQuery.
  bool has_extensions = false;
  // kPut: a digest of the source's absolute path. Zeros from a client of 0.2.0.
  Sha256Digest source_path_digest{};

  static constexpr size_t kTransferIdSize = 32;

  static Result<Request> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Request&) const = default;
};

// The payload of kAge.
struct UploadAge {
  // Since the upload's first attempt began, including any suspend.
  Duration elapsed_time{};
  bool is_retry = false;

  static Result<UploadAge> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const UploadAge&) const = default;
};

struct FileTime {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  bool operator==(const FileTime&) const = default;
};

enum class EntryType : uint8_t {
  kFile = 0,
  // A directory's entries lie between its kDirectory and its kDirectoryEnd.
  kDirectory = 1,
  kDirectoryEnd = 2,
  kSymlink = 3,
  // Exists, but cannot be transferred.
  kUnavailable = 4,
};

struct Entry {
  EntryType type = EntryType::kFile;
  // One path component. Empty for the root and for kDirectoryEnd.
  std::string name;
  // Permission bits only.
  uint16_t mode = 0;
  FileTime modification_time;
  uint64_t size = 0;
  // The target of a kSymlink, or the error message of a kUnavailable.
  std::string content;
  // A kUnavailable that no transfer carries: a special file, or a symlink that can leave the tree.
  bool is_unsupported = false;

  static Result<Entry> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Entry&) const = default;
};

// The sender's first message.
struct Header {
  Entry root;
  // A digest of the source's metadata, by which a later attempt recognizes the same version.
  Sha256Digest version{};
  // Totals of the regular files.
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  // kGet: Request::path without symlinks, which a later attempt requests.
  std::string resolved_path;
  // kGet: the server is newer than 0.2.0.
  bool has_extensions = false;
  // kGet: Request::path names the same entry after each "NAME/.." is removed from its text.
  bool matches_lexical_path = false;

  // True if every chunk follows its segment without a kNeed, which saves a round trip.
  bool IsPushed(bool is_destination_empty) const;

  static Result<Header> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Header&) const = default;
};

struct Chunk {
  uint32_t size = 0;
  Sha256Digest digest{};

  static Chunk FromContent(ByteView content);

  bool operator==(const Chunk&) const = default;
};

// Consecutive chunks of one file: kMaxSegmentChunkCount of them, or fewer at the file's end.
struct Segment {
  std::vector<Chunk> chunks;

  uint64_t GetSize() const;
  // A file's digest starts as zeros, and is extended by each of its segments in order.
  void ExtendFileDigest(Sha256Digest& file_digest) const;

  static Result<Segment> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Segment&) const = default;
};

// Describes old data of the receiver, to which a kDelta may refer. See delta.h.
struct Signature {
  static constexpr size_t kLowestMinPieceSize = 256;
  static constexpr size_t kHighestMinPieceSize = 2048;
  static constexpr size_t kMaxPieceCount = 32'768;

  size_t min_piece_size = kLowestMinPieceSize;
  std::vector<uint64_t> piece_hashes;

  bool operator==(const Signature&) const = default;
};

// The receiver's answer to a segment.
struct Need {
  // Bit N is set if the receiver lacks the chunk with index N.
  uint64_t chunk_mask = 0;
  Signature signature;

  bool HasChunk(size_t index) const { return (chunk_mask >> index & 1) != 0; }

  static Result<Need> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Need&) const = default;
};

// Counts every item, and keeps the first kMaxItemCount.
struct TruncatedList {
  static constexpr size_t kMaxItemCount = 100;

  uint64_t total_count = 0;
  std::vector<std::string> items;

  void AddItem(std::string item);

  bool operator==(const TruncatedList&) const = default;
};

// The payload of kDone.
struct Summary {
  uint64_t unchanged_file_count = 0;
  // The destination's entries that the source lacks. A directory counts once and ends with "/".
  TruncatedList extra_paths;
  // An error message for each entry that was not transferred or deleted.
  TruncatedList failures;
  // For each tree that stays incomplete although nothing failed, an entry that an unfinished
  // transfer has written or deleted in it.
  TruncatedList unfinished_paths;

  // Returns an error that lists `failures`, if there are any.
  Result<> CheckFailures() const;

  static Result<Summary> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Summary&) const = default;
};

// True for one path component other than ".", ".." and a staging directory's name.
bool IsValidName(std::string_view name);
// Fails unless a symlink at `path` in a tree stays in that tree, whatever its other symlinks are.
Result<> CheckSymlinkTarget(std::string_view path, std::string_view target);
Result<> CheckExcludePatterns(const std::vector<std::string>& patterns);
// Fails for a pattern that release 0.2.0 may match differently, so that one side would delete what
// the other excludes.
Result<> CheckPatternsForOldPeer(const std::vector<std::string>& patterns);
// Appends `name` to `directory`. Either may be empty.
std::string JoinPath(std::string_view directory, std::string_view name);

tl::unexpected<Error> MakeProtocolError(std::string_view problem);

}  // namespace vantage::transfer
