#pragma once

// A transaction waits for an earlier, overlapping one, its "predecessor", and may then replace what
// that has committed. It adopts exactly those changes, so any other one remains a conflict.

#include <map>
#include <string>

#include "transfer/commit_plan.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// In a transaction's directory: its announcement, for the transactions that it could not tell.
inline constexpr const char* kChangesName = "changes";

// Announces what `transaction` has changed, and the `start_time` of its command: to the later
// transactions that overlap `destination`, and in kChangesName.
Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        FileSystem::Time start_time);

class PredecessorList {
 public:
  // Notes that the transaction to `destination` waits for `other`.
  void AddPredecessor(const Destination& destination, const TransactionDirectory& other);

  // Adds the announced changes to the observation: those of the commands that started before
  // `start_time`, which is that of this one, and of the awaited ones that started just after it.
  Result<> AdoptCommits(Destination& destination, const TransactionDirectory& transaction,
                        FileSystem::Time start_time) const;

 private:
  struct Predecessor {
    // Absolute.
    std::string home_path;
    // Its kChangesName, for a download. The handle outlives the deletion of that directory.
    FilePointer changes_file;
  };

  // By ID.
  std::map<std::string, Predecessor> predecessors_;
};

}  // namespace vantage::transfer
