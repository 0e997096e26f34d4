#include "fuzz/fuzz_target.h"
#include "gateway/proxy_request.h"

namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  using std::string_view_literals::operator""sv;
  return {CopyBytes(AsBytes("\5\1\0\5\1\0\3\13a.b.vantage\0\120data"sv)),
          CopyBytes(AsBytes("CONNECT a.b.vantage:443 HTTP/1.1\r\nHost: a\r\n\r\ndata")),
          CopyBytes(AsBytes("GET http://a.b.vantage/x HTTP/1.1\r\nProxy-Connection: a\r\n\r\n")),
          CopyBytes(AsBytes("GET http://a.example:81/ HTTP/1.1\r\n\r\n")),
          CopyBytes(AsBytes("GET /proxy.pac HTTP/1.1\r\nHost: localhost:1080\r\n\r\n"))};
}

void RunInput(ByteView input) {
  const HostMap hosts = {{"a.example", {{Protocol::kTcp, {80, 443}}}}};
  const std::string_view text = AsText(input);
  const ProxyStep whole = ParseProxyHandshake(text, "127.0.0.1:1080", hosts);
  const ProxyStep half =
      ParseProxyHandshake(text.substr(0, text.size() / 2), "127.0.0.1:1080", hosts);
  CheckInvariant(half.is_complete || whole.reply.starts_with(half.reply), "the reply only grows");
  CheckInvariant(!half.destination || half.destination == whole.destination,
                 "the destination does not depend on how the input is split");
  CheckInvariant(
      ParseProxyHandshake(text, "127.0.0.1:1080", hosts, HostCoverage::kUnknown).destination ==
          whole.destination,
      "a known name is served while others are unknown");
  CheckInvariant(!whole.destination || (whole.is_complete && !whole.error),
                 "only a complete handshake has a destination");
}

}  // namespace vantage::fuzz
