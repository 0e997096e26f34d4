#include "transfer/source.h"

#include <fcntl.h>

#include <algorithm>

#include "base/text.h"
#include "transfer/result_macros.h"
#include "transfer/staging.h"

namespace vantage::transfer {
namespace {

// Omits what can change while the version does not: the device number at a reboot, inode numbers
// on some file systems, and a directory's times when partial data appears in it.
Sha256Digest HashMetadata(const TreeEntry& item, bool has_stable_inodes) {
  FileStamp stamp = item.entry.type == EntryType::kDirectory ? FileStamp{} : item.stamp;
  stamp.device = 0;
  stamp.inode = has_stable_inodes ? item.stamp.inode : 0;
  const bool is_symlink = item.entry.type == EntryType::kSymlink;
  return ComputeSha256({std::array{static_cast<uint8_t>(item.entry.type)}, stamp.GetBytes(),
                        AsBytes(item.path), is_symlink ? AsBytes(item.entry.content) : ByteView()});
}

}  // namespace

Result<Source> Source::Open(const Directory& base, const std::string& path, ExcludeList excludes) {
  ASSIGN_OR_RETURN(Descriptor descriptor, base.OpenFile(path, O_RDONLY));
  Source source;
  source.root_ = Directory(std::move(descriptor), base.GetDisplayPath(path),
                           Confinement::kBeneathWithoutSymlinks);
  source.excludes_ = std::move(excludes);
  ASSIGN_OR_RETURN(source.header_, source.ScanEntries([](const TreeEntry&) { return Result<>(); }));
  source.is_open_ = true;
  return source;
}

Result<Descriptor> Source::OpenFile(const std::string& path) const {
  if (!path.empty()) {
    return root_.OpenFile(path, O_RDONLY);
  }
  Descriptor file(fcntl(root_.Get(), F_DUPFD_CLOEXEC, 0));
  if (!file.IsOpen()) {
    return MakeFileError("open", GetDisplayPath());
  }
  return file;
}

Result<Descriptor> Source::ReopenFile(const std::string& path) const {
  ASSIGN_OR_RETURN(Descriptor file, OpenFile(path));
  if (!IsRemoteFileSystem(file.Get())) {
    return file;
  }
  // Such a file system revalidates its caches at most in open(), which a lone file has not called.
  if (path.empty()) {
    const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.Get());
    if (Descriptor reopened(open(descriptor_path.c_str(), O_RDONLY | O_CLOEXEC));
        reopened.IsOpen()) {
      file = std::move(reopened);
    }
  }
  return EvictCachedPages(file, GetDisplayPath(path)).map([&] { return std::move(file); });
}

Result<Sha256Digest> Source::VisitEntries(const Visitor& visit) const {
  Sha256Hasher directory_hasher;
  const auto hash_and_visit = [&](TreeEntry item) {
    if (item.entry.type == EntryType::kDirectory) {
      directory_hasher.Update(FileStamp{.modification_time_ns = item.stamp.modification_time_ns,
                                        .change_time_ns = item.stamp.change_time_ns}
                                  .GetBytes());
    }
    return visit(std::move(item));
  };
  ASSIGN_OR_RETURN(const Header header, ScanEntries(hash_and_visit));
  if (header.version != header_.version) {
    return MakeChangedFileError(GetDisplayPath());
  }
  return directory_hasher.Finish();
}

Result<Header> Source::ScanEntries(const Visitor& visit) const {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(root_.Get(), GetDisplayPath()));
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) {
    return MakeError(ErrorCode::kIo, "{} is not a regular file or directory",
                     QuoteText(GetDisplayPath()));
  }
  const TreeEntry root = TreeEntry::FromStatus("", status);
  const bool has_stable_inodes = IsNativeFileSystem(root_.Get());
  Header header{.root = root.entry};
  const auto add_entry = [&](TreeEntry item) {
    // XOR makes the version independent of the order in which directories list their entries.
    std::ranges::transform(header.version, HashMetadata(item, has_stable_inodes),
                           header.version.begin(), std::bit_xor());
    header.file_count += item.entry.type == EntryType::kFile ? 1 : 0;
    header.byte_count += item.entry.size;
    return visit(std::move(item));
  };
  RETURN_IF_ERROR(S_ISDIR(status.st_mode) ? WalkTree(add_entry) : add_entry(root));
  return header;
}

Result<> Source::WalkTree(const Visitor& visit) const {
  RETURN_IF_ERROR(VisitEnclosingTrees(
      root_, [this](const Directory& tree) { return CheckTreeIsComplete(tree, root_); },
      /*is_source=*/true));
  for (TreeWalker walker(root_, excludes_); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(TreeEntry item, walker.ReadEntry());
    if (item.IsStaging()) {
      walker.SkipChildren(item);
      continue;
    }
    if (Result<> status = CheckEntry(item); !status) {
      // A transfer that has begun to write a subdirectory since Open() changes the version. It may
      // be this one, so waiting for it would not end.
      if (IsOverloaded(status) && !(is_open_ && IsLockedError(status.error()))) {
        return status;
      }
      walker.SkipChildren(item);
      item = item.entry.type == EntryType::kSymlink
                 ? TreeEntry::FromUnsupportedEntry(item.path, status.error())
                 : TreeEntry::FromError(item.path, status.error());
    }
    item.entry.name = ShortenName(item.entry.name);
    RETURN_IF_ERROR(visit(std::move(item)));
  }
  return {};
}

Result<> Source::CheckEntry(const TreeEntry& item) const {
  if (item.entry.name.size() > NAME_MAX) {
    return MakeError(ErrorCode::kIo, "the name of {} exceeds max_name_size={}",
                     QuoteText(GetDisplayPath(item.path)), NAME_MAX);
  }
  if (item.entry.type == EntryType::kSymlink) {
    return CheckSymlinkTarget(item.path, item.entry.content);
  }
  if (item.entry.type == EntryType::kDirectory && !item.path.empty()) {
    return root_.OpenDirectory(item.path).and_then(
        [](const Directory& tree) { return CheckTreeIsComplete(tree, tree); });
  }
  return {};
}

}  // namespace vantage::transfer
