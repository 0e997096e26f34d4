#include "gateway/http_bridge.h"

#include <array>
#include <optional>
#include <utility>

#include "base/text.h"
#include "gateway/http_exchange.h"
#include "gateway/lingering_close.h"
#include "gateway/socket_bridge.h"
#include "io/socket.h"
#include "io/socket_io.h"

namespace vantage {
namespace {

// Each direction reads about this much per loop iteration, and only once its output is empty.
constexpr size_t kReadSize = 64 << 10;

class HttpBridge final : public GatewayConnection, private StreamHandler {
 public:
  HttpBridge(GatewayContext& context, Descriptor socket, std::string input,
             NextRequestHandler next_request_handler)
      : GatewayConnection(context),
        socket_(context.loop, std::move(socket),
                [this](Readiness readiness) { HandleSocketEvent(readiness); }),
        next_request_handler_(std::move(next_request_handler)),
        request_input_(std::move(input)) {}
  ~HttpBridge() override {
    const std::optional<StreamInfo> info = GetStreams().GetInfo(stream_);
    const bool is_awaiting_server = info && has_sent_response_ && exchange_.IsRequestComplete();
    // The daemon is stopping, and the kernel can still deliver the complete response.
    if (is_finished_ ||
        (is_awaiting_server && GetStreams().GetPeerCommit(stream_).offset == info->written_bytes)) {
      EnableOrderlyClose(socket_.Get());
    } else if (is_awaiting_server && !GetStreams().GetPeerCommit(stream_).is_final) {
      // The client has its response, and may not notice the reset.
      GetContext().failures.RecordUnconfirmed(
          label_, {ErrorCode::kReset, "the request was aborted", /*peer_may_have_data=*/true});
    }
    GetStreams().Reset(stream_, "the proxy request was aborted");
  }

  void Start(const ServiceAddress& destination) {
    label_ = "proxy request to " + destination.ToString();
    ConvertRequest();
    if (!has_failed_) {
      const Result<StreamHandle> stream =
          GetStreams().Open(GetNodeId(destination.node), destination.service,
                            {.handler = this, .is_http_exchange = true});
      if (stream) {
        stream_ = *stream;
      } else {
        Fail("502 Bad Gateway", stream.error());
      }
    }
    Advance();
  }

 private:
  using NextState = HttpExchange::NextState;

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents /*events*/) override { Advance(); }

  void HandleSocketEvent(Readiness readiness) {
    if (std::exchange(is_finished_, false)) {
      next_request_handler_(socket_.Release(), std::move(request_input_));
      Destroy();
    } else if (readiness == Readiness::kFailed && !has_sent_response_) {
      Destroy();
    } else {
      is_readable_ = readiness == Readiness::kReadable;
      Advance();
    }
  }

  // May destroy this object.
  void Advance() {
    if (!CopyRequest() || !CopyResponse()) {
      // A client that has its response need not stay until the server has read the request.
      if (exchange_.IsRequestComplete() && exchange_.IsResponseComplete() &&
          request_output_.empty()) {
        GetStreams().CloseWithReset(stream_);
      }
      Destroy();
    } else if (response_output_.empty() && (has_failed_ || exchange_.IsResponseComplete())) {
      Finish();
    }
  }

  // Returns false if the socket failed.
  bool CopyRequest() {
    WriteRequest();
    if (std::exchange(is_readable_, false) && CanReadSocket()) {
      std::array<char, kReadSize> buffer;
      const ssize_t size = ReceiveBytes(socket_.Get(), buffer.data(), buffer.size());
      if (size < 0 && errno != EAGAIN) {
        return false;
      }
      has_received_end_ = size == 0;
      if (size >= 0 && !has_failed_) {
        request_input_.append(buffer.data(), size);
        ConvertRequest();
        WriteRequest();
      }
    }
    if (CanReadSocket()) {
      socket_.Wait(Readiness::kReadable);
    } else if (!has_sent_response_) {
      socket_.Wait(Readiness::kFailed);
    }
    return true;
  }

