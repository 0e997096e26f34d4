#pragma once

#include "transfer/destination.h"
#include "transfer/manifest.h"
#include "transfer/publisher.h"

namespace vantage::transfer {

// The last step of a transfer, after the sender has confirmed its version. Publishes the remaining
// entries, compares the destination with `manifest`, reports or deletes the entries that `manifest`
// lacks, and syncs everything. On success the destination matches `manifest`, except for the
// entries in `summary.failures`. Of those, `omitted_count` leave the tree whole.
Result<> CommitTransfer(const Destination& destination, const Entry& root_entry, Manifest& manifest,
                        Publisher& publisher, Summary& summary, uint64_t omitted_count);

// Repeats what follows DestinationOptions::commit_callback for the tree `root`. Returns false if
// that is not possible, as while the tree has a staging directory.
Result<bool> FinishInterruptedCommit(const Directory& root, const Entry& root_entry);

}  // namespace vantage::transfer
