#include "membership/name.h"

#include <algorithm>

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

Result<ServiceAddress> ServiceAddress::Parse(std::string_view text) {
  if (const size_t dot = text.find('.'); dot != std::string_view::npos) {
    const Result<std::string> service = NormalizeName(text.substr(0, dot));
    const Result<std::string> node = ParseNodeName(text.substr(dot + 1));
    if (service && node) {
      return ServiceAddress{*service, *node};
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid service address {}: expected SERVICE.NODE or SERVICE.NODE{}, where "
                   "both names are DNS labels",
                   QuoteText(text), kDomainSuffix);
}

std::string ServiceAddress::ToString() const { return fmt::format("{}.{}", service, node); }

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
