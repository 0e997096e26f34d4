#include "transfer/tree_walker.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <climits>

#include "base/text.h"

namespace vantage::transfer {

SourceEntry SourceEntry::FromStatus(std::string path, const struct stat& status) {
  Entry entry{.name = GetFileName(path),
              .mode = static_cast<uint16_t>(status.st_mode & 0777),
              .modification_time = ToFileTime(status.st_mtim)};
  if (S_ISREG(status.st_mode)) {
    entry.size = status.st_size;
  } else {
    entry.type = S_ISDIR(status.st_mode) ? EntryType::kDirectory : EntryType::kSymlink;
  }
  return {std::move(entry), std::move(path), status.st_ino, ToFileTime(status.st_ctim)};
}

bool SourceEntry::IsUnchanged(const struct stat& status) const {
  return S_ISREG(status.st_mode) && status.st_ino == inode &&
         static_cast<uint64_t>(status.st_size) == entry.size &&
         ToFileTime(status.st_mtim) == entry.modification_time &&
         ToFileTime(status.st_ctim) == change_time;
}

Result<SourceEntry> TreeWalker::ReadEntry() {
  if (!std::exchange(has_started_, true)) {
    return EnterDirectory("");
  }
  const Level& level = levels_.back();
  while (true) {
    errno = 0;
    const dirent* child = readdir(level.stream.get());
    if (child == nullptr && errno != 0) {
      return MakeFileError("list", root_.GetDisplayPath(level.path));
    }
    if (child == nullptr) {
      levels_.pop_back();
      return SourceEntry{.entry = {.type = EntryType::kDirectoryEnd}};
    }
    if (IsValidName(child->d_name)) {
      return DescribeChild(dirfd(level.stream.get()), child->d_name,
                           JoinPath(level.path, child->d_name));
    }
  }
}

Result<SourceEntry> TreeWalker::DescribeChild(int parent, const char* name, std::string path) {
  if (path.size() > kMaxPathSize || levels_.size() > kMaxDirectoryDepth) {
    return MakeError(ErrorCode::kIo, "path {} exceeds max_path_size={} or max_depth={}",
                     QuoteText(path), kMaxPathSize, kMaxDirectoryDepth);
  }
  struct stat status;
  if (fstatat(parent, name, &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeFileError("inspect", root_.GetDisplayPath(path));
  }
  if (S_ISDIR(status.st_mode)) {
    return EnterDirectory(std::move(path));
  }
  if (S_ISREG(status.st_mode)) {
    return SourceEntry::FromStatus(std::move(path), status);
  }
  if (!S_ISLNK(status.st_mode)) {
    return MakeError(ErrorCode::kIo, "{} is not a regular file, directory or symlink",
                     QuoteText(root_.GetDisplayPath(path)));
  }
  std::string target(PATH_MAX, '\0');
  const ssize_t target_size = readlinkat(parent, name, target.data(), target.size());
  if (target_size < 0) {
    return MakeFileError("read symlink", root_.GetDisplayPath(path));
  }
  SourceEntry link = SourceEntry::FromStatus(std::move(path), status);
  link.entry.content = target.substr(0, target_size);
  return CheckSymlinkTarget(link.path, link.entry.content).map([&] { return std::move(link); });
}

Result<SourceEntry> TreeWalker::EnterDirectory(std::string path) {
  Result<Descriptor> descriptor = root_.OpenFile(path, O_RDONLY | O_DIRECTORY);
  if (!descriptor) {
    return tl::unexpected(descriptor.error());
  }
  struct stat status;
  DIR* stream = fstat(descriptor->Get(), &status) == 0 ? fdopendir(descriptor->Get()) : nullptr;
  if (stream == nullptr) {
    return MakeFileError("list", root_.GetDisplayPath(path));
  }
  descriptor->Release();
  levels_.push_back({std::unique_ptr<DIR, DirectoryCloser>(stream), path});
  return SourceEntry::FromStatus(std::move(path), status);
}

}  // namespace vantage::transfer
