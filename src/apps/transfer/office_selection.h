#pragma once

// Resolves any:SHARE/PATH to the offices that offer the share.

#include <chrono>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "client/client.h"
#include "config/transfer_arguments.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// A working office is silent for at most a second. After this long, the next one is tried.
inline constexpr Duration kFailoverTimeout = 5s;

// False if the failure of a download is certainly local, so that no other office can help.
bool IsSourceError(const Error& error);

// The name that an office publishes for a share. Nothing listens to it. Long names can collide,
// which only costs a request to an office that lacks the share.
std::string GetShareServiceName(std::string_view share);

// Returns the offices whose records may offer `share`, from the best to the worst.
Result<std::vector<std::string>> ListShareOffices(client::Client& client, std::string_view share);
// True if the daemon has the record of `office`, and that lacks `share`.
bool HasOfficeWithdrawnShare(client::Client& client, const std::string& office,
                             std::string_view share);
// Returns the node of `remote`, or for kAnycastName its offices from the best to the worst. The
// result is not empty.
Result<std::vector<std::string>> ListSourceNodes(client::Client& client, const RemotePath& remote);

// Chooses the office and the path of each attempt of one download. A round tries each once. After
// the first header, only that version is accepted, until ReleaseVersion().
class OfficeRotation {
 public:
  explicit OfficeRotation(RemotePath remote) : remote_(std::move(remote)) {}

  // Ends the round, and returns its most relevant error, if every source has failed.
  Result<RemotePath> SelectSource(client::Client& client);
  // An office can begin to offer the share during an attempt, so this may ask the daemon again.
  bool HasOtherOffice(const std::filesystem::path& socket_path);

  // These three concern the selected source. Once an office has accepted the request, a transient
  // failure permits a retry.
  void RecordAcceptance() { accepting_office_ = selected_.node; }
  // Returns false if `version` is not the accepted one.
  bool AcceptVersion(const Version& version, const std::string& resolved_path);
  void RecordFailure(const Error& error, bool is_transient);

  // These two describe the round that has ended.
  bool HadTransientFailure() const { return had_transient_failure_; }
  // Returns false unless an office has offered another version. The next round then accepts any,
  // from another office than the last.
  bool ReleaseVersion();

 private:
  struct PinnedVersion {
    Version version;
    // The office that has served it last. Its path has no symlink, which could have moved.
    RemotePath source;
  };

  const RemotePath remote_;
  RemotePath selected_;
  bool has_other_office_ = false;
  std::chrono::steady_clock::time_point query_time_;
  int release_count_ = 0;
  // The last one, or empty.
  std::string accepting_office_;
  std::optional<PinnedVersion> pinned_;
  // The remaining members belong to one round. These are pairs of an office and a path.
  std::set<std::pair<std::string, std::string>> failed_sources_;
  Error error_;
  bool had_transient_failure_ = false;
  bool had_other_version_ = false;
};

}  // namespace vantage::transfer
