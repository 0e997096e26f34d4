#include "io/windows/win32.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "io/windows/pipe.h"

namespace vantage {
namespace {

// The first entry of each errno value describes it. No error becomes EPIPE, by which Linux says
// that an end of file preceded the reset.
constexpr auto kErrorNumbers = std::to_array<std::pair<DWORD, int>>({
    {WSAEWOULDBLOCK, EAGAIN},
    {WSAEINPROGRESS, EINPROGRESS},
    {WSAECONNRESET, ECONNRESET},
    {WSAECONNABORTED, ECONNRESET},
    {WSAENETRESET, ECONNRESET},
    {WSAESHUTDOWN, ECONNRESET},
    {WSAECONNREFUSED, ECONNREFUSED},
    {WSAEHOSTUNREACH, EHOSTUNREACH},
    {WSAENETUNREACH, ENETUNREACH},
    {WSAETIMEDOUT, ETIMEDOUT},
    {WSAEADDRNOTAVAIL, EADDRNOTAVAIL},
    {WSAENOBUFS, ENOBUFS},
    {ERROR_TOO_MANY_OPEN_FILES, EMFILE},
    {WSAEMFILE, EMFILE},
    {ERROR_NOT_ENOUGH_MEMORY, ENOMEM},
    {ERROR_NO_SYSTEM_RESOURCES, ENOMEM},
    {ERROR_ACCESS_DENIED, EACCES},
    {WSAEACCES, EACCES},
    {ERROR_WRITE_PROTECT, EROFS},
    {ERROR_FILE_NOT_FOUND, ENOENT},
    {ERROR_PATH_NOT_FOUND, ENOENT},
    {ERROR_DIRECTORY, ENOTDIR},
    {ERROR_ALREADY_EXISTS, EEXIST},
    {ERROR_FILE_EXISTS, EEXIST},
    {ERROR_DIR_NOT_EMPTY, ENOTEMPTY},
    {ERROR_DISK_FULL, ENOSPC},
    {ERROR_HANDLE_DISK_FULL, ENOSPC},
    {ERROR_NOT_SAME_DEVICE, EXDEV},
    {ERROR_NOT_SUPPORTED, EOPNOTSUPP},
    {ERROR_SHARING_VIOLATION, EBUSY},
});

[[gnu::constructor]] void StartWinsock() {
  WSADATA data;
  CheckInvariant(WSAStartup(MAKEWORD(2, 2), &data) == 0, "Winsock starts");
}

}  // namespace

Descriptor::~Descriptor() {
  if (!IsOpen()) {
    return;
  }
  // Callers read errno after a failed descriptor has been closed.
  const int error_number = errno;
  switch (GetDescriptorKind(value_)) {
    case DescriptorKind::kSocket:
      closesocket(value_);
      break;
    case DescriptorKind::kHandle:
      CloseHandle(ToHandle(value_));
      break;
    case DescriptorKind::kPipe:
      Pipe::Unregister(value_);
  }
  errno = error_number;
}

Descriptor AdoptHandle(HANDLE handle) {
  return Descriptor(handle == nullptr || handle == INVALID_HANDLE_VALUE
                        ? SetErrorNumber()
                        : HandleToLong(handle) | static_cast<int>(DescriptorKind::kHandle));
}

int SetErrorNumber(DWORD error) {
  const auto* entry = std::ranges::find(kErrorNumbers, error, &std::pair<DWORD, int>::first);
  errno = entry != kErrorNumbers.end() ? entry->second : -static_cast<int>(error);
  return -1;
}

bool CheckWin32Call(BOOL result) { return result != FALSE || SetErrorNumber() == 0; }

bool CheckNtCall(NTSTATUS status) {
  return NT_SUCCESS(status) || SetErrorNumber(RtlNtStatusToDosError(status)) == 0;
}

std::string DescribeErrorNumber(int error_number) {
  const auto* entry =
      std::ranges::find(kErrorNumbers, error_number, &std::pair<DWORD, int>::second);
  if (error_number >= 0 && entry == kErrorNumbers.end()) {
    return std::generic_category().message(error_number);
  }
  const DWORD error = error_number < 0 ? -error_number : entry->first;
  std::wstring text(512, L'\0');
  text.resize(FormatMessageW(
      FORMAT_MESSAGE_FROM_SYSTEM | FORMAT_MESSAGE_IGNORE_INSERTS | FORMAT_MESSAGE_MAX_WIDTH_MASK,
      nullptr, error, 0, text.data(), text.size(), nullptr));
  text.resize(text.find_last_not_of(L". ") + 1);
  return text.empty() ? fmt::format("Windows error {}", error) : ToUtf8(text);
}

std::wstring ToUtf16(std::string_view text) {
  std::wstring result(text.size(), L'\0');
  result.resize(
      MultiByteToWideChar(CP_UTF8, 0, text.data(), text.size(), result.data(), result.size()));
  return result;
}

std::string ToUtf8(std::wstring_view text) {
  std::string result(3 * text.size(), '\0');
  result.resize(WideCharToMultiByte(CP_UTF8, 0, text.data(), text.size(), result.data(),
                                    result.size(), nullptr, nullptr));
  return result;
}

}  // namespace vantage
