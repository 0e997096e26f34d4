#include "transactions/memory_file_system.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <ranges>

#include "file_system/activity.h"
#include "transfer/file_operations.h"
#include "transfer/manifest.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint16_t kOwnerWriteBit = 0200;

tl::unexpected<Error> MakeFileError(FileError file_error, std::string_view path) {
  return tl::unexpected(
      Error{.code = ErrorCode::kIo,
            .message = fmt::format("file_error={} path={}", static_cast<int>(file_error), path),
            .file_error = file_error});
}

bool IsDirectory(const NodePointer& node) {
  return node && node->data.status.type == FileType::kDirectory;
}

// Returns the entry with its stored spelling, or with `name` and no node.
MemoryDisk::Link FindLink(const NodePointer& directory, const std::string& name) {
  for (const auto& [child_name, child] : directory->children) {
    if (directory->volume.ignores_case ? boost::iequals(child_name, name) : child_name == name) {
      return {directory, child_name, child};
    }
  }
  return {directory, name, nullptr};
}

void SetLink(const NodePointer& directory, const std::string& name, const NodePointer& node) {
  if (node) {
    directory->children[name] = node;
    node->parent = directory;
  } else {
    directory->children.erase(name);
  }
}

template <typename Interface>
class MemoryHandle : public Interface {
 public:
  MemoryHandle(MemoryFileSystem& process, NodePointer node, std::string display_path)
      : Interface(std::move(display_path)),
        process_(process),
        disk_(process.GetDisk()),
        node_(std::move(node)) {}

  Result<FileStatus> GetStatus() const override {
    return process_.BeginCall(false).map([this] { return node_->data.status; });
  }
  VolumeTraits GetVolumeTraits() const override { return node_->volume.traits; }

  Result<std::string> ResolvePath() const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    std::string resolved_path = "/deleted";
    VisitNodes(disk_.root, "/", [&](const std::string& path, const MemoryNode& node) {
      resolved_path = &node == node_.get() ? path : resolved_path;
    });
    return resolved_path;
  }

  Result<> SetAttributes(uint16_t mask, uint16_t mode,
                         std::optional<FileTime> time) const override {
    return process_.BeginCall(true).map([&] {
      FileStatus& status = node_->data.status;
      status.mode ^= (status.mode ^ mode) & mask;
      status.modification_time = time.value_or(status.modification_time);
      status.change_time = disk_.GetNextTime();
    });
  }

  Result<> Sync(SyncScope scope) const override {
    CheckInvariant(scope != SyncScope::kVolume || GetVolumeTraits().is_native,
                   "only a native file system is synced whole");
    return process_.BeginCall(true).map([&] { disk_.Sync(node_, scope); });
  }

 protected:
  Result<> ReserveSpace(uint64_t size) const {
    return disk_.capacity != UINT64_MAX && disk_.ComputeUsedSize() + size > disk_.capacity
               ? MakeFileError(FileError::kNoSpace, this->GetDisplayPath())
               : Result<>();
  }

  MemoryFileSystem& process_;
  MemoryDisk& disk_;
  const NodePointer node_;
};

class MemoryFile final : public MemoryHandle<File> {
 public:
  using MemoryHandle::MemoryHandle;

  Result<size_t> Read(uint64_t offset, MutableByteView buffer) const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    const std::string& content = node_->data.content;
    return content.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(),
                        std::min<uint64_t>(offset, content.size()));
  }

  Result<> Write(uint64_t offset, ByteView bytes) const override {
    RETURN_IF_ERROR(process_.BeginCall(true));
    return Resize(std::max<uint64_t>(node_->data.content.size(), offset + bytes.size())).map([&] {
      node_->data.content.replace(offset, bytes.size(), AsText(bytes));
    });
  }

  Result<> Truncate(uint64_t size) const override {
    return process_.BeginCall(true).and_then([&] { return Resize(size); });
  }
  void StartWriteback() const override {}
  Result<> FlushWrites(bool /*evicts_cache*/) const override { return process_.BeginCall(false); }
  WriterPresence DetectWriters() const override { return WriterPresence::kUnknown; }

 private:
  Result<> Resize(uint64_t size) const {
    auto& [status, content] = node_->data;
    RETURN_IF_ERROR(size > status.size ? ReserveSpace(size - status.size) : Result<>());
    content.resize(status.size = size);
    status.modification_time = status.change_time = disk_.GetNextTime();
    return {};
  }
};

class MemoryDirectory final : public MemoryHandle<Directory> {
 public:
  using MemoryHandle::MemoryHandle;

