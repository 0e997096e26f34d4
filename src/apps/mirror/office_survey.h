#pragma once

#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "config/config.h"
#include "mirror/source_state.h"

namespace vantage::transfer {

// Asks the offices of an `any:` mirror for their states every few minutes. That keeps each scanning
// the path, so that it knows the ancestors of its version when the mirror fails over to it.
class OfficeSurvey {
 public:
  // `mirror` must outlive it.
  OfficeSurvey(const MirrorConfig& mirror, std::filesystem::path socket_path)
      : mirror_(mirror), socket_path_(std::move(socket_path)) {}

  // Blocks until `stop`. The other methods may run on any thread.
  void Run(const std::stop_token& stop);

  // The survey omits `node`. It begins anew, with short intervals, if either argument has changed.
  void SetFollowedNode(const std::string& node, bool is_stale);
  void ForgetOffer(const std::string& node);
  // The latest publications, by node.
  std::map<std::string, Publication> GetOffers() const;
  // As that, with the forgotten ones.
  std::map<std::string, Publication> GetPastOffers() const;

 private:
  void QueryOffices(const std::string& followed_node, const std::stop_token& stop);

  const MirrorConfig& mirror_;
  const std::filesystem::path socket_path_;
  mutable std::mutex mutex_;
  std::pair<std::string, bool> followed_;
  std::map<std::string, Publication> offers_;
  std::set<std::string> forgotten_nodes_;
};

}  // namespace vantage::transfer
