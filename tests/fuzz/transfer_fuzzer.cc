#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include "fuzz/fuzz_target.h"
#include "transfer/delta.h"
#include "transfer/exclude_list.h"
#include "transfer/messages.h"

namespace vantage::fuzz {
namespace {

template <typename Message>
void CheckCodec(ByteView input) {
  if (const Result<Message> message = Message::Decode(input)) {
    CheckInvariant(Message::Decode(message->Encode()).value() == *message,
                   "a message survives a round trip");
  }
}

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

// `input` is a pattern, a newline and a path.
void CheckExcludePattern(std::string_view input) {
  input = input.substr(0, std::min(input.find('\0'), transfer::kMaxExcludePatternSize));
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

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  return {transfer::Request{transfer::Operation::kPut, "builds", "a/b", "c", std::string(32, '0')}
              .Encode(),
          transfer::Entry{.name = "file", .mode = 0644, .size = 100}.Encode(),
          transfer::Entry{transfer::EntryType::kSymlink, "link", 0777, {}, 0, "../a"}.Encode(),
          transfer::Header{}.Encode(),
          transfer::Segment{{{.size = 1}}}.Encode(),
          transfer::Summary{1, {1, {"extra"}}}.Encode(),
          CopyBytes(AsBytes("../a/b")),
          transfer::Need{1, {.piece_hashes = std::vector<uint64_t>(500, 1)}}.Encode(),
          CopyBytes(AsBytes("/a/**/[![:digit:]]?*\na/b/cd"))};
}

void RunInput(ByteView input) {
  CheckCodec<transfer::Request>(input);
  CheckCodec<transfer::UploadAge>(input);
  CheckCodec<transfer::Entry>(input);
  CheckCodec<transfer::Header>(input);
  CheckCodec<transfer::Segment>(input);
  CheckCodec<transfer::Need>(input);
  CheckCodec<transfer::Summary>(input);
  CheckDelta(input);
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
}

}  // namespace vantage::fuzz
