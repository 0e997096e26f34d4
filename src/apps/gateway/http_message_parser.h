#pragma once

#include <boost/beast/http/parser.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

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

// Finds the end of one HTTP/1.x message, and rejects framing that another recipient could read
// differently. After an error, no further input may be passed.
template <bool kIsRequest>
class HttpMessageParser : public boost::beast::http::parser<kIsRequest, DiscardedBody> {
 public:
  HttpMessageParser();

  // Removes header bytes from `input`. Returns true once the header is complete.
  Result<bool> ParseHeader(std::string& input);
  // Moves body bytes, with their chunk framing, from `input` to `output`.
  Result<> MoveBody(std::string& input, std::string& output);
  // As MoveBody(), but without the chunk framing and the trailer section.
  Result<> DecodeChunkedBody(std::string& input, std::string& output);
  // Removes body bytes from `input`.
  Result<> SkipBody(std::string& input);

 private:
  Result<> CheckTransferEncoding() const;
  // These return the number of bytes parsed. The data of chunks is appended to `chunk_data`.
  Result<size_t> ParseBody(std::string_view input, std::string* chunk_data = nullptr);
  // Fails if a header is incomplete after `max_size` bytes.
  Result<size_t> Parse(std::string_view input, size_t max_size);

  size_t header_size_ = 0;
  // The bytes at the start of the input that are already in the output.
  size_t copied_size_ = 0;
  bool is_at_chunk_end_ = false;
  // One call of Parse() takes either chunk data or framing.
  bool has_parsed_chunk_data_ = false;
  std::function<size_t(uint64_t, std::string_view, boost::system::error_code&)> chunk_callback_;
};

using HttpRequestParser = HttpMessageParser<true>;
using HttpResponseParser = HttpMessageParser<false>;

// Requires the header.
inline bool HasBody(const HttpRequestParser& request) {
  return request.chunked() || request.content_length().value_or(0) > 0;
}

}  // namespace vantage
