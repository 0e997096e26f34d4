#include "mirror/local_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "file_system/posix_file_system.h"
#include "io/durable_file.h"
#include "io/system.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"
#include "transfer/transfer_client.h"

namespace vantage::transfer {
namespace {

// A file system may round or refuse the source's times, so only a recent one shows an edit.
bool IsEdited(const Entry& actual, const std::optional<Entry>& expected, WallTime start_time) {
  if (expected && (actual.type != expected->type || actual.size != expected->size ||
                   actual.text != expected->text)) {
    return true;
  }
  const WallTime time{std::chrono::seconds(actual.time_s)};
  return actual.type == EntryType::kFile && time >= start_time && time <= ReadWallClock() &&
         (!expected || actual.time_s != expected->time_s || actual.time_ns != expected->time_ns);
}

}  // namespace

LocalCopy::LocalCopy(MirrorConfig mirror, const std::filesystem::path& state_directory)
    : mirror_(std::move(mirror)),
      record_path_(state_directory / fmt::format("mirror-{:016x}", ComputeFingerprint(AsBytes(
                                                                       mirror_.path.native())))) {}

std::string LocalCopy::GetTransferPath() const {
  const std::filesystem::path& base = mirror_.confinement_directory;
  return base.empty() ? mirror_.path : mirror_.path.lexically_relative(base.lexically_normal());
}

bool LocalCopy::Matches(const SourceIdentity& identity) const {
  const Result<Bytes> stored = ReadBoundedFile(record_path_, sizeof(Sha256Digest));
  const auto is_stored = [&](const Sha256Digest& record) {
    return std::ranges::equal(record, *stored);
  };
  const auto skip_entry = [](const Entry&) { return Result<>(); };
  return stored && ComputeRecord(identity, skip_entry).map(is_stored).value_or(false);
}

Result<> LocalCopy::RecordMatch(const SourceIdentity& identity, const Manifest& manifest,
                                WallTime start_time) const {
  size_t missing_count = 0;
  RETURN_IF_ERROR(manifest.VisitEntries([&](const Entry&) {
    ++missing_count;
    return Result<>();
  }));
  bool is_edited = false;
  const auto check_entry = [&](const Entry& actual) {
    return manifest.FindEntry(actual.path).map([&](const std::optional<Entry>& expected) {
      missing_count -= expected ? 1 : 0;
      is_edited |=
          (expected || mirror_.deletes_extra_entries) && IsEdited(actual, expected, start_time);
    });
  };
  ASSIGN_OR_RETURN(const Sha256Digest record, ComputeRecord(identity, check_entry));
  return is_edited || missing_count > 0
             ? Result<>()
             : WriteDurableFile(record_path_, record, ExistingFile::kReplace);
}

Result<> LocalCopy::MarkIfUnfilled() const {
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  const Result<DirectoryPointer> directory = base->OpenDirectory(GetTransferPath());
  if (!directory) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children, (*directory)->ListChildren());
  // The root of a disk has lost+found.
  const bool is_empty = std::ranges::all_of(
      children, [](const DirectoryEntry& child) { return child.name == "lost+found"; });
  return is_empty ? MarkFailures(GetPosixFileSystem(), **directory, {}) : Result<>();
}

Result<DirectoryPointer> LocalCopy::OpenBase() const {
  return OpenLocalBase(GetTransferPath(), mirror_.confinement_directory);
}

Result<Sha256Digest> LocalCopy::ComputeRecord(const SourceIdentity& identity,
                                              const Manifest::Visitor& visit) const {
  Sha256Hasher hasher;
  hasher.Update(identity.version);
  hasher.Update(identity.attribute_digest);
  hasher.Update(Request{.exclude_patterns = mirror_.exclude_patterns,
                        .deletes_extra_entries = mirror_.deletes_extra_entries}
                    .Encode());
  ASSIGN_OR_RETURN(const DirectoryPointer base, OpenBase());
  ASSIGN_OR_RETURN(const Source copy, Source::Open(GetPosixFileSystem(), base, GetTransferPath()));
  // Inode and mount numbers are left out, so that a reboot makes no home read its builds again.
  RETURN_IF_ERROR(copy.VisitMetadata(ExcludeList(mirror_.exclude_patterns), [&](Entry entry) {
    if (entry.type == EntryType::kDirectory) {
      entry.time_s = entry.time_ns = 0;
    }
    hasher.Update(AsBytes(entry.path + '\0'));
    hasher.Update(entry.Encode());
    return visit(entry);
  }));
  return hasher.Finish();
}

}  // namespace vantage::transfer
