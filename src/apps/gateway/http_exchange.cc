#include "gateway/http_exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <optional>
#include <set>
#include <vector>

#include "gateway/http_message_parser.h"

namespace vantage {
namespace {

namespace http = boost::beast::http;

using FieldNames = std::set<std::string_view, boost::beast::iless>;

FieldNames ListConnectionOptions(const http::fields& fields) {
  FieldNames options;
  for (auto [field, end] = fields.equal_range(http::field::connection); field != end; ++field) {
    for (const std::string_view option : http::token_list(field->value())) {
      options.insert(option);
    }
  }
  return options;
}

// False for an upgrade to another form of HTTP. The client would take that for an upgrade of its
// connection to the proxy, and send requests for other hosts through the tunnel.
bool HasTunnelUpgrade(const auto& message) {
  constexpr std::array kHttpProtocols = {"h2", "http/", "tls"};
  return message.version() >= 11 && message.count(http::field::upgrade) == 1 &&
         std::ranges::none_of(kHttpProtocols, [&](const char* protocol) {
           return boost::icontains(message[http::field::upgrade], protocol);
         });
}

// True if some clients expect no body after `status`, and would take one for the next response.
bool HasAmbiguousBody(unsigned status) { return status < 100 || status == 205; }

bool ShouldForwardField(const http::fields::value_type& field, const FieldNames& connection_options,
                        bool is_upgrade) {
  switch (field.name()) {
    case http::field::content_length:
    case http::field::transfer_encoding:
      return true;
    case http::field::upgrade:
      return is_upgrade;
    case http::field::host:
    case http::field::connection:
    case http::field::keep_alive:
      return false;
    default:
      return !boost::istarts_with(field.name_string(), "proxy-") &&
             !connection_options.contains(field.name_string());
  }
}

// Appends the end-to-end fields, a Connection field unless `connection` is empty, and the empty
// line. The Upgrade field is kept if `connection` starts with its name.
void AppendFields(const http::fields& fields, std::string_view connection, std::string& output) {
  const FieldNames connection_options = ListConnectionOptions(fields);
  for (const auto& field : fields) {
    if (ShouldForwardField(field, connection_options, connection.starts_with("Upgrade"))) {
      output += fmt::format("{}: {}\r\n", std::string_view(field.name_string()),
                            std::string_view(field.value()));
    }
  }
  output += connection.empty() ? "\r\n" : fmt::format("Connection: {}\r\n\r\n", connection);
}

void AppendResponseHeader(const http::response_header<>& response, std::string_view connection,
                          std::string& output) {
  output += fmt::format("HTTP/1.1 {:03} {}\r\n", response.result_int(),
                        std::string_view(response.reason()));
  AppendFields(response, connection, output);
}

// What precedes the path and query of a URL in origin form (RFC 9112, sections 3.2.1 and 3.2.4).
std::string_view GetTargetPrefix(http::verb method, std::string_view path) {
  if (path.empty() && method == http::verb::options) {
    return "*";
  }
  return path.starts_with('/') ? "" : "/";
}

}  // namespace

Result<HttpUrl> ParseHttpUrl(std::string_view target) {
  constexpr std::string_view kScheme = "http://";
  if (!boost::istarts_with(target, kScheme)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected CONNECT, an http:// URL or GET /proxy.pac");
  }
  target.remove_prefix(kScheme.size());
  const std::string_view authority = target.substr(0, target.find_first_of("/?"));
  if (authority.find('@') != std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the URL has a user name; send an Authorization field instead");
  }
  return HttpUrl{authority, target.substr(authority.size())};
}

std::string FormatHttpResponse(std::string_view status, std::string_view content_type,
                               std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, content_type, body.size(), body);
}

struct HttpExchange::Parsers {
  HttpRequestParser request;
  // Exists once the request's header is converted. Each interim response replaces it.
  std::optional<HttpResponseParser> response;
};

HttpExchange::HttpExchange() : parsers_(std::make_unique<Parsers>()) {}

HttpExchange::~HttpExchange() = default;

Result<> HttpExchange::ConvertRequest(std::string& input, std::string& output) {
  if (!parsers_->request.is_header_done()) {
    const Result<bool> has_header = parsers_->request.ParseHeader(input);
    if (!has_header.value_or(false)) {
      return has_header.map([](bool) {});
    }
    if (Result<> status = ConvertRequestHeader(output); !status) {
      return status;
    }
  }
  is_awaiting_continue_ &= input.empty();
  return parsers_->request.MoveBody(input, output);
}

Result<> HttpExchange::ConvertResponse(std::string& input, bool is_end, std::string& output) {
  while (!has_response_started_) {
    const Result<bool> has_header = parsers_->response->ParseHeader(input);
    if (has_header == false && is_end) {
      return MakeError(ErrorCode::kReset, "the server closed the connection without a response");
    }
    if (!has_header.value_or(false)) {
      return has_header.map([](bool) {});
    }
    if (Result<> status = ConvertResponseHeader(output); !status) {
      return status;
    }
  }
  HttpResponseParser& response = *parsers_->response;
  if (Result<> status = ConvertResponseBody(input, output);
      !status || !is_end || response.is_done()) {
    return status;
  }
  boost::system::error_code error;
  response.put_eof(error);
  if (error) {
    return MakeError(ErrorCode::kReset, "the server closed the connection inside the response");
  }
  if (response_framing_ == ChunkFraming::kAdded) {
    output += "0\r\n\r\n";
  }
  return {};
}

