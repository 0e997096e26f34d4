#pragma once

#include "io/worker_pool.h"
#include "local_api/local_api_server.h"
#include "transfer/share_server.h"

namespace vantage {

// Serves the control command of a transfer::DownloadRecord, without blocking the event loop.
class DownloadRecorder {
 public:
  DownloadRecorder(EventLoop& loop, LocalApiServer& local_api, transfer::ShareServer& share_server);

 private:
  // Counts the request as pending, or refuses it and returns false.
  bool AdmitRequest(const ControlReply& reply);
  void HandleRequest(const boost::json::object& request, const ControlReply& reply);
  void StartRecording(const transfer::DownloadRecord& record, const ControlReply& reply);
  void FinishRequest(const Result<>& status, const ControlReply& reply);

  transfer::ShareServer& share_server_;
  size_t pending_count_ = 0;
  // Two threads, so that a stalled state disk delays only the downloads that need a record.
  WorkerPool overlap_worker_;
  WorkerPool record_worker_;
};

}  // namespace vantage
