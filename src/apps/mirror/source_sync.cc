#include "mirror/source_sync.h"

#include <spdlog/spdlog.h>

#include <map>
#include <semaphore>

#include "file_system/activity.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "mirror/path_trace.h"

namespace vantage::transfer {
namespace {

constexpr Duration kActivityInterval = 500ms;
// A sync shows no progress. Until this timeout it counts as I/O, and afterwards as a stall.
constexpr Duration kStallTimeout = 1min;

// Returns a handle on each mount, by its ID.
std::map<uint64_t, std::shared_ptr<const FileHandle>> OpenMounts(const Directory& share_root,
                                                                 const std::string& path,
                                                                 const Source& source,
                                                                 const Manifest& manifest) {
  std::map<uint64_t, std::shared_ptr<const FileHandle>> handles;
  const auto add_handle = [&](const Result<FilePointer>& file) {
    if (const Result<FileStatus> status = file.and_then(&File::GetStatus)) {
      handles.emplace(status->mount_id, *file);
    }
  };
  add_handle(source.OpenFile(""));
  for (const Entry& entry : PathTrace::Resolve(share_root, path).value_or(PathTrace()).entries) {
    add_handle(share_root.OpenFile(GetParentPath(entry.path), OpenMode::kRead));
  }
  if (const Result<std::string> root_path = source.GetRoot().ResolvePath()) {
    for (const auto& [mount_point, storage] : ListMountPoints(*root_path).value_or(MountPoints())) {
      const auto inner_path = GetRelativePath(mount_point.generic_string(), *root_path);
      if (inner_path && manifest.FindEntry(*inner_path).value_or(std::nullopt)) {
        add_handle(source.OpenFile(*inner_path));
      }
    }
  }
  return handles;
}

}  // namespace

void SyncSource(const Directory& share_root, const std::string& path, const Source& source,
                const Manifest& manifest) {
  const auto handles = OpenMounts(share_root, path, source, manifest);
  std::binary_semaphore end(0);
  const auto sync_mounts = [&](const std::stop_token&) {
    for (const auto& [mount_id, handle] : handles) {
      if (const Result<> status = handle->Sync(SyncScope::kVolume); !status) {
        spdlog::warn("a power loss can undo a publication: {}", status.error().message);
      }
    }
    end.release();
  };
  const std::jthread thread = TryStartThread(sync_mounts);
  if (!thread.joinable()) {
    sync_mounts({});
  }
  for (Duration time{}; time < kStallTimeout && !end.try_acquire_for(kActivityInterval);
       time += kActivityInterval) {
    ReportActivity();
  }
}

}  // namespace vantage::transfer