Result<> HttpExchange::ConvertResponseBody(std::string& input, std::string& output) {
  if (response_framing_ == ChunkFraming::kRemoved) {
    return parsers_->response->DecodeChunkedBody(input, output);
  }
  if (response_framing_ == ChunkFraming::kUnchanged) {
    return parsers_->response->MoveBody(input, output);
  }
  if (!input.empty()) {
    output.append(fmt::format("{:x}\r\n", input.size())).append(input).append("\r\n");
    input.clear();
  }
  return {};
}

bool HttpExchange::IsRequestComplete() const { return parsers_->request.is_done(); }

bool HttpExchange::HasRequestBody() const { return HasBody(parsers_->request); }

bool HttpExchange::IsResponseComplete() const {
  return has_response_started_ && parsers_->response->is_done();
}

bool HttpExchange::HasSucceeded() const {
  return IsResponseComplete() && parsers_->response->get().result_int() / 100 == 2;
}

// Each request has its own stream, and its server's connection is closed by HttpExchangeTracker.
// "Connection: close" would let a server drop the body after an early response, or omit the framing
// that shows whether its response is complete. So would HTTP/1.0.
Result<> HttpExchange::ConvertRequestHeader(std::string& output) {
  const auto& request = parsers_->request.get();
  return ParseHttpUrl(request.target()).map([&](const HttpUrl& url) {
    output +=
        fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\n", std::string_view(request.method_string()),
                    GetTargetPrefix(request.method(), url.path), url.path, url.authority);
    AppendFields(request, HasTunnelUpgrade(request) ? "Upgrade" : "", output);
    is_awaiting_continue_ = request.count(http::field::expect) != 0;
    ResetResponseParser();
  });
}

Result<> HttpExchange::ConvertResponseHeader(std::string& output) {
  const auto& request = parsers_->request.get();
  const auto& response = parsers_->response->get();
  if (response.result_int() / 100 != 1) {
    return ConvertFinalResponseHeader(output);
  }
  if (response.result() == http::status::switching_protocols) {
    if (!HasTunnelUpgrade(request) || !HasTunnelUpgrade(response)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the server switched to a protocol that the request did not offer");
    }
    next_state_ = NextState::kTunnel;
    has_response_started_ = true;
    AppendResponseHeader(response, "Upgrade", output);
    return {};
  }
  // Some clients take any other interim response for the final one, and the final one for the
  // response to their next request.
  if (response.result() == http::status::continue_ && request.version() >= 11) {
    AppendResponseHeader(response, "", output);
    is_awaiting_continue_ = false;
  }
  ResetResponseParser();
  return {};
}

Result<> HttpExchange::ConvertFinalResponseHeader(std::string& output) {
  auto& response = parsers_->response->get();
  const size_t encoding_count = response.count(http::field::transfer_encoding);
  const bool knows_chunks = parsers_->request.get().version() >= 11;
  if (!knows_chunks && encoding_count != 0) {
    if (encoding_count > 1 ||
        !boost::iequals(response[http::field::transfer_encoding], "chunked")) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the response has a Transfer-Encoding that needs an HTTP/1.1 client");
    }
    response_framing_ = ChunkFraming::kRemoved;
    response.erase(http::field::transfer_encoding);
  } else if (knows_chunks && encoding_count == 0 && parsers_->response->need_eof()) {
    // Some clients take a reset for the end of a response without a length.
    response_framing_ = ChunkFraming::kAdded;
    response.set(http::field::transfer_encoding, "chunked");
  }
  has_response_started_ = true;
  std::vector<std::string_view> options;
  if (response.result() == http::status::upgrade_required) {
    options.emplace_back("Upgrade");
  }
  if (ShouldKeepConnection()) {
    next_state_ = NextState::kNextRequest;
    options.emplace_back("keep-alive");
  } else if (!ShouldContinueUpload()) {
    options.emplace_back("close");
  }
  AppendResponseHeader(response, fmt::to_string(fmt::join(options, ", ")), output);
  return {};
}

// After an early response, "close" tells the client to stop its upload (RFC 9112, section 9.5).
// That is needed only if it may omit the rest anyway: its next request would be taken for that.
bool HttpExchange::ShouldContinueUpload() const {
  return has_response_started_ && !IsRequestComplete() && !is_awaiting_continue_ &&
         parsers_->response->get().result_int() / 100 == 2 && parsers_->response->keep_alive();
}

// A proxy keeps no connection of an HTTP/1.0 client (RFC 9112, section 9.3). After a body, the
// next request waits for the server, which is right only if it would wait on a direct connection.
bool HttpExchange::ShouldKeepConnection() const {
  const HttpResponseParser& response = *parsers_->response;
  return parsers_->request.get().version() >= 11 && parsers_->request.keep_alive() &&
         (IsRequestComplete() || ShouldContinueUpload()) &&
         (!HasRequestBody() || response.keep_alive()) && !response.need_eof() &&
         !HasAmbiguousBody(response.get().result_int());
}

void HttpExchange::ResetResponseParser() {
  parsers_->response.emplace().skip(parsers_->request.get().method() == http::verb::head);
}

}  // namespace vantage
