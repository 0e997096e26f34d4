#include "overload/fair_share.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace vantage {
namespace {

// Of the carried bytes. Streams within the shares arrive unpaced, so more would form a queue. In an
// even overload, each member's usage is above this fraction of the mean.
constexpr double kSharedFraction = 0.9;
// An update visits all members, so this bounds its part of the CPU time.
constexpr Duration kUpdateIntervalPerMember = 100us;
constexpr double kStreamSizeDecay = 31.0 / 32;
// The bytes of open streams inflate the mean size, and no interactive message is larger.
constexpr double kMaxStreamSize = 48 * 1024;
// The headers of a stream's packet.
constexpr double kMinStreamSize = 100;

}  // namespace

void FairShare::StreamSize::AddBytes(double byte_count) {
  byte_count_ = std::min(byte_count_ + byte_count, stream_count_ * kMaxStreamSize);
}

void FairShare::StreamSize::AddStream(Instant now, double initial_size) {
  min_size_ = GetMean(initial_size) *
              ComputeDecayFactor(now - std::exchange(stream_time_, now), kAveragingTime);
  byte_count_ = stream_count_ > 0 ? byte_count_ * kStreamSizeDecay : initial_size;
  stream_count_ = (stream_count_ * kStreamSizeDecay) + 1;
}

double FairShare::StreamSize::GetMean(double fallback) const {
  return stream_count_ > 0 ? std::max({kMinStreamSize, min_size_, byte_count_ / stream_count_})
                           : fallback;
}

void FairShare::AddBytes(Instant now, Member& member, double byte_count) {
  member.carried_rate_.Add(now, byte_count);
  member.stream_size_.AddBytes(byte_count);
  recent_rate_.Add(now, byte_count);
  stream_size_.AddBytes(byte_count);
  AddMember(member);
}

void FairShare::AddStream(Instant now, Member& member) {
  const double stream_size = GetStreamSize(member);
  member.stream_size_.AddStream(now, stream_size);
  stream_size_.AddStream(now, stream_size);
  AddMember(member);
}

uint64_t FairShare::CountSpareStreams(Instant now, const Member& member) {
  if (now >= next_update_time_) {
    UpdateShare(now);
  }
  return static_cast<uint64_t>(std::max(0.0, share_bytes_ - GetUsage(now, member)) /
                               GetStreamSize(member));
}

bool FairShare::TryAdmit(Instant now, const Member& member, AdmissionController& controller,
                         const AdmissionController::Sample& sample) {
  return controller.TryAdmit(now, sample) ||
         (CountSpareStreams(now, member) > 0 &&
          controller.TryAdmit(now, sample, /*is_within_share=*/true));
}

void FairShare::AddMember(Member& member) {
  if (!member.is_linked()) {
    members_.push_back(member);
  }
}

double FairShare::GetStreamSize(const Member& member) const {
  return member.stream_size_.GetMean(stream_size_.GetMean(kMaxStreamSize));
}

// A stream counts from its admission, since its bytes may pass much later.
double FairShare::GetUsage(Instant now, const Member& member) const {
  const double stream_size = GetStreamSize(member);
  return std::max(
             member.carried_rate_.GetRate(now).GetBytesIn(kAveragingTime) + member.backlog_bytes_,
             member.demand_.GetAdmissionCount(now) * stream_size) +
         (member.demand_.GetChargedRefusalCount(now) * stream_size);
}

// Water-filling: each member gets its usage or the share, whichever is lower.
void FairShare::UpdateShare(Instant now) {
  std::vector<double> usages;
  double total_usage = 0;
  Bandwidth carried_rate;
  members_.remove_if([&](const Member& member) {
    const double usage = GetUsage(now, member);
    if (usage < 1) {
      return true;
    }
    usages.push_back(usage);
    total_usage += usage;
    carried_rate += member.carried_rate_.GetRate(now);
    return false;
  });
  next_update_time_ = now + (kUpdateIntervalPerMember * std::ssize(usages));
  std::ranges::sort(usages);
  const Bandwidth rate = std::max(carried_rate, recent_rate_.GetRate(now));
  double remaining_bytes = kSharedFraction * std::min(total_usage, rate.GetBytesIn(kAveragingTime));
  share_bytes_ = 0;
  for (size_t index = 0; index < usages.size(); ++index) {
    share_bytes_ = remaining_bytes / static_cast<double>(usages.size() - index);
    if (usages[index] >= share_bytes_) {
      break;
    }
    remaining_bytes -= usages[index];
  }
}

}  // namespace vantage
