#pragma once

#include <string>

#include "file_system/native_file_system.h"
#include "io/descriptor.h"

namespace vantage::transfer {

FilePointer AdoptFile(Descriptor descriptor, std::string display_path);
// `file` must be of the native file system, and keeps the descriptor.
int GetFileDescriptor(const File& file);

}  // namespace vantage::transfer
