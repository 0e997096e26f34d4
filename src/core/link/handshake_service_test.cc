#include "link/handshake_service.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "link/test_network.h"

namespace vantage {
namespace {

class HandshakeServiceTest : public testing::Test, public TestNetwork {
 protected:
  HandshakeService::Request MakeRequest() {
    const DhPublicKey& key = server.setup_keys.GetCurrentKey().GetPublicKey();
    return {.hint = GetSetupKeyHint(key),
            .message = client.handshakes.Initiate(key, {}).value().GetMessage1()};
  }

  // The outcome is appended to `outcomes`.
  LinkId StartHandshake() {
    request.id = ++last_id;
    server.handshakes.Accept(request, [this](const auto& acceptance) {
      outcomes.emplace_back(acceptance ? "accepted" : GetErrorName(acceptance.error().code));
    });
    return last_id;
  }

  // Starts handshakes until one runs in the background, and forgets the others' outcomes.
  LinkId StartPendingHandshake() {
    while (!server.handshakes.IsPending(StartHandshake())) {
      outcomes.clear();
    }
    return last_id;
  }

  TestNode& client = StartNode(authority.CreateIdentity("client"), 1);
  TestNode& server = StartNode(authority.CreateIdentity("server"), 2);
  HandshakeService::Request request = MakeRequest();
  LinkId last_id = 0;
  std::vector<std::string> outcomes;
};

TEST_F(HandshakeServiceTest, DeferredPacketsFollowTheHandshakeInOrder) {
  const LinkId id = StartPendingHandshake();
  server.handshakes.DeferPacket(id, [this] { outcomes.emplace_back("first"); });
  server.handshakes.DeferPacket(id, [this] { outcomes.emplace_back("second"); });
  RunFor(1ms);

  EXPECT_EQ(outcomes, std::vector<std::string>({"accepted", "first", "second"}));
  EXPECT_FALSE(server.handshakes.IsPending(id));
}

TEST_F(HandshakeServiceTest, KeyThatRetiresDuringAHandshakeIsRefused) {
  StartPendingHandshake();
  server.setup_keys.RotateKeys(runtime.GetNow());
  server.setup_keys.RotateKeys(runtime.GetNow());
  RunFor(1ms);

  EXPECT_EQ(outcomes, std::vector<std::string>{"peer_restarted"});
}

TEST_F(HandshakeServiceTest, HandshakeThatWaitsTooLongForAThreadExpires) {
  StartPendingHandshake();
  for (int index = 0; index < 20; ++index) {
    StartHandshake();
  }
  runtime.SetTime(runtime.GetNow() + 1s, {});
  RunFor(10ms);

  EXPECT_EQ(std::ranges::count(outcomes, "accepted"), 16);
  EXPECT_EQ(std::ranges::count(outcomes, "timeout"), 5);
  EXPECT_FALSE(server.handshakes.IsPending(last_id));
}

TEST_F(HandshakeServiceTest, AcceptsThousandsOfAuthenticHandshakesPerSecond) {
  constexpr size_t kCount = 2000;
  for (size_t index = 0; index < kCount; ++index) {
    StartHandshake();
    runtime.SetTime(runtime.GetNow() + 125us, {});
    runtime.RunExpiredTimers();
  }
  RunFor(1ms);

  EXPECT_EQ(outcomes, std::vector<std::string>(kCount, "accepted"));
}

TEST_F(HandshakeServiceTest, FirstMessageWaitsForTheHandshakeOfItsLink) {
  StartPendingHandshake();
  client.links.SendMessage(server.id, AsBytes("request"));
  client.scheduler.SendPackets();
  for (const TestDatagram& datagram : std::exchange(client.outbox, {})) {
    Deliver(datagram);
  }
  EXPECT_TRUE(server.messages.empty());
  RunFor(1ms);

  EXPECT_EQ(server.messages, std::vector<std::string>{"request"});
  EXPECT_EQ(server.counters.invalid_datagrams, 0);
}

}  // namespace
}  // namespace vantage
