#include "transfer/receiver.h"

#include <algorithm>
#include <deque>

#include "base/text.h"
#include "crypto/hash.h"
#include "transfer/prefix_hash.h"

namespace vantage::transfer {
namespace {

class Receiver {
 public:
  Receiver(MessageStream& messages, const DestinationPath& location, Progress& progress)
      : messages_(messages), location_(location), progress_(progress) {}

  Result<> Run() {
    Result<> status;
    while (status && !(destination_ && open_directories_.empty() && queue_.empty())) {
      status = messages_.Receive()
                   .and_then([this](const Message& message) { return HandleMessage(message); })
                   .and_then([this] { return AdvanceQueue(); });
    }
    client::Stream& stream = messages_.GetStream();
    return status.and_then([this] { return destination_->Finish(); })
        .and_then([&] { return stream.Commit(stream.GetReadOffset()); })
        .and_then([this] {
          progress_.unchanged_file_count = unchanged_.file_count;
          return messages_.Send(MessageType::kDone, unchanged_.Encode());
        })
        .and_then([this] { return messages_.Flush(); });
  }

 private:
  // An entry that is published after those listed before it.
  struct QueuedEntry : DestinationEntry {
    uint64_t resume_offset = 0;
  };

  Result<> HandleMessage(const Message& message) {
    switch (message.type) {
      case MessageType::kTotals:
        return FileCounts::Decode(message.payload).map([this](FileCounts totals) {
          progress_.SetTotals(totals);
        });
      case MessageType::kEntry:
        return Entry::Decode(message.payload).and_then([this](Entry entry) {
          return destination_ ? HandleEntry(std::move(entry)) : HandleRootEntry(std::move(entry));
        });
      case MessageType::kChunk:
        return HandleChunk(message.payload);
      case MessageType::kDigest:
        return HandleDigest(message.payload);
      default:
        return MakeProtocolError("unexpected message from the sender");
    }
  }

  Result<> HandleRootEntry(Entry entry) {
    const std::string content = std::exchange(entry.content, {});
    const bool is_valid =
        content.empty()
            ? entry.type == EntryType::kFile || entry.type == EntryType::kDirectory
            : entry.type == EntryType::kFile && content.size() == entry.size + sizeof(Sha256Digest);
    if (!is_valid) {
      return MakeProtocolError("illegal root entry");
    }
    Result<std::unique_ptr<Destination>> destination = Destination::Open(location_, entry);
    if (!destination) {
      return tl::unexpected(destination.error());
    }
    destination_ = std::move(*destination);
    DestinationEntry root{std::move(entry), destination_->GetRootPath()};
    if (root.entry.type == EntryType::kDirectory) {
      open_directories_.push_back(std::move(root));
      return messages_.Send(MessageType::kSkip);
    }
    return content.empty() ? HandleFileEntry(std::move(root))
                           : HandleInlineFile(std::move(root), AsBytes(content));
  }

  Result<> HandleEntry(Entry entry) {
    if (open_directories_.empty() || queue_.size() >= kEntryWindowSize) {
      return MakeProtocolError("entry beyond the tree or the window");
    }
    if (entry.type == EntryType::kDirectoryEnd) {
      queue_.push_back({std::move(open_directories_.back())});
      queue_.back().entry.type = EntryType::kDirectoryEnd;
      open_directories_.pop_back();
      return messages_.Send(MessageType::kSkip);
    }
    std::string path = JoinPath(open_directories_.back().path, entry.name);
    if (!IsValidName(entry.name) || path.size() > kMaxPathSize ||
        open_directories_.size() > kMaxDirectoryDepth ||
        (entry.type != EntryType::kSymlink && !entry.content.empty())) {
      return MakeProtocolError(fmt::format("illegal entry {}", QuoteText(path)));
    }
    DestinationEntry child{std::move(entry), std::move(path)};
    if (child.entry.type == EntryType::kFile) {
      return HandleFileEntry(std::move(child));
    }
    const Result<> status = child.entry.type == EntryType::kDirectory
                                ? destination_->PrepareDirectory(child.path).map([&] {
                                    open_directories_.push_back(std::move(child));
                                  })
                                : CheckSymlinkTarget(child.path, child.entry.content).map([&] {
                                    queue_.push_back({std::move(child)});
                                  });
    return status.and_then([this] { return messages_.Send(MessageType::kSkip); });
  }

  Result<> HandleFileEntry(DestinationEntry file) {
    return destination_->KeepIfUnchanged(file).and_then([&](bool is_unchanged) {
      if (is_unchanged) {
        return SkipUnchangedFile(file.entry);
      }
      const uint64_t offset = destination_->GetStaging().GetResumeOffset(file.path, file.entry);
      queue_.push_back({std::move(file), offset});
      return messages_.Send(MessageType::kNeed, EncodeOffset(offset));
    });
  }

