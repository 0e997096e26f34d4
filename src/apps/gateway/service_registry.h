#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "membership/access_rule.h"
#include "stream/stream_host.h"

namespace vantage {

// The services that this node offers. Refuses streams of members outside a service's allow list
// with kDenied. Names that start with "_" are internal and are not published.
class ServiceRegistry final : private StreamListener {
 public:
  // Owns the stream's handle, like a StreamListener.
  using Handler = std::function<void(const IncomingStream& stream)>;

  // `change_callback` runs after each addition or removal.
  ServiceRegistry(StreamHost& streams, std::function<void()> change_callback);
  ServiceRegistry(const ServiceRegistry&) = delete;
  ServiceRegistry& operator=(const ServiceRegistry&) = delete;
  ~ServiceRegistry() override;

  // `name` is in lower case. Fails if the service exists.
  Result<> AddService(const std::string& name, AccessList allow, Handler handler);
  // Open streams are unaffected.
  void RemoveService(const std::string& name);
  // The service `name` must exist.
  void SetAccessList(const std::string& name, AccessList allow);
  std::vector<std::string> ListPublishedNames() const;

 private:
  struct Service {
    AccessList allow;
    Handler handler;
  };

  void HandleIncomingStream(const IncomingStream& stream) override;

  StreamHost& streams_;
  std::function<void()> change_callback_;
  std::map<std::string, Service> services_;
};

}  // namespace vantage
