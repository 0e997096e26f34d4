#include "transfer/displaced_entry_remover.h"

#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/snapshot_match.h"

namespace vantage::transfer {

Result<bool> DisplacedEntryRemover::RemoveExpected(const DirectoryPointer& parent_pointer,
                                                   const std::string& name,
                                                   const std::string& path) const {
  const Directory& parent = *parent_pointer;
  RETURN_IF_ERROR(IsReservedName(name) ? RemoveReserved(parent_pointer, name) : Result<>());
  ASSIGN_OR_RETURN(const auto status, AllowMissing(parent.GetChildStatus(name)));
  if (!status || IsReservedName(name)) {
    return !status;
  }
  bool is_removable = true;
  if (status->type == FileType::kDirectory) {
    ASSIGN_OR_RETURN(const DirectoryPointer directory, parent.OpenDirectory(name));
    ASSIGN_OR_RETURN(const auto children, directory->ListChildren());
    for (const DirectoryEntry& child : children) {
      ASSIGN_OR_RETURN(const bool is_removed,
                       RemoveExpected(directory, child.name, JoinPath(path, child.name)));
      is_removable &= is_removed;
    }
  } else {
    ASSIGN_OR_RETURN(const auto snapshot, expected.FindSnapshot(path));
    ASSIGN_OR_RETURN(is_removable, MatchStamp(parent, name, *status, snapshot, compares_inodes));
    if (!is_removable && snapshot && snapshot->digest) {
      ASSIGN_OR_RETURN(is_removable, MatchContent(file_system, parent, name, *status, snapshot));
    }
  }
  RETURN_IF_ERROR(is_removable ? RemoveEntry(parent, name, status->type == FileType::kDirectory)
                               : Result<>());
  return is_removable;
}

Result<> DisplacedEntryRemover::RemoveReserved(const DirectoryPointer& parent,
                                               const std::string& name) const {
  if (name == kHistoryName) {
    ASSIGN_OR_RETURN(const DirectoryPointer history, parent->OpenDirectory(name));
    RETURN_IF_ERROR(TransactionDirectory::VisitAll(
        file_system, history, [this](auto& other) { return RemoveTransaction(other); }, true));
    const Result<> result = RemoveEntry(*parent, name, /*is_directory=*/true);
    return HasFileError(result, FileError::kExists) ? Result<>() : result;
  }
  ASSIGN_OR_RETURN(auto other, TransactionDirectory::Open(file_system, parent, name));
  if (other) {
    RETURN_IF_ERROR(other->CollectStages(*parent, /*keeps_markers=*/false));
    return RemoveTransaction(*other);
  }
  ASSIGN_OR_RETURN(const auto marker, ReadMarker(*parent, name));
  return marker && marker->kind != ContainerKind::kOld ? DeleteContainer(*parent, *marker, false)
                                                       : RemoveTree(*parent, name);
}

Result<> DisplacedEntryRemover::RemoveTransaction(TransactionDirectory& other) const {
  const Directory& directory = other.GetDirectory();
  ASSIGN_OR_RETURN(const auto displaced, AllowMissing(directory.GetChildStatus(kDisplacedName)));
  const auto is_empty = [](const DirectoryPointer& child) {
    return child->ListChildren().map([](const auto& children) { return children.empty(); });
  };
  const bool retains_data =
      other.GetRecord().is_upload && displaced &&
      !directory.OpenDirectory(kDisplacedName).and_then(is_empty).value_or(false);
  return retains_data ? Result<>() : other.Remove().map([](bool) {});
}

}  // namespace vantage::transfer