  // Reading continues after the request, to notice a client that has gone.
  bool CanReadSocket() const {
    const bool is_tunnel_pending =
        exchange_.IsRequestComplete() && exchange_.GetNextState() == NextState::kTunnel;
    return !has_received_end_ && !is_tunnel_pending && request_output_.empty() &&
           request_input_.size() < kMaxHttpHeaderSize;
  }

  bool IsResponsePartial() const {
    return exchange_.HasResponseStarted() && !exchange_.IsResponseComplete();
  }

  void ConvertRequest() {
    Result<> status = exchange_.ConvertRequest(request_input_, request_output_);
    if (status && has_received_end_ && !exchange_.IsRequestComplete()) {
      // A client may end its upload on an early response, and read the rest of that response
      // (RFC 9112, section 9.5). The request's framing shows the server that it is incomplete.
      if (IsResponsePartial()) {
        request_input_.clear();
        return;
      }
      status = MakeError(ErrorCode::kReset, "the client closed the connection inside the request");
    }
    if (!status) {
      Fail("400 Bad Request", status.error());
    }
  }

  // Discards what the server no longer takes, because it may still respond.
  void WriteRequest() {
    if (!request_output_.empty()) {
      const Result<size_t> size = GetStreams().Write(stream_, AsBytes(request_output_));
      request_output_.erase(0, size.value_or(request_output_.size()));
      if (!size) {
        upload_error_ = size.error();
      }
    }
    if (has_received_end_ && request_input_.empty() && request_output_.empty()) {
      GetStreams().ShutdownWrite(stream_);
    }
  }

  // Returns false if the socket failed.
  bool CopyResponse() {
    const bool has_more = ReadResponse();
    if (response_output_.empty()) {
      return true;
    }
    const ssize_t size = SendBytes(socket_.Get(), response_output_.data(), response_output_.size());
    if (size < 0 && errno != EAGAIN) {
      return false;
    }
    response_output_.erase(0, std::max<ssize_t>(size, 0));
    if (has_more || !response_output_.empty()) {
      socket_.Wait(Readiness::kWritable);
    }
    return true;
  }

  // Returns true if it stopped because `response_output_` is full.
  bool ReadResponse() {
    while (!has_failed_ && !exchange_.IsResponseComplete()) {
      if (response_output_.size() >= kReadSize) {
        return true;
      }
      const Result<ReadableData> data = GetStreams().Peek(stream_);
      if (data && data->bytes.empty() && !data->is_end) {
        break;
      }
      const Result<> status = data.and_then([this](const ReadableData& readable) {
        response_input_ += AsText(readable.bytes);
        GetStreams().Consume(stream_, readable.bytes.size());
        return exchange_.ConvertResponse(response_input_, readable.is_end, response_output_);
      });
      if (!status) {
        Fail("502 Bad Gateway", status.error());
      }
    }
    return false;
  }

  void Fail(std::string_view http_status, const Error& error) {
    has_failed_ = true;
    GetContext().failures.Record(label_, error);
    GetStreams().Reset(stream_, error.message);
    request_input_.clear();
    request_output_.clear();
    if (!exchange_.HasResponseStarted()) {
      response_output_ += FormatHttpResponse(
          http_status, "text/plain",
          fmt::format("{} failed: {}\n", label_, MaskUnprintable(error.ToString())));
    }
  }

  // The client's next request takes a stream of its own, and must not overtake this one's body.
  bool ShouldAwaitServer() const {
    return exchange_.HasRequestBody() && !GetStreams().GetPeerCommit(stream_).is_final &&
           !(has_received_end_ && request_input_.empty());
  }

