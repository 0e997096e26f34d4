#include <gtest/gtest.h>

#include <sstream>

#include "base/memory_state_store.h"
#include "gateway/dns_message.h"
#include "gateway/host_addresses.h"
#include "gateway/hosts_file.h"

namespace vantage {
namespace {

using std::string_literals::operator""s;

const std::string kQueryHeader = "id\1\0\0\1\0\0\0\0\0\0"s;

std::string Answer(const std::string& query) {
  const auto find_address = [](std::string_view name) {
    return name == "a.example" ? std::optional<uint32_t>(0x7f'80'01'02) : std::nullopt;
  };
  return std::string(AsText(AnswerDnsQuery(AsBytes(query), find_address).value_or(Bytes())));
}

TEST(DnsMessageTest, AnswersOnlyForItsNames) {
  const std::string name = "\1A\7eXample\0"s;
  EXPECT_EQ(
      Answer(kQueryHeader + name + "\0\1\0\1"s),
      "id\x85\x80\0\1\0\1\0\0\0\0"s + name + "\0\1\0\1\xc0\x0c\0\1\0\1\0\0\0\5\0\4\x7f\x80\1\2"s);
  EXPECT_EQ(Answer(kQueryHeader + name + "\0\x1c\0\1"s),
            "id\x85\x80\0\1\0\0\0\0\0\0"s + name + "\0\x1c\0\1"s);
  for (const std::string& other : {"\1b\7example\0"s, "\11a.example\0"s, "\1_\1a\7example\0"s}) {
    EXPECT_TRUE(Answer(kQueryHeader + other + "\0\1\0\1"s).starts_with("id\x81\x85")) << other;
  }
  EXPECT_TRUE(Answer(kQueryHeader + "\xc0\x0c\0\1\0\1"s).starts_with("id\x81\x81"));
  EXPECT_EQ(Answer("id"), "");
}

TEST(HostAddressesTest, NeverGivesAnAddressToASecondName) {
  // Finds two names that would derive the same address.
  std::map<uint32_t, std::string> names;
  std::string first;
  std::string second;
  for (int index = 0; first.empty(); ++index) {
    MemoryStateStore empty_store;
    second = fmt::format("host-{}.example", index);
    first = std::exchange(names[HostAddresses(empty_store).AssignAddress(second).value()], second);
  }
  MemoryStateStore store;
  HostAddresses earlier_process(store);
  const uint32_t address = earlier_process.AssignAddress(first).value();
  ASSERT_TRUE(earlier_process.TrySave());

  HostAddresses addresses(store);
  EXPECT_NE(addresses.AssignAddress(second).value(), address);
  EXPECT_EQ(addresses.AssignAddress(first).value(), address);
  store.SetDiskFull(true);
  EXPECT_FALSE(addresses.TrySave());
  EXPECT_TRUE(addresses.IsSaved(first) && !addresses.IsSaved(second));
  store.GetDisk().at("host_addresses").pop_back();
  EXPECT_FALSE(HostAddresses(store).AssignAddress(second));
}

const HostEntries kEntries = {{"a.example", 0x7f'80'01'02}};
const std::string kManagedLines =
    "127.128.1.2 a.example # managed by vantage\n::ffff:127.128.1.2 a.example # managed by "
    "vantage\n";

std::string ApplyEdit(const std::string& text, const HostEntries& entries) {
  const std::vector<std::string> steps = PlanHostsEdit(text, entries);
  return steps.empty() ? text : steps.back();
}

TEST(HostsFileTest, ReplacesOnlyItsOwnLines) {
  const std::string user_text =
      "127.0.0.1 localhost\r\n\n# caf\xe9\n10.0.0.1 nas # not managed by vantage\n::1 x";
  const std::string first = ApplyEdit(user_text, kEntries);
  EXPECT_EQ(first, user_text + "\n" + kManagedLines);
  EXPECT_TRUE(PlanHostsEdit(first, kEntries).empty());
  EXPECT_EQ(ApplyEdit(first + "later\n", {}), user_text + "\nlater\n");
  EXPECT_TRUE(PlanHostsEdit(user_text, {}).empty());
}

TEST(HostsFileTest, OwnsDamagedAndReformattedLines) {
  for (const std::string& line : {"27.128.1.2 a.example # managed by vantage\n"s,
                                  "127.128.1.2\ta.example\t#managed  by vantage \r\n"s,
                                  "\0\0e # managed by vantage"s, "\0\0\0"s}) {
    EXPECT_EQ(ApplyEdit("::1 x\n" + line, kEntries), "::1 x\n" + kManagedLines) << line;
  }
}

TEST(HostsFileTest, OmitsANameThatAnotherLineHas) {
  for (const std::string line : {"10.0.0.1 a.example\n", " fd00::1\tx A.Example#y\r\n"}) {
    EXPECT_EQ(ApplyEdit(line + kManagedLines, kEntries), line);
    EXPECT_EQ(ApplyEdit(kManagedLines + line, kEntries), line);
  }
  for (const std::string line : {"#10.0.0.1 a.example\n", "10.0.0.1 x # a.example\n",
                                 "10.0.0.1 www.a.example\n", "text a.example\n"}) {
    EXPECT_EQ(ApplyEdit(line, kEntries), line + kManagedLines);
  }
}

// The lines that are neither empty nor comments.
std::set<std::string> ListActiveLines(const std::string& text) {
  std::set<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    if (!line.empty() && !line.starts_with('#')) {
      lines.insert(line);
    }
  }
  return lines;
}

// The contents after a power loss between `previous` and `next`: either size, and the blocks before
// or after any boundary written.
std::vector<std::string> ListTornContents(const std::string& previous, const std::string& next) {
  std::vector<std::string> contents;
  for (size_t offset = 0; offset < std::max(previous.size(), next.size()) + 4096; offset += 4096) {
    for (const auto& [first, second] : {std::tie(previous, next), std::tie(next, previous)}) {
      contents.push_back(first.substr(0, offset) + (offset <= first.size() && offset < second.size()
                                                        ? second.substr(offset)
                                                        : ""));
    }
  }
  return contents;
}

TEST(HostsFileTest, PowerLossInAnyStepKeepsOtherLinesAndLeavesNoDamagedEntry) {
  for (const uint32_t count : {3, 200}) {
    HostEntries entries;
    std::string later_lines;
    for (uint32_t index = 0; index < count; ++index) {
      entries[fmt::format("host-{}.example", index)] = kHostNetwork + index;
      later_lines += fmt::format("10.0.0.{0} workstation-{0}.lan.example\n", index);
    }
    std::string previous = ApplyEdit("::1 x\n", entries) + later_lines;
    entries.erase(entries.begin());
    const std::set<std::string> valid_lines = ListActiveLines(previous);
    for (const std::string& step : PlanHostsEdit(previous, entries)) {
      for (const std::string& content : ListTornContents(previous, step)) {
        EXPECT_TRUE(std::ranges::includes(valid_lines, ListActiveLines(content)));
        EXPECT_EQ(ListActiveLines(ApplyEdit(content, {})),
                  ListActiveLines("::1 x\n" + later_lines));
      }
      previous = step;
    }
    EXPECT_EQ(ListActiveLines(previous).size(), valid_lines.size() - 2);
  }
}

TEST(HostsFileTest, KeepsOneCopyOfEachLineWhileOtherLinesAreAppended) {
  HostEntries entries;
  for (uint32_t index = 0; index < 50; ++index) {
    entries[fmt::format("host-{}.example", index)] = kHostNetwork + index;
  }
  std::string text = ApplyEdit("::1 x\n", entries);
  for (int index = 0; index < 3; ++index) {
    text += fmt::format("10.0.0.{0} own-{0}\n", index);
    EXPECT_TRUE(PlanHostsEdit(text, entries).empty());
    const std::string stopped_text = ApplyEdit(text, {});
    EXPECT_EQ(ListActiveLines(stopped_text).size(), index + 2);
    EXPECT_EQ(ApplyEdit(stopped_text, entries), text);
  }
  // A line of the user wins over a managed line that precedes it.
  EXPECT_EQ(ListActiveLines(ApplyEdit(text + "10.0.0.9 host-7.example\n", entries)).size(),
            ListActiveLines(text).size() - 1);
}

TEST(HostsFileTest, AcceptsOnlyLoopbackAddressesOfClaimableNames) {
  for (const std::string line :
       {"10.0.0.1 a.example", "127.0.0.1 a.example", "127.128.0.1 localhost",
        "127.128.0.1 a.example b.example", "127.128.0.1"}) {
    EXPECT_FALSE(ParseHostEntries(line + " # managed by vantage\n")) << line;
  }
}

}  // namespace
}  // namespace vantage
