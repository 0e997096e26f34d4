#include "transfer/destination.h"

#include <fcntl.h>

#include <cerrno>

#include "base/text.h"

namespace vantage::transfer {
namespace {

Result<> MakeWritable(const Directory& directory) {
  struct stat status;
  if (fstat(directory.Get(), &status) != 0 ||
      ((status.st_mode & S_IRWXU) != S_IRWXU &&
       fchmod(directory.Get(), status.st_mode | S_IRWXU) != 0)) {
    return MakeFileError("write in", directory.GetDisplayPath());
  }
  return {};
}

// Opens or creates the writable directory that receives a tree, and sets `mode` to its final mode.
// An existing directory, such as a home directory, keeps the access of its group and of others. A
// new one gets the source's at once, so a resumed transfer ends with the same mode.
Result<Directory> PrepareTreeRoot(const Directory& base, const std::string& path, uint16_t& mode) {
  const bool is_new = !base.OpenDirectory(path);
  return base.CreateDirectories(path).and_then([&](Directory root) -> Result<Directory> {
    struct stat status;
    if (fstat(root.Get(), &status) != 0) {
      return MakeFileError("inspect", root.GetDisplayPath());
    }
    const mode_t kept_bits = is_new ? S_ISGID : ALLPERMS & ~S_IRWXU;
    mode = (mode & ~kept_bits) | (status.st_mode & kept_bits);
    if ((status.st_mode & ALLPERMS) != (mode | S_IRWXU) &&
        fchmod(root.Get(), mode | S_IRWXU) != 0) {
      return MakeFileError("write in", root.GetDisplayPath());
    }
    return root;
  });
}

}  // namespace

Result<std::unique_ptr<Destination>> Destination::Open(const DestinationPath& location,
                                                       Entry root_entry) {
  const bool is_tree = root_entry.type == EntryType::kDirectory;
  const std::string last_name = GetFileName(location.path);
  const bool goes_inside = last_name.empty() || last_name == "." || last_name == ".." ||
                           (!is_tree && location.base.OpenDirectory(location.path));
  const std::string path =
      goes_inside ? JoinPath(location.path, location.source_name) : location.path;

  Result<Directory> directory = is_tree ? PrepareTreeRoot(location.base, path, root_entry.mode)
                                        : location.base.CreateDirectories(GetParentPath(path));
  if (!directory) {
    return tl::unexpected(directory.error());
  }
  auto destination = std::make_unique<Destination>(
      std::move(*directory), is_tree ? "" : GetFileName(path), std::move(root_entry));
  return StagingDirectory::Open(destination->directory_, destination->root_path_)
      .map([&](std::unique_ptr<StagingDirectory> staging) {
        destination->staging_ = std::move(staging);
        if (is_tree) {
          destination->publisher_.emplace(destination->directory_, *destination->staging_);
        }
        return std::move(destination);
      });
}

Destination::Destination(Directory directory, std::string root_path, Entry root_entry)
    : directory_(std::move(directory)),
      root_path_(std::move(root_path)),
      root_entry_(std::move(root_entry)),
      parents_(directory_) {}

Destination::~Destination() {
  if (publisher_) {
    // The transfer's own error is the one to report.
    static_cast<void>(publisher_->Finish());
  }
}

Result<> Destination::PrepareDirectory(const std::string& path) {
  return parents_.OpenParent(path).and_then([&](const Directory* parent) -> Result<> {
    const std::string name = GetFileName(path);
    if (mkdirat(parent->Get(), name.c_str(), 0700) == 0) {
      return {};
    }
    if (errno != EEXIST) {
      return MakeFileError("create", GetDisplayPath(path));
    }
    if (struct stat status;
        fstatat(parent->Get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
        S_ISLNK(status.st_mode)) {
      return MakeError(ErrorCode::kDenied, "{} is a symlink, which could leave the destination",
                       QuoteText(GetDisplayPath(path)));
    }
    return parent->OpenDirectory(name).and_then(MakeWritable);
  });
}

Result<bool> Destination::KeepIfUnchanged(const DestinationEntry& file) {
  const Result<const Directory*> parent = parents_.OpenParent(file.path);
  if (!parent) {
    return tl::unexpected(parent.error());
  }
  const std::string name = GetFileName(file.path);
  struct stat status;
  if (fstatat((*parent)->Get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return false;
  }
  // The rename would destroy a device such as /dev/null, or a symlink such as /dev/stdout. Only in
  // a tree is a symlink a copy of an earlier source.
  if (!S_ISREG(status.st_mode) && !(publisher_ && S_ISLNK(status.st_mode))) {
    return MakeError(ErrorCode::kIo, "cannot replace {}, which is not a regular file",
                     QuoteText(GetDisplayPath(file.path)));
  }
  if (!S_ISREG(status.st_mode) || static_cast<uint64_t>(status.st_size) != file.entry.size ||
      ToFileTime(status.st_mtim) != file.entry.modification_time) {
    return false;
  }
  if (publisher_ && (status.st_mode & 0777) == file.entry.mode) {
    return true;
  }
  // Another program may have left the file unsynced. A tree's last sync covers its files.
  return (*parent)
      ->OpenFile(name, O_RDONLY)
      .and_then([&](const Descriptor& descriptor) {
        const std::string display_path = GetDisplayPath(file.path);
        return ApplyAttributes(descriptor.Get(), file.entry, display_path).and_then([&] {
          return publisher_ ? Result<>() : SyncFile(descriptor.Get(), display_path);
        });
      })
      .map([] { return true; });
}

Result<> Destination::PublishFile(DestinationEntry file, StagedFile& staged_file) {
  return staged_file.Finish().and_then([&] {
    if (publisher_) {
      return publisher_->Add(std::move(file));
    }
    return SyncFile(staged_file.GetDescriptor().Get(), staged_file.GetDisplayPath()).and_then([&] {
      return RenameStagedEntry(*staging_, file.path, directory_);
    });
  });
}

Result<> Destination::PublishEntry(DestinationEntry entry) {
  // Finish() handles the root, whose time changes when the staging directory is removed.
  return entry.path.empty() ? Result<>() : publisher_->Add(std::move(entry));
}

Result<> Destination::Poll() { return publisher_ ? publisher_->Poll() : Result<>(); }

Result<> Destination::Finish() {
  const bool is_tree = publisher_.has_value();
  return (is_tree ? publisher_->Finish() : Result<>()).and_then([&] {
    publisher_.reset();
    staging_->Clear();
    staging_.reset();
    if (!is_tree) {
      return SyncFile(directory_.Get(), directory_.GetDisplayPath());
    }
    return ApplyAttributes(directory_.Get(), root_entry_, directory_.GetDisplayPath())
        .and_then([this] { return SyncFileSystem(directory_); });
  });
}

}  // namespace vantage::transfer
