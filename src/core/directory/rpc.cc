#include "directory/rpc.h"

#include <utility>

#include "member_log/log_context.h"

namespace vantage {
namespace {

// Holds the fingerprints of about 260,000 items, at 8 bytes each.
constexpr size_t kMaxRequestSize = LogTransport::kMaxRequestSize;
// Holds a snapshot of the membership log at its limits.
constexpr size_t kMaxResponseSize = size_t{48} << 20;
// Limits over all exchanges, beyond which one fails with `overloaded`.
constexpr size_t kMaxBufferedSize = size_t{64} << 20;
constexpr size_t kMaxExchangeCount = 4096;
constexpr Duration kServerTimeout = 30s;
constexpr Duration kReceiptPollInterval = 5ms;

}  // namespace

// One stream of either side. It removes itself from the Rpc when it ends.
class Rpc::Exchange final : public StreamHandler {
 public:
  Exchange(Rpc& rpc, uint64_t id, size_t max_input_size, Duration timeout)
      : rpc_(rpc),
        streams_(rpc.context_.streams),
        id_(id),
        max_input_size_(max_input_size),
        error_{ErrorCode::kTimeout, fmt::format("no response within {:.1f} s", ToSeconds(timeout))},
        timer_(rpc.context_.runtime, [this] { Finish(tl::unexpected(error_)); }) {
    timer_.ArmAfter(timeout);
  }
  ~Exchange() override { rpc_.buffered_size_ -= input_.size() + output_.size(); }

  void StartCall(NodeId peer, std::string_view service, Bytes request, ResponseCallback callback) {
    callback_ = std::move(callback);
    const Result<StreamHandle> stream = streams_.Open(peer, service, {.handler = this});
    if (!stream) {
      error_ = stream.error();
      timer_.ArmAfter(Duration::zero());
      return;
    }
    stream_ = *stream;
    StartOutput(std::move(request));
  }

  void StartServing(const IncomingStream& stream, const DeferredHandler& handler) {
    stream_ = stream.handle;
    incoming_ = stream;
    handler_ = &handler;
    streams_.Accept(stream_, {.handler = this});
  }

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents /*events*/) override {
    const Result<bool> is_done = Advance();
    if (!is_done) {
      Finish(tl::unexpected(is_done.error()));
    } else if (*is_done) {
      Finish(input_);
    }
  }

 private:
  // Returns true once both messages are complete.
  Result<bool> Advance() {
    if (const Result<> result = ReadInput(); !result) {
      return tl::unexpected(result.error());
    }
    if (is_input_complete_ && handler_ != nullptr) {
      RunHandler();
    }
    if (std::optional<Result<Bytes>> response = std::exchange(response_, std::nullopt)) {
      receipt_timer_.Cancel();
      is_awaiting_response_ = false;
      if (!*response) {
        return tl::unexpected(response->error());
      }
      StartOutput(std::move(**response));
    }
    WriteOutput();
    const bool is_done =
        is_input_complete_ && !is_awaiting_response_ && written_size_ == output_.size();
    if (const std::optional<Error> error = streams_.GetError(stream_); error && !is_done) {
      return tl::unexpected(*error);
    }
    return is_done;
  }

  void RunHandler() {
    is_awaiting_response_ = true;
    const DeferredHandler& handler = *std::exchange(handler_, nullptr);
    handler(incoming_, input_, [&exchanges = rpc_.exchanges_, id = id_](Result<Bytes> response) {
      if (const auto exchange = exchanges.find(id); exchange != exchanges.end()) {
        exchange->second->response_ = std::move(response);
        exchange->second->receipt_timer_.ArmAfter(Duration::zero());
      }
    });
    receipt_ = std::exchange(rpc_.response_receipt_, nullptr);
  }

