#include "io/windows/file_handle.h"

#include <algorithm>
#include <cerrno>
#include <thread>

extern "C" NTSTATUS NTAPI RtlGetLastNtStatus();

namespace vantage {
namespace {

constexpr size_t kMaxOperationSize = 1 << 30;

OVERLAPPED MakePosition(uint64_t offset) {
  OVERLAPPED position{};
  position.Offset = static_cast<DWORD>(offset);
  position.OffsetHigh = offset >> 32;
  return position;
}

}  // namespace

Descriptor AdoptFileResult(HANDLE handle) {
  Descriptor file = AdoptHandle(handle);
  if (!file.IsOpen() && errno == EACCES && RtlGetLastNtStatus() == kDeletePendingStatus) {
    errno = ENOENT;
  }
  return file;
}

Descriptor OpenPath(const std::filesystem::path& path, DWORD access, DWORD flags) {
  return AdoptFileResult(CreateFileW(path.c_str(), access, kShareAll, nullptr, OPEN_EXISTING,
                                     FILE_FLAG_BACKUP_SEMANTICS | flags, nullptr));
}

std::optional<size_t> ReadAt(const Descriptor& file, uint64_t offset, MutableByteView buffer) {
  size_t total_size = 0;
  for (DWORD size = 1; size > 0 && total_size < buffer.size(); total_size += size) {
    OVERLAPPED position = MakePosition(offset + total_size);
    if (!CheckWin32Call(ReadFile(ToHandle(file), &buffer[total_size],
                                 std::min(buffer.size() - total_size, kMaxOperationSize), &size,
                                 &position))) {
      return errno == -ERROR_HANDLE_EOF ? std::optional(total_size) : std::nullopt;
    }
  }
  return total_size;
}

bool WriteAt(const Descriptor& file, uint64_t offset, ByteView bytes) {
  for (DWORD size = 0; !bytes.empty(); offset += size, bytes = bytes.subspan(size)) {
    OVERLAPPED position = MakePosition(offset);
    if (!CheckWin32Call(::WriteFile(ToHandle(file), bytes.data(),
                                    std::min<size_t>(bytes.size(), kMaxOperationSize), &size,
                                    &position))) {
      return false;
    }
  }
  return true;
}

bool SetFileSize(const Descriptor& file, uint64_t size) {
  FILE_END_OF_FILE_INFO end{.EndOfFile = {.QuadPart = static_cast<int64_t>(size)}};
  return CheckWin32Call(
      SetFileInformationByHandle(ToHandle(file), FileEndOfFileInfo, &end, sizeof(end)));
}

bool RepeatWhileInUse(const std::function<bool()>& call) {
  for (Duration delay = 1ms; !call(); delay *= 2) {
    if ((errno != EACCES && errno != EBUSY && errno != ENOTEMPTY) || delay > 1100ms) {
      return false;
    }
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace vantage
