#include "config/config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/service_hosts.h"

namespace vantage {
namespace {

using testing::HasSubstr;

Result<Config> Parse(const std::string& text) {
  return ParseConfig("state_dir = 'state'\n" + text, "/etc/vantage/node.toml");
}

TEST(ConfigTest, AppliesDefaults) {
  const Config config = Parse("").value();
  EXPECT_EQ(config.state_directory, "/etc/vantage/state");
  EXPECT_EQ(config.socket_path, "/etc/vantage/state/vantage.sock");
  EXPECT_EQ(config.listen.ToString(), "0.0.0.0:7400");
  EXPECT_TRUE(config.relay.enabled);
  EXPECT_FALSE(config.relay.monthly_quota_bytes || config.proxy_listen || config.metrics_listen);
  EXPECT_EQ(config.max_streams, 131'072);
  EXPECT_FALSE(config.stall_timeout);
}

TEST(ConfigTest, ReadsHostNamesAndPorts) {
  const Config config = Parse(R"(service = [
    {name = 'web', allow = [], target = '[::1]:8443', ports = '443', hostnames = ['A.example.']},
    {name = 'licence', allow = [], target = '[::1]', ports = '27000-27009, 80'},
    {name = 'smb', allow = [], target = 'nas:445', hostnames = ['a.example']}])")
                            .value();
  EXPECT_EQ(config.services[1].target, (HostPort{"::1", 0}));
  EXPECT_EQ(BuildHostTable(config.services),
            (HostTable{{"", Protocol::kTcp, {80, 80}, "licence"},
                       {"", Protocol::kTcp, {443, 443}, "web"},
                       {"", Protocol::kTcp, {27000, 27009}, "licence"},
                       {"a.example", Protocol::kTcp, {443, 443}, "web"},
                       {"a.example", Protocol::kTcp, {445, 445}, "smb"}}));
}

TEST(ConfigTest, RejectsInvalidHostNamesAndPorts) {
  for (const auto& [keys, expected] : std::vector<std::pair<std::string, std::string>>{
           {"target = 'nas'", "has no port"},
           {"target = 'nas', ports = '9-1'", "ascending range"},
           {"target = 'nas', ports = '1-2000'", "limit of 1024"},
           {"target = 'nas', ports = '1-5,5'", "port 5 is listed twice"},
           {"target = 'nas:1', hostnames = ['nas']", "cannot be claimed"},
           {"target = 'nas:1', hostnames = ['10.0.0.1']", "cannot be claimed"},
           {"target = 'nas:1', hostnames = ['a.b.vantage']", "cannot be claimed"},
           {"target = 'nas:1', hostnames = ['*.a.example']", "invalid DNS name"},
           {"target = 'nas:1', hostnames = ['a.example', 'A.example']", "already belongs"},
           {"hostnames = ['a.example']", "needs ports"},
           {"target = 'nas:1', protocol = 'udp', proxy_protocol = true", "needs a TCP target"}}) {
    EXPECT_THAT(Parse("service = [{name = 'a', allow = [], " + keys + "}]").error().message,
                HasSubstr(expected));
  }
  EXPECT_THAT(Parse("[resolver]").error().message, HasSubstr("domains"));
  EXPECT_THAT(Parse("resolver = {domains = [], listen = '0.0.0.0:53'}").error().message,
              HasSubstr("loopback"));
}

TEST(ConfigTest, AcceptsListenersThatShareOnlyAPort) {
  EXPECT_TRUE(Parse("proxy.listen = '127.0.0.1:7400'"));
  EXPECT_TRUE(Parse("proxy.listen = '127.0.0.1:1'\nmetrics.listen = '127.0.0.2:1'"));
  EXPECT_TRUE(Parse("proxy.listen = '[::1]:1'\nmetrics.listen = '0.0.0.0:1'"));
}

TEST(ConfigTest, ReadsMirror) {
  const Config config = Parse(R"(
    [[mirror]]
    from = "London:builds/latest"
    path = "/srv/./game/"
    delete = true
    exclude = ["/saves"]
    max_rate_mbit = 5
    hours = "22:30-07:00")")
                            .value();
  const MirrorConfig& mirror = config.mirrors.at(0);
  EXPECT_EQ(mirror, (MirrorConfig{{"london", "builds", "latest"},
                                  "/srv/game",
                                  true,
                                  false,
                                  {"/saves"},
                                  Bandwidth::FromMbps(5),
                                  HourRange{22h + 30min, 7h}}));
  EXPECT_TRUE(mirror.hours->Contains(22h + 30min) && mirror.hours->Contains(6h + 59min));
  EXPECT_FALSE(mirror.hours->Contains(7h) || mirror.hours->Contains(22h + 29min));
  EXPECT_FALSE(HourRange::Parse("01:00-07:00")->Contains(23h));
  EXPECT_TRUE(HourRange::Parse("00:00-24:00")->Contains(23h + 59min));
}

TEST(ConfigTest, RejectsBadMirrors) {
  const std::string mirror = "[[mirror]]\nfrom = 'any:builds'\npath = 'game'\n";
  for (const auto& [lines, expected] : std::vector<std::pair<std::string, std::string>>{
           {"hours = '1-7'", "mirror.hours"},
           {"hours = '07:00-07:00'", "two different times"},
           {"hours = '07:60-09:00'", "two different times"},
           {"exclude = ['+ a']", "include rule"},
           {"max_rate_mbit = 0", "mirror.max_rate_mbit"},
           {"[[mirror]]\nfrom = 'london'\npath = 'b'", "NODE:SHARE/PATH"},
           {"[[mirror]]\nfrom = 'a:b'\npath = 'game/levels'", "overlaps"},
           {"[[share]]\nname = 'builds'\npath = 'b'\nallow = ['*']", "its own copy"}}) {
    const Result<Config> config = Parse(mirror + lines);
    ASSERT_FALSE(config) << lines;
    EXPECT_THAT(config.error().message, HasSubstr(expected));
  }
  EXPECT_TRUE(Parse(mirror + "[[mirror]]\nfrom = 'a:b'\npath = 'game-2'"));
}

TEST(ConfigTest, ReadsEveryKey) {
  const Config config = Parse(R"(
    socket = "/run/vantage/vantage.sock"
    listen = "[::1]:7401"
    seeds = ["montreal.example.com:7400", "[2001:db8::1]:1"]
    service = [{name = "Desk", target = "pc:5", allow = ["*"], class = "bulk", protocol = "udp"}]
    share = [{name = "builds", path = "out", allow = ["group:Artists"], allow_write = ["node:ci"]}]
    forward = [{listen = "0.0.0.0:9000", to = "Assets.london.vantage", allow_remote = true}]
    proxy.listen = "localhost:1080"
    metrics.listen = "127.0.0.1:9400"
    relay = {enabled = false, max_rate_mbit = 2.5, monthly_quota_gb = 7}
    limits = {max_streams = 12, stall_timeout_s = 30}
    tuning = {controller = "bbr", link_control = false})")
                            .value();
  EXPECT_EQ(config.socket_path, "/run/vantage/vantage.sock");
  EXPECT_EQ(config.listen.ToString(), "[::1]:7401");
  EXPECT_THAT(config.seeds, testing::ElementsAre(HostPort{"montreal.example.com", 7400},
                                                 HostPort{"2001:db8::1", 1}));
  EXPECT_EQ(config.services.at(0), (ServiceConfig{"desk",
                                                  HostPort{"pc", 5},
                                                  {AccessRule::Parse("*").value()},
                                                  StreamClass::kBulk,
                                                  Protocol::kUdp}));
  EXPECT_EQ(config.shares.at(0), (ShareConfig{"builds",
                                              "/etc/vantage/out",
                                              {{AccessRule::Kind::kGroup, "artists"}},
                                              {{AccessRule::Kind::kNode, "ci"}}}));
  EXPECT_EQ(config.forwards.at(0).to.ToString(), "assets.london");
  EXPECT_EQ(config.proxy_listen->ToString(), "127.0.0.1:1080");
  EXPECT_EQ(config.metrics_listen->port, 9400);
  EXPECT_FALSE(config.relay.enabled);
  EXPECT_EQ(config.relay.max_rate, Bandwidth::FromMbps(2.5));
  EXPECT_EQ(config.relay.monthly_quota_bytes, 7'000'000'000);
  EXPECT_EQ(config.max_streams, 12);
  EXPECT_EQ(config.stall_timeout, 30s);
  EXPECT_EQ(config.tuning.controller, "bbr");
  EXPECT_FALSE(config.tuning.link_control);
}

TEST(ConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  EXPECT_EQ(ParseConfig("\xef\xbb\xbfstate_dir = '/a'\r\n", "a.toml").value().state_directory,
            "/a");
}

TEST(ConfigTest, ErrorsNameFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"sedes = []", R"(:2: sedes: unknown key; the nearest valid key is "seeds")"},
      {"[[services]]", R"(:2: services: unknown key; the nearest valid key is "service")"},
      {"[relay]\nmax_rate = 1", R"(the nearest valid key is "max_rate_mbit")"},
      {"[service]", ":2: service: expected [[service]] tables, found a value of type table"},
      {"[[proxy]]", ":2: proxy: expected a [proxy] table"},
      {"seeds = 'a:1'", ":2: seeds: expected an array of strings"},
      {"seeds = ['a:1',\n'b']", R"(:3: seeds: "b" has no port)"},
      {"seeds = ['a:65536']", "is not between 1 and 65535"},
      {"seeds = ['10.0.0.256:1']", "is not a name, an IPv4 address or an [IPv6] address"},
      {"seeds = ['::1:7400']", "is not a name, an IPv4 address or an [IPv6] address"},
      {"listen = 7400", ":2: listen: expected a string, found a value of type integer"},
      {"listen = 'host:7400'", R"("host" is not an IP address)"},
      {"[[service]]\nname = 'a'", ":2: service.allow: this key is required"},
      {"[[service]]\nname = 'a.b'", ":3: service.name: "},
      {"[[service]]\nname = 'vantage-share'", "are reserved"},
      {"[[service]]\nallow = ['artists']", ":3: service.allow: "},
      {"[[service]]\nclass = 'fast'", "is not one of: auto, interactive, bulk"},
      {"[[share]]\nname = 'a'\n[[share]]\nname = 'A'", R"(:5: share.name: "a" is defined twice)"},
      {"[[forward]]\nto = 'london'", ":3: forward.to: "},
      {"[[forward]]\nlisten = '0.0.0.0:1'", "needs allow_remote = true"},
      {"[proxy]\nlisten = '10.0.0.1:1'", "needs allow_remote = true"},
      {"proxy.listen = '127.0.0.1:1'\nmetrics.listen = '127.0.0.1:1'", "is used twice"},
      {"proxy.listen = '127.0.0.1:1'\nmetrics.listen = '0.0.0.0:1'", "is used twice"},
      {"proxy.listen = '[::1]:1'\nmetrics.listen = '[::]:1'", "is used twice"},
      {"[[forward]]\nprotocol = 'udp'\nlisten = '127.0.0.1:7400'", "is used twice"},
      {"[[forward]]\nprotocol = 'udp'\nlisten = '[::1]:7400'", "is used twice"},
      {"socket = 'run/'", ":2: socket: the file name has 0 bytes"},
      {"socket = '.'", "is a directory"},
      {"socket = 'run/..'", "is a directory"},
      {"socket = './state'", "is a directory"},
      {"limits.max_streams = 0", ":2: limits.max_streams: 0 is not between 1 and"},
      {"limits.max_streams = 1.5", "expected an integer"},
      {"relay.max_rate_mbit = nan", "nan is not between"},
      {"relay.enabled = 'yes'", "expected true or false"},
      {"tuning.speed = 1", "unknown tuning field"},
      {"tuning.controller = 'reno'", R"(:2: tuning: unknown controller "reno")"},
      {"listen = ", "node.toml:2: "},
  };
  for (const auto& [text, expected] : cases) {
    const Result<Config> config = Parse(text);
    ASSERT_FALSE(config) << text;
    EXPECT_EQ(config.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(config.error().message, testing::StartsWith("/etc/vantage/node.toml:"));
    EXPECT_THAT(config.error().message, HasSubstr(expected));
  }
}

TEST(ConfigTest, RejectsAKeyThatWouldOverflowTheStack) {
  std::string key = "a";
  while (key.size() < 1'000'000) {
    key += "." + key;
    EXPECT_FALSE(ParseConfig(fmt::format("[tuning.{0}]\n{0} = 1", key), "node.toml"));
  }
}

TEST(ConfigTest, LimitsTheDotsOfNestedKeysButNotThoseOfStringsAndComments) {
  std::string key = "a";
  while (key.size() < 4000) {
    key += ".a";
  }
  std::string nested = "1";
  for (int depth = 0; depth < 100; ++depth) {
    nested = fmt::format("[\n{{{} = {}}}]", key, nested);
  }
  for (const char* value : {R"("\"{}")", R"('{}\')", R"("""a"{}"""")", "'s' # it's {}"}) {
    const std::string text =
        "state_dir = " + fmt::format(fmt::runtime(value), std::string(9000, '.'));
    EXPECT_TRUE(ParseConfig(text, "node.toml")) << value;
    EXPECT_NE(ParseConfig(fmt::format("{}\nx = {}", text, nested), "node.toml")
                  .error()
                  .message.find("8192 dots"),
              std::string::npos)
        << value;
  }
}

TEST(ConfigTest, MasksControlCharactersOfATuningKey) {
  EXPECT_EQ(ParseConfig("state_dir = 's'\ntuning.\"a\\nb\" = 1", "node.toml").error().message,
            R"(node.toml:2: tuning: unknown tuning field "a?b")");
}

TEST(ConfigTest, NamesTheCauseOfAnEditorsChanges) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"state_dir = \u201cstate\u201d", "(column 13); a string needs ASCII quotes"},
           {"state_dir = /var/lib/vantage", "a string needs ASCII quotes"},
           {"\nstate_dir = \"state\u201d\n", "a string needs ASCII quotes"},
           {std::string("s\0t\0", 4), "the file is UTF-16"},
           {"\xff\xfes", "the file is UTF-16"}}) {
    const std::string message = ParseConfig(text, "node.toml").error().message;
    EXPECT_NE(message.find(expected), std::string::npos) << message;
  }
}

}  // namespace
}  // namespace vantage
