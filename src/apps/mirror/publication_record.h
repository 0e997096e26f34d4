#pragma once

#include "config/config.h"
#include "mirror/source_state.h"

namespace vantage::transfer {

// The publication that the copy of a mirror has. Only the thread of that mirror writes it.
struct PublicationRecord {
  // Recorded before its transfer begins, so that a crash leaves no copy newer than its record.
  struct Update {
    Publication publication;
    // While LocalCopy::ComputeMetadataDigest() returns this, the update has changed nothing.
    std::optional<Sha256Digest> old_metadata_digest;

    bool operator==(const Update&) const = default;
  };

  // The SHARE/PATH of the mirror's `from`, which has one order at all nodes.
  std::string source_path;
  std::optional<Publication> publication;
  std::optional<Update> update;
  // The file is from a backup, so the copy can be newer.
  bool is_restored = false;

  // Also reads the format of release 0.3.0.
  static Result<PublicationRecord> Decode(ByteView payload);
  Bytes Encode() const;

  // Fails if the file is damaged. The record can be of an earlier `from`.
  static Result<PublicationRecord> Load(const MirrorConfig& mirror,
                                        const std::filesystem::path& state_directory);
  Result<> Store(const MirrorConfig& mirror, const std::filesystem::path& state_directory) const;

  // Returns a publication that is at least as recent as the copy, if there is one.
  const Publication* GetUpperBound() const;

  bool operator==(const PublicationRecord&) const = default;
};

}  // namespace vantage::transfer
