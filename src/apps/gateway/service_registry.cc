#include "gateway/service_registry.h"

#include <utility>

namespace vantage {

ServiceRegistry::ServiceRegistry(StreamHost& streams, std::function<void()> change_callback)
    : streams_(streams), change_callback_(std::move(change_callback)) {}

ServiceRegistry::~ServiceRegistry() {
  for (const auto& [name, service] : services_) {
    streams_.StopListening(name);
  }
}

Result<> ServiceRegistry::AddService(const std::string& name, AccessList allow, Handler handler,
                                     AccessCheck handler_check) {
  return streams_.Listen(name, *this).map([&] {
    services_.emplace(name,
                      Service{std::move(allow), std::move(handler), std::move(handler_check)});
    change_callback_();
  });
}

void ServiceRegistry::RemoveService(const std::string& name) {
  if (services_.erase(name) > 0) {
    streams_.StopListening(name);
    change_callback_();
  }
}

void ServiceRegistry::SetAccessList(const std::string& name, AccessList allow) {
  services_.at(name).allow = std::move(allow);
}

std::vector<std::string> ServiceRegistry::ListPublishedNames() const {
  std::vector<std::string> names;
  for (const auto& [name, service] : services_) {
    if (!IsInternalService(name)) {
      names.push_back(name);
    }
  }
  return names;
}

std::vector<std::string> ServiceRegistry::ListAllowedNames(const CertificateClaims& member) const {
  std::vector<std::string> names = ListPublishedNames();
  std::erase_if(names, [&](const std::string& name) {
    const Service& service = services_.at(name);
    return !IsAllowed(service.allow, member) ||
           (service.handler_check && !service.handler_check(member));
  });
  return names;
}

void ServiceRegistry::HandleIncomingStream(const IncomingStream& stream) {
  const Service& service = services_.at(stream.service);
  if (IsAllowed(service.allow, *stream.peer_certificate)) {
    // The handler may remove its own service.
    const Handler handler = service.handler;
    handler(stream);
    return;
  }
  streams_.Refuse(stream.handle,
                  {.code = ErrorCode::kDenied,
                   .message = fmt::format(R"(node "{}" is not in the allow list of service "{}")",
                                          stream.peer_certificate->name, stream.service)});
}

}  // namespace vantage
