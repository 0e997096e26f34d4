#pragma once

// How a command learns which of its directories are the copies of mirrors. It cannot read the
// daemon's records, and the daemon's event loop must not read the copies.

#include <boost/json/object.hpp>

#include "transfer/exclude_list.h"
#include "transfer/fill_record.h"

namespace vantage::transfer {

inline constexpr std::string_view kCopyLayoutsCommand = "mirror_copies";

// Where the copy of a mirror is, and what its last update has left there.
struct CopyLayout {
  // Canonical, as far as it exists.
  std::string path;
  std::vector<std::string> exclude_patterns;
  // Empty if the copy has never been filled.
  std::vector<CopyPart> filled_parts;

  // For a copy whose record has not been read. It counts as filled, with dotfiles at least.
  static CopyLayout FromConfig(const MirrorConfig& mirror);
  // Reads the fill record, and resolves the path.
  static CopyLayout Load(const MirrorConfig& mirror, const std::filesystem::path& state_directory);

  bool operator==(const CopyLayout&) const = default;
};

// Answers kCopyLayoutsCommand. Accesses no file system.
Result<boost::json::object> AnswerCopyLayoutsCommand(const boost::json::object& request,
                                                     std::vector<CopyLayout> layouts);

// Fails if the tree at the canonical `path` contains a part of a mirror's copy that has been
// emptied or removed, or is empty and has never been filled. A part that still has files passes,
// because it may be the last copy of a source that is to be restored.
Result<> CheckTreeHasNoEmptiedCopy(const std::filesystem::path& socket_path,
                                   const std::string& path, const ExcludeList& excludes);

}  // namespace vantage::transfer
