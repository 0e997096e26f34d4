#include "gateway/proxy_request.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/text.h"
#include "gateway/http_exchange.h"

namespace vantage {
namespace {

namespace http = boost::beast::http;
using namespace std::string_view_literals;  // NOLINT(google-build-using-namespace)

constexpr char kSocksVersion = 5;
constexpr char kSocksNoAuthentication = 0;
constexpr char kSocksConnect = 1;
constexpr char kSocksDomainName = 3;

enum class SocksStatus : char {
  kSucceeded = 0,
  kNotAllowed = 2,
  kCommandNotSupported = 7,
  kAddressTypeNotSupported = 8,
};

// The suffix is required, because other two-label names belong to the internet.
Result<ServiceAddress> ParseMeshName(std::string_view host) {
  if (host.ends_with('.')) {
    host.remove_suffix(1);
  }
  if (!boost::iends_with(host, kDomainSuffix) || std::ranges::count(host, '.') != 2) {
    return MakeError(ErrorCode::kDenied, "{} is not of the form SERVICE.NODE.vantage",
                     QuoteText(host));
  }
  return ServiceAddress::Parse(host);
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

ProxyStep ParseSocks(std::string_view input) {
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
  const Result<ServiceAddress> destination = ParseMeshName(request.substr(5, name_size));
  if (!destination) {
    return FinishSocks(step, SocksStatus::kNotAllowed, destination.error().message);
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

ProxyStep ServePacFile(std::string_view proxy_address) {
  const std::string script = fmt::format(
      "function FindProxyForURL(url, host) {{\n"
      "  return dnsDomainIs(host, \".vantage\") ? \"SOCKS5 {0}; PROXY {0}\" : \"DIRECT\";\n"
      "}}\n",
      proxy_address);
  return {.reply = FormatHttpResponse("200 OK", "application/x-ns-proxy-autoconfig", script),
          .is_complete = true};
}

ProxyStep RouteHttpRequest(const http::request_header<>& request, std::string_view remainder,
                           std::string_view proxy_address) {
  const std::string_view target = request.target();
  const bool is_tunnel = request.method() == http::verb::connect;
  if (request.method() == http::verb::get && target == "/proxy.pac") {
    return ServePacFile(proxy_address);
  }
  const Result<HttpUrl> url = is_tunnel ? HttpUrl{.authority = target} : ParseHttpUrl(target);
  if (!url) {
    return RejectHttp("400 Bad Request", url.error().message);
  }
  const Result<ServiceAddress> destination =
      ParseMeshName(url->authority.substr(0, url->authority.find(':')));
  if (!destination) {
    return RejectHttp("403 Forbidden", destination.error().message);
  }
  if (!is_tunnel) {
    return {.is_complete = true, .destination = *destination, .is_http_request = true};
  }
  return {.reply = "HTTP/1.1 200 Connection established\r\n\r\n",
          .is_complete = true,
          .destination = *destination,
          .stream_prefix = std::string(remainder)};
}

ProxyStep ParseHttp(std::string_view input, std::string_view proxy_address) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxProxyHandshakeSize);
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  boost::system::error_code error;
  const size_t header_size = parser.put(boost::asio::buffer(input.data(), input.size()), error);
  if (parser.is_header_done()) {
    return RouteHttpRequest(parser.get(), input.substr(header_size), proxy_address);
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

ProxyStep ParseProxyHandshake(std::string_view input, std::string_view proxy_address) {
  if (input.empty()) {
    return {};
  }
  return input.front() == kSocksVersion ? ParseSocks(input) : ParseHttp(input, proxy_address);
}

}  // namespace vantage
