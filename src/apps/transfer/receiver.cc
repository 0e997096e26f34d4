#include "transfer/receiver.h"

#include "base/text.h"
#include "transfer/early_data.h"
#include "transfer/file_operations.h"
#include "transfer/manifest_reader.h"
#include "transfer/origin_source.h"
#include "transfer/peer_manifest.h"
#include "transfer/peer_source.h"
#include "transfer/result_macros.h"
#include "transfer/reuse_source.h"

namespace vantage::transfer {
namespace {

// So many readers of a swarm keep their streams, for the origin's list of transfers and for its
// log. The keepalives and reports of thousands would take the CPU time that the first copy needs.
constexpr uint64_t kMaxListedReaderCount = 256;
constexpr Duration kProgressInterval = 2s;

// A header that takes no longer leaves no time to gain.
constexpr Duration kMinScanTime = 20ms;
// A commit needs a further plan if a staged or kept file has changed.
constexpr int kMaxPlanCount = 8;

Result<> CheckEntry(const FileSystem& file_system, const Entry& entry) {
  constexpr std::array kTypes = {FileType::kFile, FileType::kDirectory, FileType::kSymlink};
  // An entry that is not transferred still has its name looked up.
  const FileType type =
      entry.IsTransferred() ? kTypes[static_cast<size_t>(entry.type)] : FileType::kFile;
  if (const Result<> status =
          entry.path.empty() ? Result<>() : file_system.CheckEntry(GetFileName(entry.path), type);
      !status) {
    return MakeError(ErrorCode::kIo, "cannot store {}: {}; exclude or rename it",
                     QuoteText(entry.path), status.error().message);
  }
  return {};
}

Result<> ReadManifestFile(const File& file, ManifestReader& reader, Progress& progress) {
  MessageDecoder decoder;
  Bytes buffer(kMaxChunkSize);
  for (uint64_t offset = 0;;) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, decoder.TakeMessage());
    if (message) {
      progress.compared_byte_count += message->payload.size();
      RETURN_IF_ERROR(reader.HandleMessage(message->type, message->payload));
      continue;
    }
    ASSIGN_OR_RETURN(const size_t size, file.Read(offset, buffer));
    if (size == 0) {
      return reader.HandleMessage(MessageType::kEnd, {}).map([](bool) {});
    }
    decoder.AddBytes(ByteView(buffer).first(size));
    offset += size;
  }
}

}  // namespace

Receiver::Receiver(Options options)
    : options_(std::move(options)), hasher_(options_.transaction.file_system, options_.cache) {
  options_.transaction.hash_file = [this](const Directory& root, const std::string& path,
                                          const std::function<bool()>& may_continue) {
    const auto check_cancellation = [&](uint64_t, const Segment&) {
      return may_continue() ? Result<>()
                            : MakeError(ErrorCode::kReset, "the hashing was cancelled");
    };
    return may_continue ? hasher_.HashFile(root, path, check_cancellation) : HashFile(root, path);
  };
  options_.transaction.find_digest = std::bind_front(&DestinationHasher::FindDigest, &hasher_);
}

Result<> Receiver::OpenTransaction(const std::string& transaction_id) {
  is_registered_ = !transaction_id.empty();
  ASSIGN_OR_RETURN(transaction_, is_registered_
                                     ? Transaction::Resume(options_.transaction, transaction_id)
                                     : Transaction::Begin(options_.transaction));
  return {};
}

Result<> Receiver::Register(uint16_t tree_mode,
                            const std::function<Result<>(const std::string& reason)>& on_wait) {
  if (options_.is_dry_run) {
    return {};
  }
  RETURN_IF_ERROR(is_registered_ ? Result<>() : transaction_->Register(tree_mode, on_wait));
  is_registered_ = true;
  hasher_.SetCommandId(transaction_->GetId());
  return {};
}

