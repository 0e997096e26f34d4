#include "transfer/recent_files.h"

#include "transfer/chunk_reader.h"

namespace vantage::transfer {
namespace {

constexpr size_t kMaxFileCount = 64;
constexpr uint64_t kMaxTotalSize = uint64_t{1} << 20;

}  // namespace

RecentFiles ReadRecentFiles(const Source& source, const Manifest& manifest) {
  std::multimap<FileTime, Entry, std::greater<>> entries;
  // The sender reads whatever is missing here, and reports its errors.
  static_cast<void>(manifest.VisitEntries([&](const Entry& entry) {
    if (entry.type == EntryType::kFile && entry.size <= kMaxTotalSize) {
      entries.emplace(FileTime{entry.time_s, entry.time_ns}, entry);
    }
    if (entries.size() > kMaxFileCount) {
      entries.erase(std::prev(entries.end()));
    }
    return Result<>();
  }));
  RecentFiles files;
  for (uint64_t total_size = 0; const auto& [time, entry] : entries) {
    Bytes content(entry.size);
    const Result<FilePointer> file = source.OpenFile(entry.path);
    if (total_size + entry.size <= kMaxTotalSize && file && ReadExactly(**file, 0, content)) {
      total_size += entry.size;
      files.emplace(entry.path, std::move(content));
    }
  }
  return files;
}

}  // namespace vantage::transfer
