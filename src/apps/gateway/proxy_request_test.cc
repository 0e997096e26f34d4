#include "gateway/proxy_request.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

using std::string_literals::operator""s;

ProxyStep Parse(std::string_view input) {
  return ParseProxyHandshake(
      input, "127.0.0.1:1080",
      {{"assets.example", {{Protocol::kTcp, {80, 81}}, {Protocol::kUdp, {443, 443}}}}});
}

TEST(ProxyRequestTest, EveryPrefixIsIncompleteAndRepliesOnlyGrow) {
  for (const std::string& handshake : {"\x05\x02\x02\0\x05\x01\0\x03\x0bx.Y.vantage\0\x50"s,
                                       "CONNECT x.Y.vantage.:80 HTTP/1.1\r\nA: b\r\n\r\n"s}) {
    const ProxyStep last = Parse(handshake + "data");
    EXPECT_EQ(last.destination, (ServiceAddress{"x:80", "y"}));
    EXPECT_EQ(last.stream_prefix, "data");
    for (size_t size = 0; size < handshake.size(); ++size) {
      const ProxyStep step = Parse(handshake.substr(0, size));
      EXPECT_FALSE(step.is_complete) << size;
      EXPECT_TRUE(last.reply.starts_with(step.reply)) << size;
    }
  }
}

TEST(ProxyRequestTest, RoutesAnAbsoluteFormRequestByItsTarget) {
  const ProxyStep step = Parse("GET http://a.b.vantage:8?q HTTP/1.1\r\nHost: c.d.vantage\r\n\r\n");
  EXPECT_EQ(step.reply, "");
  EXPECT_EQ(step.destination, (ServiceAddress{"a:8", "b"}));
  EXPECT_TRUE(step.is_http_request);
}

TEST(ProxyRequestTest, RoutesAClaimedNameOnlyAtItsTcpPorts) {
  for (const std::string& handshake : {"\x05\x01\0\x05\x01\0\x03\x0f"
                                       "Assets.example.\0\x50"s,
                                       "CONNECT assets.example:80 HTTP/1.1\r\n\r\n"s,
                                       "GET http://assets.example/ HTTP/1.1\r\n\r\n"s}) {
    EXPECT_EQ(Parse(handshake).destination, GetHostAddress("assets.example", Protocol::kTcp, 80));
  }
  for (const std::string host : {"assets.example:443", "www.assets.example:80"}) {
    const ProxyStep step = Parse("CONNECT " + host + " HTTP/1.1\r\n\r\n");
    EXPECT_TRUE(step.reply.starts_with("HTTP/1.1 403") && step.depends_on_hosts) << host;
  }
}

TEST(ProxyRequestTest, UnknownNameIsATemporaryErrorWhileTablesAreMissing) {
  const auto get_reply = [](const std::string& input, HostCoverage coverage) {
    return ParseProxyHandshake(input, "127.0.0.1:1080", {}, coverage).reply;
  };
  EXPECT_TRUE(get_reply("\x05\x01\0\x05\x01\0\x03\x03x.y\0\x50"s, HostCoverage::kLastKnown)
                  .starts_with("\x05\0\x05\x04"s));
  EXPECT_TRUE(get_reply("CONNECT x.y:80 HTTP/1.1\r\n\r\n", HostCoverage::kLastKnown)
                  .starts_with("HTTP/1.1 502"));
  const std::string pac_request = "GET /proxy.pac HTTP/1.1\r\n\r\n";
  EXPECT_TRUE(get_reply(pac_request, HostCoverage::kLastKnown).starts_with("HTTP/1.1 200"));
  EXPECT_TRUE(get_reply(pac_request, HostCoverage::kUnknown).starts_with("HTTP/1.1 502"));
}

TEST(ProxyRequestTest, RejectsWhatIsNotAMeshConnection) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\x05\x01\x02", "\x05\xff"},
      {"\x05\x01\0\x05\x02\0\x03\x01"s, "\x05\0\x05\x07"s},
      {"\x05\x01\0\x05\x01\0\x01\x7f"s, "\x05\0\x05\x08"s},
      {"\x05\x01\0\x05\x01\0\x03\x03x.y\0\x50"s, "\x05\0\x05\x02"s},
      {"\x04\x01", "HTTP/1.1 400"},
      {"GET / HTTP/1.1\r\n\r\n", "HTTP/1.1 400"},
      {"GET http://a.b.vantage:1@c.d.vantage/ HTTP/1.1\r\n\r\n", "HTTP/1.1 400"},
      {"CONNECT example.com:443 HTTP/1.1\r\n\r\n", "HTTP/1.1 403"},
      {"CONNECT london.vantage:443 HTTP/1.1\r\n\r\n", "HTTP/1.1 403"},
      {"GET /" + std::string(kMaxProxyHandshakeSize, 'a'), "HTTP/1.1 431"},
  };
  for (const auto& [input, expected_reply] : cases) {
    const ProxyStep step = Parse(input);
    EXPECT_TRUE(step.is_complete && step.error && !step.destination) << input;
    EXPECT_TRUE(step.reply.starts_with(expected_reply)) << input;
  }
}

}  // namespace
}  // namespace vantage
