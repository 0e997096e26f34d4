#include "transfer/manifest_reader.h"

#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

using Messages = std::vector<std::pair<MessageType, Bytes>>;

constexpr uint32_t kFileSize = kMinChunkSize + 1;

Messages::value_type EncodeEntry(uint8_t depth, const Entry& entry) {
  return {MessageType::kEntry, ListedEntry{depth, entry}.Encode()};
}

Messages::value_type EncodeSegment(std::vector<Chunk> chunks) {
  return {MessageType::kSegment, Segment{std::move(chunks)}.Encode()};
}

Entry MakeSymlink(std::string name, std::string target) {
  return {.path = std::move(name), .type = EntryType::kSymlink, .text = std::move(target)};
}

class ManifestReaderTest : public testing::Test {
 protected:
  ManifestReaderTest() {
    FileNode node;
    node.AddSegment({{{kFileSize}}});
    const Entry root{.type = EntryType::kDirectory};
    const Entry file{.path = "file", .size = kFileSize, .digest = node.ComputeDigest()};
    Manifest manifest;
    for (const Entry& entry : {root, file, MakeSymlink("link", "file")}) {
      EXPECT_TRUE(manifest.PutEntry(entry));
    }
    version_ = manifest.ComputeVersion().value();
    messages_ = {EncodeEntry(0, root),
                 EncodeEntry(1, file),
                 EncodeSegment({{kFileSize}}),
                 EncodeEntry(1, MakeSymlink("link", "file")),
                 {MessageType::kEnd, {}}};
  }

  // Returns the index of the first refused message, or -1 if the manifest is accepted.
  int FindRefusedIndex(const Messages& messages) const {
    SourceSnapshot snapshot{.header = {version_}};
    const ExcludeList excludes({"*.log"});
    ManifestReader reader(snapshot, /*is_tree=*/true, excludes);
    for (int index = 0; const auto& [type, payload] : messages) {
      const Result<bool> is_complete = reader.HandleMessage(type, payload);
      if (!is_complete || *is_complete) {
        return is_complete ? -1 : index;
      }
      ++index;
    }
    return static_cast<int>(messages.size());
  }

  void ExpectRefusal(int index, Messages::value_type message) const {
    Messages messages = messages_;
    messages[index] = std::move(message);
    EXPECT_EQ(FindRefusedIndex(messages), index);
  }

  Version version_{};
  Messages messages_;
};

TEST_F(ManifestReaderTest, AcceptsOnlyTheVersionOfTheHeader) {
  EXPECT_EQ(FindRefusedIndex(messages_), -1);
  messages_[3] = EncodeEntry(1, MakeSymlink("link", "other"));
  EXPECT_EQ(FindRefusedIndex(messages_), 4);
}

TEST_F(ManifestReaderTest, RefusesIllegalNames) {
  for (const std::string& name : std::vector<std::string>{
           "", ".", "..", "../escaped", "x/y", "x.log", std::string("x\0y", 3),
           std::string(kMaxNameSize + 1, 'x'), ".vantage-partial-x", ".VANTAGE-Partial-x"}) {
    SCOPED_TRACE(name);
    ExpectRefusal(1, EncodeEntry(1, MakeSymlink(name, "file")));
  }
}

TEST_F(ManifestReaderTest, RefusesSymlinksThatLeaveTheTreeOrNameReservedData) {
  for (const char* target : {"", "/etc", "..", "file/../..", "a/.vantage-partial-history"}) {
    SCOPED_TRACE(target);
    ExpectRefusal(3, EncodeEntry(1, MakeSymlink("link", target)));
  }
}

TEST_F(ManifestReaderTest, RefusesEntriesOutOfOrder) {
  ExpectRefusal(0, EncodeEntry(0, {.size = 1}));
  ExpectRefusal(3, EncodeEntry(0, {.type = EntryType::kDirectory}));
  ExpectRefusal(3, EncodeEntry(1, MakeSymlink("file", "x")));
  ExpectRefusal(3, EncodeEntry(1, MakeSymlink("earlier", "x")));
  ExpectRefusal(4, EncodeEntry(2, MakeSymlink("below-link", "x")));
}

TEST_F(ManifestReaderTest, RefusesSegmentsThatDoNotMatchTheirFile) {
  ExpectRefusal(2, EncodeSegment({{kFileSize, {1}}}));
  ExpectRefusal(2, EncodeSegment({{kFileSize + 1}}));
  ExpectRefusal(2, EncodeSegment({{kFileSize - 1}}));
  ExpectRefusal(2, EncodeSegment({{1}, {kFileSize - 1}}));
  ExpectRefusal(2, messages_[3]);
  ExpectRefusal(3, messages_[2]);
  ExpectRefusal(3, EncodeEntry(1, {.path = "void", .digest = {1}}));
}

TEST_F(ManifestReaderTest, RefusesAnEarlyEnd) {
  for (int index = 0; index < 4; ++index) {
    ExpectRefusal(index, messages_.back());
  }
}

TEST(RequestTest, OlderProtocolIsRefusedWithBothVersions) {
  Bytes payload = Request{}.Encode();
  payload[0] = 2;
  EXPECT_EQ(Request::Decode(payload).error().message,
            "incompatible transfer protocol: client_version=2, server_version=4");
}

}  // namespace
}  // namespace vantage::transfer
