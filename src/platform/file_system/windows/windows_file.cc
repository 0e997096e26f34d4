#include "file_system/windows/windows_file.h"

#include <array>
#include <cerrno>

#include "file_system/file_errors.h"
#include "file_system/posix_file_system.h"
#include "file_system/windows/handle_operations.h"

namespace vantage::transfer {
namespace {

class WindowsFile final : public File {
 public:
  WindowsFile(Descriptor handle, std::string display_path, bool is_writable)
      : File(std::move(display_path)), handle_(std::move(handle)), is_writable_(is_writable) {}

  int GetDescriptor() const { return handle_.Get(); }

  Result<FileStatus> GetStatus() const override {
    const std::optional<FileStatus> status = ReadHandleStatus(handle_);
    return CheckCall(status.has_value(), "inspect", *this).map([&] { return *status; });
  }

  VolumeTraits GetVolumeTraits() const override { return ReadVolumeTraits(handle_); }

  Result<std::string> ResolvePath() const override {
    const std::optional<std::wstring> path = ReadFinalPath(handle_);
    return CheckCall(path.has_value(), "resolve", *this).map([&] {
      return FormatFinalPath(*path);
    });
  }

  Result<> SetAttributes(uint16_t /*mask*/, uint16_t /*mode*/,
                         std::optional<FileTime> time) const override {
    return CheckCall(!time || SetModificationTime(handle_, is_writable_, *time), "set the time of",
                     *this);
  }

  Result<> Sync(SyncScope /*scope*/) const override {
    return CheckCall(FlushHandle(handle_, is_writable_), "sync", *this);
  }

  Result<size_t> Read(uint64_t offset, MutableByteView buffer) const override {
    const std::optional<size_t> size = ReadAt(handle_, offset, buffer);
    return CheckCall(size.has_value(), "read", *this).map([&] { return *size; });
  }

  Result<> Write(uint64_t offset, ByteView bytes) const override {
    return CheckCall(WriteAt(handle_, offset, bytes), "write", *this);
  }

  Result<> Truncate(uint64_t size) const override {
    return CheckCall(SetFileSize(handle_, size), "truncate", *this);
  }

  void StartWriteback() const override {}

  // Only a native volume promises its effects.
  Result<> FlushWrites(bool /*evicts_cache*/) const override { return {}; }

  // A handle that excludes writers cannot be opened beside one.
  WriterPresence DetectWriters() const override {
    if (OpenChild(handle_, L"", FILE_READ_DATA, 0, FILE_OPEN, kShareAll & ~FILE_SHARE_WRITE)
            .IsOpen()) {
      return WriterPresence::kAbsent;
    }
    return errno == EBUSY ? WriterPresence::kPresent : WriterPresence::kUnknown;
  }

 private:
  const Descriptor handle_;
  const bool is_writable_;
};

}  // namespace

FilePointer AdoptFileHandle(Descriptor handle, std::string display_path, bool is_writable) {
  return std::make_shared<WindowsFile>(std::move(handle), std::move(display_path), is_writable);
}

FilePointer AdoptFile(Descriptor descriptor, std::string display_path) {
  return AdoptFileHandle(std::move(descriptor), std::move(display_path), /*is_writable=*/false);
}

int GetFileDescriptor(const File& file) {
  return dynamic_cast<const WindowsFile&>(file).GetDescriptor();
}

// The cache writes a temporary file only when memory is short.
Result<FilePointer> CreateMemoryFile() {
  std::array<wchar_t, MAX_PATH + 1> directory{};
  GetTempPathW(directory.size(), directory.data());
  const std::wstring path =
      directory.data() +
      ToUtf16(fmt::format("vantage-{:016x}", GetNativeFileSystem().DrawRandom()));
  Descriptor handle =
      AdoptHandle(CreateFileW(path.c_str(), GENERIC_READ | GENERIC_WRITE, 0, nullptr, CREATE_NEW,
                              FILE_ATTRIBUTE_TEMPORARY | FILE_FLAG_DELETE_ON_CLOSE, nullptr));
  if (!handle.IsOpen()) {
    return MakeSystemError("cannot create a temporary file", errno);
  }
  return AdoptFileHandle(std::move(handle), "memory", /*is_writable=*/true);
}

}  // namespace vantage::transfer
