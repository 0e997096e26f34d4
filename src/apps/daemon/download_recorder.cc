#include "daemon/download_recorder.h"

#include <memory>

namespace vantage {
namespace {

constexpr size_t kMaxPendingCount = 1024;

}  // namespace

DownloadRecorder::DownloadRecorder(EventLoop& loop, LocalApiServer& local_api,
                                   transfer::ShareServer& share_server)
    : share_server_(share_server),
      overlap_worker_(loop, /*max_thread_count=*/1),
      record_worker_(loop, /*max_thread_count=*/1) {
  local_api.AddCommand(transfer::DownloadRecord::kCommandName,
                       std::bind_front(&DownloadRecorder::HandleRequest, this));
  local_api.AddCommand(transfer::kCreateTicketFileCommand,
                       [this](const boost::json::object&, const ControlReply& reply) {
                         if (AdmitRequest(reply)) {
                           record_worker_.Submit([this] { share_server_.RestoreTicketFile(); },
                                                 [this, reply] { FinishRequest({}, reply); });
                         }
                       });
}

bool DownloadRecorder::AdmitRequest(const ControlReply& reply) {
  if (pending_count_ == kMaxPendingCount) {
    reply(MakeError(ErrorCode::kOverloaded,
                    "the file system of state_dir does not answer: pending_download_count={}",
                    pending_count_));
    return false;
  }
  ++pending_count_;
  return true;
}

void DownloadRecorder::HandleRequest(const boost::json::object& request,
                                     const ControlReply& reply) {
  const Result<transfer::DownloadRecord> record = transfer::DownloadRecord::Decode(request);
  if (!record) {
    reply(tl::unexpected(record.error()));
  } else if (!share_server_.IsServing()) {
    reply(boost::json::object());
  } else if (AdmitRequest(reply)) {
    const auto located = std::make_shared<std::optional<transfer::DownloadRecord>>();
    overlap_worker_.Submit(
        [this, record, located] { *located = share_server_.LocateInShares(*record); },
        [this, located, reply] {
          if (const auto& download = *located) {
            StartRecording(*download, reply);
          } else {
            FinishRequest({}, reply);
          }
        });
  }
}

void DownloadRecorder::StartRecording(const transfer::DownloadRecord& record,
                                      const ControlReply& reply) {
  const auto status = std::make_shared<Result<>>();
  record_worker_.Submit([this, record, status] { *status = share_server_.RecordDownload(record); },
                        [this, reply, status] { FinishRequest(*status, reply); });
}

void DownloadRecorder::FinishRequest(const Result<>& status, const ControlReply& reply) {
  --pending_count_;
  reply(status.map([] { return boost::json::object(); }));
}

}  // namespace vantage
