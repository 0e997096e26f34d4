#pragma once

#include <string>

#include "file_system/file_system.h"
#include "io/descriptor.h"

namespace vantage::transfer {

// The file system of this Linux process.
FileSystem& GetPosixFileSystem();

// As FileSystem::OpenRoot(), for a directory that the caller has opened.
DirectoryPointer AdoptDirectory(Descriptor descriptor, std::string display_path,
                                Confinement confinement);
FilePointer AdoptFile(Descriptor descriptor, std::string display_path);
// Returns an empty file in memory, which has no name.
Result<FilePointer> CreateMemoryFile();
// `file` must be of this file system, and keeps the descriptor.
int GetFileDescriptor(const File& file);

}  // namespace vantage::transfer
