#include "mirror/path_trace.h"

#include <algorithm>

#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The kernel's limit for one path. The source has been opened, so more mean that its path changes.
constexpr int kMaxSymlinkCount = 40;

Result<> AppendLookups(const Directory& share_root, const std::string& path, PathTrace& trace) {
  if (path.starts_with('/')) {
    trace.resolved_path.clear();
  }
  for (const std::string_view name : SplitPath(path)) {
    if (name == "..") {
      trace.resolved_path = GetParentPath(trace.resolved_path);
      continue;
    }
    Entry entry{.path = JoinPath(trace.resolved_path, name)};
    ASSIGN_OR_RETURN(const FileStatus status, share_root.GetChildStatus(entry.path));
    entry.time_s = status.modification_time.seconds;
    entry.time_ns = status.modification_time.nanoseconds;
    if (status.type != FileType::kSymlink) {
      entry.type = status.type == FileType::kDirectory ? EntryType::kDirectory : EntryType::kFile;
      trace.resolved_path = trace.entries.emplace_back(entry).path;
      continue;
    }
    if (std::ranges::count(trace.entries, EntryType::kSymlink, &Entry::type) >= kMaxSymlinkCount) {
      return MakeChangedFileError(share_root.GetDisplayPath(entry.path));
    }
    entry.type = EntryType::kSymlink;
    ASSIGN_OR_RETURN(entry.text, share_root.ReadSymlink(entry.path));
    trace.entries.push_back(entry);
    RETURN_IF_ERROR(AppendLookups(share_root, entry.text, trace));
  }
  return {};
}

}  // namespace

Result<PathTrace> PathTrace::Resolve(const Directory& share_root, const std::string& path) {
  PathTrace trace;
  return AppendLookups(share_root, path, trace).map([&] { return std::move(trace); });
}

}  // namespace vantage::transfer
