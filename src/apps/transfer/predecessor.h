#pragma once

// A transaction waits for an earlier, overlapping one, its "predecessor", and may then replace what
// that has committed. It adopts exactly those changes, so any other one remains a conflict.

#include "transfer/commit_plan.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// Tells the later transactions that overlap `destination` what `transaction` has changed, and the
// `start_time` of its command.
Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        FileSystem::Time start_time);

// Adds the announced changes to the observation, except those of a command that started clearly
// after `start_time`, which is that of this one.
Result<> AdoptAnnouncedCommits(Destination& destination, const TransactionDirectory& transaction,
                               FileSystem::Time start_time);

}  // namespace vantage::transfer
