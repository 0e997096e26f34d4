#include "gateway/http_exchange_tracker.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

namespace vantage {
namespace {

constexpr std::string_view kGet = "GET / HTTP/1.1\r\n\r\n";
constexpr std::string_view kEmptyResponse = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";

TEST(HttpExchangeTrackerTest, CompletesWithTheLastByteOfTheResponse) {
  for (const auto& [method, response] : std::vector<std::pair<std::string, std::string>>{
           {"GET", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab"},
           {"GET", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"},
           {"GET", "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n"},
           {"HEAD", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"}}) {
    HttpExchangeTracker bytewise_tracker;
    HttpExchangeTracker tracker;
    bytewise_tracker.ObserveRequest(method + " / HTTP/1.1\r\n\r\n");
    tracker.ObserveRequest(method + " / HTTP/1.1\r\n\r\n");
    for (const char byte : response) {
      ASSERT_FALSE(bytewise_tracker.IsComplete()) << response;
      bytewise_tracker.ObserveResponse({&byte, 1});
    }
    tracker.ObserveResponse(response);
    ASSERT_TRUE(bytewise_tracker.IsComplete() && tracker.IsComplete()) << response;
    EXPECT_FALSE(tracker.HasPassedBody());
  }
}

TEST(HttpExchangeTrackerTest, EarlyResponseCompletesWithTheLastByteOfTheRequest) {
  for (const auto& [field, body] : std::vector<std::pair<std::string, std::string>>{
           {"Content-Length: 3", "abc"}, {"Transfer-Encoding: chunked", "1\r\na\r\n0\r\n\r\n"}}) {
    HttpExchangeTracker tracker;
    tracker.ObserveRequest("PUT / HTTP/1.1\r\n" + field + "\r\n\r\n");
    tracker.ObserveResponse(kEmptyResponse);
    for (const char byte : body) {
      ASSERT_FALSE(tracker.IsComplete()) << field;
      tracker.ObserveRequest({&byte, 1});
    }
    ASSERT_TRUE(tracker.IsComplete()) << field;
    EXPECT_TRUE(tracker.HasPassedBody());
  }
}

TEST(HttpExchangeTrackerTest, ExchangeWithoutAKnownEndNeverCompletes) {
  for (const auto& [request, response] : std::vector<std::pair<std::string_view, std::string>>{
           {kGet, "HTTP/1.1 200 OK\r\n\r\n"},
           {kGet, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: a\r\n\r\n"},
           {kGet, "invalid\r\n\r\n"},
           {"invalid\r\n\r\n", ""},
           {"HEAD / HTTP/1.1\r\n", ""}}) {
    HttpExchangeTracker tracker;
    tracker.ObserveRequest(request);
    tracker.ObserveResponse(response);
    tracker.ObserveResponse(kEmptyResponse);
    tracker.ObserveRequest("\r\n");
    EXPECT_FALSE(tracker.IsComplete()) << request << response;
  }
}

}  // namespace
}  // namespace vantage
