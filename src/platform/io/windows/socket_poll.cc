#include "io/windows/socket_poll.h"

#include <bit>
#include <limits>

namespace vantage {
namespace {

constexpr ULONG kPollControlCode = 0x12024;

// Precedes the sockets in the request and in the reply.
struct PollHeader {
  // In units of 100 ns.
  int64_t timeout = 0;
  ULONG socket_count = 0;
  ULONG is_exclusive = 0;
};

HANDLE OpenSocketDriver() {
  UNICODE_STRING name;
  RtlInitUnicodeString(&name, LR"(\Device\Afd\Vantage)");
  OBJECT_ATTRIBUTES attributes{.Length = sizeof(attributes), .ObjectName = &name};
  IO_STATUS_BLOCK status;
  HANDLE driver = nullptr;
  CheckInvariant(NT_SUCCESS(NtOpenFile(&driver, SYNCHRONIZE, &attributes, &status,
                                       FILE_SHARE_READ | FILE_SHARE_WRITE, 0)),
                 "the socket driver opens");
  return driver;
}

void WaitForEvents(const std::vector<HANDLE>& events) {
  if (!events.empty()) {
    WaitForMultipleObjects(events.size(), events.data(), /*bWaitAll=*/FALSE, INFINITE);
  }
}

}  // namespace

std::vector<SocketPoll> PollSockets(std::span<const SocketPoll> sockets,
                                    std::vector<HANDLE> wakeup_events) {
  if (sockets.empty()) {
    WaitForEvents(wakeup_events);
    return {};
  }
  static auto* const kDriver = OpenSocketDriver();
  const Descriptor completion = AdoptHandle(CreateEventW(nullptr, TRUE, FALSE, nullptr));
  CheckInvariant(completion.IsOpen(), "a poll has its event");
  std::vector<SocketPoll> buffer = {std::bit_cast<SocketPoll>(
      PollHeader{.timeout = wakeup_events.empty() ? 0 : std::numeric_limits<int64_t>::max(),
                 .socket_count = static_cast<ULONG>(sockets.size())})};
  buffer.insert(buffer.end(), sockets.begin(), sockets.end());
  const ULONG size = buffer.size() * sizeof(SocketPoll);
  // It starts with an IO_STATUS_BLOCK.
  OVERLAPPED request{.Internal = STATUS_PENDING};
  NTSTATUS status = NtDeviceIoControlFile(
      kDriver, ToHandle(completion), nullptr, nullptr, reinterpret_cast<IO_STATUS_BLOCK*>(&request),
      kPollControlCode, buffer.data(), size, buffer.data(), size);
  if (status == static_cast<NTSTATUS>(STATUS_PENDING)) {
    if (!wakeup_events.empty()) {
      wakeup_events.push_back(ToHandle(completion));
      WaitForEvents(wakeup_events);
      CancelIoEx(kDriver, &request);
    }
    WaitForSingleObject(ToHandle(completion), INFINITE);
    status = static_cast<NTSTATUS>(request.Internal);
  }
  if (!NT_SUCCESS(status)) {
    CheckInvariant(RtlNtStatusToDosError(status) == ERROR_OPERATION_ABORTED,
                   "a poll succeeds or is cancelled");
    return {};
  }
  return {buffer.begin() + 1,
          buffer.begin() + 1 + std::bit_cast<PollHeader>(buffer.front()).socket_count};
}

ULONG PollSocket(int socket, ULONG events) {
  const SocketPoll request{static_cast<SOCKET>(socket), events};
  const std::vector<SocketPoll> result = PollSockets({&request, 1}, {});
  return result.empty() ? 0 : result.front().events & events;
}

}  // namespace vantage
