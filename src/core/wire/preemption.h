#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/units.h"

// The link payloads with which a large message preempts other senders' bulk on a downlink.
// docs/internals/protocol.md has the layouts.

namespace vantage {

// Known to the two ends of a link. The receiver gives it to those who may preempt the sender.
using PreemptionToken = uint64_t;

// A neighbour that uses a part of a node's downlink.
struct DownlinkSender {
  NodeId node{};
  // Between that neighbour and the node.
  Duration base_rtt{};
  // Zero if it sends only large messages.
  Bandwidth bulk_rate;
  double bulk_stream_count = 0;
  PreemptionToken token{};
};

using SenderList = boost::container::static_vector<DownlinkSender, 8>;

// Asks `target` to lower its rate to `receiver` by `rate` for `duration`, starting after `delay`.
// The receiver itself is a target too, so that it expects the queue.
struct Preemption {
  static constexpr Duration kTimeUnit = 50us;
  static constexpr Duration kMaxDuration = 3s;

  // Random, and equal in the copies of one request.
  uint16_t id = 0;
  NodeId receiver{};
  NodeId target{};
  // Of the link from `target` to `receiver`.
  PreemptionToken token{};
  // The message has begun to queue this long before the gap.
  Duration lead_time{};
  Duration delay{};
  Duration duration{};
  Bandwidth rate;
};

// Each returns a whole payload of kind kExtended.
Bytes EncodeSenderList(const SenderList& senders);
Bytes EncodePreemption(const Preemption& preemption);
// Each parses the inner payload.
std::optional<SenderList> ParseSenderList(ByteView encoded);
std::optional<Preemption> ParsePreemption(ByteView encoded);

}  // namespace vantage
