#pragma once

#include <functional>
#include <string>

#include "file_system/file_system.h"
#include "transfer/emptiness_markers.h"
#include "transfer/exclude_list.h"
#include "transfer/messages.h"
#include "transfer/mount_record.h"
#include "transfer/segment_store.h"
#include "transfer/transfer_cache.h"

namespace vantage::transfer {

// Everything that identifies one version of a file or tree, except the chunks' content.
struct SourceSnapshot {
  Header header;
  Manifest manifest;
  SegmentStore segments;
  // Set by a scan if the source has this version whenever ComputeStampDigest() returns this.
  std::optional<Sha256Digest> stamp_digest;
};

// The disks that a walk must find in a tree.
struct TreeMounts {
  MountGuard guard;
  // That of the tree, absolute and canonical.
  std::string path;
  // That of a walk which opens anything else at a mount point of `guard`.
  ErrorCode error_code = ErrorCode::kConflict;
};

// The file or tree that a transfer sends. It is the one that Open() found at its path. Once that
// path leads elsewhere, its owner may delete or reuse it, so what it has then is no version.
class Source {
 public:
  using LocationCheck = std::function<Result<>(const Source& source)>;
  // Returns a result of ComputeStampDigest() after which CheckLocation() has succeeded.
  using VerifiedDigestGetter = std::function<std::optional<Sha256Digest>()>;

  static Result<Source> Open(FileSystem& file_system, DirectoryPointer base,
                             const std::string& path);

  bool IsTree() const { return tree_ != nullptr; }
  const FileHandle& GetRoot() const {
    return IsTree() ? static_cast<const FileHandle&>(*tree_) : *file_;
  }
  // Opens the file with this Entry::path for reading.
  Result<FilePointer> OpenFile(const std::string& path) const;

  // Fails unless the path still leads to this source, and its disks are still mounted.
  Result<> CheckLocation() const { return check_location_(*this); }
  // Replaces the default, which is CheckPath().
  void SetLocationCheck(LocationCheck check) { check_location_ = std::move(check); }
  void SetMounts(TreeMounts mounts) { mounts_ = std::move(mounts); }
  void SetEmptinessMarkers(EmptinessMarkers markers) { markers_ = markers; }
  // Fails unless the path of Open() still leads to this source.
  Result<> CheckPath() const;
  // Fails unless `current`, the result of opening its path again, is this source.
  Result<> CheckIsSame(const Result<Source>& current) const;

  // Hashes the source as it is at one instant of this call, or fails if it changes. It also fails
  // if CheckLocation() does, unless its stamps are still the verified ones. An error of
  // `check_cancellation`, which runs often, ends the call.
  Result<SourceSnapshot> TakeSnapshot(
      const ExcludeList& excludes, TransferCache& cache,
      const std::function<Result<>()>& check_cancellation,
      const VerifiedDigestGetter& get_verified_digest = [] { return std::nullopt; }) const;
  // Walks the metadata once, and opens no file.
  Result<Sha256Digest> ComputeStampDigest(
      const ExcludeList& excludes, const std::function<Result<>()>& check_cancellation) const;
  // As that, but visits the entries, which have no digests.
  using MetadataVisitor = std::function<Result<>(const Entry& entry, const FileStatus& status)>;
  Result<> VisitMetadata(const ExcludeList& excludes, const MetadataVisitor& visit) const;
  // Visits the children of a tree, or a lone file, with names as paths and without digests.
  Result<> VisitListing(const Manifest::Visitor& visit) const;

 private:
  class Scanner;

  Source(FileSystem& file_system, DirectoryPointer base, std::string path)
      : file_system_(&file_system), base_(std::move(base)), path_(std::move(path)) {}
  // As OpenFile(), but makes a remote file system revalidate a lone file too.
  Result<FilePointer> ReopenFile(const std::string& path) const;

  FileSystem* file_system_;
  DirectoryPointer base_;
  std::string path_;
  // One of these two is set.
  DirectoryPointer tree_;
  FilePointer file_;
  EmptinessMarkers markers_ = EmptinessMarkers::kRefuse;
  TreeMounts mounts_;
  LocationCheck check_location_ = &Source::CheckPath;
};

}  // namespace vantage::transfer