Result<Header> Receiver::ReceiveHeader(MessageStream& messages) {
  if (is_registered_) {
    messages.SetInputCallback([this, &messages, weak_transaction = std::weak_ptr(transaction_)] {
      // The transaction exists only while this object does.
      if (const std::shared_ptr<Transaction> transaction = weak_transaction.lock()) {
        transaction->ReportProgress();
        SwitchToPeersIfFaster(messages);
      }
    });
  }
  const bool needs_all_data =
      is_registered_ && !options_.reuse_root && transaction_->IsEmptyNewTree();
  old_files_.emplace(options_.transaction, transaction_->GetTargetPath(), hasher_);
  if (needs_all_data && !messages.GetRateLimiter()) {
    return ReceiveEarlyData(messages, *transaction_, options_.progress).and_then(Header::Decode);
  }
  std::optional<Result<Header>> header;
  const auto is_header_pending = [&] {
    if (const auto message = header ? std::nullopt : messages.TryReceive(); !message) {
      header = tl::unexpected(message.error());
    } else if (*message) {
      header = (*message)->GetPayload(MessageType::kHeader).and_then(Header::Decode);
    }
    return !header;
  };
  const auto poll_header = [&](uint64_t, const Segment& segment) {
    options_.progress.compared_byte_count += segment.GetSize();
    return is_header_pending() ? Result<>()
                               : MakeError(ErrorCode::kReset, "the header has arrived");
  };
  // While the sender hashes its files, this side hashes those that they will probably replace.
  RETURN_IF_ERROR(messages.Flush());
  transaction_->ObserveOpenFiles(is_header_pending);
  messages.PollInput(header ? 0ms : kMinScanTime);
  old_files_->IndexAllFiles(poll_header);
  return header ? *header : messages.ReceivePayload(MessageType::kHeader).and_then(Header::Decode);
}

Result<Summary> Receiver::Receive(MessageStream& messages, const Header& header) {
  options_.progress.SetTotals(header.file_count, header.byte_count);
  snapshot_.header = header;
  snapshot_.manifest = {};
  snapshot_.segments = {};
  RETURN_IF_ERROR(old_files_->IndexOldFiles(
      std::bind_front(&Receiver::ReceiveManifest, this, std::ref(messages)),
      [&](uint64_t, const Segment& segment) {
        options_.progress.compared_byte_count += segment.GetSize();
        return CheckStream(messages);
      }));
  RETURN_IF_ERROR(options_.source_has_modes ? Result<>() : KeepExistingModes());
  if (options_.peers != nullptr && !options_.is_dry_run && header.allows_peers &&
      PieceLayout::IsDistributable(header)) {
    peers_.emplace(*options_.peers, snapshot_, *transaction_, *options_.transaction.base,
                   options_.progress);
  }
  Result<Summary> summary = ReceiveFiles(messages);
  if (summary && peers_) {
    peers_->Finish();
  }
  peers_.reset();
  return summary;
}

Result<Summary> Receiver::ReceiveFiles(MessageStream& messages) {
  for (int plan_count = 0; plan_count < kMaxPlanCount; ++plan_count) {
    ASSIGN_OR_RETURN(Summary plan, PlanFiles(messages));
    if (options_.is_dry_run) {
      return plan;
    }
    ASSIGN_OR_RETURN(const bool is_complete, FetchFromBestSource(messages));
    if (!is_complete) {
      continue;
    }
    // The command of an upload may have been killed while this side was busy.
    RETURN_IF_ERROR(options_.transaction.retention ? messages.CheckStream() : Result<>());
    ASSIGN_OR_RETURN(std::optional<Summary> result, transaction_->Commit());
    if (result) {
      return std::move(*result);
    }
  }
  return MakeError(ErrorCode::kIo,
                   "{} or its partial data changed during the transfer, max_count={} times",
                   QuoteText(GetDisplayPath()), kMaxPlanCount);
}

Result<bool> Receiver::FetchFromBestSource(MessageStream& messages) {
  if (!peers_ || peers_->IsActive()) {
    return FetchFiles(messages).map([] { return true; });
  }
  peers_->Join(missing_byte_count_,
               /*is_update=*/options_.reuse_root || 2 * updated_byte_count_ > missing_byte_count_);
  if (peers_->TryActivate(/*has_origin_failed=*/false)) {
    if (snapshot_.header.reader_count >= kMaxListedReaderCount) {
      messages.GetStream().Reset(kSwarmResetReason);
    }
    messages.ReportWorkAsNeed(
        kProgressInterval, [&progress = options_.progress, reported_count = uint64_t{0}]() mutable {
          const uint64_t count = std::max<uint64_t>(progress.finished_byte_count, reported_count);
          return Need{.reused_byte_count = count - std::exchange(reported_count, count)}.Encode();
        });
    return FetchFiles(messages).map([] { return true; }).or_else([&](const Error& error) {
      // With a working origin, a retry must not depend on what has just failed.
      if (error.code == ErrorCode::kTimeout && !messages.GetStream().GetError()) {
        options_.peers->Suspend();
      }
    });
  }
  may_switch_to_peers_ = true;
  const Result<> status = FetchFiles(messages);
  may_switch_to_peers_ = false;
  if (!status && !messages.HasPeerFailed() && messages.GetStream().GetError() &&
      (peers_->IsActive() || peers_->TryActivate(/*has_origin_failed=*/true))) {
    return false;
  }
  return status.map([] { return true; });
}

