#include <filesystem>

#include "fuzz/fuzz_target.h"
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

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  return {transfer::Request{transfer::Operation::kPut, "builds", "a/b", "c", std::string(32, '0')}
              .Encode(),
          transfer::Entry{.name = "file", .mode = 0644, .size = 100}.Encode(),
          transfer::Entry{transfer::EntryType::kSymlink, "link", 0777, {}, 0, "../a"}.Encode(),
          transfer::Header{}.Encode(),
          transfer::Segment{{{.size = 1}}}.Encode(),
          transfer::Summary{1, {1, {"extra"}}}.Encode(),
          CopyBytes(AsBytes("../a/b"))};
}

void RunInput(ByteView input) {
  CheckCodec<transfer::Request>(input);
  CheckCodec<transfer::Entry>(input);
  CheckCodec<transfer::Header>(input);
  CheckCodec<transfer::Segment>(input);
  CheckCodec<transfer::Need>(input);
  CheckCodec<transfer::Summary>(input);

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
