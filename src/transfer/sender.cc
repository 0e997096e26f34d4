#include "transfer/sender.h"

#include <fcntl.h>

#include <deque>
#include <future>
#include <thread>

#include "base/text.h"
#include "base/units.h"
#include "crypto/hash.h"
#include "transfer/prefix_hash.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

void CountEntry(const Entry& entry, FileCounts& counts) {
  counts.file_count += entry.type == EntryType::kFile ? 1 : 0;
  counts.byte_count += entry.size;
}

// The result is only for display, so the walk that lists the entries reports any error.
FileCounts CountTree(const std::stop_token& stop, const Directory& root) {
  FileCounts counts;
  TreeWalker walker(root);
  while (!walker.IsFinished() && !stop.stop_requested() &&
         walker.ReadEntry().map(
             [&](const SourceEntry& source) { CountEntry(source.entry, counts); })) {
  }
  return counts;
}

Result<> CheckUnchanged(const Descriptor& file, const SourceEntry& source,
                        std::string_view display_path) {
  struct stat status;
  if (fstat(file.Get(), &status) != 0) {
    return MakeFileError("inspect", display_path);
  }
  return source.IsUnchanged(status) ? Result<>() : MakeChangedFileError(display_path);
}

class Sender {
 public:
  Sender(MessageStream& messages, Progress& progress) : messages_(messages), progress_(progress) {}

  Result<> SendLoneFile(const Descriptor& file, SourceEntry source,
                        const std::string& display_path) {
    const bool is_inline = source.entry.size <= kMaxInlineSize;
    return SendTotals({1, source.entry.size})
        .and_then([&] { return is_inline ? EmbedContent(file, source, display_path) : Result<>(); })
        .and_then([&] { return messages_.Send(MessageType::kEntry, source.entry.Encode()); })
        .and_then([&] {
          return ServeEntry(source, [&](uint64_t offset) {
            return is_inline ? MakeProtocolError("request for an inline file")
                             : SendContent(file, source, offset, display_path);
          });
        });
  }

  Result<> SendTree(const Directory& root) {
    TreeWalker walker(root);
    // Started only for a tree that does not fit the window.
    std::jthread counting_thread;
    Result<> status = ListEntries(walker);
    if (status && !walker.IsFinished()) {
      std::packaged_task task(
          [&root](const std::stop_token& stop) { return CountTree(stop, root); });
      counted_totals_ = task.get_future();
      counting_thread = std::jthread(std::move(task));
    }
    while (status && !window_.empty()) {
      const SourceEntry source = std::move(window_.front());
      window_.pop_front();
      status = ServeEntry(source, [&](uint64_t offset) {
                 return root.OpenFile(source.path, O_RDONLY).and_then([&](const Descriptor& file) {
                   return SendContent(file, source, offset, root.GetDisplayPath(source.path));
                 });
               }).and_then([&] { return ListEntries(walker); });
    }
    return status;
  }

  Result<> WaitUntilSaved() {
    return messages_.ReceivePayload(MessageType::kDone)
        .and_then(FileCounts::Decode)
        .and_then([this](FileCounts unchanged) {
          progress_.unchanged_file_count = unchanged.file_count;
          client::Stream& stream = messages_.GetStream();
          return stream.WaitCommitted(stream.GetWriteOffset());
        });
  }

 private:
  Result<> SendTotals(FileCounts totals) {
    progress_.SetTotals(totals);
    return messages_.Send(MessageType::kTotals, totals.Encode());
  }

  Result<> ListEntries(TreeWalker& walker) {
    Result<> status;
    while (status && !walker.IsFinished() && window_.size() < kEntryWindowSize) {
      status = walker.ReadEntry().and_then([&](SourceEntry source) {
        CountEntry(source.entry, listed_totals_);
        window_.push_back(std::move(source));
        // The last entry can be the stream's last message, so the exact totals precede it.
        return (walker.IsFinished() ? SendTotals(listed_totals_) : SendCountedTotals())
            .and_then(
                [&] { return messages_.Send(MessageType::kEntry, window_.back().entry.Encode()); });
      });
    }
    return status;
  }

