#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <stop_token>

#include "mirror/scan_clock.h"
#include "mirror/source_state.h"

namespace vantage::transfer {

// The latest publication of each path that mirrors have watched at this node. It is stored, so that
// a node that restarts or is restored from a backup does not announce an old state as a new one.
class PublicationHistory {
 public:
  explicit PublicationHistory(const std::filesystem::path& state_directory)
      : directory_(state_directory / "share-publications") {}

  // As Publication::history_id.
  static uint64_t GetId(const Request& request);

  // Returns nothing if the file of `request` is missing or damaged.
  std::optional<Publication> LoadLatest(const Request& request);
  // Stores nothing after `stop`, because another scanner may then have taken over.
  void StoreLatest(const Request& request, const Publication& publication,
                   const std::stop_token& stop);
  // The first call for `share` reads or creates its file.
  ScanClock& OpenClock(const std::string& share);

 private:
  std::filesystem::path GetFilePath(const Request& request) const;
  void EvictOldestFile() const;

  const std::filesystem::path directory_;
  std::mutex mutex_;
  // By share.
  std::map<std::string, ScanClock> clocks_;
};

// Returns the publication that follows `latest` once a scan has found `scanned`, which has no
// ancestors and only its own changes. That is `latest` itself unless the content has changed or has
// been published again.
Publication AppendPublication(const std::optional<Publication>& latest, Publication scanned);

}  // namespace vantage::transfer
