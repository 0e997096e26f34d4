#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"
#include "io/windows/win32.h"

// What durable files and the FileSystem share. Failures set errno.

namespace vantage {

// With this mode, others may do to an open file all that POSIX allows them.
inline constexpr DWORD kShareAll = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;

// The name of a deleted file stays until its last handle closes.
inline constexpr auto kDeletePendingStatus = static_cast<NTSTATUS>(0xc0000056);

// As AdoptHandle(), but such a name counts as missing.
Descriptor AdoptFileResult(HANDLE handle);
// Opens an existing file or directory.
Descriptor OpenPath(const std::filesystem::path& path, DWORD access, DWORD flags = 0);
// Reads less than the size of `buffer` only at the end of the file.
std::optional<size_t> ReadAt(const Descriptor& file, uint64_t offset, MutableByteView buffer);
bool WriteAt(const Descriptor& file, uint64_t offset, ByteView bytes);
bool SetFileSize(const Descriptor& file, uint64_t size);

// Repeats a rename or a deletion for two seconds while it fails as it does for a file that another
// program, such as a virus scanner, has open, or for the directory of such a file.
bool RepeatWhileInUse(const std::function<bool()>& call);

// Windows counts units of 100 ns since 1601.
inline constexpr int64_t kTicksPerSecond = 10'000'000;
inline constexpr int64_t kUnixEpochTicks = 11'644'473'600 * kTicksPerSecond;

}  // namespace vantage