  Result<DirectoryPointer> OpenDirectory(const std::string& path) const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    ASSIGN_OR_RETURN(const NodePointer node, Resolve(path, FileType::kDirectory));
    return std::make_shared<MemoryDirectory>(process_, node, GetDisplayPath(path));
  }

  Result<DirectoryPointer> OpenParent() const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    const NodePointer parent = node_->parent.lock();
    return std::make_shared<MemoryDirectory>(process_, parent ? parent : node_,
                                             GetDisplayPath(".."));
  }

  Result<FilePointer> OpenFile(const std::string& path, OpenMode mode) const override {
    RETURN_IF_ERROR(mode == OpenMode::kCreate
                        ? Create(path, FileType::kFile, 0600).map([](const auto&) {})
                        : process_.BeginCall(false));
    ASSIGN_OR_RETURN(const NodePointer node, Resolve(path, FileType::kFile));
    if (mode == OpenMode::kReadWrite && (node->data.status.mode & kOwnerWriteBit) == 0) {
      return MakeFileError(FileError::kNoPermission, GetDisplayPath(path));
    }
    return std::make_shared<MemoryFile>(process_, node, GetDisplayPath(path));
  }

  Result<std::vector<DirectoryEntry>> ListChildren() const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    std::vector<DirectoryEntry> children;
    for (const auto& [name, child] : node_->children) {
      if (disk_.planted_fault != PlantedFault::kLocksAreNotShared ||
          GetContainerKind(name) != ContainerKind::kLock) {
        children.push_back({name, IsDirectory(child)});
      } else if (name.ends_with(GetLockSuffix())) {
        children.push_back({name.substr(0, name.rfind('#')), true});
      }
    }
    return children;
  }

  Result<FileStatus> GetChildStatus(const std::string& name) const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    return Resolve(name, std::nullopt).map([](const NodePointer& node) {
      return node->data.status;
    });
  }

  Result<std::string> ReadSymlink(const std::string& name) const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    return Resolve(name, FileType::kSymlink).map([](const auto& node) {
      return node->data.content;
    });
  }

  Result<> CreateDirectory(const std::string& name, std::optional<uint16_t> mode) const override {
    return Create(name, FileType::kDirectory, mode.value_or(0755)).map([](const auto&) {});
  }

  Result<> CreateSymlink(const std::string& name, const std::string& target,
                         FileTime time) const override {
    return Create(name, FileType::kSymlink, 0777).map([&](const NodePointer& node) {
      node->data.content = target;
      node->data.status.modification_time = time;
      node->durable_data = node->data;
    });
  }

  Result<> Rename(const std::string& name, const Directory& new_parent, const std::string& new_name,
                  RenameMode mode) const override {
    RETURN_IF_ERROR(process_.BeginCall(true));
    ASSIGN_OR_RETURN(const MemoryDisk::Link from, FindWritableLink(name));
    ASSIGN_OR_RETURN(const MemoryDisk::Link to,
                     static_cast<const MemoryDirectory&>(new_parent).FindWritableLink(new_name));
    if (const std::optional<FileError> error = CheckRename(from, to, mode)) {
      return MakeFileError(*error, GetDisplayPath(name));
    }
    const bool keeps_target = mode == RenameMode::kExchange &&
                              disk_.planted_fault != PlantedFault::kExchangeDestroysOldEntry;
    NodePointer returned = keeps_target ? to.node : nullptr;
    if (mode == RenameMode::kExchange && !keeps_target) {
      returned = std::make_shared<MemoryNode>(*to.node);
      std::ranges::fill(returned->data.content, '\0');
    }
    disk_.ChangeLinks({{from.directory, from.name, returned}, {to.directory, to.name, from.node}});
    return {};
  }

  Result<> Remove(const std::string& name, bool is_directory) const override {
    RETURN_IF_ERROR(process_.BeginCall(true));
    ASSIGN_OR_RETURN(const MemoryDisk::Link link, FindWritableLink(name));
    if (!link.node || IsDirectory(link.node) != is_directory) {
      return MakeFileError(IsDirectory(link.node) ? FileError::kOther : FileError::kNotFound,
                           GetDisplayPath(name));
    }
    if (!link.node->children.empty()) {
      return MakeFileError(FileError::kExists, GetDisplayPath(name));
    }
    link.node->data.status.link_count = 0;
    disk_.ChangeLinks({{link.directory, link.name, nullptr}});
    return {};
  }

  std::string DescribeInheritance() const override { return ""; }

  Result<uint64_t> GetAvailableSize() const override {
    return process_.BeginCall(false).map(
        [this] { return disk_.capacity - std::min(disk_.capacity, disk_.ComputeUsedSize()); });
  }

  Result<bool> TryLock() const override {
    RETURN_IF_ERROR(process_.BeginCall(false));
    const auto holder = node_->lock_holder.lock();
    if (holder && holder != lock_ && !disk_.dead_processes.contains(node_->lock_process)) {
      return false;
    }
    node_->lock_holder = lock_;
    node_->lock_process = process_.GetProcess();
    return true;
  }

 private:
  static std::optional<FileError> CheckRename(const MemoryDisk::Link& from,
                                              const MemoryDisk::Link& to, RenameMode mode) {
    if (from.directory->data.status.device != to.directory->data.status.device) {
      return FileError::kCrossVolume;
    }
    if (!from.node || (mode == RenameMode::kExchange && !to.node)) {
      return FileError::kNotFound;
    }
    if (to.node && mode != RenameMode::kExchange &&
        (mode != RenameMode::kReplace || IsDirectory(to.node))) {
      return FileError::kExists;
    }
    if (mode == RenameMode::kExchange && !from.directory->volume.supports_exchange) {
      return FileError::kUnsupported;
    }
    const auto is_read_only = [&](const NodePointer& node) {
      return IsDirectory(node) && from.directory != to.directory &&
             (node->data.status.mode & kOwnerWriteBit) == 0;
    };
    return is_read_only(from.node) || is_read_only(to.node)
               ? std::optional(FileError::kNoPermission)
               : std::nullopt;
  }

  std::string GetLockSuffix() const { return fmt::format("#{}", process_.GetProcess()); }

  MemoryDisk::Link FindChild(const NodePointer& directory, const std::string& name) const {
    const bool is_private = disk_.planted_fault == PlantedFault::kLocksAreNotShared &&
                            GetContainerKind(name) == ContainerKind::kLock;
    return FindLink(directory, is_private ? name + GetLockSuffix() : name);
  }

  Result<NodePointer> Resolve(const std::string& path, std::optional<FileType> type) const {
    NodePointer node = node_;
    if (!path.empty()) {
      const Result<NodePointer> parent = Resolve(GetParentPath(path), FileType::kDirectory);
      node = parent ? FindChild(*parent, GetFileName(path)).node : nullptr;
    }
    if (!node && disk_.planted_fault == PlantedFault::kRevocationDoesNotFence &&
        GetContainerKind(GetParentPath(path)) == ContainerKind::kLock) {
      for (const auto& [name, child] : node_->children) {
        node = node ? node : FindLink(child, GetFileName(path)).node;
      }
    }
    if (!node || type.value_or(node->data.status.type) != node->data.status.type) {
      return MakeFileError(FileError::kNotFound, GetDisplayPath(path));
    }
    return node;
  }

  Result<MemoryDisk::Link> FindWritableLink(const std::string& name) const {
    ASSIGN_OR_RETURN(const NodePointer parent, Resolve(GetParentPath(name), FileType::kDirectory));
    if (parent->data.status.link_count == 0) {
      return MakeFileError(FileError::kNotFound, GetDisplayPath(name));
    }
    if ((parent->data.status.mode & kOwnerWriteBit) == 0) {
      return MakeFileError(FileError::kNoPermission, GetDisplayPath(name));
    }
    return FindChild(parent, GetFileName(name));
  }

  Result<NodePointer> Create(const std::string& name, FileType type, uint16_t mode) const {
    RETURN_IF_ERROR(process_.BeginCall(true));
    ASSIGN_OR_RETURN(MemoryDisk::Link link, FindWritableLink(name));
    RETURN_IF_ERROR(link.node ? MakeFileError(FileError::kExists, GetDisplayPath(name))
                              : ReserveSpace(1));
    link.node = disk_.CreateNode(*link.directory, type, mode);
    disk_.ChangeLinks({link});
    return link.node;
  }

  const std::shared_ptr<const void> lock_ = std::make_shared<int>();
};

}  // namespace

