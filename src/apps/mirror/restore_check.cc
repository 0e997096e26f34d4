#include "mirror/restore_check.h"

#include "transfer/result_macros.h"

namespace vantage::transfer {

std::optional<Snapshot> DescribeEntry(const Entry& entry, bool has_mode) {
  if (entry.type == EntryType::kFile) {
    return Snapshot{.digest = entry.digest,
                    .mode = has_mode ? std::optional(entry.mode) : std::nullopt};
  }
  if (entry.type == EntryType::kSymlink) {
    return Snapshot{.type = FileType::kSymlink, .digest = ComputeSha256(AsBytes(entry.text))};
  }
  return std::nullopt;
}

Result<SnapshotTable> DescribeEntries(const Manifest& manifest, bool has_modes) {
  SnapshotTable table;
  RETURN_IF_ERROR(manifest.VisitEntries([&](const Entry& entry) {
    const std::optional<Snapshot> snapshot = DescribeEntry(entry, has_modes);
    return snapshot ? table.PutSnapshot(entry.path, snapshot) : Result<>();
  }));
  return table;
}

Result<std::optional<std::string>> FindUnpublishedEntry(const SnapshotTable& copy,
                                                        const Manifest& source,
                                                        const Publication& offered,
                                                        uint64_t time_ns, bool checks_deletions) {
  std::optional<std::string> found_path;
  const auto check_source_entry = [&](const Entry& entry) -> Result<> {
    // A time after the latest modification of the source has been set to the future.
    const uint64_t modification_time_ns = ConvertToNs({entry.time_s, entry.time_ns});
    if (found_path ||
        (modification_time_ns > time_ns && modification_time_ns <= offered.change_time_ns)) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::optional<Snapshot> old, copy.FindSnapshot(entry.path));
    const std::optional<Snapshot> next = DescribeEntry(entry, old && old->mode);
    const ChangeScope scope = old ? ChangeScope::kEntries : ChangeScope::kAdditions;
    if (next && next != old && FindChangeTime(offered.changes, entry.path, scope) <= time_ns) {
      found_path = entry.path;
    }
    return {};
  };
  const auto check_copy_entry = [&](const std::string& path, const Snapshot&) -> Result<> {
    ASSIGN_OR_RETURN(const std::optional<Entry> next, source.FindEntry(path));
    if (!found_path && !next) {
      found_path = path;
    }
    return {};
  };
  RETURN_IF_ERROR(source.VisitEntries(check_source_entry));
  RETURN_IF_ERROR(checks_deletions ? copy.VisitSnapshots(check_copy_entry) : Result<>());
  return found_path;
}

}  // namespace vantage::transfer
