#pragma once

// The messages of the file transfer protocol. docs/transfer.md specifies it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage::transfer {

inline constexpr std::string_view kServiceName = "vantage-share";
inline constexpr uint8_t kProtocolVersion = 1;
// Names with this prefix hold partial data. They are never transferred.
inline constexpr std::string_view kStagingPrefix = ".vantage-partial-";

inline constexpr size_t kMaxChunkSize = size_t{128} << 10;
// A lone file of at most this size travels in its entry, which saves a round trip.
inline constexpr size_t kMaxInlineSize = size_t{64} << 10;
// The sender lists at most this many entries beyond the last one that it has finished.
inline constexpr size_t kEntryWindowSize = 16'384;
// Below PATH_MAX, because the kernel resolves each path whole.
inline constexpr size_t kMaxPathSize = 4000;
// The sender keeps one descriptor open per level.
inline constexpr size_t kMaxDirectoryDepth = 128;

enum class MessageType : uint8_t {
  kRequest = 1,
  kError = 2,
  // From the sender.
  kEntry = 3,
  kTotals = 4,
  kChunk = 5,
  kDigest = 6,
  // From the receiver.
  kSkip = 7,
  kNeed = 8,
  kDone = 9,
};

enum class Operation : uint8_t { kGet = 0, kPut = 1 };

struct Request {
  Operation operation = Operation::kGet;
  std::string share;
  // Relative to the share.
  std::string path;
  // The name of the uploaded file or directory; empty for kGet.
  std::string source_name;

  static Result<Request> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Request&) const = default;
};

struct FileTime {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  bool operator==(const FileTime&) const = default;
};

// A directory's entries lie between its kDirectory and its kDirectoryEnd.
enum class EntryType : uint8_t { kFile = 0, kDirectory = 1, kDirectoryEnd = 2, kSymlink = 3 };

struct Entry {
  EntryType type = EntryType::kFile;
  // One path component. Empty for the root and for kDirectoryEnd.
  std::string name;
  // Permission bits only.
  uint16_t mode = 0;
  FileTime modification_time;
  uint64_t size = 0;
  // A symlink's target, or an inline file's bytes followed by their digest.
  std::string content;

  static Result<Entry> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Entry&) const = default;
};

// The payload of kTotals (all regular files) and of kDone (the unchanged ones).
struct FileCounts {
  uint64_t file_count = 0;
  uint64_t byte_count = 0;

  static Result<FileCounts> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const FileCounts&) const = default;
};

// The payload of kNeed: the size of the prefix that the receiver already holds.
Result<uint64_t> DecodeOffset(ByteView payload);
Bytes EncodeOffset(uint64_t offset);

// True for one path component other than ".", ".." and a staging directory's name.
bool IsValidName(std::string_view name);
// Fails unless a symlink at `path` in a tree stays in that tree, whatever its other symlinks are.
Result<> CheckSymlinkTarget(std::string_view path, std::string_view target);
// Appends `name` to `directory`. Either may be empty.
std::string JoinPath(std::string_view directory, std::string_view name);

tl::unexpected<Error> MakeProtocolError(std::string_view problem);

}  // namespace vantage::transfer
