#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include "crypto/hash.h"
#include "file_system/windows_names.h"
#include "fuzz/fuzz_target.h"
#include "mirror/publication_record.h"
#include "transfer/copy_layout.h"
#include "transfer/delta.h"
#include "transfer/exclude_list.h"
#include "transfer/field_codec.h"
#include "transfer/fill_record.h"
#include "transfer/manifest_reader.h"
#include "transfer/message_codec.h"
#include "transfer/mount_record.h"
#include "wire/byte_io.h"

namespace vantage::fuzz {
namespace {

// `input` is the old file, an untrusted delta against it, and with an insertion the new chunk.
void CheckDelta(ByteView input) {
  transfer::DeltaBasis basis(input.size(), [input](const transfer::FileRange& range) {
    return input.subspan(range.offset, range.size);
  });
  transfer::Signature signature;
  basis.AddRange({"old", 0, input.size()}, signature);
  CheckInvariant(basis.ApplyDelta(input).value_or(Bytes()).size() <= transfer::kMaxChunkSize,
                 "a delta yields at most one chunk");

  Bytes chunk = CopyBytes(input.first(std::min(input.size(), transfer::kMinChunkSize)));
  chunk.insert(chunk.begin() + chunk.size() / 2, 0);
  const Bytes delta = transfer::DeltaEncoder(signature).EncodeChunk(chunk);
  CheckInvariant(delta.empty() || basis.ApplyDelta(delta) == chunk, "a delta restores its chunk");
  if (const Result<transfer::Need> need = transfer::Need::Decode(input)) {
    std::ignore = transfer::DeltaEncoder(need->signature).EncodeChunk(chunk);
  }
}

void CheckFraming(ByteView input) {
  transfer::MessageDecoder decoder;
  decoder.AddBytes(input);
  // Each compressed block of a few bytes can have a million messages.
  for (int count = 0; count < 1000 && decoder.TakeMessage().value_or(std::nullopt); ++count) {
  }
}

// `input` is a pattern, a newline and a path.
void CheckExcludePattern(std::string_view input) {
  input = input.substr(0, std::min(input.find('\0'), kMaxExcludePatternSize));
  const std::string pattern(input.substr(0, input.find('\n')));
  const std::string path(input.substr(input.find('\n') + 1));
  const bool is_excluded =
      transfer::ExcludeList({pattern}).IsExcluded(path, /*is_directory=*/false);
  const std::string wildcard = pattern.substr(pattern.starts_with("- ") ? 2 : 0);
  // As in rsync, a leading "**" sees a separator before the path.
  const std::string text = wildcard.starts_with("**") ? "/" + path : path;
  CheckInvariant(input.find_first_of("/[\\") != std::string_view::npos ||
                     is_excluded == (fnmatch(wildcard.c_str(), text.c_str(), 0) == 0),
                 "wildcards match a name as in fnmatch()");
}

// `input` is the messages of a tree's manifest, each as a type and a blob.
void CheckManifest(ByteView input) {
  transfer::SourceSnapshot snapshot;
  const transfer::ExcludeList excludes({"excluded"});
  transfer::ManifestReader manifest_reader(snapshot, /*is_tree=*/true, excludes);
  for (ByteReader reader(input); !reader.IsEmpty();) {
    const auto type = static_cast<transfer::MessageType>(reader.ReadU8());
    if (!manifest_reader.HandleMessage(type, reader.ReadBlob())) {
      break;
    }
  }
  const auto check_entry = [&](const transfer::Entry& entry) {
    const std::filesystem::path path(entry.path);
    CheckInvariant(path.is_relative() && path == path.lexically_normal() &&
                       std::ranges::count(path, "..") == 0 &&
                       std::ranges::count(path, "excluded") == 0,
                   "an entry is in the tree and is not excluded");
    return Result<>();
  };
  CheckInvariant(snapshot.manifest.VisitEntries(check_entry).has_value(), "a manifest is readable");
}

// A mutation breaks the checksum, so `input` is also the payload of an intact record of each
// format.
void CheckMountRecord(ByteView input) {
  CheckCodec<transfer::MountRecord>(input);
  for (const uint8_t format_version : {1, 2}) {
    Bytes content = transfer::EncodeFields(format_version, ComputeFingerprint(input));
    content.insert(content.end(), input.begin(), input.end());
    CheckCodec<transfer::MountRecord>(content);
  }
}

Bytes EncodeManifest(const std::vector<transfer::Entry>& entries,
                     const transfer::Segment& segment) {
  Bytes messages;
  ByteWriter writer(messages);
  for (const transfer::Entry& entry : entries) {
    writer.WriteU8(static_cast<uint8_t>(transfer::MessageType::kEntry));
    writer.WriteBlob(transfer::ListedEntry::FromEntry(entry).Encode());
  }
  writer.WriteU8(static_cast<uint8_t>(transfer::MessageType::kSegment));
  writer.WriteBlob(segment.Encode());
  return messages;
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  using transfer::EntryType;
  const transfer::Segment segment{{{.size = 40'000}}};
  transfer::FileNode node;
  node.AddSegment(segment);
  const std::vector<transfer::Entry> entries = {
      {.type = EntryType::kDirectory},
      {.path = "a", .type = EntryType::kDirectory},
      {.path = "a/link", .type = EntryType::kSymlink, .text = "../b"},
      {.path = "b", .mode = 0644, .size = 40'000, .digest = node.ComputeDigest()}};
  transfer::MessageEncoder encoder;
  encoder.AddMessage(transfer::MessageType::kChunk, Bytes(1000));
  return {
      encoder.TakeBatch(),
      transfer::Request{transfer::Operation::kPut, "builds", "a/b", {"*.o"}, "1f", "c"}.Encode(),
      transfer::Accept{"1f", "a/b"}.Encode(),
      transfer::ListedEntry::FromEntry(entries.back()).Encode(),
      transfer::Header{}.Encode(),
      transfer::SourceState{transfer::Publication{}}.Encode(),
      transfer::PublicationRecord{"builds", transfer::Publication{.origin_node = "london"}}
          .Encode(),
      transfer::FillRecord{{{"assets", "2 1.0 0 0"}}, {{"london:builds", 1}}}.Encode(),
      transfer::MountRecord{"/mnt/builds", {{"/mnt", {"2 1.0 0 0"}}}}.Encode(),
      segment.Encode(),
      EncodeManifest(entries, segment),
      transfer::EncodeHistoryEntry({.id = "1f", .member = "home"}),
      transfer::Summary{1, {1, {"extra"}}}.Encode(),
      CopyBytes(AsBytes("../a/b")),
      transfer::Need{.signature = {.piece_hashes = {500, {1}}}}.Encode(),
      CopyBytes(AsBytes("/a/**/[![:digit:]]?*\na/b/cd"))};
}

void RunInput(ByteView input) {
  CheckCodec<transfer::Request>(input);
  CheckCodec<transfer::Accept>(input);
  CheckCodec<transfer::ListedEntry>(input);
  CheckCodec<transfer::Header>(input);
  CheckCodec<transfer::Segment>(input);
  CheckCodec<transfer::Need>(input);
  CheckCodec<transfer::Summary>(input);
  CheckCodec<transfer::SourceState>(input);
  CheckCodec<transfer::PublicationRecord>(input);
  CheckCodec<transfer::FillRecord>(input);
  CheckMountRecord(input);
  std::ignore = transfer::AnswerCopyLayoutsCommand({{"fields", AsText(input)}}, {{"/mnt"}});
  std::ignore = transfer::DecodeHistoryEntry(input);
  CheckManifest(input);
  CheckDelta(input);
  CheckFraming(input);
  CheckExcludePattern(AsText(input));

  const auto resolve = [&] {
    return (std::filesystem::path("/tree/directory") / AsText(input)).lexically_normal();
  };
  CheckInvariant(
      !transfer::IsValidName(AsText(input)) || resolve().parent_path() == "/tree/directory",
      "a valid name stays in its directory");
  CheckInvariant(!transfer::CheckSymlinkTarget("directory/link", AsText(input)) ||
                     *std::next(resolve().begin()) == "tree",
                 "a valid symlink stays in its tree");
  std::ignore = transfer::IsWindowsShortName(AsText(input));
  CheckInvariant(!transfer::CheckWindowsName(AsText(input)) ||
                     AsText(input).find_first_of("/\\:") == std::string_view::npos,
                 "a name for Windows is neither a path nor a stream");
}

}  // namespace vantage::fuzz
