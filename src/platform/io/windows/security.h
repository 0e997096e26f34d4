#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "io/windows/win32.h"

// Access lists. What is private admits the system, administrators and its owner: the service in the
// installation's directory, and elsewhere the user of this process.

namespace vantage {

class SecurityAttributes {
 public:
  static SecurityAttributes ForPrivateFile(const std::filesystem::path& path);
  // All users may also read it.
  static SecurityAttributes ForPublicFile(const std::filesystem::path& path);
  // This process's user owns it. The service's pipe also admits the local group kUserGroupName.
  static SecurityAttributes ForPipe(const std::filesystem::path& socket_path);

  SECURITY_ATTRIBUTES* Get() { return &attributes_; }

 private:
  explicit SecurityAttributes(const std::string& sddl);

  std::shared_ptr<void> descriptor_;
  SECURITY_ATTRIBUTES attributes_{.nLength = sizeof(SECURITY_ATTRIBUTES)};
};

inline constexpr const wchar_t* kUserGroupName = L"Vantage Users";

// Each returns a SID such as "S-1-5-18", which is empty after a failure.
std::string GetUserSid(HANDLE token = GetCurrentProcessToken());
std::string GetOwnerSid(HANDLE object);
bool IsAdministratorToken(HANDLE token);

}  // namespace vantage
