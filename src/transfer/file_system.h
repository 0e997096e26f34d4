#pragma once

#include <sys/stat.h>

#include <array>
#include <functional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "io/descriptor.h"
#include "transfer/messages.h"

namespace vantage::transfer {

// How far path resolution may go from a Directory.
enum class Confinement : uint8_t {
  // For the paths that the local user typed.
  kNone,
  // Symlinks and ".." work while they stay beneath the directory.
  kBeneath,
  kBeneathWithoutSymlinks,
};

// An open directory, from which the kernel resolves paths within a Confinement.
class Directory {
 public:
  Directory() = default;
  // `display_path` names the directory in errors.
  Directory(Descriptor descriptor, std::string display_path, Confinement confinement)
      : descriptor_(std::move(descriptor)),
        display_path_(std::move(display_path)),
        confinement_(confinement) {}

  static Result<Directory> OpenRoot(const std::string& path, std::string display_path,
                                    Confinement confinement);

  // An empty `path` is this directory. New files have mode 0600.
  Result<Descriptor> OpenFile(const std::string& path, int flags) const;
  // Paths from the result are confined to it and follow no symlink.
  Result<Directory> OpenDirectory(const std::string& path) const;
  // As OpenDirectory(), but first creates and syncs the directories that are missing.
  Result<Directory> CreateDirectories(const std::string& path) const;

  int Get() const { return descriptor_.Get(); }
  std::string GetDisplayPath(std::string_view path = {}) const {
    return JoinPath(display_path_, path);
  }

 private:
  Descriptor descriptor_;
  std::string display_path_;
  Confinement confinement_ = Confinement::kNone;
};

// Keeps one subdirectory open, since consecutive entries of a tree mostly share their parent.
class ParentCache {
 public:
  explicit ParentCache(const Directory& root) : root_(root) {}

  // Returns the directory that contains `path`. Valid until the next call.
  Result<const Directory*> OpenParent(std::string_view path);

 private:
  const Directory& root_;
  std::string parent_path_;
  Directory parent_;
};

// The parts of `path` before and after its last separator.
std::string GetParentPath(std::string_view path);
std::string GetFileName(std::string_view path);

// Returns `cannot <operation> "<display_path>": <description of errno>`.
tl::unexpected<Error> MakeFileError(std::string_view operation, std::string_view display_path);

FileTime ToFileTime(const timespec& time);
// The argument of futimens() that sets only the modification time.
std::array<timespec, 2> GetFileTimes(const Entry& entry);
// Sets the mode and modification time of an open file or directory.
Result<> ApplyAttributes(int descriptor, const Entry& entry, std::string_view display_path);

Result<> SyncFile(int descriptor, std::string_view display_path);

// Passes the next `size` bytes of `file` to `consume` in chunks. Fails if the file ends before.
Result<> ReadChunks(const Descriptor& file, uint64_t size, std::string_view display_path,
                    const std::function<Result<>(ByteView chunk)>& consume);

tl::unexpected<Error> MakeChangedFileError(std::string_view display_path);

}  // namespace vantage::transfer
