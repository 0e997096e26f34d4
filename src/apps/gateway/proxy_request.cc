#include "gateway/proxy_request.h"

#include <fmt/format.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/text.h"
#include "gateway/http_exchange.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

namespace http = boost::beast::http;
using namespace std::string_view_literals;  // NOLINT(google-build-using-namespace)

constexpr uint16_t kHttpPort = 80;
constexpr char kSocksVersion = 5;
constexpr char kSocksNoAuthentication = 0;
constexpr char kSocksConnect = 1;
constexpr char kSocksDomainName = 3;

enum class SocksStatus : char {
  kSucceeded = 0,
  kNotAllowed = 2,
  kHostUnreachable = 4,
  kCommandNotSupported = 7,
  kAddressTypeNotSupported = 8,
};

Error MakeLoadingError() {
  return {ErrorCode::kUnreachable, "this node has not received the host names of every office yet"};
}

// The suffix is required, because other two-label names belong to the internet.
Result<ServiceAddress> FindDestination(std::string_view host, uint16_t port, const HostMap& hosts) {
  const std::string name = NormalizeDomain(host).value_or("");
  if (name.ends_with(kDomainSuffix) && std::ranges::count(name, '.') == 2) {
    return GetHostAddress(name, Protocol::kTcp, port);
  }
  const auto entry = hosts.find(name);
  if (entry == hosts.end()) {
    return MakeError(ErrorCode::kDenied,
                     "{} is not of the form SERVICE.NODE.vantage, nor a host name that an office "
                     "claims and this node allows",
                     QuoteText(host));
  }
  for (const auto& [protocol, ports] : entry->second) {
    if (protocol == Protocol::kTcp && ports.Contains(port)) {
      return GetHostAddress(name, protocol, port);
    }
  }
  return MakeError(ErrorCode::kDenied, "no office claims TCP port {} of {}", port, name);
}

ProxyStep MarkDependentOnHosts(ProxyStep step) {
  step.depends_on_hosts = true;
  return step;
}

ProxyStep FinishSocks(ProxyStep step, SocksStatus status, std::string problem = "") {
  // The bound address is 0.0.0.0:0.
  step.reply += fmt::format("\x05{}{}", static_cast<char>(status), "\0\x01\0\0\0\0\0\0"sv);
  step.is_complete = true;
  if (status != SocksStatus::kSucceeded) {
    step.error = Error{ErrorCode::kDenied, std::move(problem)};
  }
  return step;
}

ProxyStep ParseSocks(std::string_view input, const HostMap& hosts, HostCoverage coverage) {
  if (input.size() < 2 || input.size() < size_t{2} + static_cast<uint8_t>(input[1])) {
    return {};
  }
  const std::string_view methods = input.substr(2, static_cast<uint8_t>(input[1]));
  if (methods.find(kSocksNoAuthentication) == std::string_view::npos) {
    return {.reply = "\x05\xff",
            .is_complete = true,
            .error = Error{ErrorCode::kDenied, "the SOCKS5 client requires authentication"}};
  }
  ProxyStep step{.reply = std::string("\x05\0"sv)};
  // VER, CMD, RSV, ATYP, the name's length, the name and the port.
  const std::string_view request = input.substr(2 + methods.size());
  if (request.size() < 5) {
    return step;
  }
  if (request[0] != kSocksVersion || request[1] != kSocksConnect) {
    return FinishSocks(step, SocksStatus::kCommandNotSupported, "only SOCKS5 CONNECT is served");
  }
  if (request[3] != kSocksDomainName) {
    return FinishSocks(step, SocksStatus::kAddressTypeNotSupported,
                       "the SOCKS5 client sent an IP address; use socks5h://");
  }
  const size_t name_size = static_cast<uint8_t>(request[4]);
  if (request.size() < name_size + 7) {
    return step;
  }
  const Result<ServiceAddress> destination =
      FindDestination(request.substr(5, name_size),
                      ByteReader(AsBytes(request.substr(5 + name_size))).ReadU16(), hosts);
  if (!destination && coverage != HostCoverage::kComplete) {
    step = FinishSocks(step, SocksStatus::kHostUnreachable);
    step.error = MakeLoadingError();
    return MarkDependentOnHosts(step);
  }
  if (!destination) {
    return MarkDependentOnHosts(
        FinishSocks(step, SocksStatus::kNotAllowed, destination.error().message));
  }
  step.destination = *destination;
  step.stream_prefix = request.substr(name_size + 7);
  return FinishSocks(step, SocksStatus::kSucceeded);
}

