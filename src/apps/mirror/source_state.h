#pragma once

// What a node tells the mirrors of one of its paths. docs/internals/transfer-protocol.md specifies
// it.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/messages.h"

namespace vantage::transfer {

inline constexpr std::string_view kWatchServiceName = "vantage-watch";
// An `any:` mirror asks each office for its state at least this often.
inline constexpr Duration kMaxSurveyInterval = 5min;
inline constexpr size_t kMaxPublicationFileSize = 16 * kMaxPathSize;

// Equal on every node that has the same content.
struct SourceIdentity {
  Version version{};
  // Covers the modes of the files and the entries that cannot be transferred, unlike the version.
  Sha256Digest attribute_digest{};

  static Result<SourceIdentity> FromManifest(const Version& version, const Manifest& manifest);

  bool operator==(const SourceIdentity&) const = default;
};

// One state of a path at its origin, which is the node where somebody has put it. A node that
// offers its own mirror passes the publication on. The times count from 1970.
struct Publication {
  static constexpr size_t kMaxAncestorCount = 64;

  SourceIdentity identity;
  // Empty in a SourceState that the origin itself sends.
  std::string origin_node;
  // SHARE/PATH.
  std::string origin_path;
  // The versions that the path had before, oldest first.
  std::vector<Version> ancestors;
  // Names the origin's history of one path and list of patterns, which has `ancestors`. It is zero
  // if a node that passes the publication on has made that list, or if that is unknown.
  uint64_t history_id = 0;
  // When the origin last had this state, by the ScanClock of its share. It is zero for a
  // publication from release 0.3.0.
  uint64_t scan_time_ns = 0;
  // When the origin first found this state, by its wall clock.
  uint64_t discovery_time_ns = 0;
  // The latest modification of a file in the source.
  uint64_t file_time_ns = 0;
  // As that, but also of the symlinks in the source and on its path.
  uint64_t change_time_ns = 0;
  // That of the origin's share, or zero if it is unknown. See LoadStorageId().
  uint64_t storage_id = 0;
  // The origin's last restore has lost no state with a scan time up to this. Zero if unknown.
  uint64_t backup_time_ns = 0;

  bool IsValid() const;
  // Raises the times to those of an entry of the source.
  void IncludeTimes(const FileStatus& status);
  void DropOldestAncestors();

  bool operator==(const Publication&) const = default;
};

// Zero for a time before 1970.
uint64_t ConvertToNs(const FileTime& time);
// Limited by the change time, because a modification time can be set to the future.
uint64_t GetModificationTimeNs(const FileStatus& status);
uint64_t ReadWallClockNs();

// The payload of kSourceState. It has neither field during the first scan.
struct SourceState {
  std::optional<Publication> publication;
  // Why the source cannot be read.
  std::string problem;
  // The publication is that of this node's mirror, which is failing.
  bool is_stale = false;

  static Result<SourceState> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const SourceState&) const = default;
};

}  // namespace vantage::transfer