  Result<> HandleInlineFile(DestinationEntry file, ByteView content) {
    return destination_->KeepIfUnchanged(file).and_then([&](bool is_unchanged) {
      if (is_unchanged) {
        return SkipUnchangedFile(file.entry);
      }
      const size_t size = file.entry.size;
      queue_.push_back({std::move(file)});
      return AdvanceQueue()
          .and_then([&] { return HandleChunk(content.first(size)); })
          .and_then([&] { return HandleDigest(content.subspan(size)); })
          .and_then([this] { return messages_.Send(MessageType::kSkip); });
    });
  }

  Result<> SkipUnchangedFile(const Entry& entry) {
    ++unchanged_.file_count;
    unchanged_.byte_count += entry.size;
    progress_.finished_byte_count += entry.size;
    return messages_.Send(MessageType::kSkip);
  }

  Result<> HandleChunk(ByteView chunk) {
    if (!staged_file_ || prefix_digest_ || chunk.size() > staged_file_->GetRemainingSize()) {
      return MakeProtocolError("unexpected chunk");
    }
    hasher_.Update(chunk);
    progress_.finished_byte_count += chunk.size();
    progress_.transferred_byte_count += chunk.size();
    return staged_file_->Append(chunk).and_then([this] { return destination_->Poll(); });
  }

  Result<> HandleDigest(ByteView digest) {
    if (!staged_file_ || (!prefix_digest_ && staged_file_->GetRemainingSize() != 0)) {
      return MakeProtocolError("unexpected digest");
    }
    const std::optional<Sha256Digest> prefix_digest = std::exchange(prefix_digest_, std::nullopt);
    if (!std::ranges::equal(digest, prefix_digest ? *prefix_digest : hasher_.Finish())) {
      const std::string display_path = std::exchange(staged_file_, nullptr)->GetDisplayPath();
      destination_->GetStaging().Discard(queue_.front().path);
      // kReset is retried, and the next attempt starts this file from its beginning.
      return prefix_digest
                 ? MakeError(ErrorCode::kReset, "the partial copy of {} differs from its source",
                             QuoteText(display_path))
                 : MakeError(ErrorCode::kIo, "the SHA-256 digest of {} is wrong",
                             QuoteText(display_path));
    }
    if (prefix_digest) {
      return {};
    }
    return destination_->PublishFile(PopEntry(), *std::exchange(staged_file_, nullptr));
  }

  // Publishes the entries that precede the next needed file, and opens that file.
  Result<> AdvanceQueue() {
    Result<> status;
    while (status && !queue_.empty() && !staged_file_) {
      status = queue_.front().entry.type == EntryType::kFile
                   ? OpenStagedFile(queue_.front())
                   : destination_->PublishEntry(PopEntry());
    }
    return status;
  }

  Result<> OpenStagedFile(const QueuedEntry& file) {
    return StagedFile::Open(destination_->GetStaging(), file.path, file.entry, file.resume_offset,
                            destination_->GetDisplayPath(file.path))
        .and_then([&](std::unique_ptr<StagedFile> staged_file) {
          staged_file_ = std::move(staged_file);
          return file.resume_offset == 0 ? Result<>() : HashStagedPrefix(file.resume_offset);
        });
  }

  // Flushing first lets the sender hash its own prefix at the same time.
  Result<> HashStagedPrefix(uint64_t size) {
    return messages_.Flush()
        .and_then([&] {
          return HashPrefix(staged_file_->GetDescriptor(), size, staged_file_->GetDisplayPath(),
                            messages_.GetStream(), progress_);
        })
        .map([this](const Sha256Digest& digest) { prefix_digest_ = digest; });
  }

  DestinationEntry PopEntry() {
    DestinationEntry entry = std::move(queue_.front());
    queue_.pop_front();
    return entry;
  }

  MessageStream& messages_;
  const DestinationPath& location_;
  Progress& progress_;
  // Null until the root entry arrives.
  std::unique_ptr<Destination> destination_;
  std::vector<DestinationEntry> open_directories_;
  std::deque<QueuedEntry> queue_;
  // The file at the front of `queue_`.
  std::unique_ptr<StagedFile> staged_file_;
  // Present until the sender's digest of a resumed prefix has been compared.
  std::optional<Sha256Digest> prefix_digest_;
  Sha256Hasher hasher_;
  FileCounts unchanged_;
};

}  // namespace

Result<> ReceiveSource(MessageStream& messages, const DestinationPath& location,
                       Progress& progress) {
  return Receiver(messages, location, progress).Run();
}

}  // namespace vantage::transfer
