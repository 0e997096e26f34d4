#pragma once

// Finds the transactions in a share, and where the paths of their records are in it today.

#include <functional>
#include <optional>
#include <string>

#include "file_system/file_system.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// A record's paths are relative to the root that its share had then. The directory that they call
// `record_prefix` is now at `share_prefix`. Both are empty unless the root or a directory has
// moved.
struct PathMapping {
  // Each returns nothing for a path that is not at or below its prefix.
  std::optional<std::string> ToRecordPath(std::string_view share_path) const;
  std::optional<std::string> ToSharePath(std::string_view record_path) const;

  std::string share_prefix;
  std::string record_prefix;
  // For a transaction in a history: TransactionRecord::history_depth, or its inferred value.
  std::optional<uint16_t> history_depth;
};

using TransactionVisitor =
    std::function<Result<>(TransactionDirectory& transaction, const PathMapping& mapping)>;

// Visits every transaction that may have changed something at or below `path`. A commit can
// displace a directory with transactions in it, such as a Btrfs subvolume with its history, so the
// search continues in the displaced trees. Such a transaction is visited before the one that
// displaced it.
Result<> VisitTransactions(FileSystem& file_system, const Directory& share, const std::string& path,
                           const TransactionVisitor& visit);

// Returns nothing for an entry that this user cannot open as a directory.
Result<std::optional<DirectoryPointer>> FindDirectory(const Directory& parent,
                                                      const std::string& path);

}  // namespace vantage::transfer
