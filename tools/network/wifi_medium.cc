#include "network/wifi_medium.h"

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr uint32_t kQueueBytes = 1'500'000;
constexpr uint32_t kMaxOpportunityFrameCount = 64;
constexpr Duration kMaxOpportunityDuration = 4ms;
constexpr double kFullFrameBytes = 1500;

}  // namespace

Bandwidth GetSaturationRate(const WifiSpec& spec) {
  const Duration airtime =
      std::min(kMaxOpportunityDuration,
               spec.phy_rate.GetTransferTime(kMaxOpportunityFrameCount * kFullFrameBytes));
  return Bandwidth::FromBytes(spec.phy_rate.GetBytesIn(airtime), airtime + spec.mean_access_wait);
}

bool WifiMedium::Enqueue(Duration now, const Frame& frame) {
  Queue& queue = GetQueue(frame.is_upstream);
  if (queue.byte_count + frame.size > kQueueBytes) {
    return false;
  }
  queue.frames.push_back(frame);
  queue.byte_count += frame.size;
  if (deadline_ == kNever) {
    StartChannelAccess(now);
  }
  return true;
}

void WifiMedium::StartChannelAccess(Duration now) {
  opportunity_.reset();
  const bool is_idle = GetQueue(true).frames.empty() && GetQueue(false).frames.empty();
  deadline_ = is_idle ? kNever : now + Scale(spec_.mean_access_wait, random_.DrawExponential(1));
}

std::optional<WifiMedium::Frame> WifiMedium::HandleDeadline() {
  const Duration now = deadline_;
  std::optional<Frame> transmitted;
  if (!opportunity_) {
    const bool is_upstream = GetQueue(false).frames.empty() ||
                             (!GetQueue(true).frames.empty() && random_.DrawBernoulli(0.5));
    opportunity_ = TransmitOpportunity{.is_upstream = is_upstream, .start = now};
  }
  Queue& queue = GetQueue(opportunity_->is_upstream);
  if (opportunity_->frame_count > 0) {
    transmitted = queue.frames.front();
    queue.byte_count -= transmitted->size;
    queue.frames.pop_front();
  }
  if (queue.frames.empty() || opportunity_->frame_count == kMaxOpportunityFrameCount ||
      now - opportunity_->start >= kMaxOpportunityDuration) {
    StartChannelAccess(now);
  } else {
    ++opportunity_->frame_count;
    deadline_ = now + GetAirtime(queue.frames.front());
  }
  return transmitted;
}

}  // namespace vantage::testbed