ProxyStep RejectHttp(std::string_view status, const std::string& problem) {
  return {.reply = FormatHttpResponse(status, "text/plain", problem + "\n"),
          .is_complete = true,
          .error = Error{ErrorCode::kDenied, problem}};
}

ProxyStep FailHttpWhileLoading() {
  const Error error = MakeLoadingError();
  return {.reply = FormatHttpResponse("502 Bad Gateway", "text/plain", error.ToString() + "\n"),
          .is_complete = true,
          .error = error,
          .depends_on_hosts = true};
}

// A claimed name has no character that JavaScript would need escaped.
ProxyStep ServePacFile(std::string_view proxy_address, const HostMap& hosts) {
  std::string names;
  for (const auto& [name, ports] : hosts) {
    names += name.ends_with(kDomainSuffix) ? "" : fmt::format("  \"{}\": true,\n", name);
  }
  const std::string script = fmt::format(
      "var claimedNames = {{\n{1}}};\n"
      "function FindProxyForURL(url, host) {{\n"
      "  var name = host.toLowerCase().replace(/\\.$/, \"\");\n"
      "  return dnsDomainIs(name, \".vantage\") || claimedNames[name] === true\n"
      "      ? \"SOCKS5 {0}; PROXY {0}\" : \"DIRECT\";\n"
      "}}\n",
      proxy_address, names);
  return {.reply = FormatHttpResponse("200 OK", "application/x-ns-proxy-autoconfig", script),
          .is_complete = true};
}

ProxyStep RouteHttpRequest(const http::request_header<>& request, std::string_view remainder,
                           std::string_view proxy_address, const HostMap& hosts,
                           HostCoverage coverage) {
  const std::string_view target = request.target();
  const bool is_tunnel = request.method() == http::verb::connect;
  if (request.method() == http::verb::get && target == "/proxy.pac") {
    return coverage == HostCoverage::kUnknown
               ? FailHttpWhileLoading()
               : MarkDependentOnHosts(ServePacFile(proxy_address, hosts));
  }
  const Result<HttpUrl> url = is_tunnel ? HttpUrl{.authority = target} : ParseHttpUrl(target);
  if (!url) {
    return RejectHttp("400 Bad Request", url.error().message);
  }
  const std::string_view host = url->authority.substr(0, url->authority.find(':'));
  const uint16_t port = url->authority.size() <= host.size() + 1
                            ? kHttpPort
                            : ParsePort(url->authority.substr(host.size() + 1));
  const Result<ServiceAddress> destination = FindDestination(host, port, hosts);
  if (!destination) {
    return coverage != HostCoverage::kComplete
               ? FailHttpWhileLoading()
               : MarkDependentOnHosts(RejectHttp("403 Forbidden", destination.error().message));
  }
  if (!is_tunnel) {
    return {.is_complete = true, .destination = *destination, .is_http_request = true};
  }
  return {.reply = "HTTP/1.1 200 Connection established\r\n\r\n",
          .is_complete = true,
          .destination = *destination,
          .stream_prefix = std::string(remainder)};
}

ProxyStep ParseHttp(std::string_view input, std::string_view proxy_address, const HostMap& hosts,
                    HostCoverage coverage) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxProxyHandshakeSize);
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  boost::system::error_code error;
  const size_t header_size = parser.put(boost::asio::buffer(input.data(), input.size()), error);
  if (parser.is_header_done()) {
    return RouteHttpRequest(parser.get(), input.substr(header_size), proxy_address, hosts,
                            coverage);
  }
  if (input.size() >= kMaxProxyHandshakeSize) {
    return RejectHttp("431 Request Header Fields Too Large",
                      fmt::format("the header exceeds {} bytes", kMaxProxyHandshakeSize));
  }
  // Beast waits for an empty line before it validates anything, which SOCKS4 or TLS never send.
  if (error == http::error::need_more && std::isalpha(static_cast<uint8_t>(input.front())) != 0) {
    return {};
  }
  return RejectHttp("400 Bad Request", "expected a SOCKS5 or HTTP/1.1 proxy request");
}

}  // namespace

ProxyStep ParseProxyHandshake(std::string_view input, std::string_view proxy_address,
                              const HostMap& hosts, HostCoverage coverage) {
  if (input.empty()) {
    return {};
  }
  return input.front() == kSocksVersion ? ParseSocks(input, hosts, coverage)
                                        : ParseHttp(input, proxy_address, hosts, coverage);
}

}  // namespace vantage
