#include "link/mtu_discovery.h"

#include <algorithm>
#include <array>

#include "link/link_context.h"

namespace vantage {
namespace {

// PPPoE, common tunnels, the IPv6 minimum, kInitialDatagramSize, nested tunnels and
// kBaseDatagramSize.
constexpr std::array<size_t, 10> kSearchedMtus = {1500, 1492, 1460, 1420, 1360,
                                                  1280, 1228, 1200, 1150, 1100};
// Probed only to name the MTU in errors. kBaseDatagramSize is last, so that its arrival cancels
// what the others have told the receiver.
constexpr std::array<size_t, 7> kDiagnosticMtus = {576, 700, 800, 900, 1000, 1050, 1100};
static_assert(kDiagnosticMtus.back() == kBaseDatagramSize + kIpv4Overhead);

constexpr int kRoundCount = 4;
constexpr Duration kSearchInterval = 60s;
constexpr int kBlackHoleLossCount = 16;
// A sender whose large packets vanish soon sends few, so after this many probes settle the matter.
constexpr int kSuspectLossCount = 3;
constexpr size_t kVerificationProbeCount = 7;
// A datagram within this many bytes of `max_datagram_size_` counts as full-sized.
constexpr size_t kFullSizeTolerance = 8;

}  // namespace

std::optional<size_t> MtuDiscovery::GetInsufficientSize() const {
  // The first round's report is due when the second round starts.
  if (is_below_base_ && round_count_ > 1) {
    return max_delivered_size_;
  }
  return insufficient_inbound_size_ > 0 ? std::optional(insufficient_inbound_size_) : std::nullopt;
}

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
  if (round == 0 && !is_below_base_) {
    // As a train, these also measure the link's bottleneck bandwidth.
    return {upper_limit, upper_limit, upper_limit};
  }
  return ListSearchSizes(upper_limit);
}

std::vector<size_t> MtuDiscovery::ListSearchSizes(size_t upper_limit) const {
  std::vector<size_t> sizes;
  if (is_below_base_) {
    for (const size_t mtu : kDiagnosticMtus) {
      sizes.push_back(mtu - kIpv4Overhead);
    }
    return sizes;
  }
  for (const size_t mtu : kSearchedMtus) {
    const size_t size = upper_limit - (kSearchedMtus.front() - mtu);
    if (size >= max_datagram_size_ && size > max_delivered_size_) {
      sizes.push_back(size);
    }
  }
  return sizes;
}

void MtuDiscovery::HandleFeedback(Instant now, Instant send_time, size_t datagram_size,
                                  bool is_lost) {
  const bool is_above_base = max_datagram_size_ > kBaseDatagramSize;
  const bool is_large = datagram_size > (is_above_base ? kBaseDatagramSize : kLargePacketSize);
  if (large_loss_count_ == 0) {
    fallback_size_ = kBaseDatagramSize;
    min_lost_size_ = max_datagram_size_;
  }
  if (!is_lost) {
    if (is_below_base_ && round_count_ > 1 && datagram_size > max_delivered_size_) {
      probe_time_ = now;  // The path may have recovered.
    }
    max_delivered_size_ = std::max(max_delivered_size_, datagram_size);
    max_datagram_size_ = std::max(max_datagram_size_, datagram_size);
    if (datagram_size + kFullSizeTolerance > max_datagram_size_) {
      large_loss_count_ = 0;
      last_delivered_time_ = send_time;
    } else if (is_large) {
      // The arrival of a smaller datagram says nothing about the lost ones.
      large_loss_count_ -= large_loss_count_ > 0 && datagram_size >= min_lost_size_ ? 1 : 0;
      fallback_size_ = std::max(fallback_size_, datagram_size);
    }
    if (is_below_base_ && datagram_size >= kBaseDatagramSize) {
      is_below_base_ = false;
      round_count_ = 0;
      probe_time_ = now;
    }
  } else if (is_large && datagram_size <= max_datagram_size_ && !is_below_base_ &&
             send_time != last_delivered_time_) {
    min_lost_size_ = std::min(min_lost_size_, datagram_size);
    if (++large_loss_count_ < kSuspectLossCount) {
      return;
    }
    // Up to kInitialDatagramSize, a needless fallback costs less than a verification.
    if (large_loss_count_ >= kBlackHoleLossCount ||
        (is_above_base && max_datagram_size_ <= kInitialDatagramSize)) {
      HandleBlackHole();
    }
    probe_time_ = now;
  }
}

void MtuDiscovery::HandleBlackHole() {
  is_below_base_ = max_datagram_size_ == kBaseDatagramSize;
  max_datagram_size_ = fallback_size_;
  max_delivered_size_ = 0;
  round_count_ = 0;
  large_loss_count_ = 0;
}

std::string DescribeInsufficientMtu(std::string_view path, size_t datagram_size) {
  return fmt::format(
      "{} drops large packets, through its MTU or a policer: the largest that passed had {} bytes, "
      "and the minimum is {}",
      path, datagram_size + kIpv4Overhead, kBaseDatagramSize + kIpv4Overhead);
}

}  // namespace vantage
