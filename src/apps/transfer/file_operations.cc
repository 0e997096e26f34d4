#include "transfer/file_operations.h"

#include <algorithm>

#include "base/text.h"
#include "io/mount_table.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr size_t kCopyBufferSize = size_t{256} << 10;
// For a stored record, which has about 100 bytes for each entry of a tree.
constexpr uint64_t kMaxRecordSize = uint64_t{1} << 31;

// Repeats `call` with full access for the owners of `directories`, and restores their modes.
Result<> RepeatWithAccess(const std::vector<const Directory*>& directories,
                          const std::function<Result<>()>& call) {
  std::vector<std::pair<const Directory*, uint16_t>> old_modes;
  for (const Directory* directory : directories) {
    if (const Result<FileStatus> status = directory->GetStatus();
        status && (status->mode & kOwnerBits) != kOwnerBits &&
        directory->SetAttributes(kOwnerBits, kOwnerBits)) {
      old_modes.emplace_back(directory, status->mode);
    }
  }
  Result<> result = call();
  for (const auto& [directory, mode] : old_modes) {
    // The caller must learn that `call` has taken effect.
    static_cast<void>(directory->SetAttributes(kOwnerBits, mode));
  }
  return result;
}

Result<> CallWithAccess(const Directory& directory, const std::function<Result<>()>& call) {
  const Result<> result = call();
  return HasFileError(result, FileError::kNoPermission) ? RepeatWithAccess({&directory}, call)
                                                        : result;
}

Result<> CopyContent(const File& input, const File& output, uint64_t size) {
  Bytes buffer(std::min<uint64_t>(kCopyBufferSize, size));
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    ASSIGN_OR_RETURN(const size_t read_size, input.Read(offset, buffer));
    RETURN_IF_ERROR(output.Write(offset, ByteView(buffer).first(read_size)));
  }
  return {};
}

}  // namespace

Result<DirectoryPointer> CreateDirectory(const Directory& parent, const std::string& name,
                                         uint16_t mode) {
  RETURN_IF_ERROR(CallWithAccess(parent, [&] { return parent.CreateDirectory(name, mode); }));
  ASSIGN_OR_RETURN(DirectoryPointer directory, parent.OpenDirectory(name));
  // A default ACL may have narrowed the mode.
  RETURN_IF_ERROR(directory->SetAttributes(kPermissionBits, mode));
  return directory;
}

Result<> RenameEntry(const Directory& parent, const std::string& name, const Directory& new_parent,
                     const std::string& new_name, RenameMode mode) {
  const auto rename = [&] { return parent.Rename(name, new_parent, new_name, mode); };
  if (Result<> result = rename(); !HasFileError(result, FileError::kNoPermission)) {
    return result;
  }
  // Moving a directory writes its entry "..".
  std::vector<const Directory*> directories = {&parent, &new_parent};
  const std::array moved = {parent.OpenDirectory(name), new_parent.OpenDirectory(new_name)};
  for (const Result<DirectoryPointer>& directory : moved) {
    if (directory) {
      directories.push_back(directory->get());
    }
  }
  return RepeatWithAccess(directories, rename);
}

Result<> RemoveEntry(const Directory& parent, const std::string& name, bool is_directory) {
  const Result<> result = CallWithAccess(parent, [&] { return parent.Remove(name, is_directory); });
  return HasFileError(result, FileError::kNotFound) ? Result<>() : result;
}

Result<> RemoveTree(const Directory& parent, const std::string& name) {
  ASSIGN_OR_RETURN(const auto directory, AllowMissing(parent.OpenDirectory(name)));
  if (directory) {
    ASSIGN_OR_RETURN(const auto children, (*directory)->ListChildren());
    for (const DirectoryEntry& child : children) {
      RETURN_IF_ERROR(RemoveTree(**directory, child.name));
    }
  }
  return RemoveEntry(parent, name, directory.has_value());
}

Result<DirectoryPointer> CreateDirectories(const Directory& base, const std::string& path,
                                           bool is_synced) {
  Result<DirectoryPointer> directory = base.OpenDirectory(path);
  if (!HasFileError(directory, FileError::kNotFound) || GetParentPath(path) == path) {
    return directory;
  }
  ASSIGN_OR_RETURN(const DirectoryPointer parent,
                   CreateDirectories(base, GetParentPath(path), is_synced));
  if (const std::string name = GetFileName(path); !name.empty()) {
    const Result<> result = parent->CreateDirectory(name, std::nullopt);
    RETURN_IF_ERROR(HasFileError(result, FileError::kExists) ? Result<>() : result);
  }
  RETURN_IF_ERROR(is_synced ? parent->Sync() : Result<>());
  return base.OpenDirectory(path);
}

Result<DirectoryPointer> OpenNearestDirectory(const Directory& base, const std::string& path) {
  Result<DirectoryPointer> directory = base.OpenDirectory(path);
  return HasFileError(directory, FileError::kNotFound) && GetParentPath(path) != path
             ? OpenNearestDirectory(base, GetParentPath(path))
             : directory;
}

Result<std::string> ResolvePath(const Directory& base, const std::string& path) {
  const Result<DirectoryPointer> directory = base.OpenDirectory(path);
  const std::string name = GetFileName(path);
  if (!HasFileError(directory, FileError::kNotFound) || GetParentPath(path) == path) {
    return directory.and_then(&Directory::ResolvePath);
  }
  ASSIGN_OR_RETURN(const std::string parent_path, ResolvePath(base, GetParentPath(path)));
  return name == ".." ? GetParentPath(parent_path) : JoinPath(parent_path, name == "." ? "" : name);
}

