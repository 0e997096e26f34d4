#pragma once

// The Windows API, and its relation to Descriptor and errno.

// clang-format off
#include "base/native_socket.h"
#include <windows.h>
#include <winternl.h>
#include <aclapi.h>
#include <bcrypt.h>
#include <iphlpapi.h>
#include <lm.h>
#include <sddl.h>
#include <shlobj.h>
// clang-format on

#include <string>
#include <string_view>

#include "io/descriptor.h"

#undef CreateDirectory
#undef CreateFile

namespace vantage {

// A handle has 32 significant bits and is a multiple of four, so a Descriptor's value has room for
// its kind.
enum class DescriptorKind : uint8_t { kSocket, kHandle, kPipe };
inline constexpr int kDescriptorKindMask = 3;

inline DescriptorKind GetDescriptorKind(int descriptor) {
  return static_cast<DescriptorKind>(descriptor & kDescriptorKindMask);
}
inline HANDLE ToHandle(int descriptor) { return LongToHandle(descriptor & ~kDescriptorKindMask); }
inline HANDLE ToHandle(const Descriptor& descriptor) { return ToHandle(descriptor.Get()); }
// `handle` is no socket. If it is null or invalid, the result is not open and errno says why.
Descriptor AdoptHandle(HANDLE handle);

// Sets errno to the POSIX value for a Win32 or Winsock `error`, or to its negation if callers have
// no use for one. Returns -1.
int SetErrorNumber(DWORD error = GetLastError());
// Both return true for a call that has succeeded, and otherwise set errno.
bool CheckWin32Call(BOOL result);
bool CheckNtCall(NTSTATUS status);

// Invalid sequences become U+FFFD.
std::wstring ToUtf16(std::string_view text);
std::string ToUtf8(std::wstring_view text);

}  // namespace vantage
