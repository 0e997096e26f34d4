#pragma once

#include <map>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"

namespace vantage::transfer {

// Locks on those subdirectories of a tree that a bind mount also shows elsewhere. A user who
// reaches one there may be unable to search the tree's root, and so to test its staging directory.
class MountLocks {
 public:
  // Does not test the locks of other transfers.
  static Result<MountLocks> LockSubdirectories(const Directory& tree, const ExcludeList& excludes);

  bool IsEmpty() const { return directories_.empty(); }
  // Fails with kOverloaded if another transfer has locked one of these subdirectories, `directory`
  // or an ancestor of it, and this user cannot search all paths of the locked one.
  Result<> CheckOtherLocks(const Directory& directory) const;

 private:
  std::map<std::pair<dev_t, ino_t>, Directory> directories_;
};

}  // namespace vantage::transfer