  // A gateway commits the request that it has passed on. A library's listener need not.
  std::optional<Error> FindUploadError() const {
    const PeerCommit commit = GetStreams().GetPeerCommit(stream_);
    if (upload_error_ || !exchange_.HasRequestBody() || !commit.is_final ||
        exchange_.GetNextState() != NextState::kNextRequest) {
      return upload_error_;
    }
    const StreamInfo info = GetStreams().GetInfo(stream_).value();
    const std::optional<Error> error = GetStreams().GetError(stream_);
    if (commit.offset == info.written_bytes ||
        (!error && info.acknowledged_bytes == info.written_bytes)) {
      return std::nullopt;
    }
    return error.value_or(Error{ErrorCode::kReset, "the server did not read the whole request"});
  }

  // Requires that the socket has taken all of the response. May destroy this object.
  void Finish() {
    if (has_failed_) {
      const bool is_truncated = IsResponsePartial();
      (is_truncated ? ResetAfterDelivery : CloseAfterDelivery)(GetContext(), socket_.Release());
      Destroy();
    } else if (const std::optional<Error> error = FindUploadError();
               error && exchange_.HasSucceeded()) {
      // Nothing else tells the client that the server lacks a part of the request.
      GetContext().failures.Record(label_, *error);
      ResetAfterDelivery(GetContext(), socket_.Release());
      Destroy();
    } else if (exchange_.GetNextState() == NextState::kTunnel) {
      StartTunnel();
    } else if (!(exchange_.IsRequestComplete() || has_received_end_) || !request_output_.empty()) {
      // A server may respond first, and still read the request.
      if (!std::exchange(has_sent_response_, true) &&
          exchange_.GetNextState() == NextState::kClosed && !exchange_.ShouldContinueUpload()) {
        ShutdownSend(socket_.Get());
      }
    } else if (exchange_.GetNextState() == NextState::kClosed) {
      GetStreams().Close(stream_);
      CloseAfterDelivery(GetContext(), socket_.Release());
      Destroy();
    } else if (ShouldAwaitServer()) {
      has_sent_response_ = true;
      GetStreams().ShutdownWrite(stream_);
    } else if (const Result<ReadableData> end = GetStreams().Peek(stream_);
               !end && exchange_.HasRequestBody()) {
      // The server may have crashed with the body in its socket. As on a direct connection, no
      // further request follows.
      GetContext().failures.RecordUnconfirmed(label_, end.error());
      CloseAfterDelivery(GetContext(), socket_.Release());
      Destroy();
    } else {
      GetStreams().Close(stream_);
      is_finished_ = true;
      socket_.CancelWaits();
      socket_.Wait(Readiness::kWritable);
    }
  }

  // First passes on the bytes that followed the two messages. May destroy this object.
  void StartTunnel() {
    if (!exchange_.IsRequestComplete()) {
      return;
    }
    if (!request_input_.empty() || !response_input_.empty()) {
      request_output_ += std::exchange(request_input_, {});
      response_output_ = std::exchange(response_input_, {});
      socket_.Wait(Readiness::kWritable);
    } else if (request_output_.empty()) {
      StartBridge(GetContext(), socket_.Release(), std::exchange(stream_, {}),
                  std::make_shared<std::string>(label_));
      Destroy();
    }
  }

  WatchedDescriptor socket_;
  NextRequestHandler next_request_handler_;
  std::string label_;
  StreamHandle stream_{};
  HttpExchange exchange_;
  // Each direction's bytes before and after conversion.
  std::string request_input_;
  std::string request_output_;
  std::string response_input_;
  std::string response_output_;
  // Set once bytes of the request have been discarded.
  std::optional<Error> upload_error_;
  bool is_readable_ = true;
  bool has_received_end_ = false;
  // Set by an early response. What the client has sent is then read even if its socket has failed.
  bool has_sent_response_ = false;
  bool has_failed_ = false;
  // True while the socket only has to become writable for `next_request_handler_`.
  bool is_finished_ = false;
};

}  // namespace

void StartHttpBridge(GatewayContext& context, Descriptor socket, std::string input,
                     const ServiceAddress& destination, NextRequestHandler next_request_handler) {
  context.connections
      .Emplace<HttpBridge>(context, std::move(socket), std::move(input),
                           std::move(next_request_handler))
      .Start(destination);
}

}  // namespace vantage
