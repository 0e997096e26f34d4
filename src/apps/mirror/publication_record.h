#pragma once

#include "config/config.h"
#include "mirror/source_state.h"

namespace vantage::transfer {

// The latest publication that a mirror has accepted. It orders the states of several offices.
struct PublicationRecord {
  // The mirror's `from`, and the node that published `identity` there.
  std::string source;
  std::string node;
  SourceIdentity identity;
  uint64_t time_ns = 0;
  // As Publication::origin, but `node` instead of an empty name.
  std::string origin;
  // The versions that the mirror had before `identity`, oldest first.
  std::vector<Version> replaced_versions;

  static Result<PublicationRecord> Decode(ByteView payload);
  Bytes Encode() const;

  // Returns a record without a node if `mirror` has none for its `from`.
  static Result<PublicationRecord> Load(const MirrorConfig& mirror,
                                        const std::filesystem::path& state_directory);
  Result<> Store(const MirrorConfig& mirror, const std::filesystem::path& state_directory) const;

  // Returns the record after `next_node` has offered `next`, or nothing if that is not known to be
  // at least as recent. Each change at `node` is, which includes a rollback. Only `origin` can
  // return to one of `replaced_versions`.
  std::optional<PublicationRecord> ComputeSuccessor(const std::string& next_node,
                                                    const Publication& next) const;

  bool operator==(const PublicationRecord&) const = default;
};

}  // namespace vantage::transfer
