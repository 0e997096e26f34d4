#pragma once

#include <string>

#include "transfer/commit_plan.h"
#include "transfer/committer.h"

namespace vantage::transfer {

// Decides whether a transaction may change its destination. It waits for the locks of others,
// unless it holds locks itself: that could be a deadlock, so it fails with kOverloaded instead.
class Validator {
 public:
  // `transaction` is null in a dry run, which ignores locks. `committer` is null without locks.
  Validator(Destination& destination, const TransactionDirectory* transaction,
            const Committer* committer)
      : destination_(destination),
        options_(destination.options),
        transaction_(transaction),
        committer_(committer) {}

  // With the locks of the result's directories, this is the instant at which a commit takes effect.
  Result<CommitPlan> Validate(const Manifest& manifest, RehashScope rehash_scope) const;

  // Fails unless the requested path still leads to the home, and the transaction has not moved.
  Result<> CheckIdentity() const;
  // Checks Precondition::kAbsent and kVersion.
  Result<> CheckWholeDestination() const;
  // The same, unless the manifest may show that this transfer repeats an interrupted commit.
  Result<> CheckBeforeManifest() const;
  // Succeeds once `directory`, at `path` in the home, has no other transaction's lock. With
  // `child_name`, a lock counts only if its owner changes that child.
  Result<> CheckLock(const Directory& directory, const std::string& path, bool may_wait,
                     const std::string& child_name = "") const;

 private:
  Result<> CheckAncestorLocks() const;
  // Visits, locked, this member's interrupted commits that had the same destination and condition.
  Result<> VisitInterruptedCommits(
      const std::function<Result<>(const TransactionDirectory&)>& visit) const;
  // Returns a plan that completes one of those, if that had the version of `manifest`.
  Result<std::optional<CommitPlan>> PlanRepetition(const Manifest& manifest,
                                                   PlanOptions plan_options) const;

  Destination& destination_;
  const TransactionOptions& options_;
  const TransactionDirectory* const transaction_;
  const Committer* const committer_;
};

// Before a conditional commit, stores what lets a repetition of its command complete it.
Result<> SaveCondition(const Destination& destination, TransactionDirectory& transaction);

// Lets colliding transactions retry at different times.
void SleepRandomly(FileSystem& file_system, int attempt_count = 1);

}  // namespace vantage::transfer
