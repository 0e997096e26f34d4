#include "mirror/restore_check.h"

#include "transfer/result_macros.h"

namespace vantage::transfer {

Result<std::optional<std::string>> FindUnpublishedEntry(const Manifest& copy,
                                                        const Manifest& source,
                                                        const Publication& offered,
                                                        uint64_t time_ns, bool checks_deletions) {
  std::optional<std::string> path;
  // A directory differs only by its entries.
  const auto needs_comparison = [&](const Entry& entry) {
    return !path && (entry.type == EntryType::kFile || entry.type == EntryType::kSymlink) &&
           FindChangeTime(offered.changes, entry.path) <= time_ns;
  };
  const auto check_source_entry = [&](const Entry& entry) -> Result<> {
    // A time after the latest modification of the source has been set to the future.
    const uint64_t modification_time_ns = ConvertToNs({entry.time_s, entry.time_ns});
    if (!needs_comparison(entry) ||
        (modification_time_ns > time_ns && modification_time_ns <= offered.change_time_ns)) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::optional<Entry> old, copy.FindEntry(entry.path));
    if (!old || old->type != entry.type || old->digest != entry.digest || old->text != entry.text) {
      path = entry.path;
    }
    return {};
  };
  const auto check_copy_entry = [&](const Entry& entry) -> Result<> {
    if (needs_comparison(entry)) {
      ASSIGN_OR_RETURN(const std::optional<Entry> next, source.FindEntry(entry.path));
      path = next ? std::nullopt : std::optional(entry.path);
    }
    return {};
  };
  RETURN_IF_ERROR(source.VisitEntries(check_source_entry));
  RETURN_IF_ERROR(checks_deletions ? copy.VisitEntries(check_copy_entry) : Result<>());
  return path;
}

}  // namespace vantage::transfer
