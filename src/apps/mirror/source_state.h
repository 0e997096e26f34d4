#pragma once

// What a node tells the mirrors of one of its paths. docs/internals/transfer-protocol.md specifies
// it.

#include <optional>
#include <string>
#include <string_view>

#include "transfer/messages.h"

namespace vantage::transfer {

inline constexpr std::string_view kWatchServiceName = "vantage-watch";

// Equal on every node that has the same content.
struct SourceIdentity {
  Version version{};
  // Covers the modes of the files and the entries that cannot be transferred, unlike the version.
  Sha256Digest attribute_digest{};

  static Result<SourceIdentity> FromManifest(const Version& version, const Manifest& manifest);

  bool operator==(const SourceIdentity&) const = default;
};

// What a path has at one node. The times count from 1970.
struct Publication {
  SourceIdentity identity;
  // The latest modification of a file or symlink in the source or on its path. A copy keeps these
  // times, so a version that reaches an office late does not appear new.
  uint64_t time_ns = 0;
  // When the node first found `identity`, which is after the change that produced it.
  uint64_t scan_time_ns = 0;
  // The node that published it, if this node offers its own mirror. Otherwise empty.
  std::string origin;
  // See LoadStorageId(). Zero for a part of a mirror, which is offered only once it is filled.
  uint64_t storage_id = 0;

  bool operator==(const Publication&) const = default;
};

// The payload of kSourceState. It has neither field during the first scan.
struct SourceState {
  std::optional<Publication> publication;
  // Why the source cannot be read.
  std::string problem;

  static Result<SourceState> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const SourceState&) const = default;
};

}  // namespace vantage::transfer
