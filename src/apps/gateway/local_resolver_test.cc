#include <gtest/gtest.h>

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
  store.GetDisk().at("host_addresses").pop_back();
  EXPECT_FALSE(HostAddresses(store).AssignAddress(second));
}

TEST(HostsFileTest, ReplacesOnlyItsOwnLines) {
  const std::string user_text =
      "127.0.0.1 localhost\r\n\n# caf\xe9\n10.0.0.1 nas # managed by vantage\n::1 x";
  const std::string first = MergeHostEntries(user_text, {{"a.example", 0x7f'80'01'02}});
  EXPECT_EQ(first, user_text + "\n127.128.1.2 a.example # managed by vantage\n");
  EXPECT_EQ(MergeHostEntries(first + "later\n", {}), user_text + "\nlater\n");
  EXPECT_EQ(MergeHostEntries(user_text, {}), user_text);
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
