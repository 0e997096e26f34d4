#include "transfer/transfer_client.h"

#include <random>
#include <thread>

#include "base/text.h"
#include "client/client.h"
#include "membership/name.h"
#include "transfer/receiver.h"
#include "transfer/sender.h"

namespace vantage::transfer {
namespace {

constexpr Duration kInitialRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 4s;

// A transfer is idempotent, so a retry is safe even if the peer has seen data.
bool IsTransient(ErrorCode code, bool has_peer_answered) {
  switch (code) {
    case ErrorCode::kOverloaded:
    case ErrorCode::kPeerRestarted:
    case ErrorCode::kOutcomeUnknown:
      return true;
    case ErrorCode::kDenied:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kIo:
      return false;
    default:
      // Before any answer, the likely cause is a wrong name or a node that is off.
      return has_peer_answered;
  }
}

// Returns the last component of `path`, which may end with "/", "." or "..".
std::string GetSourceName(const std::filesystem::path& path) {
  const std::filesystem::path normal_path = path.lexically_normal();
  return (normal_path.has_filename() ? normal_path : normal_path.parent_path()).filename();
}

class TransferClient {
 public:
  TransferClient(const TransferOptions& options, std::string source_name, Progress& progress)
      : options_(options), source_name_(std::move(source_name)), progress_(progress) {}

  Result<> Run(const Directory& working_directory) {
    std::random_device random;
    Duration retry_delay = kInitialRetryDelay;
    auto progress_time = std::chrono::steady_clock::now();
    while (true) {
      const uint64_t previous_byte_count = progress_.transferred_byte_count;
      Result<> status = RunAttempt(working_directory);
      if (status || !IsTransient(status.error().code, has_peer_answered_)) {
        return status;
      }
      const auto now = std::chrono::steady_clock::now();
      if (progress_.transferred_byte_count != previous_byte_count) {
        progress_time = now;
        retry_delay = kInitialRetryDelay;
      }
      if (now - progress_time >= options_.retry_timeout) {
        return status;
      }
      options_.retry_callback(status.error());
      // Jitter keeps the clients of a restarted office from returning together.
      std::this_thread::sleep_for(Scale(retry_delay, std::uniform_real_distribution(0.5)(random)));
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }

 private:
  Result<> RunAttempt(const Directory& working_directory) {
    Result<client::Stream> stream =
        client::Client::Open(options_.socket_path).and_then([this](client::Client client) {
          return client.Connect(fmt::format("{}.{}", kServiceName, options_.remote.node));
        });
    if (!stream) {
      return tl::unexpected(stream.error());
    }
    progress_.finished_byte_count = 0;
    const bool is_get = options_.operation == Operation::kGet;
    const Request request{options_.operation, options_.remote.share, options_.remote.path,
                          is_get ? "" : source_name_};
    MessageStream messages(*stream);
    // Flushing now overlaps the rest of the setup, such as OpenSSL's, with the first round trip.
    Result<> status =
        messages.Send(MessageType::kRequest, request.Encode())
            .and_then([&] { return messages.Flush(); })
            .and_then([&] {
              return is_get
                         ? ReceiveSource(messages,
                                         {working_directory, options_.local_path, source_name_},
                                         progress_)
                         : SendSource(messages, working_directory, options_.local_path, progress_);
            });
    has_peer_answered_ |= messages.HasReceivedMessage();
    if (status) {
      stream->Close();
    } else if (status.error().code == ErrorCode::kUnknownService) {
      status.error().message =
          fmt::format("node {} offers no share", QuoteText(options_.remote.node));
    }
    return status;
  }

  const TransferOptions& options_;
  const std::string source_name_;
  Progress& progress_;
  bool has_peer_answered_ = false;
};

}  // namespace

Result<RemotePath> RemotePath::Parse(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || text.size() > kMaxPathSize) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not NODE:SHARE/PATH of at most {} bytes",
                     QuoteText(text), kMaxPathSize);
  }
  const size_t separator = std::min(text.find('/', colon), text.size());
  const Result<std::string> node = ParseNodeName(text.substr(0, colon));
  const Result<std::string> share = NormalizeName(text.substr(colon + 1, separator - colon - 1));
  if (!node || !share) {
    return MakeError(ErrorCode::kInvalidArgument, "NODE and SHARE must be DNS labels in {}",
                     QuoteText(text));
  }
  const size_t path_start = std::min(text.find_first_not_of('/', separator), text.size());
  return RemotePath{*node, *share, std::string(text.substr(path_start))};
}

Result<> RunTransfer(const TransferOptions& options, Progress& progress) {
  if (options.local_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the local path is empty");
  }
  std::error_code error;
  std::string source_name =
      GetSourceName(options.operation == Operation::kGet
                        ? std::filesystem::path(JoinPath(options.remote.share, options.remote.path))
                        : std::filesystem::absolute(options.local_path, error));
  if (!IsValidName(source_name)) {
    return MakeError(ErrorCode::kDenied, "the source path leaves the share or has no name");
  }
  return Directory::OpenRoot(".", "", Confinement::kNone).and_then([&](const Directory& directory) {
    return TransferClient(options, std::move(source_name), progress).Run(directory);
  });
}

}  // namespace vantage::transfer
