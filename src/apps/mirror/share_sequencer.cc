#include "mirror/share_sequencer.h"

#include "io/system.h"
#include "mirror/local_copy.h"
#include "mirror/offered_copy.h"
#include "mirror/source_sync.h"
#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

class ShareSequencer final : public SnapshotSequencer {
 public:
  ShareSequencer(std::shared_ptr<PublicationHistory> history, std::filesystem::path state_directory,
                 const AuthorizedRequest& authorized, ShareRoot root)
      : history_(std::move(history)),
        state_directory_(std::move(state_directory)),
        share_path_(authorized.share_path),
        request_(authorized.request),
        root_(std::move(root)) {}

  void ReservePosition() override {
    if (mirror_) {
      record_ = LoadRecord();
    } else {
      time_ns_ =
          history_->OpenClock(request_.share).ReserveTime(ReadWallClockNs(), ReadMonotonicClock());
    }
  }

  Result<ScanPosition> CommitPosition(const Source& source, const Manifest& manifest) override {
    RETURN_IF_ERROR(source.CheckLocation());
    ASSIGN_OR_RETURN(const bool is_reverted,
                     HasRevertedCopy(root_, request_, manifest, state_directory_));
    if (is_reverted) {
      return MakeRevertedCopyError(request_.share);
    }
    if (mirror_) {
      const Publication* forwarded =
          LocalCopy(mirror_->config, state_directory_, /*stop=*/{}).FindPublication(record_);
      if (forwarded == nullptr || LoadRecord() != record_) {
        return MakeChangedFileError(source.GetRoot().GetDisplayPath());
      }
      return ScanPosition{forwarded->epoch_id, forwarded->scan_time_ns};
    }
    RETURN_IF_ERROR(
        SyncSource(share_path_, *root_.directory, request_, source, [] { return Result<>(); }));
    ScanClock& clock = history_->OpenClock(request_.share);
    // The share's scanners renew their states with it, so none of them lags behind the reader.
    clock.CommitTime(time_ns_);
    Publication position;
    clock.SetScanTime(time_ns_, position);
    return ScanPosition{position.epoch_id, position.scan_time_ns};
  }

 private:
  PublicationRecord LoadRecord() const {
    return PublicationRecord::Load(mirror_->config, state_directory_).value_or(PublicationRecord());
  }

  const std::shared_ptr<PublicationHistory> history_;
  const std::filesystem::path state_directory_;
  const std::filesystem::path share_path_;
  const Request request_;
  const ShareRoot root_;
  const std::optional<OfferedMirror> mirror_ = FindEnclosingMirror(root_.layout, request_.path);
  // ReservePosition() sets the first with `mirror_`, and otherwise the second.
  PublicationRecord record_;
  uint64_t time_ns_ = 0;
};

}  // namespace

SequencerFactory CreateSequencerFactory(std::shared_ptr<PublicationHistory> history,
                                        std::filesystem::path state_directory) {
  return [history = std::move(history), state_directory = std::move(state_directory)](
             const AuthorizedRequest& request, const ShareRoot& root) {
    return std::make_shared<ShareSequencer>(history, state_directory, request, root);
  };
}

}  // namespace vantage::transfer
