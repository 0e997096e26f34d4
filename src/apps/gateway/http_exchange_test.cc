#include "gateway/http_exchange.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vantage {
namespace {

using NextState = HttpExchange::NextState;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::string_view kGet = "GET http://a.b.vantage/ HTTP/1.1\r\n\r\n";
constexpr std::string_view kOldGet =
    "GET http://a.b.vantage/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\n";

// The parameter is the number of bytes that arrive at a time.
class HttpExchangeTest : public testing::TestWithParam<size_t> {
 public:
  Result<std::string> SendRequest(std::string_view text) {
    return Feed(text, request_input, [&](bool /*is_last*/, std::string& output) {
      return exchange->ConvertRequest(request_input, output);
    });
  }

  Result<std::string> SendResponse(std::string_view text, bool is_end = false) {
    return Feed(text, response_input, [&](bool is_last, std::string& output) {
      return exchange->ConvertResponse(response_input, is_end && is_last, output);
    });
  }

  Result<std::string> StartExchange(std::string_view request) {
    exchange = std::make_unique<HttpExchange>();
    request_input.clear();
    response_input.clear();
    return SendRequest(request);
  }

  std::unique_ptr<HttpExchange> exchange;
  std::string request_input;
  std::string response_input;

 private:
  static Result<std::string> Feed(std::string_view text, std::string& input, auto convert) {
    std::string output;
    for (size_t offset = 0; offset < text.size(); offset += GetParam()) {
      input += text.substr(offset, GetParam());
      if (Result<> status = convert(offset + GetParam() >= text.size(), output); !status) {
        return tl::unexpected(status.error());
      }
    }
    return output;
  }
};

INSTANTIATE_TEST_SUITE_P(SegmentSizes, HttpExchangeTest, testing::Values(1, 7, 1 << 20));

TEST_P(HttpExchangeTest, ConvertsToOriginFormWithoutHopByHopFields) {
  EXPECT_EQ(StartExchange("POST http://a.b.vantage:8?q HTTP/1.1\r\nHost: other\r\n"
                          "Proxy-Authorization: secret\r\nConnection: x-hop, content-length\r\n"
                          "X-Hop: 1\r\nContent-Length: 9000000000\r\n\r\nbody"),
            "POST /?q HTTP/1.1\r\nHost: a.b.vantage:8\r\nContent-Length: 9000000000\r\n\r\nbody");
  EXPECT_FALSE(exchange->IsRequestComplete());
}

TEST_P(HttpExchangeTest, LeavesTheNextRequestInTheInput) {
  for (const auto& [field, body] : std::vector<std::pair<std::string, std::string>>{
           {"A: b", ""},
           {"Content-Length: 3", "abc"},
           {"Transfer-Encoding: chunked", "0\r\n\r\n"},
           {"Transfer-Encoding: chunked", "3;x=y\r\nabc\r\n1\r\nd\r\n0\r\nDigest: e\r\n\r\n"}}) {
    const std::string request =
        fmt::format("PUT http://a.b.vantage/ HTTP/1.1\r\n{}\r\n\r\n{}{}", field, body, kGet);
    EXPECT_THAT(StartExchange(request).value(), EndsWith(fmt::format("{}\r\n\r\n{}", field, body)));
    EXPECT_TRUE(exchange->IsRequestComplete());
    EXPECT_EQ(request_input, kGet);
  }
}

TEST_P(HttpExchangeTest, RejectsAmbiguousOrOversizedFraming) {
  const std::string padding(kMaxHttpHeaderSize, 'a');
  for (const std::string& rest : std::vector<std::string>{
           "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
           "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", "Transfer-Encoding: gzip\r\n\r\n",
           "Transfer-Encoding: chunked\r\n\r\nx\r\n", "A: " + padding,
           "Transfer-Encoding: chunked\r\n\r\n1;" + padding,
           "Transfer-Encoding: chunked\r\n\r\n0\r\nA: " + padding + "\r\n\r\n"}) {
    EXPECT_FALSE(StartExchange("PUT http://a.b.vantage/ HTTP/1.1\r\n" + rest))
        << rest.substr(0, 60);
  }
}

TEST_P(HttpExchangeTest, RejectsChunkFramingThatAClientCouldEndEarlier) {
  for (const std::string body :
       {"1;a=\"\nx\n0\n\nHTTP/1.1 200 OK\n\n\"\r\nx\r\n0\r\n\r\n",
        "1\r\nx\r\n1;a=\"\\\n\"\r\nx\r\n0\r\n\r\n", "0;a=\"\n\nHTTP/1.1 200 OK\"\r\n\r\n",
        "1\r\nx\r\n0;a=\"\n\n\"\r\n\r\n", "0\r\nA: b\r\n \r\nC: d\r\n\r\n",
        "0\r\nA: b\n\nc\r\n\r\n"}) {
    ASSERT_TRUE(StartExchange(kGet));
    EXPECT_FALSE(SendResponse("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + body))
        << body;
    EXPECT_FALSE(StartExchange(
        "PUT http://a.b.vantage/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + body))
        << body;
  }
}

TEST_P(HttpExchangeTest, RejectsLineFeedsInAResponseHeader) {
  for (const char* response : {"HTTP/1.1 204 a\n\nb\r\n\r\n", "HTTP/1.1 204 a\r\nB: c\n\nd\r\n\r\n",
                               "HTTP/1.1 204 a\r\nB: c\r\n d\n\ne\r\n\r\n"}) {
    ASSERT_TRUE(StartExchange(kGet));
    EXPECT_FALSE(SendResponse(response)) << response;
  }
}

TEST_P(HttpExchangeTest, BodyThatAClientMayNotExpectEndsTheConnection) {
  for (const std::string status : {"205", "099"}) {
    ASSERT_TRUE(StartExchange(kGet));
    ASSERT_TRUE(SendResponse("HTTP/1.1 " + status + " X\r\nContent-Length: 1\r\n\r\na"));
    EXPECT_EQ(exchange->GetNextState(), NextState::kClosed) << status;
  }
}

TEST_P(HttpExchangeTest, FindsTheEndOfEachKindOfResponse) {
  for (const auto& [method, response] : std::vector<std::pair<std::string, std::string>>{
           {"GET", "HTTP/1.0 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nab"},
           {"GET", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"},
           {"GET", "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n"},
           {"GET", "HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n"},
           {"HEAD", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"}}) {
    ASSERT_TRUE(StartExchange(method + " http://a.b.vantage/ HTTP/1.1\r\n\r\n"));
    EXPECT_THAT(SendResponse(response + "excess").value(), Not(HasSubstr("excess")));
    EXPECT_TRUE(exchange->IsResponseComplete()) << response;
    EXPECT_EQ(exchange->GetNextState(), NextState::kNextRequest);
  }
}

TEST_P(HttpExchangeTest, EndOfFileCompletesOnlyAResponseWithoutLength) {
  ASSERT_TRUE(StartExchange(kOldGet));
  EXPECT_EQ(SendResponse("HTTP/1.0 200 OK\r\n\r\nab", /*is_end=*/true),
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nab");
  EXPECT_TRUE(exchange->IsResponseComplete());
  for (const char* response : {"HTTP/1.1 200 OK\r\n", "HTTP/1.1 100 Continue\r\n\r\n",
                               "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab",
                               "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n"}) {
    ASSERT_TRUE(StartExchange(kGet));
    EXPECT_FALSE(SendResponse(response, /*is_end=*/true)) << response;
  }
}

TEST_P(HttpExchangeTest, ResponseWithoutLengthGetsItsLastChunkOnlyAtTheEndOfFile) {
  ASSERT_TRUE(StartExchange(kGet));
  EXPECT_EQ(SendResponse("HTTP/1.0 200 OK\r\n\r\na"),
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n1\r\na\r\n");
  EXPECT_EQ(SendResponse("b", /*is_end=*/true), "1\r\nb\r\n0\r\n\r\n");
}

TEST_P(HttpExchangeTest, OldClientGetsADecodedBodyAndNoPersistentConnection) {
  EXPECT_EQ(StartExchange(kOldGet), "GET / HTTP/1.1\r\nHost: a.b.vantage\r\n\r\n");
  EXPECT_EQ(SendResponse("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
                         "2;x=y\r\nab\r\n1\r\nc\r\n0\r\nDigest: d\r\n\r\n"),
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nabc");
  EXPECT_TRUE(exchange->IsResponseComplete());
  ASSERT_TRUE(StartExchange(kOldGet));
  EXPECT_THAT(SendResponse("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").value(),
              HasSubstr("Connection: close"));
  ASSERT_TRUE(StartExchange(kOldGet));
  EXPECT_FALSE(SendResponse("HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n"));
}

TEST_P(HttpExchangeTest, ResponseWithAnotherTransferCodingEndsWithItsConnection) {
  const std::string header = "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n";
  ASSERT_TRUE(StartExchange(kGet));
  EXPECT_EQ(SendResponse(header + "\r\nab", /*is_end=*/true),
            header + "Connection: close\r\n\r\nab");
  EXPECT_TRUE(exchange->IsResponseComplete());
  for (const char* field : {"Content-Length: 1", "Transfer-Encoding: chunked, gzip"}) {
    ASSERT_TRUE(StartExchange(kGet));
    EXPECT_FALSE(SendResponse(header + field + "\r\n\r\n")) << field;
  }
}

TEST_P(HttpExchangeTest, OptionsWithoutAPathAddressesTheWholeServer) {
  EXPECT_THAT(StartExchange("OPTIONS http://a.b.vantage HTTP/1.1\r\n\r\n").value(),
              StartsWith("OPTIONS * "));
  EXPECT_THAT(StartExchange("OPTIONS http://a.b.vantage?q HTTP/1.1\r\n\r\n").value(),
              StartsWith("OPTIONS /?q "));
}

TEST_P(HttpExchangeTest, UpgradeRequiredNamesItsProtocol) {
  ASSERT_TRUE(StartExchange(kGet));
  EXPECT_EQ(SendResponse("HTTP/1.1 426 No\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                         "Content-Length: 0\r\n\r\n"),
            "HTTP/1.1 426 No\r\nUpgrade: websocket\r\nContent-Length: 0\r\n"
            "Connection: Upgrade, keep-alive\r\n\r\n");
}

TEST_P(HttpExchangeTest, ResponseBeforeTheRequestBodyEndsTheConnection) {
  ASSERT_TRUE(StartExchange(
      "PUT http://a.b.vantage/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99\r\n\r\n"));
  EXPECT_THAT(SendResponse("HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n").value(),
              HasSubstr("Connection: close"));
  EXPECT_EQ(exchange->GetNextState(), NextState::kClosed);
}

TEST_P(HttpExchangeTest, EarlySuccessKeepsTheConnectionOnlyIfTheBodyMustFollow) {
  for (const auto& [request_end, response_start, expected] :
       std::vector<std::tuple<std::string, std::string, NextState>>{
           {"\r\n", "HTTP/1.1 202 OK", NextState::kNextRequest},
           {"\r\n", "HTTP/1.1 413 No", NextState::kClosed},
           {"\r\n", "HTTP/1.1 202 OK\r\nConnection: close", NextState::kClosed},
           {"Connection: close\r\n\r\n", "HTTP/1.1 202 OK", NextState::kClosed},
           {"Expect: 100-continue\r\n\r\n", "HTTP/1.1 202 OK", NextState::kClosed},
           {"Expect: 100-continue\r\n\r\na", "HTTP/1.1 202 OK", NextState::kNextRequest},
           {"Expect: 100-continue\r\n\r\n", "HTTP/1.1 100 Go\r\n\r\nHTTP/1.1 202 OK",
            NextState::kNextRequest}}) {
    ASSERT_TRUE(
        StartExchange("PUT http://a.b.vantage/ HTTP/1.1\r\nContent-Length: 99\r\n" + request_end));
    ASSERT_TRUE(SendResponse(response_start + "\r\nContent-Length: 0\r\n\r\n"));
    EXPECT_EQ(exchange->GetNextState(), expected) << request_end << response_start;
  }
}

TEST_P(HttpExchangeTest, TunnelsNoUpgradeThatCarriesFurtherRequests) {
  for (const std::string protocol : {"websocket", "h2c", "TLS/1.2", "HTTP/2.0"}) {
    const std::string fields = "Connection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n";
    const std::string request =
        StartExchange("GET http://a.b.vantage/ HTTP/1.1\r\n" + fields).value();
    const bool is_tunnel_expected = protocol == "websocket";
    EXPECT_EQ(request.find("Upgrade") != std::string::npos, is_tunnel_expected);
    EXPECT_EQ(SendResponse("HTTP/1.1 101 Switching\r\n" + fields).has_value(), is_tunnel_expected);
    EXPECT_EQ(exchange->GetNextState() == NextState::kTunnel, is_tunnel_expected);
  }
}

}  // namespace
}  // namespace vantage
