#pragma once

#include <string>

#include "file_system/file_system.h"
#include "io/descriptor.h"

namespace vantage::transfer {

FilePointer AdoptFileHandle(Descriptor handle, std::string display_path, bool is_writable);

}  // namespace vantage::transfer