  Result<> SendCountedTotals() {
    const bool is_ready =
        counted_totals_.valid() && counted_totals_.wait_for(0s) == std::future_status::ready;
    return is_ready ? SendTotals(counted_totals_.get()) : Result<>();
  }

  // Waits for the receiver's answer to the oldest unfinished entry, and acts on it.
  Result<> ServeEntry(const SourceEntry& source,
                      const std::function<Result<>(uint64_t offset)>& send_content) {
    const Result<Message> answer = messages_.Receive();
    if (!answer) {
      return tl::unexpected(answer.error());
    }
    const bool is_file = source.entry.type == EntryType::kFile;
    if (answer->type == MessageType::kSkip) {
      progress_.finished_byte_count += source.entry.size;
      return {};
    }
    const Result<uint64_t> offset = DecodeOffset(answer->payload);
    if (answer->type != MessageType::kNeed || !is_file || !offset || *offset > source.entry.size) {
      return MakeProtocolError("illegal answer to an entry");
    }
    return send_content(*offset);
  }

  Result<> EmbedContent(const Descriptor& file, SourceEntry& source,
                        std::string_view display_path) {
    std::string& content = source.entry.content;
    const auto append = [&](ByteView bytes) {
      content += AsText(bytes);
      return Result<>();
    };
    progress_.transferred_byte_count += source.entry.size;
    return ReadChunks(file, source.entry.size, display_path, append)
        .and_then([&] { return CheckUnchanged(file, source, display_path); })
        .and_then([&] { return append(ComputeSha256(AsBytes(content))); });
  }

  // Sends the digest of the first `offset` bytes if there are any, then the rest and its digest.
  Result<> SendContent(const Descriptor& file, const SourceEntry& source, uint64_t offset,
                       std::string_view display_path) {
    // Checking after each read ends a long transfer as soon as its source changes.
    const auto send_chunk = [&](ByteView chunk) {
      hasher_.Update(chunk);
      progress_.finished_byte_count += chunk.size();
      progress_.transferred_byte_count += chunk.size();
      return CheckUnchanged(file, source, display_path).and_then([&] {
        return messages_.Send(MessageType::kChunk, chunk);
      });
    };
    const auto send_digest = [&](const Sha256Digest& digest) {
      return messages_.Send(MessageType::kDigest, digest);
    };
    const Result<> prefix_status =
        offset == 0 ? Result<>()
                    : HashPrefix(file, offset, display_path, messages_.GetStream(), progress_)
                          .and_then(send_digest);
    return prefix_status
        .and_then(
            [&] { return ReadChunks(file, source.entry.size - offset, display_path, send_chunk); })
        .and_then([&] { return CheckUnchanged(file, source, display_path); })
        .and_then([&] { return send_digest(hasher_.Finish()); });
  }

  MessageStream& messages_;
  Progress& progress_;
  Sha256Hasher hasher_;
  // Listed entries whose answer has not been handled.
  std::deque<SourceEntry> window_;
  FileCounts listed_totals_;
  std::future<FileCounts> counted_totals_;
};

}  // namespace

Result<> SendSource(MessageStream& messages, const Directory& base, const std::string& path,
                    Progress& progress) {
  Result<Descriptor> source = base.OpenFile(path, O_RDONLY);
  if (!source) {
    return tl::unexpected(source.error());
  }
  const std::string display_path = base.GetDisplayPath(path);
  struct stat status;
  if (fstat(source->Get(), &status) != 0) {
    return MakeFileError("inspect", display_path);
  }
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) {
    return MakeError(ErrorCode::kIo, "{} is not a regular file or directory",
                     QuoteText(display_path));
  }
  Sender sender(messages, progress);
  const Result<> sent =
      S_ISREG(status.st_mode)
          ? sender.SendLoneFile(*source, SourceEntry::FromStatus("", status), display_path)
          : sender.SendTree(
                Directory(std::move(*source), display_path, Confinement::kBeneathWithoutSymlinks));
  return sent.and_then([&] { return sender.WaitUntilSaved(); });
}

}  // namespace vantage::transfer
