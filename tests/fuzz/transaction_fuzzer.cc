// The files that transactions store, which any user of a destination can replace.

#include "crypto/hash.h"
#include "fuzz/fuzz_target.h"
#include "transfer/record_age.h"
#include "transfer/stored_format.h"

namespace vantage::fuzz {
namespace {

constexpr size_t kChecksumSize = 8;

Bytes RemoveChecksum(Bytes content) {
  content.resize(content.size() - kChecksumSize);
  return content;
}

void CheckDecoders(ByteView content) {
  if (const auto record = transfer::TransactionRecord::Decode(content)) {
    CheckInvariant(transfer::TransactionRecord::Decode(record->Encode()).value() == *record,
                   "a record survives a round trip");
  }
  if (const auto names = transfer::DecodeNames(content)) {
    CheckInvariant(transfer::DecodeNames(transfer::EncodeNames(*names)).value() == *names,
                   "names survive a round trip");
    for (const std::string& name : *names) {
      CheckInvariant(transfer::GetFileName(name) == name && name != "..", "a name is no path");
    }
  }
  if (transfer::SnapshotTable table; table.Decode(content)) {
    transfer::SnapshotTable copy;
    CheckInvariant(
        copy.Decode(table.Encode().value()) && copy.Encode().value() == table.Encode().value(),
        "snapshots survive a round trip");
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  transfer::TransactionRecord record{
      .is_upload = true, .name = "game", .staged_directories{"", "a"}};
  record.summary.failures.AddItem("unreadable");
  transfer::SnapshotTable table;
  std::ignore = table.PutSnapshot("a/b", transfer::Snapshot{.size = 1, .digest = Sha256Digest{}});
  return {RemoveChecksum(record.Encode()), RemoveChecksum(table.Encode().value()),
          RemoveChecksum(transfer::EncodeNames({"a", "b"})),
          CopyBytes(AsBytes(transfer::AgeCheckpoint{1, 2, {3, 4}}.ToString())),
          CopyBytes(AsBytes(std::string_view("\0/origin\0a/b\0///origin\0c\0", 25)))};
}

void RunInput(ByteView input) {
  CheckDecoders(input);
  // The fuzzer could not guess a checksum.
  Bytes content = CopyBytes(input);
  const Sha256Digest checksum = ComputeSha256(input);
  content.insert(content.end(), checksum.begin(), checksum.begin() + kChecksumSize);
  CheckDecoders(content);
  if (const auto checkpoint = transfer::AgeCheckpoint::Parse(AsText(input))) {
    CheckInvariant(checkpoint->ToString() == AsText(input), "a checkpoint has one name");
  }
  for (const std::string& path : transfer::DecodeOldChangeLog(input)) {
    CheckInvariant(!path.empty() && !path.starts_with('/'), "a logged path is relative");
  }
}

}  // namespace vantage::fuzz
