#include "crypto/noise.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class NoiseTest : public testing::Test {
 protected:
  Result<NoiseResponder> ReadMessage1(ByteView message) const {
    return NoiseResponder::ReadMessage1(responder_key_, AsBytes("prologue"), message);
  }

  SeededRandom random_{1};
  DhKeyPair initiator_key_ = DhKeyPair::Generate(random_);
  DhKeyPair responder_key_ = DhKeyPair::Generate(random_);
  NoiseInitiator initiator_ = NoiseInitiator::Create(initiator_key_, responder_key_.GetPublicKey(),
                                                     AsBytes("prologue"), AsBytes("one"), random_)
                                  .value();
  NoiseResponder responder_ = ReadMessage1(initiator_.GetMessage1()).value();
  NoiseCompletion reply_ = responder_.WriteMessage2(AsBytes("two"), DhKeyPair::Generate(random_));
};

TEST_F(NoiseTest, BothSidesAgree) {
  EXPECT_EQ(initiator_.GetMessage1().size(), kNoiseMessage1Overhead + 3);
  EXPECT_EQ(reply_.output.size(), kNoiseMessage2Overhead + 3);
  EXPECT_EQ(AsText(responder_.GetPayload()), "one");
  EXPECT_EQ(responder_.GetInitiatorKey(), initiator_key_.GetPublicKey());
  EXPECT_EQ(responder_.GetEarlySecret(), initiator_.GetEarlySecret());
  EXPECT_EQ(responder_.GetHandshakeHash(), initiator_.GetHandshakeHash());

  const NoiseCompletion completion = initiator_.ReadMessage2(reply_.output).value();
  EXPECT_EQ(AsText(completion.output), "two");
  EXPECT_EQ(completion.final_secret, reply_.final_secret);
  EXPECT_NE(completion.final_secret, initiator_.GetEarlySecret());
}

TEST_F(NoiseTest, ReplayRepeatsTheEarlySecretButNotTheFinalSecret) {
  const NoiseResponder second = ReadMessage1(initiator_.GetMessage1()).value();
  EXPECT_EQ(second.GetEarlySecret(), responder_.GetEarlySecret());
  EXPECT_NE(second.WriteMessage2(AsBytes("two"), DhKeyPair::Generate(random_)).final_secret,
            reply_.final_secret);
}

TEST_F(NoiseTest, RejectsModifiedMessage1) {
  const Bytes& message = initiator_.GetMessage1();
  for (size_t index = 0; index < message.size(); ++index) {
    Bytes modified = message;
    modified[index] ^= 0x80;
    EXPECT_FALSE(ReadMessage1(modified));
    EXPECT_FALSE(ReadMessage1(ByteView(message).first(index)));
  }
  EXPECT_FALSE(NoiseResponder::ReadMessage1(responder_key_, AsBytes("other"), message));
  EXPECT_FALSE(NoiseResponder::ReadMessage1(initiator_key_, AsBytes("prologue"), message));
}

TEST_F(NoiseTest, ReadsGenuineMessage2AfterModifiedCopies) {
  for (size_t index = 0; index < reply_.output.size(); ++index) {
    Bytes modified = reply_.output;
    modified[index] ^= 0x80;
    EXPECT_FALSE(initiator_.ReadMessage2(modified));
    EXPECT_FALSE(initiator_.ReadMessage2(ByteView(reply_.output).first(index)));
  }
  EXPECT_EQ(initiator_.ReadMessage2(reply_.output).value().final_secret, reply_.final_secret);
}

TEST_F(NoiseTest, RejectsLowOrderKeys) {
  EXPECT_FALSE(NoiseInitiator::Create(initiator_key_, DhPublicKey{}, {}, {}, random_));
  EXPECT_FALSE(ReadMessage1(Bytes(kNoiseMessage1Overhead)));
  EXPECT_FALSE(initiator_.ReadMessage2(Bytes(kNoiseMessage2Overhead)));
}

TEST(StaticSecretCacheTest, ServesOnlyTheKeysOfAnEarlierHandshake) {
  SeededRandom random(1);
  const DhKeyPair initiator_key = DhKeyPair::Generate(random);
  StaticSecretCache cache;
  const auto run_handshake = [&](const DhKeyPair& responder_key) {
    const NoiseInitiator initiator =
        NoiseInitiator::Create(initiator_key, responder_key.GetPublicKey(), {}, {}, random).value();
    const Result<NoiseResponder> responder =
        NoiseResponder::ReadMessage1(responder_key, {}, initiator.GetMessage1(), &cache);
    return responder && responder->GetEarlySecret() == initiator.GetEarlySecret();
  };
  const DhKeyPair first_key = DhKeyPair::Generate(random);
  EXPECT_TRUE(run_handshake(first_key));
  EXPECT_EQ(cache.FindSecret({first_key.GetPublicKey(), initiator_key.GetPublicKey()}),
            first_key.ComputeSharedSecret(initiator_key.GetPublicKey()));
  EXPECT_TRUE(run_handshake(first_key));
  EXPECT_TRUE(run_handshake(DhKeyPair::Generate(random)));

  // Only a responder that uses the entry fails with a wrong one.
  const DhKeyPair other_key = DhKeyPair::Generate(random);
  cache.InsertSecret({other_key.GetPublicKey(), initiator_key.GetPublicKey()}, {});
  EXPECT_FALSE(run_handshake(other_key));
}

}  // namespace
}  // namespace vantage