Result<> CopyTree(const Directory& parent, const std::string& name, const Directory& new_parent,
                  const std::string& new_name) {
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  if (status.type == FileType::kSymlink) {
    ASSIGN_OR_RETURN(const std::string target, parent.ReadSymlink(name));
    return new_parent.CreateSymlink(new_name, target, status.modification_time);
  }
  std::shared_ptr<const FileHandle> copy;
  if (status.type == FileType::kDirectory) {
    ASSIGN_OR_RETURN(const DirectoryPointer input, parent.OpenDirectory(name));
    ASSIGN_OR_RETURN(const auto children, input->ListChildren());
    ASSIGN_OR_RETURN(const auto output, CreateDirectory(new_parent, new_name, kOwnerBits));
    for (const DirectoryEntry& child : children) {
      RETURN_IF_ERROR(CopyTree(*input, child.name, *output, child.name));
    }
    copy = output;
  } else if (status.type == FileType::kFile) {
    ASSIGN_OR_RETURN(const FilePointer input, parent.OpenFile(name, OpenMode::kReadOwn));
    ASSIGN_OR_RETURN(const FilePointer output, new_parent.OpenFile(new_name, OpenMode::kCreate));
    RETURN_IF_ERROR(CopyContent(*input, *output, status.size));
    copy = output;
  } else {
    // A special file has no content.
    return {};
  }
  RETURN_IF_ERROR(copy->SetAttributes(kPermissionBits, status.mode, status.modification_time));
  return copy->Sync();
}

Result<Bytes> ReadFile(const Directory& parent, const std::string& name) {
  ASSIGN_OR_RETURN(const FilePointer file, parent.OpenFile(name, OpenMode::kRead));
  ASSIGN_OR_RETURN(const FileStatus status, file->GetStatus());
  if (status.type != FileType::kFile || status.size > kMaxRecordSize) {
    return MakeError(ErrorCode::kIo, "{} is no regular file of at most max_size={}",
                     QuoteText(file->GetDisplayPath()), kMaxRecordSize);
  }
  Bytes content(status.size);
  ASSIGN_OR_RETURN(const size_t size, file->Read(0, content));
  content.resize(size);
  return content;
}

Result<> CreateFile(const Directory& parent, const std::string& name, ByteView content,
                    bool is_synced) {
  const auto write = [&](const FilePointer& file) -> Result<> {
    RETURN_IF_ERROR(file->Write(0, content));
    RETURN_IF_ERROR(file->SetAttributes(kPermissionBits, 0644));
    return is_synced ? file->Sync() : Result<>();
  };
  return parent.OpenFile(name, OpenMode::kCreate).and_then(write).or_else([&](const Error&) {
    static_cast<void>(parent.Remove(name, /*is_directory=*/false));
  });
}

Result<> WriteFile(const Directory& parent, const std::string& name, ByteView content) {
  const std::string temporary_name = name + ".new";
  RETURN_IF_ERROR(RemoveEntry(parent, temporary_name, /*is_directory=*/false));
  RETURN_IF_ERROR(CreateFile(parent, temporary_name, content, /*is_synced=*/true));
  RETURN_IF_ERROR(parent.Rename(temporary_name, parent, name, RenameMode::kReplace));
  return parent.Sync();
}

Result<std::vector<DirectoryPointer>> ListAncestors(const Directory& directory,
                                                    const Directory* last) {
  ASSIGN_OR_RETURN(FileStatus last_status, last != nullptr ? last->GetStatus() : FileStatus{});
  std::vector<DirectoryPointer> ancestors;
  FileStatus child_status;
  for (Result<DirectoryPointer> next = directory.OpenDirectory("");
       !HasFileError(next, FileError::kNoPermission); next = ancestors.back()->OpenParent()) {
    RETURN_IF_ERROR(next);
    ASSIGN_OR_RETURN(const FileStatus status, (*next)->GetStatus());
    if (!ancestors.empty() && status.IsSameInode(child_status) &&
        status.mount_id == child_status.mount_id) {
      break;
    }
    ancestors.push_back(*next);
    if (last != nullptr && status.IsSameInode(last_status)) {
      break;
    }
    child_status = status;
  }
  return ancestors;
}

bool ContainsPath(FileSystem& file_system, const FileStatus& status,
                  const std::filesystem::path& path) {
  for (const std::filesystem::path& alias : ListPathAliases(path)) {
    std::filesystem::path ancestor;
    for (const std::filesystem::path& component : alias) {
      if (const auto other = InspectDirectory(file_system, ancestor /= component);
          other && other->IsSameInode(status)) {
        return true;
      }
    }
  }
  return false;
}

Result<FileStatus> InspectDirectory(FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.OpenRoot(path.generic_string(), path.string(), Confinement::kNone)
      .and_then(&Directory::GetStatus);
}

FileTime ToFileTime(FileSystem::Time time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.time_since_epoch().count(), static_cast<uint32_t>((time - seconds).count())};
}

FileSystem::Time FromFileTime(FileTime time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return FileSystem::Time(
      std::chrono::seconds(std::clamp(time.seconds, -kMaxSeconds, kMaxSeconds)) +
      std::chrono::nanoseconds(time.nanoseconds));
}

}  // namespace vantage::transfer
