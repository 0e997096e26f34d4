#include "link/mtu_discovery.h"

#include <algorithm>
#include <array>

namespace vantage {
namespace {

// Below a 1,500-byte MTU: PPPoE, common tunnels, and the IPv6 minimum.
constexpr std::array<size_t, 5> kReductions = {8, 40, 80, 140, 220};
constexpr int kRoundCount = 4;
constexpr Duration kSearchInterval = 60s;
constexpr int kBlackHoleLossCount = 16;
// A sender whose large packets vanish soon sends few, so after this many probes settle the matter.
constexpr int kSuspectLossCount = 3;
constexpr size_t kVerificationProbeCount = 7;

}  // namespace

std::vector<size_t> MtuDiscovery::TakeProbeSizes(Instant now, size_t upper_limit,
                                                 Duration timeout) {
  if (large_loss_count_ >= kSuspectLossCount) {
    probe_time_ = now + timeout;
    std::vector<size_t> sizes(kVerificationProbeCount, max_datagram_size_);
    return sizes;
  }
  if (max_datagram_size_ >= upper_limit) {
    max_datagram_size_ = upper_limit;
    probe_time_ = kDistantFuture;
    return {};
  }
  const int round = round_count_++;
  probe_time_ = now + (round_count_ < kRoundCount ? timeout * (1 + round) : kSearchInterval);
  if (round == 0) {
    // As a train, these also measure the link's peak rate.
    return {upper_limit, upper_limit, upper_limit};
  }
  std::vector<size_t> sizes = {upper_limit};
  for (const size_t reduction : kReductions) {
    if (upper_limit - reduction > max_datagram_size_) {
      sizes.push_back(upper_limit - reduction);
    }
  }
  return sizes;
}

void MtuDiscovery::HandleFeedback(Instant now, Instant send_time, size_t datagram_size,
                                  bool is_lost) {
  if (!is_lost) {
    max_datagram_size_ = std::max(max_datagram_size_, datagram_size);
    if (datagram_size + kReductions.front() > max_datagram_size_) {
      large_loss_count_ = 0;
      last_delivered_time_ = send_time;
    } else if (datagram_size > kBaseDatagramSize) {
      large_loss_count_ = std::max(0, large_loss_count_ - 1);
    }
  } else if (datagram_size > kBaseDatagramSize && datagram_size <= max_datagram_size_ &&
             send_time != last_delivered_time_ && ++large_loss_count_ >= kSuspectLossCount) {
    if (large_loss_count_ >= kBlackHoleLossCount) {
      *this = {};
    }
    probe_time_ = now;
  }
}

}  // namespace vantage
