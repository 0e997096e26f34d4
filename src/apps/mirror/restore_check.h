#pragma once

#include "mirror/source_state.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {

// Returns the type and digest of a file or symlink, and with `has_mode` a file's mode. A directory
// differs only by its entries.
std::optional<Snapshot> DescribeEntry(const Entry& entry, bool has_mode);
// Returns that for each entry.
Result<SnapshotTable> DescribeEntries(const Manifest& manifest, bool has_modes);

// Returns the path of an entry in which `source`, the manifest of `offered`, differs from `copy`, a
// result of DescribeEntries(), although nobody has written it after `time_ns`. With
// `checks_deletions`, that includes each entry that only `copy` has, because a deletion has no
// time.
Result<std::optional<std::string>> FindUnpublishedEntry(const SnapshotTable& copy,
                                                        const Manifest& source,
                                                        const Publication& offered,
                                                        uint64_t time_ns, bool checks_deletions);

}  // namespace vantage::transfer