void VisitNodes(const NodePointer& node, const std::string& path,
                const std::function<void(const std::string& path, MemoryNode& node)>& visit) {
  visit(path, *node);
  for (const auto& [name, child] : node->children) {
    VisitNodes(child, JoinPath(path, name), visit);
  }
}

MemoryDisk::MemoryDisk(uint64_t seed, VolumeOptions volume)
    : root(std::make_shared<MemoryNode>()), random(seed) {
  root->data.status = {.type = FileType::kDirectory, .mode = 0755};
  Mount(*root, volume);
}

NodePointer MemoryDisk::CreateNode(const MemoryNode& parent, FileType type, uint16_t mode) {
  const FileTime now = GetNextTime();
  const MemoryNode::Data data{{.type = type,
                               .mode = mode,
                               .modification_time = now,
                               .change_time = now,
                               .device = parent.data.status.device,
                               .inode = ++inode_count_,
                               .mount_id = parent.data.status.mount_id}};
  return std::make_shared<MemoryNode>(MemoryNode{data, data, parent.volume});
}

void MemoryDisk::Mount(MemoryNode& node, VolumeOptions volume) {
  node.volume = volume;
  node.data.status.device = node.data.status.mount_id = ++inode_count_;
}

FileTime MemoryDisk::GetNextTime() { return ToFileTime(time += 1us); }

