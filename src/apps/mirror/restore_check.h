#pragma once

#include "mirror/source_state.h"

namespace vantage::transfer {

// Returns the path of an entry in which `source`, the manifest of `offered`, differs from `copy`
// although nobody has written it after `time_ns`. An entry that only `copy` has counts only with
// `checks_deletions`.
Result<std::optional<std::string>> FindUnpublishedEntry(const Manifest& copy,
                                                        const Manifest& source,
                                                        const Publication& offered,
                                                        uint64_t time_ns, bool checks_deletions);

}  // namespace vantage::transfer
