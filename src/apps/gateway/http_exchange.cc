#include "gateway/http_exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http/parser.hpp>
#include <functional>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

namespace vantage {
namespace {

namespace http = boost::beast::http;

// A Beast body that stores nothing.
// NOLINTBEGIN(readability-identifier-naming): the names are those of Beast's Body concept.
struct DiscardedBody {
  struct value_type {};
  struct reader {
    reader(auto& /*header*/, value_type& /*body*/) {}
    static void init(const auto& /*size*/, boost::system::error_code& /*error*/) {}
    static size_t put(const auto& buffers, boost::system::error_code& /*error*/) {
      return boost::asio::buffer_size(buffers);
    }
    static void finish(boost::system::error_code& /*error*/) {}
  };
};
// NOLINTEND(readability-identifier-naming)

// True if every recipient splits `framing`, a chunk header or a trailer section, into the same
// lines. Beast accepts any byte in a quoted chunk extension, and folded lines in a trailer.
bool HasUnambiguousLines(std::string_view framing) {
  return std::ranges::all_of(std::views::split(framing, std::string_view("\r\n")), [](auto line) {
    return line.empty() ||
           (line.front() != ' ' && line.front() != '\t' &&
            std::ranges::none_of(line, [](uint8_t byte) { return byte < ' ' && byte != '\t'; }));
  });
}

template <bool kIsRequest>
class MessageParser : public http::parser<kIsRequest, DiscardedBody> {
 public:
  MessageParser() {
    this->header_limit(kMaxHttpHeaderSize);
    this->body_limit(boost::none);
    this->on_chunk_body(chunk_callback_);
  }

  // Removes header bytes from `input`. Returns true once the header is complete.
  Result<bool> ParseHeader(std::string& input) {
    const Result<size_t> size = Parse(input, kMaxHttpHeaderSize - header_size_);
    if (!size) {
      return tl::unexpected(size.error());
    }
    header_size_ += *size;
    input.erase(0, *size);
    // The recipient could find another end of such a message (RFC 9112, section 6.1).
    if (this->is_header_done() && this->get().count(http::field::transfer_encoding) != 0 &&
        (!this->chunked() || this->get().version() < 11)) {
      return MakeParseError("Transfer-Encoding needs HTTP/1.1 and must end with chunked");
    }
    return this->is_header_done();
  }

  // Moves body bytes, with their chunk framing, from `input` to `output`.
  Result<> MoveBody(std::string& input, std::string& output) {
    size_t offset = 0;
    while (!this->is_done()) {
      const bool was_at_chunk_end = std::exchange(is_at_chunk_end_, false);
      const std::string_view remainder = std::string_view(input).substr(offset);
      has_parsed_chunk_data_ = false;
      const Result<size_t> size = Parse(remainder, kMaxHttpHeaderSize);
      if (!size) {
        return tl::unexpected(size.error());
      }
      if (*size == 0) {
        is_at_chunk_end_ = was_at_chunk_end;
        break;
      }
      if (this->chunked() && !has_parsed_chunk_data_ &&
          !HasUnambiguousLines(remainder.substr(0, *size))) {
        return MakeParseError("control character or folded line in a chunk header or trailer");
      }
      offset += *size;
    }
    // Beast parses the CRLF after a chunk only with the next chunk's header. Some recipients wait
    // for it before they deliver the chunk, so it is copied at once and stays in `input`.
    const size_t end = offset + (is_at_chunk_end_ && input.substr(offset, 2) == "\r\n" ? 2 : 0);
    output.append(input, copied_size_, end - copied_size_);
    copied_size_ = end - offset;
    input.erase(0, offset);
    return {};
  }

 private:
  static tl::unexpected<Error> MakeParseError(std::string_view problem) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid HTTP {}: {}",
                     kIsRequest ? "request" : "response", problem);
  }

  // Returns the number of bytes parsed. Fails if a header is incomplete after `max_size` bytes.
  Result<size_t> Parse(std::string_view input, size_t max_size) {
    if (input.empty()) {
      return 0;
    }
    boost::system::error_code error;
    const size_t size = this->put(boost::asio::buffer(input, max_size), error);
    if (error == http::error::need_more && input.size() >= max_size) {
      error = http::error::header_limit;
    }
    if (error && error != http::error::need_more) {
      return MakeParseError(error.message());
    }
    return size;
  }

