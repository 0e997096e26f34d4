#include "file_system/windows/handle_operations.h"

#include <algorithm>
#include <array>
#include <cerrno>

namespace vantage::transfer {
namespace {

constexpr size_t kListingBufferSize = 64 << 10;
constexpr ULONG kRemoteDeviceFlag = 0x10;
constexpr uint32_t kNanosecondsPerTick = 100;

FileTime ToFileTime(LARGE_INTEGER ticks) {
  return {(ticks.QuadPart / kTicksPerSecond) - (kUnixEpochTicks / kTicksPerSecond),
          static_cast<uint32_t>(ticks.QuadPart % kTicksPerSecond) * kNanosecondsPerTick};
}

// Zero and negative values would mean that the time stays.
int64_t ToTicks(FileTime time) {
  constexpr int64_t kMaxSeconds = 900'000'000'000;
  return std::max<int64_t>(
      1, kUnixEpochTicks + (std::clamp(time.seconds, -kMaxSeconds, kMaxSeconds) * kTicksPerSecond) +
             (time.nanoseconds / kNanosecondsPerTick));
}

template <typename Information>
bool ReadInformation(const Descriptor& handle, FILE_INFO_BY_HANDLE_CLASS type,
                     Information& information) {
  return CheckWin32Call(
      GetFileInformationByHandleEx(ToHandle(handle), type, &information, sizeof(information)));
}

Descriptor OpenRelative(const Descriptor& parent, std::wstring_view name, ACCESS_MASK access,
                        ULONG options, ULONG disposition, ULONG sharing) {
  if (!parent.IsOpen()) {
    return {};
  }
  const auto size = static_cast<USHORT>(std::min<size_t>(name.size(), UNICODE_STRING_MAX_CHARS) *
                                        sizeof(wchar_t));
  UNICODE_STRING text{size, size, const_cast<wchar_t*>(name.data())};
  OBJECT_ATTRIBUTES attributes{.Length = sizeof(attributes),
                               .RootDirectory = ToHandle(parent),
                               .ObjectName = &text,
                               .Attributes = OBJ_CASE_INSENSITIVE};
  IO_STATUS_BLOCK outcome;
  HANDLE handle = nullptr;
  const NTSTATUS status =
      NtCreateFile(&handle, access | FILE_READ_ATTRIBUTES | SYNCHRONIZE, &attributes, &outcome,
                   nullptr, FILE_ATTRIBUTE_NORMAL, sharing, disposition,
                   options | FILE_SYNCHRONOUS_IO_NONALERT, nullptr, 0);
  if (status == kDeletePendingStatus) {
    errno = disposition == FILE_OPEN ? ENOENT : EBUSY;
    return {};
  }
  return CheckNtCall(status) ? AdoptHandle(handle) : Descriptor();
}

bool CallWithAccess(const Descriptor& handle, bool is_writable, ACCESS_MASK access,
                    const std::function<BOOL(HANDLE writable)>& call) {
  const Descriptor reopened = is_writable ? Descriptor() : OpenChild(handle, L"", access);
  if (!is_writable && !reopened.IsOpen()) {
    return errno == EACCES || errno == EROFS || errno == EBUSY;
  }
  return CheckWin32Call(call(ToHandle(is_writable ? handle : reopened)));
}

}  // namespace

Descriptor OpenChild(const Descriptor& parent, std::wstring_view name, ACCESS_MASK access,
                     ULONG options, ULONG disposition, ULONG sharing) {
  return OpenRelative(parent, name, access, options | FILE_OPEN_REPARSE_POINT, disposition,
                      sharing);
}

// The entry may have become a link meanwhile.
Descriptor OpenContent(const Descriptor& handle, ACCESS_MASK access) {
  const std::optional<FileStatus> expected = ReadHandleStatus(handle);
  Descriptor content =
      expected ? OpenRelative(handle, L"", access, 0, FILE_OPEN, kShareAll) : Descriptor();
  const std::optional<FileStatus> actual = ReadHandleStatus(content);
  if (actual && actual->IsSameInode(*expected)) {
    return content;
  }
  errno = actual ? ELOOP : errno;
  return {};
}

bool ListHandle(const Descriptor& handle, std::vector<DirectoryEntry>& children) {
  if (!handle.IsOpen()) {
    return false;
  }
  std::vector<uint64_t> buffer(kListingBufferSize / sizeof(uint64_t));
  while (CheckWin32Call(GetFileInformationByHandleEx(ToHandle(handle), FileIdBothDirectoryInfo,
                                                     buffer.data(), kListingBufferSize))) {
    for (size_t offset = 0, size = 1; size != 0; offset += size) {
      const auto& entry = *reinterpret_cast<const FILE_ID_BOTH_DIR_INFO*>(
          reinterpret_cast<const char*>(buffer.data()) + offset);
      size = entry.NextEntryOffset;
      // That field holds the tag of a reparse point.
      const bool is_link = (entry.FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 &&
                           IsReparseTagNameSurrogate(entry.EaSize) != 0;
      if (std::string name = ToUtf8({&entry.FileName[0], entry.FileNameLength / sizeof(wchar_t)});
          name != "." && name != "..") {
        children.push_back(
            {std::move(name), (entry.FileAttributes & FILE_ATTRIBUTE_DIRECTORY) != 0 && !is_link});
      }
    }
  }
  // The root of an empty volume has not even ".".
  return errno == -ERROR_NO_MORE_FILES || (errno == ENOENT && children.empty());
}

std::string DescribeInheritedAccess(const Descriptor& handle) {
  PACL acl = nullptr;
  PSECURITY_DESCRIPTOR descriptor = nullptr;
  GetSecurityInfo(ToHandle(handle), SE_FILE_OBJECT, DACL_SECURITY_INFORMATION, nullptr, nullptr,
                  &acl, nullptr, &descriptor);
  std::string description;
  void* entry = nullptr;
  for (DWORD index = 0; acl != nullptr && GetAce(acl, index, &entry) != FALSE; ++index) {
    if (const auto& header = *static_cast<const ACE_HEADER*>(entry);
        (header.AceFlags & OBJECT_INHERIT_ACE) != 0) {
      description += static_cast<char>(header.AceType);
      description.append(static_cast<const char*>(entry) + sizeof(header),
                         header.AceSize - sizeof(header));
    }
  }
  LocalFree(descriptor);
  return description;
}

std::optional<FileStatus> ReadHandleStatus(const Descriptor& handle) {
  BY_HANDLE_FILE_INFORMATION file;
  FILE_BASIC_INFO times;
  FILE_ATTRIBUTE_TAG_INFO tag{};
  if (!handle.IsOpen() || !CheckWin32Call(GetFileInformationByHandle(ToHandle(handle), &file)) ||
      !ReadInformation(handle, FileBasicInfo, times) ||
      ((file.dwFileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 &&
       !ReadInformation(handle, FileAttributeTagInfo, tag))) {
    return std::nullopt;
  }
  const bool is_directory = (file.dwFileAttributes & FILE_ATTRIBUTE_DIRECTORY) != 0;
  const FileType type = is_directory ? FileType::kDirectory : FileType::kFile;
  return FileStatus{
      .type = IsReparseTagNameSurrogate(tag.ReparseTag) != 0 ? FileType::kSpecial : type,
      .mode = static_cast<uint16_t>(is_directory ? 0755 : 0644),
      .size = (uint64_t{file.nFileSizeHigh} << 32) | file.nFileSizeLow,
      .modification_time = ToFileTime(times.LastWriteTime),
      .change_time = ToFileTime(times.ChangeTime),
      .device = file.dwVolumeSerialNumber,
      .inode = (uint64_t{file.nFileIndexHigh} << 32) | file.nFileIndexLow,
      .mount_id = file.dwVolumeSerialNumber,
      .link_count = file.nNumberOfLinks};
}

// No volume is native: only an administrator may flush a whole one, and a store to a mapped page
// sets no time. Only NTFS has file IDs of 64 bits that are unique and survive a rename.
VolumeTraits ReadVolumeTraits(const Descriptor& handle) {
  std::array<wchar_t, MAX_PATH + 1> name{};
  FILE_FS_DEVICE_INFORMATION device{};
  IO_STATUS_BLOCK outcome;
  GetVolumeInformationByHandleW(ToHandle(handle), nullptr, 0, nullptr, nullptr, nullptr,
                                name.data(), name.size());
  NtQueryVolumeInformationFile(ToHandle(handle), &outcome, &device, sizeof(device),
                               FileFsDeviceInformation);
  return {.is_remote = std::wstring_view(name.data()) != L"NTFS" ||
                       (device.Characteristics & kRemoteDeviceFlag) != 0,
          .has_modes = false,
          .defers_deletion = true};
}

std::optional<std::wstring> ReadFinalPath(const Descriptor& handle) {
  std::wstring path(UNICODE_STRING_MAX_CHARS + 1, L'\0');
  const DWORD size = handle.IsOpen()
                         ? GetFinalPathNameByHandleW(ToHandle(handle), path.data(), path.size(), 0)
                         : 0;
  return handle.IsOpen() && CheckWin32Call(size != 0) ? std::optional(path.substr(0, size))
                                                      : std::nullopt;
}

std::string FormatFinalPath(std::wstring_view path) {
  std::string text = ToUtf8(path);
  std::ranges::replace(text, '\\', '/');
  return text.starts_with("//?/UNC/") ? "/" + text.substr(7) : text.substr(4);
}

// An unchanged time is not set, which preserves the change time.
bool SetModificationTime(const Descriptor& handle, bool is_writable, FileTime time) {
  FILE_BASIC_INFO old_times;
  FILE_BASIC_INFO times{.LastWriteTime = {.QuadPart = ToTicks(time)}};
  return handle.IsOpen() && ReadInformation(handle, FileBasicInfo, old_times) &&
         (old_times.LastWriteTime.QuadPart == times.LastWriteTime.QuadPart ||
          CallWithAccess(handle, is_writable, FILE_WRITE_ATTRIBUTES, [&](HANDLE writable) {
            return SetFileInformationByHandle(writable, FileBasicInfo, &times, sizeof(times));
          }));
}

// For a directory, the right is that to add a subdirectory.
bool FlushHandle(const Descriptor& handle, bool is_writable) {
  return handle.IsOpen() && CallWithAccess(handle, is_writable, FILE_APPEND_DATA, FlushFileBuffers);
}

}  // namespace vantage::transfer
