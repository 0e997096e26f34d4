#include "transfer/download_ticket.h"

#include <fcntl.h>

#include <algorithm>

#include "crypto/hash.h"
#include "io/mount_table.h"
#include "transfer/case_folding.h"

namespace vantage::transfer {
namespace {

// Holds 17 years of uptime. A collision of the remaining bits only makes two downloads take turns.
constexpr int kTimeBitCount = 39;
constexpr std::string_view kDestinationLabel = "destination ";
constexpr std::string_view kAncestorLabel = "ancestor ";

int64_t ComputeRangeOffset(std::string_view label, std::string_view path) {
  const uint64_t hash = ComputeFingerprint(ComputeSha256({AsBytes(label), AsBytes(path)}));
  return static_cast<int64_t>(hash >> (kTimeBitCount + 1) << kTimeBitCount);
}

}  // namespace

DownloadTicket::DownloadTicket(const std::filesystem::path& cache_directory,
                               const std::filesystem::path& destination, Instant start_time)
    : start_time_ms_(start_time.time_since_epoch() / 1ms) {
  if (cache_directory.empty()) {
    return;
  }
  std::error_code error;
  std::filesystem::create_directories(cache_directory, error);
  file_ = Descriptor(
      open((cache_directory / "download-order").c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  const auto add_lock = [this](int64_t range_offset) {
    const struct flock lock{
        .l_type = F_RDLCK, .l_start = range_offset + start_time_ms_, .l_len = 1};
    fcntl(file_.Get(), F_OFD_SETLK, &lock);
  };
  const std::string path =
      NormalizeOverlapPath(ListPathAliases(std::filesystem::absolute(destination, error)).front());
  add_lock(ComputeRangeOffset(kDestinationLabel, path));
  conflict_offsets_.push_back(ComputeRangeOffset(kAncestorLabel, path));
  for (size_t index = 0; index < path.size(); index = path.find('/', index + 1)) {
    const std::string ancestor = path.substr(0, index + 1);
    add_lock(ComputeRangeOffset(kAncestorLabel, ancestor));
    conflict_offsets_.push_back(ComputeRangeOffset(kDestinationLabel, ancestor));
  }
}

bool DownloadTicket::HasPredecessor() const {
  return std::ranges::any_of(conflict_offsets_, [this](int64_t offset) {
    struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = start_time_ms_};
    return fcntl(file_.Get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  });
}

}  // namespace vantage::transfer
