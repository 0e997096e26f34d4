#include "node/awaited_listeners.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Exceeds the time for which an opener of this release would wait by itself if no record listed the
// service: 3 s after the restart, and then a comparison of records.
constexpr Duration kListenerWaitTime = 5s;
// For an opener of 0.2.0 and any name, because the saved record can be out of date.
constexpr Duration kUnknownListenerWaitTime = 2500ms;
// An opener with a postponed stream keeps all its new streams to this node, for at most 2.5 s. The
// difference is for its next health check.
constexpr Duration kPostponementTime = 2s;
// Release 0.2.0 ignores the health checks of a node whose record lists no service, and so would not
// notice the end of its restart. Its removal also tells an opener of this release to try again.
constexpr std::string_view kPlaceholderService = "vantage-starting";

}  // namespace

AwaitedListeners::AwaitedListeners(const ControlContext& context, const ServiceCatalog& catalog,
                                   std::vector<std::string> services,
                                   std::function<void()> change_callback)
    : context_(context),
      catalog_(catalog),
      start_time_(context.GetNow()),
      offered_services_(std::move(services)),
      change_callback_(std::move(change_callback)),
      expiry_timer_(context.runtime, [this] { UpdateAbsentServices(); }) {
  for (const std::string& name : offered_services_) {
    awaited_services_[name].is_configured = true;
  }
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

bool AwaitedListeners::ShouldHoldStream(NodeId opener, std::string_view service) const {
  // With another provider, the stream may be one to SERVICE.any, which a refusal moves there.
  const auto entry = awaited_services_.find(service);
  return (entry != awaited_services_.end() && !entry->second.has_other_provider &&
          absent_services_.contains(service)) ||
         (context_.GetNow() < start_time_ + kUnknownListenerWaitTime && IsRelease020(opener) &&
          !catalog_.HasOtherProvider(std::string(service)));
}

bool AwaitedListeners::TryPostponeStream(NodeId opener, std::string_view service) {
  const auto entry = awaited_services_.find(service);
  if (context_.GetNow() >= start_time_ + kPostponementTime || entry == awaited_services_.end() ||
      !IsRelease020(opener)) {
    return false;
  }
  entry->second.postponed_openers.insert(opener);
  return true;
}

bool AwaitedListeners::HasPostponedStream(NodeId opener) const {
  return context_.GetNow() < start_time_ + kPostponementTime &&
         std::ranges::any_of(
             awaited_services_,
             [opener](const auto& entry) {
               return entry.second.postponed_openers.contains(opener);
             });
}

void AwaitedListeners::HandleRecord(const MemberRecordPtr& previous, const MemberRecord& current) {
  // The directory loads the previous process's record before it signs one.
  if (current.GetId() == context_.self && !previous) {
    for (const std::string& name : current.services) {
      awaited_services_.try_emplace(name);
    }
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
  decltype(absent_services_) absent_services;
  for (auto& [name, service] : awaited_services_) {
    if (Contains(offered_services_, name)) {
      continue;
    }
    // This is final, or two starting offices would publish and withdraw a service in turn.
    service.has_other_provider = service.has_other_provider || catalog_.HasOtherProvider(name);
    // The other providers may be starting too, and 0.2.0 needs some record that lists the service.
    if (!service.has_other_provider || (service.is_configured && offered_services_.empty())) {
      absent_services.insert(name);
    }
  }
  if (offered_services_.empty() && std::ranges::any_of(awaited_services_, [](const auto& entry) {
        return entry.second.has_other_provider;
      })) {
    absent_services.emplace(kPlaceholderService);
  }
  if (!absent_services.empty()) {
    expiry_timer_.ArmAt(deadline);
  }
  if (absent_services != absent_services_) {
    absent_services_ = std::move(absent_services);
    change_callback_();
  }
}

bool AwaitedListeners::IsRelease020(NodeId peer) const {
  const MemberRecordPtr record = context_.members.FindRecord(peer);
  return record && record->IsRelease020();
}

}  // namespace vantage
