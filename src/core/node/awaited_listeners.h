#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "anycast/service_catalog.h"

namespace vantage {

// A program that listens through a library can return only after its daemon has started. For a
// node's first 5 s, this keeps such a listener's service in the record and holds its streams,
// unless another office offers it.
class AwaitedListeners {
 public:
  // Awaits `services` and those in the previous process's record, so the directory must not have
  // started. `change_callback` runs when the result of ListPublishedServices() changes by itself.
  AwaitedListeners(const ControlContext& context, const ServiceCatalog& catalog,
                   std::vector<std::string> services, std::function<void()> change_callback);

  // `services` have a listener.
  void SetOfferedServices(std::vector<std::string> services);
  // The offered services, and the awaited ones for which no other office has been seen.
  std::vector<std::string> ListPublishedServices() const;

  // True if a stream to `service`, which has no listener, waits at this node.
  bool ShouldHoldStream(std::string_view service) const {
    return absent_services_.contains(service);
  }

 private:
  void HandleRecord(const MemberRecordPtr& previous, const MemberRecord& current);
  void UpdateAbsentServices();

  const ControlContext& context_;
  const ServiceCatalog& catalog_;
  const Instant start_time_;
  std::vector<std::string> offered_services_;
  std::function<void()> change_callback_;
  std::set<std::string> awaited_services_;
  // Published, but not offered.
  std::set<std::string, std::less<>> absent_services_;
  Timer expiry_timer_;
};

}  // namespace vantage
