#include "wire/preemption.h"

#include <gtest/gtest.h>

#include "wire/link_packet.h"

namespace vantage {
namespace {

TEST(PreemptionCodecTest, SenderListRoundTripsAndRejectsTruncation) {
  const Bytes encoded =
      EncodeSenderList({{NodeId{7}, 80ms, Bandwidth::FromMbps(90), 4, 12'345}, {}});
  const ExtendedPayload extended = ParseExtendedPayload(encoded).value();
  EXPECT_EQ(extended.kind, PayloadKind::kSenderList);

  const SenderList senders = ParseSenderList(extended.payload).value();
  ASSERT_EQ(senders.size(), 2U);
  EXPECT_EQ(senders[0].node, NodeId{7});
  EXPECT_EQ(senders[0].base_rtt, 80ms);
  EXPECT_NEAR(senders[0].bulk_rate.ToMbps(), 90, 0.1);
  EXPECT_EQ(senders[0].bulk_stream_count, 4);
  EXPECT_EQ(senders[0].token, 12'345U);
  EXPECT_FALSE(ParseSenderList(extended.payload.first(extended.payload.size() - 1)));
}

TEST(PreemptionCodecTest, RequestRoundTripsWithABoundedDurationAndRejectsTruncation) {
  const Bytes encoded =
      EncodePreemption({3, NodeId{4}, NodeId{5}, 6, 40ms, 10ms, 1h, Bandwidth::FromMbps(90)});
  const ExtendedPayload extended = ParseExtendedPayload(encoded).value();
  EXPECT_EQ(extended.kind, PayloadKind::kPreemption);

  const Preemption request = ParsePreemption(extended.payload).value();
  EXPECT_EQ(std::tuple(request.id, request.receiver, request.target, request.token),
            std::tuple(3, NodeId{4}, NodeId{5}, 6U));
  EXPECT_EQ(std::tuple(request.lead_time, request.delay, request.duration),
            std::tuple(40ms, 10ms, Preemption::kMaxDuration));
  EXPECT_NEAR(request.rate.ToMbps(), 90, 0.1);
  EXPECT_FALSE(ParsePreemption(extended.payload.first(extended.payload.size() - 1)));
}

}  // namespace
}  // namespace vantage
