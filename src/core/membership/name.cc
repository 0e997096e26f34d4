#include "membership/name.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "crypto/hash.h"

namespace vantage {
namespace {

// Independent of the locale.
std::string ToLowerAscii(std::string_view text) {
  std::string lower(text);
  for (char& character : lower) {
    if (character >= 'A' && character <= 'Z') {
      character = static_cast<char>(character - 'A' + 'a');
    }
  }
  return lower;
}

}  // namespace

bool IsNormalizedName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && name.front() != '-' &&
         name.back() != '-' && std::ranges::all_of(name, [](char character) {
           return (character >= 'a' && character <= 'z') ||
                  (character >= '0' && character <= '9') || character == '-';
         });
}

Result<std::string> NormalizeName(std::string_view name) {
  std::string lower = ToLowerAscii(name);
  if (!IsNormalizedName(lower)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid name {}: expected 1 to {} letters, digits and interior hyphens",
                     QuoteText(name), kMaxNameSize);
  }
  return lower;
}

Result<std::string> NormalizeNewMemberName(std::string_view name) {
  if (ToLowerAscii(name) == kAnycastName) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the name {0} is reserved: SERVICE.{0} is the best office that offers SERVICE",
                     kAnycastName);
  }
  return NormalizeName(name);
}

Result<std::string> ParseNodeName(std::string_view text) {
  if (ToLowerAscii(text).ends_with(kDomainSuffix)) {
    text.remove_suffix(kDomainSuffix.size());
  }
  return NormalizeName(text);
}

NodeId GetNodeId(std::string_view name) {
  const Bytes labelled = PrependLabel("vantage node id", AsBytes(ToLowerAscii(name)));
  return NodeId{std::max<uint64_t>(ComputeFingerprint(labelled), 1)};
}

uint16_t ParsePort(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end() ? port : 0;
}

ServiceRequest ServiceRequest::Parse(std::string_view text) {
  const size_t colon = text.find(':', 1);
  const uint16_t port = colon == std::string_view::npos ? 0 : ParsePort(text.substr(colon + 1));
  return {port == 0 ? text : text.substr(0, colon), port};
}

Result<ServiceAddress> ServiceAddress::Parse(std::string_view text) {
  const auto [names, port] = ServiceRequest::Parse(text);
  if (const size_t dot = names.find('.'); dot != std::string_view::npos) {
    const Result<std::string> service = NormalizeName(names.substr(0, dot));
    const Result<std::string> node = ParseNodeName(names.substr(dot + 1));
    if (service && node) {
      ServiceAddress address{*service, *node};
      address.SetPort(port);
      return address;
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid service address {}: expected SERVICE.NODE or SERVICE.NODE{}, where "
                   "both names are DNS labels",
                   QuoteText(text), kDomainSuffix);
}

void ServiceAddress::SetPort(uint16_t port) {
  if (port != 0 && service.size() <= kMaxNameSizeWithPort) {
    service += fmt::format(":{}", port);
  }
}

std::string ServiceAddress::ToString() const {
  const ServiceRequest request = ServiceRequest::Parse(service);
  return hostname.empty() ? fmt::format("{}.{}", request.service, node)
                          : fmt::format("{}:{}", hostname, request.port);
}

std::string_view GetRoleName(Role role) { return role == Role::kOffice ? "office" : "home"; }

Result<Role> ParseRole(std::string_view text) {
  for (const Role role : {Role::kHome, Role::kOffice}) {
    if (text == GetRoleName(role)) {
      return role;
    }
  }
  return MakeError(ErrorCode::kInvalidArgument, R"(invalid role {}: expected "home" or "office")",
                   QuoteText(text));
}

}  // namespace vantage
