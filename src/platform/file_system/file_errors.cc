#include "file_system/file_errors.h"

#include <cerrno>

#include "base/text.h"
#include "file_system/activity.h"
#include "io/descriptor.h"

namespace vantage::transfer {
namespace {

FileError ToFileError(int error_number) {
  switch (error_number) {
    case ENOENT:
    case ENOTDIR:
    case ELOOP:
#ifdef ESTALE
    case ESTALE:
#endif
      return FileError::kNotFound;
    case EEXIST:
    case ENOTEMPTY:
      return FileError::kExists;
    case EACCES:
    case EPERM:
    case EROFS:
      return FileError::kNoPermission;
    case ENOSPC:
#ifdef EDQUOT
    case EDQUOT:
#endif
      return FileError::kNoSpace;
    case EXDEV:
      return FileError::kCrossVolume;
    case EOPNOTSUPP:
    case ENOSYS:
      return FileError::kUnsupported;
    default:
      return FileError::kOther;
  }
}

}  // namespace

tl::unexpected<Error> MakeFileError(std::string_view operation, const FileHandle& handle,
                                    std::string_view name) {
  const int error_number = errno;
  tl::unexpected<Error> error = MakeSystemError(
      fmt::format("cannot {} {}", operation, QuoteText(handle.GetDisplayPath(name))), error_number);
  error.value().file_error = ToFileError(error_number);
  return error;
}

Result<> CheckCall(bool has_succeeded, std::string_view operation, const FileHandle& handle,
                   std::string_view name) {
  if (!has_succeeded) {
    return MakeFileError(operation, handle, name);
  }
  ReportActivity();
  return {};
}

}  // namespace vantage::transfer
