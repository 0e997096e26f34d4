#include "gateway/http_message_parser.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>
#include <utility>

#include "gateway/http_exchange.h"

namespace vantage {
namespace {

namespace http = boost::beast::http;

// True if every recipient splits `framing`, a chunk header or a trailer section, into the same
// lines. Beast accepts any byte in a quoted chunk extension, and folded lines in a trailer.
bool HasUnambiguousLines(std::string_view framing) {
  return std::ranges::all_of(std::views::split(framing, std::string_view("\r\n")), [](auto line) {
    return line.empty() ||
           (line.front() != ' ' && line.front() != '\t' &&
            std::ranges::none_of(line, [](uint8_t byte) { return byte < ' ' && byte != '\t'; }));
  });
}

tl::unexpected<Error> MakeParseError(bool is_request, std::string_view problem) {
  return MakeError(ErrorCode::kInvalidArgument, "invalid HTTP {}: {}",
                   is_request ? "request" : "response", problem);
}

}  // namespace

template <bool kIsRequest>
HttpMessageParser<kIsRequest>::HttpMessageParser()
    : chunk_callback_([this](uint64_t remaining_size, std::string_view data,
                             boost::system::error_code& /*error*/) {
        has_parsed_chunk_data_ = true;
        is_at_chunk_end_ = data.size() == remaining_size;
        return data.size();
      }) {
  this->header_limit(kMaxHttpHeaderSize);
  this->body_limit(boost::none);
  this->on_chunk_body(chunk_callback_);
}

template <bool kIsRequest>
Result<bool> HttpMessageParser<kIsRequest>::ParseHeader(std::string& input) {
  const Result<size_t> size = Parse(input, kMaxHttpHeaderSize - header_size_);
  if (!size) {
    return tl::unexpected(size.error());
  }
  header_size_ += *size;
  input.erase(0, *size);
  if (!this->is_header_done()) {
    return false;
  }
  return CheckTransferEncoding().map([] { return true; });
}

// The recipient could find another end of a message that fails this (RFC 9112, section 6.3).
template <bool kIsRequest>
Result<> HttpMessageParser<kIsRequest>::CheckTransferEncoding() const {
  const auto& header = this->get();
  const auto [begin, end] = header.equal_range(http::field::transfer_encoding);
  if (begin == end) {
    return {};
  }
  if (header.version() < 11 || header.count(http::field::content_length) != 0) {
    return MakeParseError(kIsRequest, "Transfer-Encoding needs HTTP/1.1 and no Content-Length");
  }
  // A response with only other codings ends with its connection.
  if (!this->chunked() && (kIsRequest || std::any_of(begin, end, [](const auto& field) {
                             return boost::icontains(field.value(), "chunked");
                           }))) {
    return MakeParseError(kIsRequest, "Transfer-Encoding must end with chunked");
  }
  return {};
}

template <bool kIsRequest>
Result<> HttpMessageParser<kIsRequest>::MoveBody(std::string& input, std::string& output) {
  return ParseBody(input).map([&](size_t size) {
    // Beast parses the CRLF after a chunk only with the next chunk's header. Some recipients wait
    // for it before they deliver the chunk, so it is copied at once and stays in `input`.
    const size_t end = size + (is_at_chunk_end_ && input.substr(size, 2) == "\r\n" ? 2 : 0);
    output.append(input, copied_size_, end - copied_size_);
    copied_size_ = end - size;
    input.erase(0, size);
  });
}

template <bool kIsRequest>
Result<> HttpMessageParser<kIsRequest>::DecodeChunkedBody(std::string& input, std::string& output) {
  return ParseBody(input, &output).map([&](size_t size) { input.erase(0, size); });
}

template <bool kIsRequest>
Result<> HttpMessageParser<kIsRequest>::SkipBody(std::string& input) {
  return ParseBody(input).map([&](size_t size) { input.erase(0, size); });
}

template <bool kIsRequest>
Result<size_t> HttpMessageParser<kIsRequest>::ParseBody(std::string_view input,
                                                        std::string* chunk_data) {
  size_t offset = 0;
  while (!this->is_done()) {
    const bool was_at_chunk_end = std::exchange(is_at_chunk_end_, false);
    const std::string_view remainder = input.substr(offset);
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
      return MakeParseError(kIsRequest,
                            "control character or folded line in a chunk header or trailer");
    }
    if (has_parsed_chunk_data_ && chunk_data != nullptr) {
      *chunk_data += remainder.substr(0, *size);
    }
    offset += *size;
  }
  return offset;
}

template <bool kIsRequest>
Result<size_t> HttpMessageParser<kIsRequest>::Parse(std::string_view input, size_t max_size) {
  if (input.empty()) {
    return 0;
  }
  boost::system::error_code error;
  const size_t size = this->put(boost::asio::buffer(input, max_size), error);
  if (error == http::error::need_more && input.size() >= max_size) {
    error = http::error::header_limit;
  }
  if (error && error != http::error::need_more) {
    return MakeParseError(kIsRequest, error.message());
  }
  return size;
}

template class HttpMessageParser<true>;
template class HttpMessageParser<false>;

}  // namespace vantage
