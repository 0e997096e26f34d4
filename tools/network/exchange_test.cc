#include "network/exchange.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr Exchange kExchange{.index = 7, .request_bytes = 300, .response_bytes = 600'000};

Bytes TakeOutput(ExchangeEndpoint& endpoint) {
  Bytes output;
  for (ByteView part = endpoint.PeekOutput(); !part.empty(); part = endpoint.PeekOutput()) {
    output.insert(output.end(), part.begin(), part.end());
    endpoint.ConsumeOutput(part.size());
  }
  return output;
}

Bytes MakeResponse(ExchangeEndpoint& client) {
  ExchangeEndpoint server = ExchangeEndpoint::MakeServer();
  EXPECT_TRUE(server.HandleInput(TakeOutput(client)));
  return TakeOutput(server);
}

TEST(ExchangeTest, ServerAnswersSuccessiveRequestsThatArriveByteByByte) {
  ExchangeEndpoint server = ExchangeEndpoint::MakeServer();
  for (uint32_t index = 0; index < 2; ++index) {
    Exchange exchange = kExchange;
    exchange.index = index;
    ExchangeEndpoint client = ExchangeEndpoint::MakeClient(exchange);
    for (const uint8_t& byte : TakeOutput(client)) {
      ASSERT_TRUE(server.PeekOutput().empty());
      ASSERT_TRUE(server.HandleInput({&byte, 1}));
    }
    const Bytes response = TakeOutput(server);
    EXPECT_EQ(response.size(), kExchange.response_bytes);
    EXPECT_FALSE(client.IsComplete());
    EXPECT_TRUE(client.HandleInput(response));
    EXPECT_TRUE(client.IsComplete() && server.IsComplete());
  }
}

TEST(ExchangeTest, DetectsAlteredMissingExtraAndForeignBytes) {
  ExchangeEndpoint client = ExchangeEndpoint::MakeClient(kExchange);
  ExchangeEndpoint other_client =
      ExchangeEndpoint::MakeClient({.index = 8, .response_bytes = 600'000});
  std::vector<Bytes> responses(3, MakeResponse(client));
  responses[0][400'000] ^= 1;
  responses[1].erase(responses[1].begin() + 1000, responses[1].begin() + 2024);
  responses[2].push_back(0);
  responses.push_back(MakeResponse(other_client));
  for (const Bytes& response : responses) {
    EXPECT_FALSE(ExchangeEndpoint(client).HandleInput(response));
  }
}

TEST(ExchangeTest, ServerRejectsAnotherProtocol) {
  EXPECT_FALSE(
      ExchangeEndpoint::MakeServer().HandleInput(AsBytes("GET /index.html HTTP/1.1\r\n\r\n")));
}

}  // namespace
}  // namespace vantage::testbed
