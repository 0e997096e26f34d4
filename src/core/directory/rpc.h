#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "base/state_store.h"
#include "directory/control_context.h"

namespace vantage {

// Request and response over internal streams: each direction of a stream carries one message.
class Rpc final : private StreamListener {
 public:
  using Handler = std::function<Result<Bytes>(NodeId peer, ByteView request)>;
  using ResponseCallback = std::function<void(Result<Bytes> response)>;
  // Calls `respond` once, at any time while the Rpc exists. The other arguments are valid only
  // during the call.
  using DeferredHandler =
      std::function<void(const IncomingStream& stream, ByteView request, ResponseCallback respond)>;

  explicit Rpc(const ControlContext& context);
  ~Rpc() override;

  // `service` starts with "_". A handler's error resets the stream.
  void Serve(const std::string& service, Handler handler);
  void ServeDeferred(const std::string& service, DeferredHandler handler);
  // For a handler: delays its response until `receipt` is true.
  void HoldResponse(SaveReceipt receipt) { response_receipt_ = std::move(receipt); }
  // `callback` runs exactly once, after this call has returned.
  void Call(NodeId peer, std::string_view service, Bytes request, Duration timeout,
            ResponseCallback callback);
  // True while a call to `peer` is in progress.
  bool IsCalling(NodeId peer) const { return called_peers_.contains(peer); }

 private:
  class Exchange;

  void HandleIncomingStream(const IncomingStream& stream) override;
  Exchange& CreateExchange(size_t max_input_size, Duration timeout);

  const ControlContext& context_;
  std::map<std::string, DeferredHandler> handlers_;
  // Null outside a handler.
  SaveReceipt response_receipt_;
  std::multiset<NodeId> called_peers_;
  // The messages of all exchanges.
  size_t buffered_size_ = 0;
  std::map<uint64_t, std::unique_ptr<Exchange>> exchanges_;
  uint64_t next_exchange_id_ = 0;
};

}  // namespace vantage
