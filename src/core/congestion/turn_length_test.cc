#include "congestion/turn_length.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(TurnLengthSelectorTest, SlowSenderTakesLongTurnsWhileAPeerOnAFastPathIsBusy) {
  const Instant now(1h);
  const Bandwidth send_rate = Bandwidth::FromMbps(3);
  TurnLengthSelector selector;
  selector.AddBusyPeer(now, Bandwidth::FromMbps(200));
  EXPECT_EQ(selector.GetTurnLength(now, send_rate), 0);

  selector.AddBusyPeer(now, Bandwidth::FromMbps(10'000));
  selector.AddBusyPeer(now + 500ms, Bandwidth::FromMbps(200));
  EXPECT_EQ(selector.GetTurnLength(now + 500ms, send_rate), 88);
  EXPECT_EQ(selector.GetTurnLength(now + 2s, send_rate), 0);
}

}  // namespace
}  // namespace vantage
