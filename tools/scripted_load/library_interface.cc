#include <future>
#include <optional>
#include <thread>

#include "client/client.h"
#include "scripted_load/interface.h"

namespace vantage::checker {
namespace {

constexpr std::string_view kService = "scripted-library";
constexpr Duration kReconnectInterval = 50ms;

class LibraryIo final : public StreamIo {
 public:
  explicit LibraryIo(client::Stream stream) : stream_(std::move(stream)) {}

  Result<size_t> Write(ByteView data) override {
    const uint64_t offset = stream_.GetWriteOffset();
    const Result<> result = stream_.Write(data, 0s);
    const size_t size = stream_.GetWriteOffset() - offset;
    if (!result && size == 0 && !IsBlocked(result.error())) {
      return tl::unexpected(result.error());
    }
    return size;
  }
  void ShutdownWrite() override { stream_.ShutdownWrite(); }
  Result<ReadResult> Read(MutableByteView buffer) override {
    const Result<size_t> size = stream_.Read(buffer, 0s);
    if (!size && !IsBlocked(size.error())) {
      return tl::unexpected(size.error());
    }
    return ReadResult{.size = size.value_or(0), .is_end = size == 0};
  }
  bool SupportsCommit() const override { return true; }
  void Commit(uint64_t offset) override { std::ignore = stream_.Commit(offset); }
  Result<bool> IsCommitted(uint64_t offset) override {
    const Result<> result = stream_.WaitCommitted(offset, 0s);
    if (!result && !IsBlocked(result.error())) {
      return tl::unexpected(result.error());
    }
    return result.has_value();
  }
  void Close() override { stream_.Close(); }
  void Reset() override { stream_.Reset(); }

 private:
  // Distinguishes the expiry of a call's zero timeout from a stream that failed with kTimeout.
  bool IsBlocked(const Error& error) const {
    const std::optional<Error> stream_error = stream_.GetError();
    return error.code == ErrorCode::kTimeout &&
           (!stream_error || stream_error->message != error.message);
  }

  client::Stream stream_;
};

class LibraryInterface final : public MeshInterface {
 public:
  explicit LibraryInterface(std::filesystem::path socket_path)
      : socket_path_(std::move(socket_path)) {}

  Result<std::unique_ptr<StreamIo>> Connect(const Destination& destination,
                                            ByteView early_data) override {
    if (!attachment_) {
      return MakeError(ErrorCode::kUnreachable, "not connected to the daemon");
    }
    return attachment_->client.Connect(fmt::format("{}.{}", kService, destination.name), early_data)
        .map([](client::Stream stream) -> std::unique_ptr<StreamIo> {
          return std::make_unique<LibraryIo>(std::move(stream));
        });
  }

  std::unique_ptr<StreamIo> Accept() override {
    if (!attachment_) {
      Reconnect();
      return nullptr;
    }
    Result<client::Stream> stream = attachment_->listener.Accept(0s);
    if (!stream && stream.error().code != ErrorCode::kTimeout) {
      attachment_.reset();
    }
    return stream ? std::make_unique<LibraryIo>(*std::move(stream)) : nullptr;
  }

 private:
  struct Attachment {
    client::Client client;
    client::Listener listener;
  };

  // Runs beside the caller, because Open() and Listen() block while the daemon is paused.
  void Reconnect() {
    if (!reconnection_.valid()) {
      reconnection_ = std::async(std::launch::async, [this]() -> std::optional<Attachment> {
        std::this_thread::sleep_for(kReconnectInterval);
        Result<client::Client> client = client::Client::Open(socket_path_);
        if (!client) {
          return std::nullopt;
        }
        Result<client::Listener> listener = client->Listen(kService, {"*"});
        return listener ? std::optional(Attachment{*client, *std::move(listener)}) : std::nullopt;
      });
    } else if (reconnection_.wait_for(0s) == std::future_status::ready) {
      attachment_ = reconnection_.get();
    }
  }

  std::filesystem::path socket_path_;
  std::optional<Attachment> attachment_;
  std::future<std::optional<Attachment>> reconnection_;
};

}  // namespace

std::unique_ptr<MeshInterface> CreateLibraryInterface(std::filesystem::path socket_path) {
  return std::make_unique<LibraryInterface>(std::move(socket_path));
}

}  // namespace vantage::checker
