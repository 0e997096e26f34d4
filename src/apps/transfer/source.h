#pragma once

#include <functional>
#include <string>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {

// One version of the file or tree that a transfer sends. Its path is resolved once, by Open().
class Source {
 public:
  using Visitor = std::function<Result<>(TreeEntry entry)>;

  // Reads the metadata of every entry, but no content.
  static Result<Source> Open(const Directory& base, const std::string& path, ExcludeList excludes);

  const Header& GetHeader() const { return header_; }
  std::string GetDisplayPath(std::string_view path = {}) const {
    return root_.GetDisplayPath(path);
  }
  // Opens the file with this TreeEntry::path for reading.
  Result<Descriptor> OpenFile(const std::string& path) const;
  // As OpenFile(), but reads also show what another machine has written since the last open.
  Result<Descriptor> ReopenFile(const std::string& path) const;

  // Calls `visit` for each entry, starting with the root. Then fails if the entries differed from
  // those that Open() found. Returns a digest of the directories' stamps. A walk can miss an entry
  // that is being moved, unless the next walk returns the same digest.
  Result<Sha256Digest> VisitEntries(const Visitor& visit) const;

 private:
  Source() = default;
  // Returns the version and the totals of the visited entries.
  Result<Header> ScanEntries(const Visitor& visit) const;
  Result<> WalkTree(const Visitor& visit) const;
  // Fails for an entry that must not be sent.
  Result<> CheckEntry(const TreeEntry& item) const;

  // For a lone file, its descriptor is that file's.
  Directory root_;
  ExcludeList excludes_;
  Header header_;
  bool is_open_ = false;
};

}  // namespace vantage::transfer
