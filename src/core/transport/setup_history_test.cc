#include "transport/setup_history.h"

#include <gtest/gtest.h>

#include "base/memory_state_store.h"
#include "membership/test_authority.h"

namespace vantage {
namespace {

class SetupHistoryTest : public testing::Test {
 protected:
  SeededRandom random_{7};
  SetupKeyRing ring_{TestAuthority().CreateIdentity("london"), random_, Instant(1000s)};
  SetupKeyHint hint_ = GetSetupKeyHint(ring_.GetCurrentKey().GetPublicKey());
  MemoryStateStore store_;
};

TEST_F(SetupHistoryTest, ProvesOnlyUnlistedSetupsOfListedKeys) {
  const SetupKeyHint next_hint = GetSetupKeyHint(ring_.GetNextKey().GetPublicKey());
  ring_.AdmitSetup(hint_, {1});
  ring_.AdmitSetup(next_hint, {2});
  SetupHistory(store_).SaveSetups(ring_);

  const SetupHistory history(store_);
  EXPECT_FALSE(history.IsNeverAccepted(hint_, {1}));
  EXPECT_FALSE(history.IsNeverAccepted(next_hint, {2}));
  EXPECT_FALSE(history.IsNeverAccepted(SetupKeyHint{1}, {3}));
  EXPECT_TRUE(history.IsNeverAccepted(hint_, {3}));
  EXPECT_EQ(ring_.AdmitSetup(hint_, {3}), SetupAdmission::kTableFull);
}

TEST_F(SetupHistoryTest, RetiredKeyProvesNothing) {
  ring_.AdmitSetup(hint_, {1});
  ring_.RotateKeys(Instant(2000s));
  ring_.RotateKeys(Instant(3000s));
  SetupHistory(store_).SaveSetups(ring_);
  EXPECT_FALSE(SetupHistory(store_).IsNeverAccepted(hint_, {1}));
}

TEST_F(SetupHistoryTest, DamagedListProvesNothing) {
  ring_.AdmitSetup(hint_, {1});
  SetupHistory(store_).SaveSetups(ring_);
  Bytes& stored = store_.GetDisk().at("setups");
  const Bytes intact = stored;
  for (size_t index = 0; index < intact.size(); ++index) {
    stored = intact;
    stored[index] ^= 1;
    EXPECT_FALSE(SetupHistory(store_).IsNeverAccepted(hint_, {1})) << index;
    stored.resize(index);
    EXPECT_FALSE(SetupHistory(store_).IsNeverAccepted(hint_, {1})) << index;
  }
}

}  // namespace
}  // namespace vantage
