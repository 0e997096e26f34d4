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

// A command started no later than this.
struct CommandStart {
  FileSystem::Time time;
  // As FileSystem::GetUptime(). It orders the commands of one boot even if the clock is set.
  Duration uptime{};
};

// Announces what `transaction` has changed, and the `start` of its command: to the later
// transactions that overlap `destination`, and in kChangesName.
Result<> AnnounceCommit(const Destination& destination, const TransactionDirectory& transaction,
                        const Manifest& manifest, const CommitPlan& plan,
                        const CommandStart& start);

class PredecessorList {
 public:
  // Notes that the transaction `id` to `destination` waits for `other`.
  void AddPredecessor(const Destination& destination, const std::string& id,
                      const TransactionDirectory& other);
  // Call it when the wait ends. Returns true if it has deleted a directory.
  bool CloseInboxes();

  // Makes the observation that of the `start` of this command. It then adds the
  // announced changes of the commands that started before, and of the awaited ones that started
  // just after it. `clock_leads` are as for Destination::DistrustChangesSince(): first the present
  // one, then those from before the clock was set.
  Result<> BackdateObservation(Destination& destination, const TransactionDirectory& transaction,
                               const CommandStart& start,
                               const std::vector<Duration>& clock_leads) const;

 private:
  struct Predecessor {
    // Absolute.
    std::string home_path;
    // Its kChangesName, for a download. The handle outlives the deletion of that directory.
    FilePointer changes_file;
    // Its announcement to an inbox.
    Bytes changes;
  };

  Result<> OpenInbox(const Destination& destination, const std::string& id,
                     const DirectoryPointer& home, const std::string& home_path);

  // By ID.
  std::map<std::string, Predecessor> predecessors_;
  // Where a download cannot keep a `changes_file`, a transaction's directory without files receives
  // the announcements in each predecessor's home. They are by the absolute path of that.
  std::map<std::string, TransactionDirectory> inboxes_;
};

}  // namespace vantage::transfer
