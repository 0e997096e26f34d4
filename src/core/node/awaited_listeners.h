#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "anycast/service_catalog.h"

namespace vantage {

// A program that listens through a library can return only after its daemon has started. For a
// node's first 5 s, this decides what becomes of the streams to such a listener. An opener of
// release 0.2.0 does not retry after kUnknownService, and fails a stream to SERVICE.any at once if
// no record lists the service.
class AwaitedListeners {
 public:
  // Awaits `services` and those in the previous process's record, so the directory must not have
  // started. `change_callback` runs when the result of ListPublishedServices() changes by itself.
  AwaitedListeners(const ControlContext& context, const ServiceCatalog& catalog,
                   std::vector<std::string> services, std::function<void()> change_callback);

  // `services` have a listener.
  void SetOfferedServices(std::vector<std::string> services);
  // The offered services, and the awaited ones for which no other office has been seen. While none
  // is offered, also all configured ones.
  std::vector<std::string> ListPublishedServices() const;

  // True if a stream to `service`, which has no listener, waits at this node.
  bool ShouldHoldStream(NodeId opener, std::string_view service) const;
  // Returns true if such a stream is instead to be refused with kPeerRestarted. Its opener then
  // moves it if it is for SERVICE.any, and otherwise keeps it until a health check succeeds.
  bool TryPostponeStream(NodeId opener, std::string_view service);
  // True while the health checks of `opener` must not succeed.
  bool HasPostponedStream(NodeId opener) const;

 private:
  struct Service {
    bool is_configured = false;
    bool has_other_provider = false;
    std::set<NodeId> postponed_openers;
  };

  void HandleRecord(const MemberRecordPtr& previous, const MemberRecord& current);
  void UpdateAbsentServices();
  bool IsRelease020(NodeId peer) const;

  const ControlContext& context_;
  const ServiceCatalog& catalog_;
  const Instant start_time_;
  std::vector<std::string> offered_services_;
  std::function<void()> change_callback_;
  std::map<std::string, Service, std::less<>> awaited_services_;
  // Published, but not offered.
  std::set<std::string, std::less<>> absent_services_;
  Timer expiry_timer_;
};

}  // namespace vantage
