#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "transfer/duplicate_source.h"
#include "transfer/message_stream.h"
#include "transfer/old_file_source.h"
#include "transfer/peer_session.h"
#include "transfer/source.h"

namespace vantage::transfer {

// The receiving side of a `get` or `put`, which can outlive an attempt.
class Receiver {
 public:
  struct Options {
    // The receiver sets `hash_file`.
    TransactionOptions transaction;
    TransferCache& cache;
    Progress& progress;
    // Signatures reveal the destination's content.
    bool may_disclose_content = true;
    bool is_dry_run = false;
    // If false, the manifest's modes apply only to new entries.
    bool source_has_modes = true;
    // A further tree that can have chunks, or null.
    DirectoryPointer reuse_root;
    // Set for a download.
    PeerOptions* peers = nullptr;
  };

  explicit Receiver(Options options);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;

  // Observes the destination, or resumes the upload `transaction_id` unless that is empty.
  Result<> OpenTransaction(const std::string& transaction_id = "");
  // See Transaction::Register(). Does nothing for a dry run or a registered transaction.
  Result<> Register(uint16_t tree_mode,
                    const std::function<Result<>(const std::string& reason)>& on_wait);
  Transaction& GetTransaction() const { return *transaction_; }

  // Waits for the sender to hash its source.
  Result<Header> ReceiveHeader(MessageStream& messages);
  // Receives the manifest that follows `header` and the missing chunks, and commits.
  Result<Summary> Receive(MessageStream& messages, const Header& header);
  // Call it last, after Receive() has succeeded.
  Manifest TakeManifest() { return std::move(snapshot_.manifest); }

 private:
  std::string GetDisplayPath() const;
  Result<> ReceiveManifest(MessageStream& messages, const Manifest::Visitor& visit);
  Result<> KeepExistingModes();
  Result<Sha256Digest> HashFile(const Directory& root, const std::string& path);
  Result<> CountSegment(uint64_t offset, const Segment& segment);
  Result<Summary> PlanFiles(MessageStream& messages);
  // Returns false if the swarm has replaced the stream meanwhile, which needs a further plan.
  Result<bool> FetchFromBestSource(MessageStream& messages);
  void SwitchToPeersIfFaster(MessageStream& messages);
  // Fails if the stream has failed and is still needed.
  Result<> CheckStream(MessageStream& messages) const;
  Result<Summary> ReceiveFiles(MessageStream& messages);
  // Adds the files that were completed between the last two plans.
  Result<> AddStagedFiles(DuplicateSource& duplicates);
  Result<> FetchFiles(MessageStream& messages);

  Options options_;
  DestinationHasher hasher_;
  std::shared_ptr<Transaction> transaction_;
  bool is_registered_ = false;
  // The remaining members belong to the current attempt.
  SourceSnapshot snapshot_;
  std::optional<OldFileSource> old_files_;
  std::optional<PeerSession> peers_;
  // True while the stream supplies chunks that `peers_` could supply too.
  bool may_switch_to_peers_ = false;
  // Set while the transaction compares the destination.
  MessageStream* planning_messages_ = nullptr;
  // The files that the last plan had to stage, and their total size.
  // `previous_files` has the paths that the previous plan lacked.
  Database missing_files_ = Database::CreateTemporary(
      "CREATE TABLE files(path, entry); CREATE TABLE previous_files(path)");
  uint64_t missing_byte_count_ = 0;
  // The part of it in files that have an older version. Counted only with `peers_`.
  uint64_t updated_byte_count_ = 0;
  // True while chunks that nobody has requested follow in the stream.
  bool has_pushed_chunks_ = false;
};

}  // namespace vantage::transfer
