#include "transfer/transaction_search.h"

#include <algorithm>
#include <span>

#include "transfer/file_operations.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// A displaced tree starts one level below its transaction's home.
constexpr size_t kMaxSearchDepth = 4 * kMaxDirectoryDepth;

std::optional<std::string> ReplacePrefix(std::string_view path, std::string_view prefix,
                                         std::string_view new_prefix) {
  const std::optional<std::string> suffix = GetRelativePath(path, prefix);
  return suffix ? std::optional(JoinPath(new_prefix, *suffix)) : std::nullopt;
}

std::string JoinNames(std::span<const std::string_view> names) {
  std::string path;
  for (const std::string_view name : names) {
    path = JoinPath(path, name);
  }
  return path;
}

// For a record that lacks it. A history is in an ancestor of the home, so its location ends with
// the first names of the home's path.
size_t InferHistoryDepth(std::span<const std::string_view> location_names,
                         std::span<const std::string_view> home_names) {
  size_t depth = std::min(location_names.size(), home_names.size());
  while (!std::ranges::equal(location_names.last(depth), home_names.first(depth))) {
    --depth;
  }
  return depth;
}

// `location` is the path in the share of the transaction's home, or of its history's parent.
PathMapping ComputeMapping(const TransactionDirectory& transaction, const std::string& location) {
  std::vector<std::string_view> share_names = SplitPath(location);
  std::vector<std::string_view> record_names = SplitPath(transaction.GetRecord().home_path);
  std::optional<uint16_t> history_depth;
  if (transaction.IsInHistory()) {
    history_depth = transaction.GetRecord().history_depth.value_or(
        InferHistoryDepth(share_names, record_names));
    record_names.resize(std::min<size_t>(record_names.size(), *history_depth));
  }
  while (!share_names.empty() && !record_names.empty() &&
         share_names.back() == record_names.back()) {
    share_names.pop_back();
    record_names.pop_back();
  }
  return {JoinNames(share_names), JoinNames(record_names), history_depth};
}

// Searches the share, or a displaced tree whose paths `mapping` translates.
struct TransactionSearch {
  Result<> VisitTree(const Directory& root, size_t depth) const {
    const std::optional<std::string> start_path = GetRelativePath(mapping.share_prefix, path)
                                                      ? mapping.record_prefix
                                                      : mapping.ToRecordPath(path);
    if (!start_path) {
      return {};
    }
    // No path from the opened directory follows a symlink. A share need not be readable.
    ASSIGN_OR_RETURN(const auto opened, FindDirectory(root, ""));
    const Directory& tree = opened ? **opened : root;
    ASSIGN_OR_RETURN(const auto directory, FindDirectory(tree, *start_path));
    RETURN_IF_ERROR(directory ? VisitDescendants(*directory, *start_path, depth) : Result<>());
    if (!directory && depth == 0) {
      // A path that this user may not read is an error.
      RETURN_IF_ERROR(OpenNearestDirectory(tree, *start_path));
    }
    for (std::string location = *start_path; !location.empty();) {
      location = GetParentPath(location);
      ASSIGN_OR_RETURN(const auto ancestor, FindDirectory(tree, location));
      RETURN_IF_ERROR(ancestor ? VisitHome(*ancestor, location, depth) : Result<>());
    }
    return {};
  }

  Result<> VisitDescendants(const DirectoryPointer& directory, const std::string& location,
                            size_t depth) const {
    ASSIGN_OR_RETURN(const auto children, directory->ListChildren());
    bool has_reserved_name = false;
    for (const DirectoryEntry& child : children) {
      has_reserved_name |= IsReservedName(child.name);
      if (child.is_directory && !IsReservedName(child.name) && depth < kMaxSearchDepth) {
        ASSIGN_OR_RETURN(const auto found, FindDirectory(*directory, child.name));
        RETURN_IF_ERROR(found ? VisitDescendants(*found, JoinPath(location, child.name), depth + 1)
                              : Result<>());
      }
    }
    return has_reserved_name ? VisitHome(directory, location, depth) : Result<>();
  }

  // Visits the transactions for which `directory` is the home, and then those in its history.
  Result<> VisitHome(const DirectoryPointer& directory, const std::string& location,
                     size_t depth) const {
    const std::string share_location = mapping.ToSharePath(location).value_or("");
    const auto visit_with_displaced = [&](TransactionDirectory& transaction) -> Result<> {
      const TransactionRecord& record = transaction.GetRecord();
      const TransactionSearch inner{file_system, path, visit,
                                    ComputeMapping(transaction, share_location)};
      const bool is_searched =
          record.is_upload && !record.displaces_no_transaction && depth < kMaxSearchDepth;
      ASSIGN_OR_RETURN(
          const auto tree,
          is_searched ? FindDirectory(transaction.GetDirectory(), kDisplacedName) : std::nullopt);
      const Result<> result = tree ? inner.VisitTree(**tree, depth + 1) : Result<>();
      // It can expire meanwhile.
      RETURN_IF_ERROR(HasFileError(result, FileError::kNotFound) ? Result<>() : result);
      return visit(transaction, inner.mapping);
    };
    RETURN_IF_ERROR(TransactionDirectory::VisitAll(file_system, directory, visit_with_displaced));
    ASSIGN_OR_RETURN(const auto history, FindDirectory(*directory, kHistoryName));
    return history ? TransactionDirectory::VisitAll(file_system, *history, visit_with_displaced,
                                                    /*is_history=*/true)
                   : Result<>();
  }

  FileSystem& file_system;
  // In the share.
  const std::string& path;
  const TransactionVisitor& visit;
  PathMapping mapping;
};

}  // namespace

std::optional<std::string> PathMapping::ToRecordPath(std::string_view share_path) const {
  return ReplacePrefix(share_path, share_prefix, record_prefix);
}

std::optional<std::string> PathMapping::ToSharePath(std::string_view record_path) const {
  return ReplacePrefix(record_path, record_prefix, share_prefix);
}

Result<> VisitTransactions(FileSystem& file_system, const Directory& share, const std::string& path,
                           const TransactionVisitor& visit) {
  return TransactionSearch{file_system, path, visit, {}}.VisitTree(share, 0);
}

Result<std::optional<DirectoryPointer>> FindDirectory(const Directory& parent,
                                                      const std::string& path) {
  Result<DirectoryPointer> directory = parent.OpenDirectory(path);
  return HasFileError(directory, FileError::kNoPermission) ? std::nullopt
                                                           : AllowMissing(std::move(directory));
}

}  // namespace vantage::transfer
