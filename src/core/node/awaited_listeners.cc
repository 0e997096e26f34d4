#include "node/awaited_listeners.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Exceeds the time for which an opener would wait by itself if no record listed the service: 3 s
// after the restart, and then a comparison of records.
constexpr Duration kListenerWaitTime = 5s;

}  // namespace

AwaitedListeners::AwaitedListeners(const ControlContext& context, const ServiceCatalog& catalog,
                                   std::vector<std::string> services,
                                   std::function<void()> change_callback)
    : context_(context),
      catalog_(catalog),
      start_time_(context.GetNow()),
      offered_services_(std::move(services)),
      change_callback_(std::move(change_callback)),
      awaited_services_(offered_services_.begin(), offered_services_.end()),
      expiry_timer_(context.runtime, [this] { UpdateAbsentServices(); }) {
  context.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        if (current) {
          HandleRecord(previous, *current);
        }
      });
}

void AwaitedListeners::SetOfferedServices(std::vector<std::string> services) {
  offered_services_ = std::move(services);
  for (const std::string& name : offered_services_) {
    awaited_services_.erase(name);
  }
  UpdateAbsentServices();
}

std::vector<std::string> AwaitedListeners::ListPublishedServices() const {
  std::vector<std::string> services = offered_services_;
  if (!absent_services_.empty()) {
    services.insert(services.end(), absent_services_.begin(), absent_services_.end());
    std::ranges::sort(services);
  }
  return services;
}

void AwaitedListeners::HandleRecord(const MemberRecordPtr& previous, const MemberRecord& current) {
  // The directory loads the previous process's record before it signs one.
  if (current.GetId() == context_.self && !previous) {
    awaited_services_.insert(current.services.begin(), current.services.end());
  } else if (!current.IsOffice()) {
    return;
  }
  UpdateAbsentServices();
}

void AwaitedListeners::UpdateAbsentServices() {
  const Instant deadline = start_time_ + kListenerWaitTime;
  if (context_.GetNow() >= deadline) {
    awaited_services_.clear();
  }
  // With another provider, a stream may be one to SERVICE.any, which a refusal moves there. The
  // removal is final, or two starting offices would publish and withdraw a service in turn.
  decltype(absent_services_) absent_services;
  for (const std::string& name : std::set(awaited_services_)) {
    if (Contains(offered_services_, name)) {
      continue;
    }
    if (catalog_.HasOtherProvider(name)) {
      awaited_services_.erase(name);
    } else {
      absent_services.insert(name);
    }
  }
  if (!absent_services.empty()) {
    expiry_timer_.ArmAt(deadline);
  }
  if (absent_services != absent_services_) {
    absent_services_ = std::move(absent_services);
    change_callback_();
  }
}

}  // namespace vantage
