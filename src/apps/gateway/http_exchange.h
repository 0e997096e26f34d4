#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/error.h"

namespace vantage {

// Also the limit on a chunk's header and on the trailer section.
inline constexpr size_t kMaxHttpHeaderSize = 64 << 10;

struct HttpUrl {
  std::string_view authority;
  // With the query. May be empty.
  std::string_view path;
};

// Splits an absolute-form request target. Fails unless it is an http:// URL without user name.
Result<HttpUrl> ParseHttpUrl(std::string_view target);
// Returns a complete response that announces the end of the connection.
std::string FormatHttpResponse(std::string_view status, std::string_view content_type,
                               std::string_view body);

// Converts one absolute-form request for its origin server, and the response for the client, as a
// proxy must (RFC 9110, section 7.6). Finds the end of both messages, so that no byte of the
// client's next request reaches this server. A response gets chunk framing if it has no length and
// the client knows HTTP/1.1, and loses it for an older client. Performs no I/O.
class HttpExchange {
 public:
  // What the client's connection carries after both messages.
  enum class NextState : uint8_t { kNextRequest, kClosed, kTunnel };

  HttpExchange();
  ~HttpExchange();

  // These remove from `input` all that can be parsed of the message, and append its converted form
  // to `output`. After an error, the same method must not be called again.
  Result<> ConvertRequest(std::string& input, std::string& output);
  // Requires the request's header. `is_end` says that the server's end of file follows `input`.
  Result<> ConvertResponse(std::string& input, bool is_end, std::string& output);

  bool IsRequestComplete() const;
  // Requires the request's header.
  bool HasRequestBody() const;
  // True once the header of the final response is in the output. Interim responses do not count.
  bool HasResponseStarted() const { return has_response_started_; }
  bool IsResponseComplete() const;
  // True if the response is complete and has a 2xx status.
  bool HasSucceeded() const;
  // True if the server has responded early with success and still reads, so that nothing may tell
  // the client to stop its upload.
  bool ShouldContinueUpload() const;
  // kClosed until HasResponseStarted().
  NextState GetNextState() const { return next_state_; }

 private:
  struct Parsers;
  enum class ChunkFraming : uint8_t { kUnchanged, kAdded, kRemoved };

  Result<> ConvertRequestHeader(std::string& output);
  Result<> ConvertResponseHeader(std::string& output);
  // These require the header of the final response.
  Result<> ConvertFinalResponseHeader(std::string& output);
  Result<> ConvertResponseBody(std::string& input, std::string& output);
  bool ShouldKeepConnection() const;
  void ResetResponseParser();

  std::unique_ptr<Parsers> parsers_;
  // The client has sent an Expect field, and may never send its body.
  bool is_awaiting_continue_ = false;
  bool has_response_started_ = false;
  ChunkFraming response_framing_ = ChunkFraming::kUnchanged;
  NextState next_state_ = NextState::kClosed;
};

}  // namespace vantage
