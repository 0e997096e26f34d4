#pragma once

#include <string>

#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// Deletes the entries that a transaction has displaced, as far as they match `expected`.
struct DisplacedEntryRemover {
  // Returns true if the entry is gone.
  Result<bool> RemoveExpected(const DirectoryPointer& parent_pointer, const std::string& name,
                              const std::string& path) const;

  // Another transaction's data in a displaced directory is deleted by that transaction's rules.
  Result<> RemoveReserved(const DirectoryPointer& parent, const std::string& name) const;

  // The sweep of a share reaches it there, and applies its own retention.
  Result<> RemoveTransaction(TransactionDirectory& other) const;

  FileSystem& file_system;
  const SnapshotTable& expected;
  bool compares_inodes = false;
};

}  // namespace vantage::transfer