  Result<> ReadInput() {
    while (!is_input_complete_) {
      const Result<ReadableData> data = streams_.Peek(stream_);
      if (!data) {
        return tl::unexpected(data.error());
      }
      const size_t size = data->bytes.size();
      if (input_.size() + size > max_input_size_ || rpc_.buffered_size_ > kMaxBufferedSize) {
        return MakeError(ErrorCode::kOverloaded,
                         "message refused: max_size={}, max_buffered_size={}", max_input_size_,
                         kMaxBufferedSize);
      }
      input_.insert(input_.end(), data->bytes.begin(), data->bytes.end());
      rpc_.buffered_size_ += size;
      is_input_complete_ = data->is_end;
      if (size == 0) {
        break;
      }
      streams_.Consume(stream_, size);
    }
    return {};
  }

  void StartOutput(Bytes output) {
    output_ = std::move(output);
    rpc_.buffered_size_ += output_.size();
    WriteOutput();
  }

  // A failed write is followed by a stream event or by the timeout.
  void WriteOutput() {
    if (written_size_ == output_.size()) {
      return;
    }
    if (receipt_ && !*receipt_) {
      receipt_timer_.ArmAfter(kReceiptPollInterval);
      return;
    }
    written_size_ += streams_.Write(stream_, ByteView(output_).subspan(written_size_)).value_or(0);
    if (written_size_ == output_.size()) {
      streams_.ShutdownWrite(stream_);
    }
  }

  void Finish(Result<Bytes> result) {
    if (result) {
      streams_.Close(stream_);
    } else {
      streams_.Reset(stream_, result.error().message);
    }
    const ResponseCallback callback = std::move(callback_);
    rpc_.exchanges_.erase(uint64_t{id_});
    if (callback) {
      callback(std::move(result));
    }
  }

  Rpc& rpc_;
  StreamHost& streams_;
  uint64_t id_;
  size_t max_input_size_;
  // The result if the timer expires.
  Error error_;
  Timer timer_;
  StreamHandle stream_{};
  // If set, the output waits until it is true.
  SaveReceipt receipt_;
  Timer receipt_timer_{rpc_.context_.runtime, [this] { HandleStreamEvents(stream_, {}); }};
  IncomingStream incoming_;
  // Set at the server until the request is complete.
  const DeferredHandler* handler_ = nullptr;
  bool is_awaiting_response_ = false;
  // From the handler, until its output starts.
  std::optional<Result<Bytes>> response_;
  // Set at the client.
  ResponseCallback callback_;
  Bytes input_;
  bool is_input_complete_ = false;
  Bytes output_;
  size_t written_size_ = 0;
};

Rpc::Rpc(const ControlContext& context) : context_(context) {}

Rpc::~Rpc() = default;

void Rpc::Serve(const std::string& service, Handler handler) {
  ServeDeferred(service,
                [handler = std::move(handler)](const IncomingStream& stream, ByteView request,
                                               const ResponseCallback& respond) {
                  respond(handler(stream.peer, request));
                });
}

void Rpc::ServeDeferred(const std::string& service, DeferredHandler handler) {
  handlers_[service] = std::move(handler);
  CheckInvariant(context_.streams.Listen(service, *this).has_value(),
                 "an internal service has one listener");
}

void Rpc::Call(NodeId peer, std::string_view service, Bytes request, Duration timeout,
               ResponseCallback callback) {
  const auto entry = called_peers_.insert(peer);
  CreateExchange(kMaxResponseSize, timeout)
      .StartCall(peer, service, std::move(request),
                 [this, entry, callback = std::move(callback)](Result<Bytes> response) {
                   called_peers_.erase(entry);
                   callback(std::move(response));
                 });
}

void Rpc::HandleIncomingStream(const IncomingStream& stream) {
  if (exchanges_.size() >= kMaxExchangeCount) {
    context_.streams.Refuse(
        stream.handle, {ErrorCode::kOverloaded,
                        fmt::format("request refused: max_exchange_count={}", kMaxExchangeCount)});
    return;
  }
  CreateExchange(kMaxRequestSize, kServerTimeout)
      .StartServing(stream, handlers_.at(stream.service));
}

Rpc::Exchange& Rpc::CreateExchange(size_t max_input_size, Duration timeout) {
  const uint64_t id = next_exchange_id_++;
  return *(exchanges_[id] = std::make_unique<Exchange>(*this, id, max_input_size, timeout));
}

}  // namespace vantage