  size_t header_size_ = 0;
  // The bytes at the start of the input that are already in the output.
  size_t copied_size_ = 0;
  bool is_at_chunk_end_ = false;
  // One call of Parse() takes either chunk data or framing.
  bool has_parsed_chunk_data_ = false;
  std::function<size_t(uint64_t, std::string_view, boost::system::error_code&)> chunk_callback_ =
      [this](uint64_t remaining_size, std::string_view data, boost::system::error_code& /*error*/) {
        has_parsed_chunk_data_ = true;
        is_at_chunk_end_ = data.size() == remaining_size;
        return data.size();
      };
};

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
bool HasTunnelUpgrade(const http::fields& fields) {
  constexpr std::array kHttpProtocols = {"h2", "http/", "tls"};
  return fields.count(http::field::upgrade) == 1 &&
         std::ranges::none_of(kHttpProtocols, [&](const char* protocol) {
           return boost::icontains(fields[http::field::upgrade], protocol);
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
// line.
void AppendFields(const http::fields& fields, std::string_view connection, std::string& output) {
  const FieldNames connection_options = ListConnectionOptions(fields);
  for (const auto& field : fields) {
    if (ShouldForwardField(field, connection_options, connection == "Upgrade")) {
      output += fmt::format("{}: {}\r\n", std::string_view(field.name_string()),
                            std::string_view(field.value()));
    }
  }
  output += connection.empty() ? "\r\n" : fmt::format("Connection: {}\r\n\r\n", connection);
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
  MessageParser<true> request;
  // Exists once the request's header is converted. Each interim response replaces it.
  std::optional<MessageParser<false>> response;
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
  MessageParser<false>& response = *parsers_->response;
  if (Result<> status = response.MoveBody(input, output); !status) {
    return status;
  }
  boost::system::error_code error;
  if (is_end && !response.is_done()) {
    response.put_eof(error);
  }
  if (error) {
    return MakeError(ErrorCode::kReset, "the server closed the connection inside the response");
  }
  return {};
}

bool HttpExchange::IsRequestComplete() const { return parsers_->request.is_done(); }

bool HttpExchange::IsResponseComplete() const {
  return has_response_started_ && parsers_->response->is_done();
}

bool HttpExchange::HasSucceeded() const {
  return IsResponseComplete() && parsers_->response->get().result_int() / 100 == 2;
}

// A stream opens without a round trip, so each request has its own, and the server need not keep
// the connection alive.
Result<> HttpExchange::ConvertRequestHeader(std::string& output) {
  const auto& request = parsers_->request.get();
  return ParseHttpUrl(request.target()).map([&](const HttpUrl& url) {
    output += fmt::format(
        "{} {}{} HTTP/1.{}\r\nHost: {}\r\n", std::string_view(request.method_string()),
        url.path.starts_with('/') ? "" : "/", url.path, request.version() % 10, url.authority);
    AppendFields(request, HasTunnelUpgrade(request) ? "Upgrade" : "close", output);
    is_awaiting_continue_ = request.count(http::field::expect) != 0;
    ResetResponseParser();
  });
}

Result<> HttpExchange::ConvertResponseHeader(std::string& output) {
  const MessageParser<true>& request = parsers_->request;
  const auto& response = parsers_->response->get();
  const auto append_header = [&](std::string_view connection) {
    output += fmt::format("HTTP/1.1 {:03} {}\r\n", response.result_int(),
                          std::string_view(response.reason()));
    AppendFields(response, connection, output);
  };
  if (response.result() == http::status::switching_protocols) {
    if (!HasTunnelUpgrade(request.get()) || !HasTunnelUpgrade(response)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the server switched to a protocol that the request did not offer");
    }
    next_state_ = NextState::kTunnel;
    append_header("Upgrade");
  } else if (response.result_int() / 100 == 1) {
    // Some clients take any other interim response for the final one, and the final one for the
    // response to their next request.
    if (response.result() == http::status::continue_ && request.get().version() >= 11) {
      append_header("");
      is_awaiting_continue_ = false;
    }
    ResetResponseParser();
    return {};
  } else if (ShouldKeepConnection()) {
    next_state_ = NextState::kNextRequest;
    append_header("keep-alive");
  } else {
    append_header("close");
  }
  has_response_started_ = true;
  return {};
}

bool HttpExchange::ShouldKeepConnection() const {
  const MessageParser<false>& response = *parsers_->response;
  const unsigned status = response.get().result_int();
  // After an early response, "close" tells the client to stop its upload (RFC 9112, section 9.5).
  // That is needed only if it may omit the rest anyway: its next request would be taken for that.
  const bool continues_upload =
      status / 100 == 2 && response.keep_alive() && !is_awaiting_continue_;
  return parsers_->request.keep_alive() && (IsRequestComplete() || continues_upload) &&
         !response.need_eof() && !HasAmbiguousBody(status);
}

void HttpExchange::ResetResponseParser() {
  parsers_->response.emplace().skip(parsers_->request.get().method() == http::verb::head);
}

}  // namespace vantage
