#include "transfer/early_data.h"

#include "io/system.h"
#include "transfer/chunk_reader.h"
#include "transfer/field_codec.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// A smaller tree is hashed too soon to gain. The first files of a larger one are skipped too: they
// keep the link busy while the receiver verifies the early data.
constexpr uint64_t kSkippedSize = uint64_t{64} << 20;
constexpr size_t kBlockSize = size_t{64} << 10;
constexpr Duration kRequestPollInterval = 5ms;
constexpr Duration kFlushPollInterval = 200us;

Result<> CheckStop(const std::stop_token& stop) {
  return stop.stop_requested() ? MakeError(ErrorCode::kReset, "the scan has ended") : Result<>();
}

// Repeats `is_done`, which may use `messages`, until it returns true.
Result<> PollStream(MessageStream& messages, const std::stop_token& stop, Duration interval,
                    const std::function<Result<bool>()>& is_done) {
  for (;; std::this_thread::sleep_for(interval)) {
    RETURN_IF_ERROR(CheckStop(stop));
    const std::unique_lock lock = messages.ExcludeWorkReports();
    if (const Result<bool> result = is_done(); result != false) {
      return result.map([](bool) {});
    }
  }
}

}  // namespace

std::jthread SendEarlyData(MessageStream& messages, const Source& source,
                           const ExcludeList& excludes, Progress& progress) {
  if (!source.IsTree() || messages.GetRateLimiter()) {
    return {};
  }
  return TryStartThread([&](const std::stop_token& stop) {
    LowerThreadPriority();
    uint64_t visited_size = 0;
    bool is_requested = false;
    const auto receive_request = [&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const auto message, is_requested ? std::nullopt : messages.TryReceive());
      return is_requested |= message && message->type == MessageType::kEarlyDataRequest;
    };
    const auto send_file = [&](const Entry& entry, const FileStatus&) -> Result<> {
      visited_size += entry.size;
      if (visited_size <= kSkippedSize || entry.size == 0) {
        return CheckStop(stop);
      }
      RETURN_IF_ERROR(PollStream(messages, stop, kRequestPollInterval, receive_request));
      ASSIGN_OR_RETURN(const FilePointer file, source.OpenFile(entry.path));
      Bytes payload = EncodeFields(entry.path);
      const size_t path_size = payload.size();
      for (uint64_t offset = 0; offset < entry.size; offset += kBlockSize) {
        payload.resize(path_size + std::min<uint64_t>(kBlockSize, entry.size - offset));
        RETURN_IF_ERROR(ReadExactly(*file, offset, MutableByteView(payload).subspan(path_size)));
        RETURN_IF_ERROR(PollStream(messages, stop, kFlushPollInterval, [&] {
          if (!messages.TryFlush(/*is_complete=*/false)) {
            return false;
          }
          messages.QueueMessage(MessageType::kEarlyData, payload);
          progress.transferred_byte_count += payload.size() - path_size;
          return true;
        }));
      }
      return {};
    };
    // The scan or the sender meets any error again.
    static_cast<void>(source.VisitMetadata(excludes, send_file));
  });
}

Result<ByteView> ReceiveEarlyData(MessageStream& messages, Transaction& transaction,
                                  Progress& progress) {
  messages.QueueMessage(MessageType::kEarlyDataRequest);
  Entry entry;
  Result<FilePointer> file;
  while (true) {
    ASSIGN_OR_RETURN(const Message message, messages.Receive());
    if (message.type == MessageType::kHeader) {
      return message.payload;
    }
    ByteReader reader(message.payload);
    const std::string_view path = reader.ReadText();
    const ByteView content = reader.ReadRemaining();
    if (message.type != MessageType::kEarlyData || !reader.IsValid() || path.empty()) {
      return MakeProtocolError("unexpected message before the header");
    }
    progress.transferred_byte_count += content.size();
    // After an error the rest is dropped, and the plan deals with the cause.
    if (file && path != entry.path) {
      entry = {.path = std::string(path)};
      file = transaction.OpenStagedFile(entry);
    }
    if (const Result<> status = file ? (*file)->Write(entry.size, content) : Result<>(); !status) {
      file = tl::unexpected(status.error());
    }
    entry.size += content.size();
  }
}

}  // namespace vantage::transfer
