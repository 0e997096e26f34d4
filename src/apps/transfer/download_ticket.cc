#include "transfer/download_ticket.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <tuple>

#include "crypto/hash.h"

namespace vantage::transfer {
namespace {

// Holds 17 years of uptime. A collision of the remaining bits only makes two downloads take turns.
constexpr int kTimeBitCount = 39;
constexpr std::string_view kDestinationLabel = "destination ";
constexpr std::string_view kAncestorLabel = "ancestor ";

int64_t ComputeRangeOffset(DownloadTicket::Holder holder, std::string_view label,
                           std::string_view path) {
  const std::string_view prefix = holder == DownloadTicket::Holder::kUpload ? "upload " : "";
  const uint64_t hash =
      ComputeFingerprint(ComputeSha256({AsBytes(prefix), AsBytes(label), AsBytes(path)}));
  return static_cast<int64_t>(hash >> (kTimeBitCount + 1) << kTimeBitCount);
}

}  // namespace

std::filesystem::path GetSharedTicketPath(const std::filesystem::path& socket_path) {
  return socket_path.string() + ".download-order";
}

void CreateTicketFile(const std::filesystem::path& path) {
  constexpr mode_t kMode = 0640;
  if (faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES) {
    unlink(path.c_str());
  }
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, kMode));
  fchmod(file.Get(), kMode);
}

void CreateSharedTicketFile(const std::filesystem::path& socket_path) {
  const std::filesystem::path path = GetSharedTicketPath(socket_path);
  CreateTicketFile(path);
  if (struct stat status; stat(socket_path.c_str(), &status) == 0) {
    std::ignore = lchown(path.c_str(), /*owner=*/-1, status.st_gid);
  }
}

DownloadTicket::DownloadTicket(const std::vector<std::filesystem::path>& file_paths,
                               const PathSet& destination, Instant start_time, Holder holder)
    : start_time_ms_(std::max<int64_t>(start_time.time_since_epoch() / kTimeResolution, 1)) {
  for (const std::filesystem::path& file_path : file_paths) {
    files_.emplace_back(open(file_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  }
  const auto add_conflict = [&](std::string_view label, std::string_view conflict_path) {
    conflict_offsets_.push_back(ComputeRangeOffset(Holder::kDownload, label, conflict_path));
    if (holder == Holder::kDownload) {
      conflict_offsets_.push_back(ComputeRangeOffset(Holder::kUpload, label, conflict_path));
    }
  };
  std::vector<int64_t> own_offsets;
  for (const std::string& path : destination.roots) {
    own_offsets.push_back(ComputeRangeOffset(holder, kDestinationLabel, path));
    add_conflict(kAncestorLabel, path);
    for (size_t index = 0; index < path.size(); index = path.find('/', index + 1)) {
      const std::string ancestor = path.substr(0, index + 1);
      own_offsets.push_back(ComputeRangeOffset(holder, kAncestorLabel, ancestor));
      add_conflict(kDestinationLabel, ancestor);
    }
  }
  for (const Descriptor& file : files_) {
    for (const int64_t offset : own_offsets) {
      const struct flock lock{.l_type = F_RDLCK, .l_start = offset + start_time_ms_, .l_len = 1};
      fcntl(file.Get(), F_OFD_SETLK, &lock);
    }
  }
}

bool DownloadTicket::HasPredecessor() const { return HasConflict(0, start_time_ms_); }

bool DownloadTicket::HasSuccessor() const {
  return HasConflict(start_time_ms_ + 1, (int64_t{1} << kTimeBitCount) - start_time_ms_ - 1);
}

bool DownloadTicket::HasDeletedFile() const {
  struct stat status;
  return fstat(files_.front().Get(), &status) == 0 && status.st_nlink == 0;
}

bool DownloadTicket::HasConflict(int64_t first_time_ms, int64_t time_count) const {
  return std::ranges::any_of(files_, [&](const Descriptor& file) {
    return std::ranges::any_of(conflict_offsets_, [&](int64_t offset) {
      struct flock lock{.l_type = F_WRLCK, .l_start = offset + first_time_ms, .l_len = time_count};
      return fcntl(file.Get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
    });
  });
}

}  // namespace vantage::transfer
