// This program links tools/simulator/fast_crypto, on which every simulated result depends.

#include <gtest/gtest.h>

#include "crypto/aes_gcm.h"
#include "crypto/keys.h"
#include "simulator/cpu_model.h"

namespace vantage::testbed {
namespace {

constexpr size_t kTagSize = 12;

TEST(FastCryptoTest, RejectsAWrongKeyAWrongNonceAndEveryFlippedBit) {
  const Bytes plaintext(40, 7);
  AesGcm cipher({1}, kTagSize);
  Bytes sealed(plaintext.size() + kTagSize);
  cipher.Seal({.counter = 5}, AsBytes("header"), plaintext, sealed);

  Bytes opened(plaintext.size());
  ASSERT_TRUE(cipher.Open({.counter = 5}, AsBytes("header"), sealed, opened));
  EXPECT_EQ(opened, plaintext);
  EXPECT_FALSE(AesGcm({2}, kTagSize).Open({.counter = 5}, AsBytes("header"), sealed, opened));
  EXPECT_FALSE(cipher.Open({.counter = 6}, AsBytes("header"), sealed, opened));
  EXPECT_FALSE(cipher.Open({.counter = 5}, AsBytes("Header"), sealed, opened));
  for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Bytes altered = sealed;
    altered[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(cipher.Open({.counter = 5}, AsBytes("header"), altered, opened)) << bit;
  }
}

TEST(FastCryptoTest, KeyOperationsAreChargedToTheCpuModel) {
  CpuModel cpu(10us);
  cpu.RunWork(1s, [] {
    const DhKeyPair first({1});
    const DhKeyPair second({2});
    EXPECT_EQ(first.ComputeSharedSecret(second.GetPublicKey()),
              second.ComputeSharedSecret(first.GetPublicKey()));
  });
  EXPECT_EQ(cpu.GetIdleTime(), 1s + (4 * 70us));
}

}  // namespace
}  // namespace vantage::testbed
