#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/descriptor.h"
#include "transfer/path_set.h"

namespace vantage::transfer {

// The file through which a daemon's uploads, and the downloads of all its users, see the tickets.
std::filesystem::path GetSharedTicketPath(const std::filesystem::path& socket_path);
// Replaces a file that this user cannot read, as after a run as root.
void CreateTicketFile(const std::filesystem::path& path);
// For a daemon that has bound `socket_path`. Those who may use the socket may read the file.
void CreateSharedTicketFile(const std::filesystem::path& socket_path);
// The control command that repeats this, for a download that cannot open the file.
inline constexpr const char* kCreateTicketFileCommand = "create_ticket_file";

// Makes later transfers wait for a transfer that has yet to lock its destination. A ticket is a set
// of byte-range locks in an empty file, so it ends with its process. The high bits of a lock's
// offset are the hash of a path, and the low bits the transfer's start time.
class DownloadTicket {
 public:
  // Uploads do not see each other's tickets, because the UploadQueue orders them.
  enum class Holder : uint8_t { kDownload, kUpload };
  // Tickets whose start times differ by less may not see each other.
  static constexpr Duration kTimeResolution = 1ms;

  // `start_time` is from ReadMonotonicClock(). A file that cannot be opened orders nothing.
  DownloadTicket(const std::vector<std::filesystem::path>& file_paths, const PathSet& destination,
                 Instant start_time, Holder holder);

  // True while an earlier transfer has a ticket at, above or below the destination.
  bool HasPredecessor() const;
  // As HasPredecessor(), for a later transfer.
  bool HasSuccessor() const;
  // False if the first of `file_paths` could not be opened.
  bool HasOpenFile() const { return files_.front().IsOpen(); }
  // True if the first of `file_paths` has been deleted since, which hides the ticket.
  bool HasDeletedFile() const;

 private:
  bool HasConflict(int64_t first_time_ms, int64_t time_count) const;

  std::vector<Descriptor> files_;
  int64_t start_time_ms_;
  // The first offset of each range in which a predecessor would have a lock.
  std::vector<int64_t> conflict_offsets_;
};

}  // namespace vantage::transfer
