#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "transfer/destination.h"
#include "transfer/marker.h"

namespace vantage::transfer {

enum class ChangeKind : uint8_t {
  kCreate,
  kReplace,
  kDelete,
  // The entry has another spelling of the name, on a file system that treats both as equal.
  kRespell,
};

// A change of one child of an existing directory, with everything in that child.
struct Change {
  ChangeKind kind = ChangeKind::kCreate;
  std::string name;
  // For kRespell.
  std::string old_name;

  bool HasNewEntry() const { return kind == ChangeKind::kCreate || kind == ChangeKind::kReplace; }
  bool operator==(const Change&) const = default;
};

// The difference between a destination and a manifest. Paths are relative to the home.
struct CommitPlan {
  // These four are by the path of a directory.
  std::map<std::string, std::vector<Change>> changes;
  // The children whose failure leaves it incomplete.
  std::map<std::string, std::vector<std::string>> failed_names;
  // The markers that this commit makes obsolete.
  std::multimap<std::string, Marker> covered_markers;
  // Reserved entries without a meaning, such as the partial data of earlier releases.
  std::multimap<std::string, std::string> garbage;
  // The directories that an earlier attempt of this transaction has left marked.
  std::set<std::string> marked_directories;
  // The displaced directories that have a reserved name in them.
  std::set<std::string> displaced_homes;
  // Directories to delete once the changes have emptied them, children first.
  std::vector<std::string> emptied_directories;
  // Files that keep their content, but get a new mode or time.
  std::vector<std::string> attribute_changes;
  // By TransactionDirectory::GetDisplacedPath().
  SnapshotTable displaced;
  // The validated files that have several hard links, by GetStampKey().
  SnapshotTable linked_files;
  Summary summary;
};

// Which files with an unchanged stamp are hashed again. A stamp can miss a write.
enum class RehashScope : uint8_t { kNone, kDisplaced, kAll };

struct PlanOptions {
  std::string transaction_id;
  // As TransactionRecord::home_path.
  std::string home_path;
  // The owner that the file system reports for this user's files.
  uint32_t owner_id = 0;
  Precondition precondition = Precondition::kUnchanged;
  // An earlier attempt may have stopped between the two renames that replace an entry.
  bool accepts_missing_entries = false;
  RehashScope rehash_scope = RehashScope::kNone;
  // Called for each directory before its children are inspected.
  std::function<Result<>(const Directory& directory, const std::string& path)> check_lock;
};

// Identifies a state of an inode. The result is no path of an entry.
std::string GetStampKey(const Snapshot& snapshot);

// Walks the destination. Fails with kConflict if an entry in the scope violates the precondition,
// and otherwise updates the observation.
Result<CommitPlan> ComputePlan(Destination& destination, const Manifest& manifest,
                               const PlanOptions& options);

// Visits the entries that `plan` creates, parents first.
Result<> VisitNewEntries(const Destination& destination, const Manifest& manifest,
                         const CommitPlan& plan, const Manifest::Visitor& visit);

}  // namespace vantage::transfer
