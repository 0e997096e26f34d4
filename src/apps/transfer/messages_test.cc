#include "transfer/messages.h"

#include <gtest/gtest.h>

#include "transfer/transfer_client.h"

namespace vantage::transfer {
namespace {

TEST(MessagesTest, EntrySurvivesEncoding) {
  const Entry entry{EntryType::kSymlink, "name \xff\n", 0751,
                    {-5, 999'999'999},   1ULL << 40,    "../x"};
  EXPECT_EQ(Entry::Decode(entry.Encode()).value(), entry);
}

TEST(MessagesTest, UnsupportedEntryOfVersion020IsRecognized) {
  const auto is_unsupported = [](const char* message) {
    return Entry::Decode(Entry{.type = EntryType::kUnavailable, .content = message}.Encode())
        .value()
        .is_unsupported;
  };
  EXPECT_TRUE(is_unsupported(R"(symlink "a" can leave the transferred tree: target="/")"));
  EXPECT_TRUE(is_unsupported(R"("game/a" is not a regular file, directory or symlink)"));
  EXPECT_FALSE(is_unsupported(R"(cannot open "symlink ": Permission denied)"));
}

TEST(MessagesTest, EntryRefusesSetuidBitsAndUnknownTypes) {
  EXPECT_FALSE(Entry::Decode(Entry{.mode = 04755}.Encode()));
  EXPECT_FALSE(Entry::Decode(Entry{.type = EntryType{5}}.Encode()));
  EXPECT_FALSE(Entry::Decode(Entry{.modification_time = {0, 1'000'000'000}}.Encode()));
}

TEST(MessagesTest, RequestRefusesEveryTruncationAndAnotherVersion) {
  const Request request{Operation::kPut, "builds", "incoming/", "game", std::string(32, '0')};
  Bytes payload = request.Encode();
  EXPECT_EQ(Request::Decode(payload).value(), request);
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(Request::Decode(ByteView(payload).first(size))) << size;
  }
  payload[0] = 1;
  EXPECT_EQ(Request::Decode(payload).error().message,
            "incompatible transfer protocol: client_version=1, server_version=2");
}

TEST(MessagesTest, NameIsOnePathComponent) {
  for (const std::string& name : {std::string("..."), std::string("a\nb"), std::string(255, 'x')}) {
    EXPECT_TRUE(IsValidName(name)) << name;
  }
  for (const std::string& name :
       {std::string(), std::string("."), std::string(".."), std::string("a/b"),
        std::string("a\0b", 3), std::string(256, 'x'), std::string(".vantage-partial-1")}) {
    EXPECT_FALSE(IsValidName(name)) << name;
  }
}

TEST(MessagesTest, SymlinkMustStayInItsTree) {
  for (const char* target : {".", "sibling", "../x", "./../../x/y", "../.."}) {
    EXPECT_TRUE(CheckSymlinkTarget("a/b/link", target)) << target;
  }
  // In "self/..", `self` may be a symlink to the root.
  for (const char* target : {"", "/", "/a/b", "../../..", "self/..", "../self/../x"}) {
    EXPECT_FALSE(CheckSymlinkTarget("a/b/link", target)) << target;
  }
}

TEST(RemotePathTest, SplitsNodeShareAndPath) {
  const RemotePath remote = RemotePath::Parse("London.vantage:Builds/a:b/C/").value();
  EXPECT_EQ(remote.node, "london");
  EXPECT_EQ(remote.share, "builds");
  EXPECT_EQ(remote.path, "a:b/C/");
  EXPECT_EQ(RemotePath::Parse("london:builds").value().path, "");
  for (const char* text : {"london", "london:", ":builds", "london:/etc", "a/b:builds"}) {
    EXPECT_FALSE(RemotePath::Parse(text)) << text;
  }
}

}  // namespace
}  // namespace vantage::transfer
