#include "transfer/receiver.h"

#include "base/text.h"
#include "transfer/duplicate_source.h"
#include "transfer/manifest_reader.h"
#include "transfer/origin_source.h"
#include "transfer/result_macros.h"
#include "transfer/reuse_source.h"

namespace vantage::transfer {
namespace {

// Hashing less takes no longer than ChunkReader::kMinChangeAge.
constexpr uint64_t kMinCachedTransferSize = uint64_t{16} << 20;

// A commit needs a further plan if a staged or kept file has changed.
constexpr int kMaxPlanCount = 8;

}  // namespace

Receiver::Receiver(Options options)
    : options_(std::move(options)), hasher_(options_.transaction.file_system, options_.cache) {
  options_.transaction.hash_file = [this](const Directory& root, const std::string& path) {
    return HashFile(root, path);
  };
}

Result<> Receiver::OpenTransaction(const std::string& transaction_id) {
  is_registered_ = !transaction_id.empty();
  ASSIGN_OR_RETURN(transaction_, is_registered_
                                     ? Transaction::Resume(options_.transaction, transaction_id)
                                     : Transaction::Begin(options_.transaction));
  return {};
}

Result<> Receiver::Register(const std::function<Result<>(const std::string& reason)>& on_wait) {
  if (options_.is_dry_run) {
    return {};
  }
  RETURN_IF_ERROR(is_registered_ ? Result<>() : transaction_->Register(on_wait));
  is_registered_ = true;
  hasher_.SetCommandId(transaction_->GetId());
  return {};
}

Result<Header> Receiver::ReceiveHeader(MessageStream& messages) {
  if (is_registered_) {
    messages.SetInputCallback([weak_transaction = std::weak_ptr(transaction_)] {
      if (const std::shared_ptr<Transaction> transaction = weak_transaction.lock()) {
        transaction->ReportProgress();
      }
    });
  }
  return messages.ReceivePayload(MessageType::kHeader).and_then(Header::Decode);
}

Result<Summary> Receiver::Receive(MessageStream& messages, const Header& header) {
  options_.progress.SetTotals(header.file_count, header.byte_count);
  snapshot_.header = header;
  snapshot_.manifest = {};
  snapshot_.segments = {};
  RETURN_IF_ERROR(ReceiveManifest(messages));
  for (int plan_count = 0; plan_count < kMaxPlanCount; ++plan_count) {
    ASSIGN_OR_RETURN(Summary plan, PlanFiles(messages));
    if (options_.is_dry_run) {
      return plan;
    }
    RETURN_IF_ERROR(FetchFiles(messages));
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

std::string Receiver::GetDisplayPath() const {
  return options_.transaction.base->GetDisplayPath(transaction_->GetTargetPath());
}

Result<> Receiver::ReceiveManifest(MessageStream& messages) {
  ManifestReader reader(snapshot_, options_.transaction.is_tree, options_.transaction.excludes);
  for (bool is_complete = false; !is_complete;) {
    ASSIGN_OR_RETURN(const Message message, messages.Receive());
    options_.progress.compared_byte_count += message.payload.size();
    ASSIGN_OR_RETURN(is_complete, reader.HandleMessage(message.type, message.payload));
  }
  ASSIGN_OR_RETURN(const std::optional<Entry> root, snapshot_.manifest.FindEntry(""));
  has_pushed_chunks_ = root && IsPushed(*root);
  return {};
}

Result<Sha256Digest> Receiver::HashFile(const Directory& root, const std::string& path) {
  if (const Result<FileStatus> status = root.GetChildStatus(path)) {
    if (const std::optional<Sha256Digest> digest = hasher_.FindDigest(*status)) {
      return *digest;
    }
  }
  const auto count_segment = std::bind_front(&Receiver::CountSegment, this);
  return planning_messages_ != nullptr ? old_files_->IndexFile(root, path, count_segment)
                                       : hasher_.HashFile(root, path, count_segment);
}

Result<> Receiver::CountSegment(uint64_t /*offset*/, const Segment& segment) {
  options_.progress.compared_byte_count += segment.GetSize();
  // Any other code would make the file count as unreadable.
  return planning_messages_ == nullptr || planning_messages_->CheckStream()
             ? Result<>()
             : MakeError(ErrorCode::kOverloaded, "the stream has failed");
}

Result<Summary> Receiver::PlanFiles(MessageStream& messages) {
  old_files_.emplace(options_.transaction, transaction_->GetTargetPath(), hasher_);
  missing_files_.RunStatement("DELETE FROM files");
  missing_byte_count_ = 0;
  planning_messages_ = &messages;
  const auto add_missing_file = [this](const Entry& file) {
    missing_byte_count_ += file.size;
    missing_files_.RunStatement("INSERT INTO files VALUES(?, ?)", file.path, file.Encode());
    return missing_files_.GetStatus();
  };
  Result<Summary> plan =
      old_files_->IndexOldFiles(snapshot_.manifest, std::bind_front(&Receiver::CountSegment, this))
          .and_then([&] { return transaction_->Plan(snapshot_.manifest, add_missing_file); });
  planning_messages_ = nullptr;
  RETURN_IF_ERROR(plan ? Result<>() : messages.CheckStream());
  return plan;
}

Result<> Receiver::FetchFiles(MessageStream& messages) {
  const uint64_t byte_count = snapshot_.header.byte_count;
  options_.progress.finished_byte_count = byte_count - std::min(byte_count, missing_byte_count_);
  const auto add_received_file = [this](const Entry& file, const FileStatus& status) {
    if (file.size >= ChunkReader::kMinCachedFileSize) {
      received_files_.RunStatement("INSERT INTO files VALUES(?, ?, ?)", file.path, file.Encode(),
                                   status.inode);
    }
  };
  const IncomingFile::Context context{*transaction_,     snapshot_.manifest, snapshot_.segments,
                                      options_.progress, GetDisplayPath(),   add_received_file};
  const bool is_pushed = missing_byte_count_ != 0 && std::exchange(has_pushed_chunks_, false);
  PartialDataSource partial_data;
  DuplicateSource duplicates(*transaction_);
  std::optional<ReuseSource> reuse;
  if (options_.reuse_root && !is_pushed) {
    reuse.emplace(options_.transaction, options_.reuse_root, hasher_);
  }
  OldFileSource* delta_files = reuse ? &reuse->GetOldFiles() : &*old_files_;
  OriginSource origin(messages, options_.may_disclose_content && !is_pushed ? delta_files : nullptr,
                      is_pushed, options_.progress);
  std::vector<ChunkSource*> sources =
      is_pushed ? std::vector<ChunkSource*>{&origin}
                : std::vector<ChunkSource*>{&partial_data, &*old_files_, &duplicates, &origin};
  if (reuse) {
    reuse->InsertInto(sources);
  }
  for (Database::Cursor row = missing_files_.RunQuery("SELECT path, entry FROM files");
       row.ReadRow();) {
    ASSIGN_OR_RETURN(Entry entry, Entry::Decode(row.GetText(0), row.GetBlob(1)));
    const auto file = std::make_shared<IncomingFile>(context, std::move(entry));
    RETURN_IF_ERROR(file->Begin());
    const auto fetch_segment = [&](LocatedSegment located) -> Result<> {
      const uint64_t chunk_mask = UINT64_MAX >> (64 - located.segment.chunks.size());
      ChunkRequest request{file, std::move(located), chunk_mask};
      for (ChunkSource* source : sources) {
        RETURN_IF_ERROR(source->FetchChunks(request));
      }
      return {};
    };
    RETURN_IF_ERROR(snapshot_.segments.VisitSegments(file->GetEntry(), fetch_segment));
    // A window holds more files than a process may keep open.
    file->Close();
  }
  RETURN_IF_ERROR(missing_files_.GetStatus());
  for (ChunkSource* source : sources) {
    RETURN_IF_ERROR(source->Finish());
  }
  RETURN_IF_ERROR(duplicates.CopyChunks());
  // NFS and FUSE would keep an open file under a hidden name.
  old_files_.reset();
  return {};
}

// The commit has synced each staged file and found it unchanged. Its rename has set the change
// time, but any later write also sets the modification time.
void Receiver::CacheReceivedHashes() {
  if (options_.is_dry_run || missing_byte_count_ < kMinCachedTransferSize) {
    return;
  }
  FileSystem& file_system = options_.transaction.file_system;
  file_system.Sleep(ChunkReader::kMinChangeAge);
  const auto cache_file = [&](const Database::Cursor& row) -> Result<> {
    ASSIGN_OR_RETURN(const Entry entry, Entry::Decode(row.GetText(0), row.GetBlob(1)));
    ASSIGN_OR_RETURN(FilePointer file,
                     options_.transaction.base->OpenFile(
                         JoinPath(transaction_->GetTargetPath(), entry.path), OpenMode::kRead));
    ASSIGN_OR_RETURN(const ChunkReader reader,
                     ChunkReader::Open(file_system, std::move(file), options_.cache));
    const FileStatus& status = reader.GetStatus();
    if (status.inode != static_cast<uint64_t>(row.GetInteger(2)) || status.size != entry.size ||
        status.modification_time != FileTime{entry.time_s, entry.time_ns}) {
      return {};
    }
    return reader.CacheSegments([&](const ChunkReader::Visitor& visit) {
      return snapshot_.segments.VisitSegments(entry, [&](const LocatedSegment& located) {
        return visit(located.offset, located.segment);
      });
    });
  };
  for (Database::Cursor row = received_files_.RunQuery("SELECT * FROM files"); row.ReadRow();) {
    static_cast<void>(cache_file(row));
  }
}

}  // namespace vantage::transfer
