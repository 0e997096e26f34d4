// DNS queries, host tables, port lists, hosts files and resolv.conf.

#include "fuzz/fuzz_target.h"
#include "gateway/dns_forwarder.h"
#include "gateway/dns_message.h"
#include "gateway/hosts_file.h"
#include "membership/host_table.h"

namespace vantage::fuzz {
namespace {

constexpr uint32_t kAddress = 0x7f'80'01'02;
constexpr size_t kAnswerSize = 16;

void CheckDnsQuery(ByteView input) {
  const std::optional<Bytes> reply = AnswerDnsQuery(input, [](std::string_view name) {
    return name == "a.example" ? std::optional(kAddress) : std::nullopt;
  });
  CheckInvariant(!reply || reply->size() <= input.size() + kAnswerSize, "a reply is small");
  CheckInvariant(!reply || !AnswerDnsQuery(*reply, nullptr), "a reply is never answered");
  Bytes stream = CopyBytes(input);
  if (const std::optional<Bytes> message = TakeDnsMessage(stream)) {
    CheckInvariant(FrameDnsMessage(*message).size() + stream.size() == input.size(),
                   "a frame is removed whole");
  }
}

void CheckHostsFile(std::string_view text) {
  if (const Result<HostEntries> entries = ParseHostEntries(text)) {
    CheckInvariant(ParseHostEntries(FormatHostEntries(*entries)).value() == *entries,
                   "entries round-trip");
    CheckInvariant(text.empty() || PlanHostsEdit(text, {}).back().empty(),
                   "each accepted line is removed again");
  }
  const HostEntries entries = {{"a.example", kAddress}};
  if (const std::vector<std::string> steps = PlanHostsEdit(text, entries); !steps.empty()) {
    CheckInvariant(PlanHostsEdit(steps.back(), entries).empty(), "an edit is idempotent");
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  using std::string_view_literals::operator""sv;
  return {CopyBytes(AsBytes("id\1\0\0\1\0\0\0\0\0\0\1a\7example\0\0\1\0\1"sv)),
          EncodeHostTable({{"a.example", Protocol::kTcp, {443, 445}, "assets"}}),
          CopyBytes(AsBytes("nameserver 127.128.1.2\nnameserver ::1 # x\n")),
          CopyBytes(AsBytes("80, 443,27000-27009")),
          CopyBytes(AsBytes("127.128.1.2 b.example # managed by vantage")),
          CopyBytes(AsBytes(FormatHostEntries({{"b.example", kAddress}})))};
}

void RunInput(ByteView input) {
  CheckDnsQuery(input);
  CheckHostsFile(AsText(input));
  const SocketAddress own_address = SocketAddress::FromIpv4(kAddress, 53);
  const std::optional<NameServer> server = FindNextNameServer(AsText(input), own_address);
  CheckInvariant(!server || server->address != own_address,
                 "the resolver never forwards to itself");
  if (const Result<HostTable> table = DecodeHostTable(input)) {
    CheckInvariant(DecodeHostTable(EncodeHostTable(*table)).value() == *table,
                   "a table round-trips");
  }
  if (const auto ranges = ParsePortRanges(AsText(input))) {
    CheckInvariant(ParsePortRanges(FormatPortRanges(*ranges)).value() == *ranges,
                   "ports round-trip");
  }
}

}  // namespace vantage::fuzz
