#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "daemon/write_probe.h"
#include "mirror/thread_group.h"
#include "transfer/path_inspector.h"

namespace vantage {

// Opens each share as a request does, with the daemon's rights and mounts, and changes no entry. No
// method waits for a file system.
class ShareProbe {
 public:
  // Starts a thread for each share, unless its previous one is still running.
  void StartProbes(const Config& config);
  // Describes each share whose latest probe has failed or stalled. The texts name local paths.
  std::vector<std::string> ListProblems() const;
  // Returns false if a probe is still blocked after `timeout`.
  bool WaitForProbes(Duration timeout) const { return threads_.WaitForThreads(timeout); }

 private:
  // Shared with a detached thread.
  struct State {
    std::mutex mutex;
    // Present while a probe is running.
    std::optional<Instant> start_time;
    // The configuration with which the thread probes next.
    std::shared_ptr<const Config> next_config;
    Result<> status;
    // Only the thread uses it.
    WriteProbe write_probe;
  };

  static void RunProbes(State& state, const std::string& name, transfer::PathInspector& inspector);

  const std::shared_ptr<transfer::PathInspector> inspector_ =
      std::make_shared<transfer::PathInspector>();
  const transfer::ThreadGroup threads_;
  // By name and path.
  std::map<std::pair<std::string, std::filesystem::path>, std::shared_ptr<State>> states_;
};

}  // namespace vantage
