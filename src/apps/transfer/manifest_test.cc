#include "transfer/manifest.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "transfer/content.h"

namespace vantage::transfer {
namespace {

Entry MakeFile(std::string path, std::string_view content) {
  return {.path = std::move(path),
          .size = content.size(),
          .digest = ComputeFileDigest(AsBytes(content))};
}

Entry MakeDirectory(std::string path) {
  return {.path = std::move(path), .type = EntryType::kDirectory};
}

std::vector<Entry> MakeTree() {
  return {MakeDirectory(""),
          MakeDirectory("a"),
          MakeFile("a/b", "text"),
          {.path = "a-link", .type = EntryType::kSymlink, .text = "a"}};
}

std::string ComputeVersion(const std::vector<Entry>& entries) {
  Manifest manifest;
  for (const Entry& entry : entries) {
    EXPECT_TRUE(manifest.PutEntry(entry));
  }
  return EncodeHex(manifest.ComputeVersion().value());
}

// Users store versions, so these must never change. A separate program computed them from
// docs/internals/transfer-protocol.md.
TEST(ManifestTest, VersionsFollowTheSpecification) {
  EXPECT_EQ(ComputeVersion(MakeTree()),
            "d3e1fd5174fdef14d27241804bfd11614dd32c6bf836f6463216d61dc44663c2");
  std::string content;
  for (uint32_t index = 0; content.size() < 6'000'000; ++index) {
    content += AsText(ComputeSha256(AsBytes(std::to_string(index))));
  }
  EXPECT_EQ(ComputeVersion({MakeFile("", content)}),
            "91c6039d7c20b2e6e68fbeafcf1e497da9e6006ee61889bc9d691723303a733c");
  std::vector<Entry> entries = {MakeDirectory("")};
  for (int index = 0; index < 2500; ++index) {
    entries.push_back(MakeFile(std::to_string(index), ""));
  }
  EXPECT_EQ(ComputeVersion(entries),
            "869e350e10eab95037db3612a614052c3c68b317806d5693a7294e3478643245");
}

TEST(ManifestTest, VersionIgnoresOrderAttributesAndFailedEntries) {
  std::vector<Entry> entries = MakeTree();
  std::ranges::reverse(entries);
  for (Entry& entry : entries) {
    entry.mode = 0755;
    entry.time_s = 1;
  }
  entries.push_back({.path = "fifo", .type = EntryType::kUnsupported, .text = "message"});
  EXPECT_EQ(ComputeVersion(entries), ComputeVersion(MakeTree()));
}

TEST(ManifestTest, VersionCoversNamesTypesContentAndTargets) {
  std::set<std::string> versions = {ComputeVersion(MakeTree())};
  for (const auto& [index, entry] : std::vector<std::pair<size_t, Entry>>{
           {2, MakeFile("a/B", "text")},
           {2, MakeFile("b", "text")},
           {2, MakeFile("a/b", "test")},
           {2, MakeFile("a/b", "")},
           {2, MakeDirectory("a/b")},
           {3, MakeFile("a-link", "a")},
           {3, {.path = "a-link", .type = EntryType::kSymlink, .text = "a/b"}}}) {
    std::vector<Entry> entries = MakeTree();
    entries[index] = entry;
    EXPECT_TRUE(versions.insert(ComputeVersion(entries)).second) << entry.path;
  }
}

TEST(ManifestTest, VisitsChildrenBeforeLaterSiblings) {
  Manifest manifest;
  for (const Entry& entry : MakeTree()) {
    ASSERT_TRUE(manifest.PutEntry(entry));
  }
  std::vector<Entry> entries;
  ASSERT_TRUE(manifest.VisitEntries([&](const Entry& entry) {
    entries.push_back(entry);
    return manifest.PutEntry(entry);
  }));
  EXPECT_EQ(entries, MakeTree());
}

}  // namespace
}  // namespace vantage::transfer
