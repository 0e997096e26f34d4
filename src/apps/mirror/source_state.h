#pragma once

// What a node tells the mirrors of one of its paths. docs/internals/transfer-protocol.md specifies
// it.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "mirror/change_list.h"
#include "transfer/fill_record.h"
#include "transfer/messages.h"

namespace vantage::transfer {

inline constexpr std::string_view kWatchServiceName = "vantage-watch";
// An `any:` mirror asks each office for its state at least this often.
inline constexpr Duration kMaxSurveyInterval = 5min;
inline constexpr size_t kMaxPublicationFileSize = 32 * kMaxPathSize;

// Equal on every node that has the same content.
struct SourceIdentity {
  Version version{};
  // Covers the modes of the files and the entries that cannot be transferred, unlike the version.
  Sha256Digest attribute_digest{};

  static Result<SourceIdentity> FromManifest(const Version& version, const Manifest& manifest);

  bool operator==(const SourceIdentity&) const = default;
};

// The scan times that one process has issued for a share, without a step of its wall clock.
struct Epoch {
  static constexpr size_t kMaxCount = 64;

  // Random.
  uint64_t id = 0;
  uint64_t last_scan_time_ns = 0;

  bool operator==(const Epoch&) const = default;
};

// Returns the latest Epoch::kMaxCount epochs of both lists that have a scan time, oldest first.
std::vector<Epoch> MergeEpochs(std::vector<Epoch> first, const std::vector<Epoch>& second);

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
  // This state follows those of the origin up to these scan times. A mirror adds the ones that the
  // origin has lost, once it has accepted the origin's state in their place.
  std::vector<Epoch> earlier_epochs;
  // Ends with the scan that first found this publication. Zero if that is unknown.
  Epoch discovery_epoch;
  ChangeList changes;
  // A restore may have set the modification times up to this.
  uint64_t reset_time_ns = 0;
  // When the origin's history began, which says nothing about the age of its first state.
  uint64_t history_start_time_ns = 0;
  // Names the copy of the nearest office that passes this on and has no `delete`, or is zero.
  // Whatever that copy lacks later under the same ID, the office's owner has deleted.
  uint64_t accumulating_copy_id = 0;
  // When the origin last had this state, by the ScanClock of its share. Both are zero for a
  // publication from release 0.3.0.
  uint64_t epoch_id = 0;
  uint64_t scan_time_ns = 0;
  // When the origin first found this state, by its wall clock.
  uint64_t discovery_time_ns = 0;
  // The latest modification of a file in the source.
  uint64_t file_time_ns = 0;
  // As that, but also of the symlinks in the source and on its path.
  uint64_t change_time_ns = 0;
  // That of the origin's share, or zero if it is unknown. See LoadStorageId().
  uint64_t storage_id = 0;

  bool IsValid() const;
  SourceStorage GetStorage() const;
  // True if the origin of both had the state of `other` at or before this one.
  bool Follows(const Publication& other) const;
  // The same for the last scan time of `epoch`.
  bool FollowsEpoch(const Epoch& epoch) const;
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
  // The publication is that of this node's mirror, which is failing. With a problem, the copy of
  // such a mirror lacks a part of its last update.
  bool is_stale = false;

  static Result<SourceState> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const SourceState&) const = default;
};

}  // namespace vantage::transfer
