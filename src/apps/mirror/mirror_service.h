#pragma once

#include <boost/json/array.hpp>
#include <memory>
#include <string>
#include <vector>

#include "config/config.h"
#include "mirror/mirror_registry.h"
#include "mirror/thread_group.h"
#include "transfer/share_server.h"

namespace vantage::transfer {

class Mirror;
class WatchServer;

// A daemon's mirrors, and its side of other nodes' mirrors. No method waits for a file system.
class MirrorService {
 public:
  // Starts nothing.
  MirrorService(const Config& config, std::shared_ptr<TransferLog> log);
  // Destroy the LocalApiServer first.
  ~MirrorService();

  // Leaves the mirrors alone whose tables are unchanged. A removed one keeps its files. The
  // LocalApiServer must already listen.
  void Reconfigure(const Config& config);
  // The thread that serves other nodes' mirrors.
  const ServerThread& GetServerThread() const;
  // For the daemon's ShareServer.
  const SequencerFactory& GetSequencerFactory() const { return create_sequencer_; }
  // Fails if the latest Reconfigure() could not start the thread of a mirror. The next one retries.
  const Result<>& GetStartStatus() const { return start_status_; }
  // Returns false if a thread is still blocked after `timeout`.
  bool Stop(Duration timeout);

  std::vector<CopyLayout> ListCopyLayouts() const;
  // For the status report.
  boost::json::array DescribeMirrors() const;
  // Empty if every mirror is healthy.
  std::string DescribeProblem() const;

 private:
  const std::shared_ptr<TransferLog> log_;
  const ThreadGroup threads_;
  const std::shared_ptr<MirrorRegistry> registry_ = std::make_shared<MirrorRegistry>();
  const std::unique_ptr<WatchServer> watch_server_;
  const SequencerFactory create_sequencer_;
  std::vector<std::shared_ptr<Mirror>> mirrors_;
  Result<> start_status_;
};

}  // namespace vantage::transfer
