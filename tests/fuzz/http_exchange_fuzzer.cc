#include "fuzz/fuzz_target.h"
#include "gateway/http_exchange.h"
#include "gateway/http_exchange_tracker.h"

// An input is a request, "|" and a response.
namespace vantage::fuzz {
namespace {

// Returns a chunked response as an HTTP/1.0 client gets it.
std::string DecodeChunks(std::string response) {
  HttpExchange exchange;
  std::string request = "GET http://a/ HTTP/1.0\r\n\r\n";
  std::string output;
  CheckInvariant(exchange.ConvertRequest(request, output) &&
                     exchange.ConvertResponse(response, /*is_end=*/true, output),
                 "the proxy's own chunks are valid");
  return output;
}

// Returns both converted messages, or an error unless both are complete.
Result<std::string> Convert(std::string_view request, std::string_view response,
                            size_t segment_size) {
  HttpExchange exchange;
  std::string input;
  std::string output;
  std::string response_output;
  Result<> status;
  for (size_t offset = 0; status && offset < request.size(); offset += segment_size) {
    input += request.substr(offset, segment_size);
    status = exchange.ConvertRequest(input, output);
  }
  input.clear();
  for (size_t offset = 0; status && exchange.IsRequestComplete() && offset < response.size();
       offset += segment_size) {
    input += response.substr(offset, segment_size);
    status = exchange.ConvertResponse(input, /*is_end=*/false, response_output);
  }
  const size_t size_before_end = response_output.size();
  if (status && exchange.IsRequestComplete()) {
    status = exchange.ConvertResponse(input, /*is_end=*/true, response_output);
  }
  if (!status || !exchange.IsResponseComplete()) {
    return MakeError(ErrorCode::kInvalidArgument, "the exchange is invalid or incomplete");
  }
  // The end of file adds a last chunk only if the proxy has chosen the chunks, one per segment.
  return output + (response_output.size() == size_before_end ? response_output
                                                             : DecodeChunks(response_output));
}

bool IsTrackedToTheEnd(std::string_view request, std::string_view response, size_t segment_size) {
  HttpExchangeTracker tracker;
  for (size_t offset = 0; offset < request.size(); offset += segment_size) {
    tracker.ObserveRequest(request.substr(offset, segment_size));
  }
  for (size_t offset = 0; offset < response.size(); offset += segment_size) {
    tracker.ObserveResponse(response.substr(offset, segment_size));
  }
  return tracker.IsComplete();
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  return {CopyBytes(AsBytes("PUT http://a/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                            "1;a=b\r\nx\r\n0\r\nA: b\r\n\r\n|HTTP/1.1 100 Continue\r\n\r\n"
                            "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx")),
          CopyBytes(AsBytes("GET http://a/ HTTP/1.1\r\n\r\n|HTTP/1.0 200 OK\r\n\r\nxy")),
          CopyBytes(AsBytes("GET http://a/ HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: a\r\n\r\n|"
                            "HTTP/1.1 101 OK\r\nUpgrade: a\r\n\r\nx"))};
}

void RunInput(ByteView input) {
  const std::string_view text = AsText(input);
  const std::string_view request = text.substr(0, text.find('|'));
  const std::string_view response = text.substr(std::min(request.size() + 1, text.size()));
  CheckInvariant(Convert(request, response, 1).value_or("") ==
                     Convert(request, response, text.size()).value_or(""),
                 "the output does not depend on how the input is split");
  CheckInvariant(
      IsTrackedToTheEnd(request, response, 1) == IsTrackedToTheEnd(request, response, text.size()),
      "the end of the exchange does not depend on how the input is split");
}

}  // namespace vantage::fuzz
