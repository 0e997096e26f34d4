#include "transfer/copy_layout.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <set>

#include "base/text.h"
#include "client/client.h"
#include "crypto/hash.h"
#include "io/durable_file.h"
#include "transfer/field_codec.h"
#include "transfer/manifest.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

namespace json = boost::json;

constexpr Duration kCallTimeout = 30s;

// JSON text must be UTF-8, which a path need not be, so the fields are in hexadecimal.
json::object WrapFields(const auto& value) { return {{"fields", EncodeHex(EncodeFields(value))}}; }

template <typename T>
Result<T> UnwrapFields(const json::object& message) {
  try {
    const json::string& text = message.at("fields").as_string();
    Bytes encoded;
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(encoded));
    if (std::optional<T> value = DecodeFields<T>(encoded)) {
      return *std::move(value);
    }
    return MakeError(ErrorCode::kInvalidArgument, "{}: \"fields\" is truncated",
                     kCopyLayoutsCommand);
  } catch (const std::exception&) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: \"fields\" is no hexadecimal string",
                     kCopyLayoutsCommand);
  }
}

Result<std::vector<CopyLayout>> QueryCopyLayouts(const std::filesystem::path& socket_path,
                                                 const std::string& path) {
  const Result<std::string> response =
      client::Client::Open(socket_path).and_then([&](client::Client client) {
        return client.Call(kCopyLayoutsCommand, json::serialize(WrapFields(path)), kCallTimeout);
      });
  if (response) {
    return UnwrapFields<std::vector<CopyLayout>>(json::parse(*response).as_object());
  }
  // A daemon that has not restarted since an upgrade lacks the command.
  if (response.error().code == ErrorCode::kInvalidArgument) {
    return {};
  }
  return MakeError(ErrorCode::kOverloaded, "cannot ask the daemon for its mirrors: {}",
                   response.error().message);
}

// Like weakly_canonical(), but also follows a symlink whose target is missing.
std::optional<std::filesystem::path> ResolvePath(std::filesystem::path path) {
  constexpr int kMaxSymlinkCount = 40;
  for (int symlink_count = 0; symlink_count < kMaxSymlinkCount; ++symlink_count) {
    std::error_code error;
    const std::filesystem::path canonical_path = std::filesystem::weakly_canonical(path, error);
    if (error) {
      break;
    }
    path.clear();
    for (const std::filesystem::path& name : canonical_path) {
      const std::filesystem::path target = std::filesystem::read_symlink(path / name, error);
      path /= error ? name : target;
    }
    if (path == canonical_path) {
      return path.has_filename() ? path : path.parent_path();
    }
  }
  return std::nullopt;
}

// `filled` is null if no update has filled the part at `path`.
bool IsEmptied(const MirrorConfig& mirror, const std::string& path, const CopyPart* filled) {
  const Result<CopyPart> part = InspectCopyPart(mirror, path);
  if (!part) {
    // The scan reports a directory that it cannot read.
    return filled != nullptr && !filled->is_empty &&
           IsMissingPath(JoinPath(mirror.path.generic_string(), path));
  }
  return filled != nullptr ? part->IsEmptierThan(*filled) : part->is_empty;
}

}  // namespace

CopyLayout CopyLayout::FromConfig(const MirrorConfig& mirror) {
  return {mirror.path.generic_string(), mirror.exclude_patterns, {{.has_only_dotfiles = true}}};
}

CopyLayout CopyLayout::Load(const MirrorConfig& mirror,
                            const std::filesystem::path& state_directory) {
  CopyLayout layout = FromConfig(mirror);
  if (const std::optional<std::filesystem::path> path = ResolvePath(mirror.path)) {
    layout.path = path->generic_string();
  }
  // Release 0.3.0 recorded no parts.
  if (const auto record = FillRecord::Load(mirror, state_directory); record && !*record) {
    layout.filled_parts.clear();
  } else if (record && !(*record)->parts.empty()) {
    layout.filled_parts = (*record)->parts;
  }
  return layout;
}

Result<json::object> AnswerCopyLayoutsCommand(const json::object& request,
                                              std::vector<CopyLayout> layouts) {
  ASSIGN_OR_RETURN(const std::string path, UnwrapFields<std::string>(request));
  std::erase_if(layouts,
                [&](const CopyLayout& layout) { return !OverlapsTree(layout.path, path, {}); });
  return WrapFields(layouts);
}

Result<> CheckTreeHasNoEmptiedCopy(const std::filesystem::path& socket_path,
                                   const std::string& path, const ExcludeList& excludes) {
  ASSIGN_OR_RETURN(const std::vector<CopyLayout> layouts, QueryCopyLayouts(socket_path, path));
  for (const CopyLayout& layout : layouts) {
    if (!OverlapsTree(layout.path, path, excludes)) {
      continue;
    }
    const MirrorConfig mirror{.path = layout.path, .exclude_patterns = layout.exclude_patterns};
    std::set<std::string> part_paths = {""};
    for (const auto& parts :
         {layout.filled_parts, ListCopyParts(mirror).value_or(std::vector<CopyPart>())}) {
      std::ranges::transform(parts, std::inserter(part_paths, part_paths.end()), &CopyPart::path);
    }
    for (const std::string& part_path : part_paths) {
      const std::string absolute_path = JoinPath(layout.path, part_path);
      const auto filled = std::ranges::find(layout.filled_parts, part_path, &CopyPart::path);
      if (GetRelativePath(absolute_path, path) && OverlapsTree(absolute_path, path, excludes) &&
          IsEmptied(mirror, part_path, filled != layout.filled_parts.end() ? &*filled : nullptr)) {
        return MakeError(ErrorCode::kIo,
                         "{} is incomplete, because its mirror has not filled it yet; wait for "
                         "that, or use --exclude",
                         QuoteText(absolute_path, kMaxPathSize));
      }
    }
  }
  return {};
}

}  // namespace vantage::transfer
