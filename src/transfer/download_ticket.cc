#include "transfer/download_ticket.h"

#include <fcntl.h>
#include <sys/stat.h>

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

std::filesystem::path GetSharedTicketPath(const std::filesystem::path& socket_path) {
  return socket_path.string() + ".download-order";
}

void CreateTicketFile(const std::filesystem::path& path) {
  constexpr mode_t kMode = 0640;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, kMode));
  fchmod(file.Get(), kMode);
}

DownloadTicket::DownloadTicket(const std::vector<std::filesystem::path>& file_paths,
                               const std::filesystem::path& destination, Instant start_time)
    : start_time_ms_(std::max<int64_t>(start_time.time_since_epoch() / 1ms, 1)) {
  for (const std::filesystem::path& file_path : file_paths) {
    files_.emplace_back(open(file_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  }
  std::error_code error;
  const std::string path =
      NormalizeOverlapPath(ListPathAliases(std::filesystem::absolute(destination, error)).front());
  std::vector<int64_t> own_offsets = {ComputeRangeOffset(kDestinationLabel, path)};
  conflict_offsets_.push_back(ComputeRangeOffset(kAncestorLabel, path));
  for (size_t index = 0; index < path.size(); index = path.find('/', index + 1)) {
    const std::string ancestor = path.substr(0, index + 1);
    own_offsets.push_back(ComputeRangeOffset(kAncestorLabel, ancestor));
    conflict_offsets_.push_back(ComputeRangeOffset(kDestinationLabel, ancestor));
  }
  for (const Descriptor& file : files_) {
    for (const int64_t offset : own_offsets) {
      const struct flock lock{.l_type = F_RDLCK, .l_start = offset + start_time_ms_, .l_len = 1};
      fcntl(file.Get(), F_OFD_SETLK, &lock);
    }
  }
}

bool DownloadTicket::HasPredecessor() const {
  return std::ranges::any_of(files_, [this](const Descriptor& file) {
    return std::ranges::any_of(conflict_offsets_, [&](int64_t offset) {
      struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = start_time_ms_};
      return fcntl(file.Get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
    });
  });
}

}  // namespace vantage::transfer
