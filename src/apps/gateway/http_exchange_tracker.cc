#include "gateway/http_exchange_tracker.h"

#include <optional>
#include <string>

#include "gateway/http_message_parser.h"

namespace vantage {
namespace {

namespace http = boost::beast::http;

// Removes what it can parse from `input`. Returns false if the message is invalid.
bool SkipMessage(auto& parser, std::string& input) {
  if (!parser.is_header_done() && !parser.ParseHeader(input)) {
    return false;
  }
  return !parser.is_header_done() || parser.SkipBody(input);
}

}  // namespace

struct HttpExchangeTracker::State {
  // Returns false if the response has no end that its framing shows.
  bool SkipResponses() {
    while (true) {
      if (!response) {
        response.emplace().skip(request.get().method() == http::verb::head);
      }
      if (!SkipMessage(*response, response_input)) {
        return false;
      }
      if (!response->is_header_done() || response->get().result_int() / 100 != 1) {
        return !response->need_eof();
      }
      if (response->get().result() == http::status::switching_protocols) {
        return false;
      }
      response.reset();
    }
  }

  bool IsResponseComplete() const { return response && response->is_done(); }

  HttpRequestParser request;
  // Each interim response replaces it.
  std::optional<HttpResponseParser> response;
  // The bytes that are not parsed yet.
  std::string request_input;
  std::string response_input;
};

HttpExchangeTracker::HttpExchangeTracker() : state_(std::make_unique<State>()) {}

HttpExchangeTracker::~HttpExchangeTracker() = default;

void HttpExchangeTracker::ObserveRequest(std::string_view bytes) {
  if (state_ && !state_->request.is_done() &&
      !SkipMessage(state_->request, state_->request_input.append(bytes))) {
    state_.reset();
  }
}

void HttpExchangeTracker::ObserveResponse(std::string_view bytes) {
  if (!state_ || bytes.empty() || state_->IsResponseComplete()) {
    return;
  }
  state_->response_input += bytes;
  // The request's method decides whether the response has a body.
  if (!state_->request.is_header_done() || !state_->SkipResponses()) {
    state_.reset();
  }
}

bool HttpExchangeTracker::IsComplete() const {
  return state_ && state_->request.is_done() && state_->IsResponseComplete();
}

bool HttpExchangeTracker::HasPassedBody() const {
  return state_ && state_->request.is_done() && HasBody(state_->request);
}

}  // namespace vantage