void MemoryDisk::ChangeLinks(std::vector<Link> links) {
  Update& update = journal_.emplace_back(Update{std::move(links)});
  for (const auto& [directory, name, node] : update.links) {
    update.old_nodes.push_back(FindLink(directory, name).node);
    SetLink(directory, name, node);
    directory->data.status.modification_time = GetNextTime();
    if (node) {
      node->data.status.change_time = GetNextTime();
    }
  }
}

// An update needs the earlier ones of the same entry, the creation of its directory, and, to remove
// a directory, the updates that emptied it.
bool MemoryDisk::Update::DependsOn(const Update& earlier) const {
  for (const Link& link : links) {
    for (const Link& earlier_link : earlier.links) {
      const bool is_removal = links.size() == 1 && old_nodes[0] == earlier_link.directory;
      const bool is_creation = earlier.links.size() == 1 && earlier_link.node == link.directory;
      if (is_removal || is_creation ||
          (link.directory == earlier_link.directory &&
           boost::iequals(link.name, earlier_link.name))) {
        return true;
      }
    }
  }
  return false;
}

void MemoryDisk::Persist(const std::function<bool(const Update& update)>& is_selected) {
  for (auto update = journal_.rbegin(); update != journal_.rend(); ++update) {
    update->is_durable =
        is_selected(*update) || std::any_of(journal_.rbegin(), update, [&](const Update& later) {
          return later.is_durable && later.DependsOn(*update);
        });
  }
  std::erase_if(journal_, std::mem_fn(&Update::is_durable));
}

void MemoryDisk::Sync(const NodePointer& node, SyncScope scope) {
  if (planted_fault == PlantedFault::kSyncHasNoEffect && process_count > 1) {
    return;
  }
  const uint64_t device = node->data.status.device;
  node->durable_data = node->data;
  if (scope == SyncScope::kVolume) {
    VisitNodes(root, "", [&](const std::string&, MemoryNode& other) {
      other.durable_data = other.data.status.device == device ? other.data : other.durable_data;
    });
  }
  Persist([&](const Update& update) {
    return std::ranges::any_of(update.links, [&](const Link& link) {
      return scope == SyncScope::kVolume ? link.directory->data.status.device == device
                                         : link.directory == node;
    });
  });
  if (const NodePointer parent = node->parent.lock(); parent && scope == SyncScope::kPath) {
    Sync(parent, scope);
  }
}

void MemoryDisk::LosePower() {
  const double survival_probability = random.DrawFraction() * random.DrawFraction();
  Persist([&](const Update&) { return random.DrawFraction() < survival_probability; });
  for (const Update& update : std::views::reverse(journal_)) {
    for (size_t index = update.links.size(); index-- > 0;) {
      SetLink(update.links[index].directory, update.links[index].name, update.old_nodes[index]);
    }
  }
  journal_.clear();
  VisitNodes(root, "", [&](const std::string&, MemoryNode& node) {
    node.data.status.link_count = 1;
    if (node.data.status.type == FileType::kFile &&
        node.data.content != node.durable_data.content) {
      // The stamp can survive without the content.
      std::ranges::fill(node.data.content, '\0');
    }
    if (node.data.status.type == FileType::kFile && random() % 2 == 0) {
      node.data = node.durable_data;
    }
    node.durable_data = node.data;
  });
  for (int process = 0; process < process_count; ++process) {
    dead_processes.insert(process);
  }
  ++boot_count;
  time += 30s;
}

uint64_t MemoryDisk::ComputeUsedSize() const {
  uint64_t size = 0;
  VisitNodes(root, "",
             [&](const std::string&, MemoryNode& node) { size += 1 + node.data.content.size(); });
  return size;
}

Result<DirectoryPointer> MemoryFileSystem::OpenRoot(const std::string& path,
                                                    std::string display_path,
                                                    Confinement /*confinement*/) {
  return MemoryDirectory(*this, disk_.root, std::move(display_path)).OpenDirectory(path);
}

void MemoryFileSystem::Sleep(std::chrono::nanoseconds duration) {
  if (on_sleep) {
    on_sleep(duration);
  } else {
    disk_.time += duration;
  }
}

// The activity is reported first, so that the call itself is one step.
Result<> MemoryFileSystem::BeginCall(bool is_write) {
  if (!HasCrashed()) {
    ReportActivity();
  }
  RETURN_IF_ERROR(on_call && !HasCrashed() ? on_call(is_write) : Result<>());
  return HasCrashed() ? MakeError(ErrorCode::kIo, "the process has crashed") : Result<>();
}

}  // namespace vantage::transfer
