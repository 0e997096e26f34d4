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
  using AccessCheck = std::function<bool(const CertificateClaims& member)>;

  // `change_callback` runs after each addition or removal.
  ServiceRegistry(StreamHost& streams, std::function<void()> change_callback);
  ServiceRegistry(const ServiceRegistry&) = delete;
  ServiceRegistry& operator=(const ServiceRegistry&) = delete;
  ~ServiceRegistry() override;

  // `name` is in lower case. Fails if the service exists. `handler_check` tells which
  // members a handler admits, if that refuses further ones.
  Result<> AddService(const std::string& name, AccessList allow, Handler handler,
                      AccessCheck handler_check = {});
  // Open streams are unaffected.
  void RemoveService(const std::string& name);
  // The service `name` must exist.
  void SetAccessList(const std::string& name, AccessList allow);
  std::vector<std::string> ListPublishedNames() const;
  // Those of the published names that `member` may use.
  std::vector<std::string> ListAllowedNames(const CertificateClaims& member) const;

 private:
  struct Service {
    AccessList allow;
    Handler handler;
    AccessCheck handler_check;
  };

  void HandleIncomingStream(const IncomingStream& stream) override;

  StreamHost& streams_;
  std::function<void()> change_callback_;
  std::map<std::string, Service> services_;
};

}  // namespace vantage