// Only a reset withdraws the requests that the origin has queued.
void Receiver::SwitchToPeersIfFaster(MessageStream& messages) {
  if (may_switch_to_peers_ && peers_->TryActivate(/*has_origin_failed=*/false)) {
    may_switch_to_peers_ = false;
    messages.GetStream().Reset(kSwarmResetReason);
  }
}

Result<> Receiver::CheckStream(MessageStream& messages) const {
  return peers_ && peers_->IsActive() && !options_.peers->stop_token.stop_requested()
             ? Result<>()
             : messages.CheckStream();
}

std::string Receiver::GetDisplayPath() const {
  return options_.transaction.base->GetDisplayPath(transaction_->GetTargetPath());
}

Result<> Receiver::ReceiveManifest(MessageStream& messages, const Manifest::Visitor& visit) {
  const TransactionOptions& options = options_.transaction;
  ManifestReader reader(snapshot_, options.is_tree, options.excludes, [&](const Entry& entry) {
    return CheckEntry(options.file_system, entry).and_then([&] { return visit(entry); });
  });
  bool is_complete = false;
  if (const std::vector<Chunk>& chunks = snapshot_.header.manifest_chunks; !chunks.empty()) {
    const FilePointer file = options_.peers != nullptr && !options_.peers->IsSuspended()
                                 ? FetchManifestFromPeers(*options_.peers, chunks).value_or(nullptr)
                                 : nullptr;
    is_complete = file != nullptr;
    RETURN_IF_ERROR(file ? ReadManifestFile(*file, reader, options_.progress)
                         : messages.Send(MessageType::kManifestRequest));
  }
  while (!is_complete) {
    ASSIGN_OR_RETURN(const Message message, messages.Receive());
    options_.progress.compared_byte_count += message.payload.size();
    ASSIGN_OR_RETURN(is_complete, reader.HandleMessage(message.type, message.payload));
  }
  ASSIGN_OR_RETURN(const std::optional<Entry> root, snapshot_.manifest.FindEntry(""));
  has_pushed_chunks_ = root && IsPushed(*root);
  return {};
}

Result<> Receiver::KeepExistingModes() {
  const TransactionOptions& options = options_.transaction;
  const std::string& target_path = transaction_->GetTargetPath();
  const std::string name = options.is_tree ? "" : GetFileName(target_path);
  ASSIGN_OR_RETURN(const auto home,
                   AllowMissing(options.base->OpenDirectory(
                       options.is_tree ? target_path : GetParentPath(target_path))));
  const auto keep_mode = [&](Entry entry) -> Result<> {
    const std::string path = JoinPath(name, entry.path);
    const Result<FileStatus> status =
        (*home)->OpenDirectory(GetParentPath(path)).and_then([&](const DirectoryPointer& parent) {
          return parent->GetChildStatus(GetFileName(path));
        });
    if (!status) {
      // The plan reports an entry that is inaccessible.
      return HasFileError(status, FileError::kNotFound) ||
                     HasFileError(status, FileError::kNoPermission)
                 ? Result<>()
                 : tl::unexpected(status.error());
    }
    if (status->type !=
        (entry.type == EntryType::kDirectory ? FileType::kDirectory : FileType::kFile)) {
      return {};
    }
    entry.mode = status->mode & kPermissionBits;
    return snapshot_.manifest.PutEntry(entry);
  };
  return home ? snapshot_.manifest.VisitEntries(keep_mode) : Result<>();
}

Result<Sha256Digest> Receiver::HashFile(const Directory& root, const std::string& path) {
  const auto count_segment = std::bind_front(&Receiver::CountSegment, this);
  return planning_messages_ != nullptr ? old_files_->IndexFile(root, path, count_segment)
                                       : hasher_.HashFile(root, path, count_segment);
}

Result<> Receiver::CountSegment(uint64_t /*offset*/, const Segment& segment) {
  options_.progress.compared_byte_count += segment.GetSize();
  // Any other code would make the file count as unreadable.
  return planning_messages_ == nullptr || CheckStream(*planning_messages_)
             ? Result<>()
             : MakeError(ErrorCode::kOverloaded, "the stream has failed");
}

