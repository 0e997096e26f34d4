#include "transfer/attribute_changes.h"

#include <fcntl.h>

#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

class AttributeComparator {
 public:
  explicit AttributeComparator(const Destination& destination)
      : root_(destination.GetDirectory()), staging_(destination.GetStaging()) {}

  Result<std::optional<ChangeType>> FindChange(const std::string& path, const Entry& entry) {
    ASSIGN_OR_RETURN(const auto status, root_.FindChild(path.empty() ? "." : path));
    if (!status || entry.type == EntryType::kSymlink) {
      return std::nullopt;
    }
    const bool is_file = entry.type == EntryType::kFile;
    const bool changes_mode =
        ((status->st_mode ^ entry.mode) & ACCESSPERMS & GetAppliedModeBits(*status)) != 0 &&
        SupportsModes();
    const bool changes_time =
        !path.empty() &&
        staging_.DistinguishesTimes(ToFileTime(status->st_mtim), entry.modification_time);
    if ((!changes_mode && !changes_time) || !MaySetAttributes(path, status->st_uid)) {
      return std::nullopt;
    }
    return is_file && changes_mode ? ChangeType::kWrite : ChangeType::kAttributes;
  }

 private:
  bool SupportsModes() {
    if (!supports_modes_) {
      supports_modes_ = staging_.SupportsModes();
    }
    return *supports_modes_;
  }

  // The staging directory shows which owner the file system reports for this user. For another
  // owner, O_NOATIME requires the same capability as a change of attributes.
  bool MaySetAttributes(const std::string& path, uid_t owner) const {
    const Result<struct stat> status = staging_.GetDirectory().InspectChild(".");
    return !status || status->st_uid == owner || root_.OpenFile(path, O_RDONLY | O_NOATIME);
  }

  const Directory& root_;
  const StagingDirectory& staging_;
  std::optional<bool> supports_modes_;
};

}  // namespace

Result<> VisitAttributeChanges(
    const Destination& destination, const Entry& root_entry, Manifest& manifest,
    const std::function<Result<>(const std::string& path, ChangeType type)>& visit) {
  AttributeComparator comparator(destination);
  const auto visit_if_changed = [&](const ManifestRecord& record) -> Result<> {
    ASSIGN_OR_RETURN(const auto type, comparator.FindChange(record.path, record.entry));
    return type ? visit(record.path, *type) : Result<>();
  };
  RETURN_IF_ERROR(visit_if_changed({.entry = root_entry}));
  RETURN_IF_ERROR(manifest.VisitUnchangedRecords(INT64_MAX, visit_if_changed));
  return manifest.VisitDirectories([&](const ManifestRecord& record) {
    return record.has_old_directory ? visit_if_changed(record) : Result<>();
  });
}

}  // namespace vantage::transfer
