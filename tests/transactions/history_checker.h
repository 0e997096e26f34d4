#pragma once

// Checks what the clients of a simulation have seen, without any knowledge of the stored format.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transfer/transaction.h"

namespace vantage::transfer {

// The content of each entry by its path in the share. That of a directory is kDirectoryContent,
// and that of a symlink starts with kSymlinkPrefix.
using Tree = std::map<std::string, std::string>;
inline constexpr const char* kDirectoryContent = "/";
inline constexpr std::string_view kSymlinkPrefix = "->";

// Returns the entries at or below `path`.
Tree GetSubtree(const Tree& tree, const std::string& path);
std::string FormatTree(const Tree& tree);

struct Request {
  std::string path;
  // The entries at or below `path`. Empty for a read.
  Tree source;
  bool deletes_extra_entries = false;
  Precondition precondition = Precondition::kUnchanged;
  // For Precondition::kVersion.
  Tree expected;
  bool is_download = false;
  // It fails after it has observed its destination.
  bool has_unreadable_source = false;
};

enum class Outcome : uint8_t { kSucceeded, kFailed, kUnknown };

struct Operation {
  Request request;
  Outcome outcome = Outcome::kUnknown;
  std::string error;
  Tree read_result;
  // In a logical clock. The destination has been observed by `observation_time`.
  uint64_t start_time = 0;
  uint64_t observation_time = UINT64_MAX;
  uint64_t end_time = UINT64_MAX;
};

// True if some order that respects real time explains every result. In it, a failed write has no
// effect, and a successful one has its whole effect once, with its precondition satisfied. A write
// with an unknown outcome may also make entries unreadable until another write replaces them.
// Any write may create its missing parent as a step of its own.
bool IsLinearizable(const Tree& initial, const std::vector<Operation>& operations);

// Returns a file that the share had at first or that a successful write put there, and that is in
// none of the `accessible` trees.
std::optional<std::string> FindLostFile(const Tree& initial,
                                        const std::vector<Operation>& operations,
                                        const std::vector<Tree>& accessible);

}  // namespace vantage::transfer
