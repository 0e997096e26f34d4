#include "io/windows/security.h"

#include <array>

#include "io/host_info.h"

namespace vantage {
namespace {

// "NT SERVICE\Vantage". Windows derives it from the service's name.
constexpr std::string_view kServiceSid =
    "S-1-5-80-428839489-3858285159-1958499814-1435868975-1002618625";
// Reading and writing, without FILE_CREATE_PIPE_INSTANCE.
constexpr DWORD kPipeClientAccess = FILE_GENERIC_READ | FILE_WRITE_DATA | FILE_WRITE_ATTRIBUTES;

std::string FormatSid(PSID sid) {
  wchar_t* text = nullptr;
  if (ConvertSidToStringSidW(sid, &text) == FALSE) {
    return "";
  }
  return ToUtf8(std::unique_ptr<wchar_t, decltype(&LocalFree)>(text, LocalFree).get());
}

bool IsServicePath(const std::filesystem::path& path) {
  const std::filesystem::path directory =
      std::filesystem::path(GetInstallation().config_path).parent_path();
  std::error_code error;
  for (std::filesystem::path ancestor = std::filesystem::absolute(path, error);
       ancestor.has_relative_path(); ancestor = ancestor.parent_path()) {
    if (std::filesystem::equivalent(ancestor, directory, error)) {
      return true;
    }
  }
  return false;
}

// Protected from inheritance.
std::string FormatPrivateAcl(std::string_view owner) {
  return fmt::format("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;{})", owner);
}

std::string FormatFileAcl(const std::filesystem::path& path) {
  return FormatPrivateAcl(IsServicePath(path) ? std::string(kServiceSid) : GetUserSid());
}

// Empty unless the group exists. The computer's name excludes a domain's group of that name.
std::string FormatUserGroupEntry() {
  std::array<wchar_t, 256> domain{};
  DWORD domain_size = domain.size();
  GetComputerNameW(domain.data(), &domain_size);
  const std::wstring name = std::wstring(domain.data()) + L'\\' + kUserGroupName;
  std::array<DWORD, SECURITY_MAX_SID_SIZE / sizeof(DWORD)> sid{};
  DWORD sid_size = sizeof(sid);
  domain_size = domain.size();
  SID_NAME_USE type{};
  const bool exists = LookupAccountNameW(nullptr, name.c_str(), sid.data(), &sid_size,
                                         domain.data(), &domain_size, &type) != FALSE;
  return exists ? fmt::format("(A;;{:#x};;;{})", kPipeClientAccess, FormatSid(sid.data())) : "";
}

}  // namespace

SecurityAttributes::SecurityAttributes(const std::string& sddl) {
  CheckInvariant(ConvertStringSecurityDescriptorToSecurityDescriptorW(
                     ToUtf16(sddl).c_str(), SDDL_REVISION_1, &attributes_.lpSecurityDescriptor,
                     nullptr) != FALSE,
                 "the access list is valid");
  descriptor_ = {attributes_.lpSecurityDescriptor, LocalFree};
}

SecurityAttributes SecurityAttributes::ForPrivateFile(const std::filesystem::path& path) {
  return SecurityAttributes(FormatFileAcl(path));
}

SecurityAttributes SecurityAttributes::ForPublicFile(const std::filesystem::path& path) {
  return SecurityAttributes(FormatFileAcl(path) + "(A;OICI;FRFX;;;BU)");
}

SecurityAttributes SecurityAttributes::ForPipe(const std::filesystem::path& socket_path) {
  const std::string user = GetUserSid();
  return SecurityAttributes(fmt::format("O:{}{}{}", user, FormatPrivateAcl(user),
                                        IsServicePath(socket_path) ? FormatUserGroupEntry() : ""));
}

std::string GetUserSid(HANDLE token) {
  struct {
    TOKEN_USER header;
    std::array<uint8_t, SECURITY_MAX_SID_SIZE> sid;
  } user{};
  DWORD size = 0;
  return GetTokenInformation(token, TokenUser, &user, sizeof(user), &size) != FALSE
             ? FormatSid(user.header.User.Sid)
             : "";
}

std::string GetOwnerSid(HANDLE object) {
  PSID owner = nullptr;
  PSECURITY_DESCRIPTOR descriptor = nullptr;
  if (GetSecurityInfo(object, SE_KERNEL_OBJECT, OWNER_SECURITY_INFORMATION, &owner, nullptr,
                      nullptr, nullptr, &descriptor) != ERROR_SUCCESS) {
    return "";
  }
  const std::unique_ptr<void, decltype(&LocalFree)> storage(descriptor, LocalFree);
  return FormatSid(owner);
}

bool IsAdministratorToken(HANDLE token) {
  std::array<DWORD, SECURITY_MAX_SID_SIZE / sizeof(DWORD)> sid{};
  DWORD size = sizeof(sid);
  BOOL is_member = FALSE;
  return CreateWellKnownSid(WinBuiltinAdministratorsSid, nullptr, sid.data(), &size) != FALSE &&
         CheckTokenMembership(token, sid.data(), &is_member) != FALSE && is_member != FALSE;
}

}  // namespace vantage