Result<Summary> Receiver::PlanFiles(MessageStream& messages) {
  if (!old_files_) {
    old_files_.emplace(options_.transaction, transaction_->GetTargetPath(), hasher_);
  }
  missing_files_.RunStatement("DELETE FROM previous_files");
  missing_files_.RunStatement("INSERT INTO previous_files SELECT path FROM files");
  missing_files_.RunStatement("DELETE FROM files");
  missing_byte_count_ = 0;
  updated_byte_count_ = 0;
  planning_messages_ = &messages;
  const auto add_missing_file = [this](const Entry& file) {
    missing_byte_count_ += file.size;
    if (peers_ && !IsSmallFile(file.size) &&
        options_.transaction.base->GetChildStatus(
            JoinPath(transaction_->GetTargetPath(), file.path))) {
      updated_byte_count_ += file.size;
    }
    missing_files_.RunStatement("INSERT INTO files VALUES(?, ?)", file.path, file.Encode());
    return missing_files_.GetStatus();
  };
  Result<Summary> plan = transaction_->Plan(snapshot_.manifest, add_missing_file);
  planning_messages_ = nullptr;
  RETURN_IF_ERROR(plan ? Result<>() : CheckStream(messages));
  return plan;
}

Result<> Receiver::AddStagedFiles(DuplicateSource& duplicates) {
  for (Database::Cursor row =
           missing_files_.RunQuery("SELECT path FROM previous_files EXCEPT SELECT path FROM files");
       row.ReadRow();) {
    ASSIGN_OR_RETURN(const std::optional<Entry> entry,
                     snapshot_.manifest.FindEntry(row.GetText(0)));
    if (entry && entry->type == EntryType::kFile && transaction_->ReadStagedFile(entry->path)) {
      RETURN_IF_ERROR(snapshot_.segments.VisitSegments(
          *entry, std::bind_front(&DuplicateSource::AddStagedSegment, &duplicates)));
    }
  }
  return missing_files_.GetStatus();
}

Result<> Receiver::FetchFiles(MessageStream& messages) {
  const uint64_t byte_count = snapshot_.header.byte_count;
  options_.progress.finished_byte_count = byte_count - std::min(byte_count, missing_byte_count_);
  const IncomingFile::Context context{*transaction_, snapshot_.manifest, snapshot_.segments,
                                      options_.progress, GetDisplayPath()};
  const bool is_pushed = missing_byte_count_ != 0 && std::exchange(has_pushed_chunks_, false);
  DuplicateSource duplicates(*transaction_);
  RETURN_IF_ERROR(AddStagedFiles(duplicates));
  ChunkSource* remote = nullptr;
  const auto fetch_new_chunks = [&](ChunkRequest& request) {
    return old_files_->FetchChunks(request)
        .and_then([&] { return duplicates.FetchChunks(request); })
        .and_then([&] { return remote->FetchChunks(request); });
  };
  std::optional<ReuseSource> reuse;
  if (options_.reuse_root) {
    reuse.emplace(options_.transaction, options_.reuse_root, hasher_, fetch_new_chunks);
  }
  OldFileSource* delta_files = reuse ? &reuse->GetOldFiles() : &*old_files_;
  OriginSource origin(messages, options_.may_disclose_content && !is_pushed ? delta_files : nullptr,
                      is_pushed, options_.progress);
  std::optional<PeerSource> peers;
  remote = &origin;
  if (peers_ && peers_->IsActive() && !is_pushed) {
    remote = &peers.emplace(*peers_, *transaction_, options_.progress);
  }
  for (Database::Cursor row = missing_files_.RunQuery("SELECT path, entry FROM files");
       row.ReadRow();) {
    ASSIGN_OR_RETURN(Entry entry, Entry::Decode(row.GetText(0), row.GetBlob(1)));
    const auto file = std::make_shared<IncomingFile>(context, std::move(entry));
    RETURN_IF_ERROR(file->Begin());
    const auto fetch_segment = [&](LocatedSegment located) -> Result<> {
      const uint64_t chunk_mask = UINT64_MAX >> (64 - located.segment.chunks.size());
      ChunkRequest request{file, std::move(located), chunk_mask};
      if (is_pushed) {
        return origin.FetchChunks(request);
      }
      RETURN_IF_ERROR(request.SupplyChunks(std::bind_front(&IncomingFile::KeepPartialChunk, file)));
      return reuse ? reuse->FetchChunks(request) : fetch_new_chunks(request);
    };
    RETURN_IF_ERROR(snapshot_.segments.VisitSegments(file->GetEntry(), fetch_segment));
    // A window holds more files than a process may keep open.
    file->Close();
  }
  RETURN_IF_ERROR(missing_files_.GetStatus());
  RETURN_IF_ERROR(reuse ? reuse->Finish() : Result<>());
  RETURN_IF_ERROR(remote->Finish());
  RETURN_IF_ERROR(duplicates.CopyChunks());
  // NFS and FUSE would keep an open file under a hidden name.
  old_files_.reset();
  return {};
}

}  // namespace vantage::transfer
